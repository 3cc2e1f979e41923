// Package providerhttp builds HTTP clients for identity providers, from which keys and tokens are obtained.
package providerhttp

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// MaxResponseBytes bounds the body of a response.
	MaxResponseBytes      = 1 << 20
	maxConnectionCount    = 32
	idleConnectionTimeout = 30 * time.Second
	// dialTimeout bounds a connection and a handshake each, which net/http continues after its request has ended.
	dialTimeout = 10 * time.Second
)

// CheckURL refuses plain HTTP beyond loopback, where the network could read tokens or substitute its own keys.
func CheckURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil {
		return err
	}
	isLoopbackHTTP := parsed.Scheme == "http" && IsLoopback(parsed)
	if parsed.Host == "" || (parsed.Scheme != "https" && !isLoopbackHTTP) {
		return fmt.Errorf("got %q, expected an https URL, or an http URL on loopback", text)
	}
	return nil
}

// IsLoopback reports whether the host of location is localhost or a loopback address.
func IsLoopback(location *url.URL) bool {
	address, _ := netip.ParseAddr(location.Hostname())
	return address.IsLoopback() || location.Hostname() == "localhost"
}

// NewClient returns a client that applies CheckURL and MaxResponseBytes to every request, redirects included.
// It trusts only the CAs in the PEM file caFile, or the system's if caFile is empty. Each request reads it again.
//
// It uses HTTP/1.1, where a timeout closes the connection. In HTTP/2 a timeout resets only the stream, so
// a half-open connection would fail every later request.
func NewClient(caFile string) (*http.Client, error) {
	checked := &checkedTransport{caFile: caFile, current: NewTransport(nil)}
	if err := checked.reloadAuthorities(); err != nil {
		return nil, err
	}
	return &http.Client{Transport: checked}, nil
}

// NewTransport returns an HTTP/1.1 transport that trusts authorities, or the system's if that is nil.
// Without a proxy, it tries each address of a name until a TLS handshake succeeds.
func NewTransport(authorities *x509.CertPool) *http.Transport {
	settings := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authorities}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: settings, IdleConnTimeout: idleConnectionTimeout,
		MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount, TLSHandshakeTimeout: dialTimeout,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return transport.DialTCP(ctx, address, dialTimeout)
		},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			dialed, err := transport.DialProtocol(ctx, address, settings, dialTimeout, connectTLS)
			return dialed.conn, err
		},
	}
}

type tlsConnection struct{ conn net.Conn }

func (c tlsConnection) Close() { _ = c.conn.Close() }

func connectTLS(ctx context.Context, tcp net.Conn, settings *tls.Config) (tlsConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn := tls.Client(tcp, settings)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return tlsConnection{}, err
	}
	return tlsConnection{conn}, nil
}

func decodeAuthorities(content []byte) (*x509.CertPool, error) {
	content, err := config.DecodeText(content)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, errors.New("expected at least one PEM certificate")
	}
	return pool, nil
}

type checkedTransport struct {
	caFile string

	mutex sync.Mutex
	// current trusts the CAs in caContent.
	current   *http.Transport
	caContent []byte
}

// reloadAuthorities replaces the transport, and so its connections, if caFile has other and valid content.
func (t *checkedTransport) reloadAuthorities() error {
	if t.caFile == "" {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, err := config.LoadFile(t.caFile, func(content []byte) (*x509.CertPool, error) {
		if t.caContent != nil && bytes.Equal(content, t.caContent) {
			return nil, nil
		}
		authorities, err := decodeAuthorities(content)
		if err == nil {
			t.current.CloseIdleConnections()
			t.current, t.caContent = NewTransport(authorities), content
		}
		return authorities, err
	})
	return err
}

func (t *checkedTransport) getTransport() *http.Transport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current
}

// CloseIdleConnections serves http.Client's method.
func (t *checkedTransport) CloseIdleConnections() { t.getTransport().CloseIdleConnections() }

func (t *checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := CheckURL(request.URL.String()); err != nil {
		return nil, err
	}
	_ = t.reloadAuthorities() // The previous CAs stay while the file is missing or incomplete.
	response, err := t.getTransport().RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, MaxResponseBytes)
	}
	return response, err
}
