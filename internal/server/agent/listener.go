package agent

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/unixsocket"
)

// socketMode lets every local user connect, as a loopback port does. Tokens authorize, and the
// socket's directory can restrict further.
const socketMode os.FileMode = 0o666

func openListener(address string, allowsRemote bool) (net.Listener, error) {
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		return unixsocket.Listen(strings.TrimPrefix(path, "//"), socketMode)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("%w: listen address %q, expected HOST:PORT such as 127.0.0.1:8200, or unix:PATH", config.ErrInvalid, address)
	}
	if !allowsRemote && !isLoopbackHost(host) {
		return nil, fmt.Errorf("%w: listen address %q is not a loopback address, so it needs --allow-remote, --tls-cert and --tls-key",
			config.ErrInvalid, address)
	}
	if strings.EqualFold(host, "localhost") {
		host = "127.0.0.1" // A resolver could name any address.
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}

func isLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// buildTLSConfig reads the files at each handshake, so a renewed server certificate needs no restart.
// The previous pair stays in use while only one of the files has been replaced.
func buildTLSConfig(certificatePath, keyPath string) *tls.Config {
	var lastPair atomic.Pointer[tls.Certificate]
	loadPair := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
		if err == nil {
			lastPair.Store(&pair)
		} else if previous := lastPair.Load(); previous != nil {
			return previous, nil
		}
		return &pair, err
	}
	_, _ = loadPair(nil) // The configuration's check has reported any error.
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		// The handshake proves possession of the client's key. The replicas verify its chain at login.
		ClientAuth:     tls.RequestClientCert,
		GetCertificate: loadPair,
	}
}

// checkOrigin refuses browsers, which any web page can direct at a loopback port.
func (a *Agent) checkOrigin(request *http.Request) error {
	if request.Header["Origin"] != nil || request.Header["Sec-Fetch-Site"] != nil {
		return newStatusError(http.StatusForbidden, "permission denied: the agent does not serve browsers")
	}
	if !a.checksHost || request.Host == "" { // Every browser sends a Host, but a health check in HTTP/1.0 need not.
		return nil
	}
	host, _, err := net.SplitHostPort(request.Host)
	if err != nil {
		host = strings.Trim(request.Host, "[]")
	}
	if !isLoopbackHost(host) {
		return newStatusError(http.StatusForbidden, "permission denied: Host header %.80q, expected localhost or a loopback address", request.Host)
	}
	return nil
}
