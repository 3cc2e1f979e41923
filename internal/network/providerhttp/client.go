// Package providerhttp builds HTTP clients for identity providers, from which keys and tokens are obtained.
package providerhttp

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
)

const (
	// MaxResponseBytes bounds the body of a response.
	MaxResponseBytes      = 1 << 20
	maxConnectionCount    = 32
	idleConnectionTimeout = 30 * time.Second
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
// It trusts only the CAs in the PEM file caFile, or the system's if caFile is empty.
//
// It uses HTTP/1.1, where a timeout closes the connection. In HTTP/2 a timeout resets only the stream, so
// a half-open connection would fail every later request.
func NewClient(caFile string) (*http.Client, error) {
	settings := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile != "" {
		var err error
		if settings.RootCAs, err = config.LoadFile(caFile, decodeAuthorities); err != nil {
			return nil, err
		}
	}
	return &http.Client{Transport: checkedTransport{&http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: settings, IdleConnTimeout: idleConnectionTimeout,
		MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount,
	}}}, nil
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

type checkedTransport struct{ *http.Transport }

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := CheckURL(request.URL.String()); err != nil {
		return nil, err
	}
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, MaxResponseBytes)
	}
	return response, err
}
