// Package agenttest runs an agent inside a test, and calls it or a Vault server over HTTP.
package agenttest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent"
)

// Caller sends requests to one server with one token. Copy it to change a field.
type Caller struct {
	// URL has no path.
	URL, Token string
	Header     http.Header
	Transport  *http.Transport
}

// StartAgent runs an agent until the test ends, by default on a free loopback port and with a token file.
func StartAgent(t testing.TB, config agent.Config) Caller {
	t.Helper()
	config.TokenPath = cmp.Or(config.TokenPath, filepath.Join(t.TempDir(), "token"))
	return StartConfiguredAgent(t, config).WithToken(ReadFile(t, config.TokenPath))
}

// StartConfiguredAgent is StartAgent without a default token file. Its Caller has no token.
func StartConfiguredAgent(t testing.TB, config agent.Config) Caller {
	t.Helper()
	config.ListenAddress = cmp.Or(config.ListenAddress, "127.0.0.1:0")
	server, err := agent.Listen(config, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(ctx) }()
	address := server.GetAddress()
	caller := Caller{URL: "http://" + address.String(), Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	t.Cleanup(func() {
		caller.Transport.CloseIdleConnections()
		cancel()
		require.NoError(t, <-serveErrors)
	})
	if address.Network() == "unix" {
		caller.URL = "http://agent"
		caller.Transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", address.String())
		}
	}
	if config.TLSCertificatePath != "" {
		caller.URL = "https://" + address.String()
		caller.Transport.TLSClientConfig = &tls.Config{RootCAs: loadPool(t, config.TLSCertificatePath)}
	}
	return caller
}

// ReadFile returns a file's content.
func ReadFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// WithToken returns a copy with another token.
func (c Caller) WithToken(token string) Caller {
	c.Token = token
	return c
}

// WithHeader returns a copy that sends this header, and no other extra one.
func (c Caller) WithHeader(name, value string) Caller {
	c.Header = http.Header{name: {value}}
	return c
}

// WithCertificate returns a copy that presents a client certificate, and no token.
func (c Caller) WithCertificate(certificate tls.Certificate) Caller {
	c.Token, c.Transport = "", c.Transport.Clone()
	c.Transport.TLSClientConfig.Certificates, c.Transport.DisableKeepAlives = []tls.Certificate{certificate}, true
	return c
}

// Response is a complete HTTP response.
type Response struct {
	Status int
	Body   []byte
}

// Send calls /v1/path, where path is already escaped. A PATCH is a merge patch unless Header says otherwise.
func (c Caller) Send(ctx context.Context, method, path, body string) (Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.URL+"/v1/"+path, strings.NewReader(body))
	if err != nil {
		return Response{}, err
	}
	if c.Token != "" {
		request.Header.Set("X-Vault-Token", c.Token)
	}
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	for name, values := range c.Header {
		request.Header[name] = values
	}
	request.Host = cmp.Or(c.Header.Get("Host"), request.Host)
	response, err := c.Transport.RoundTrip(request)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	content := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	_, err = io.Copy(content, response.Body)
	return Response{Status: response.StatusCode, Body: content.Bytes()}, err
}

// Require is Send for a request that must get expectedStatus.
func (c Caller) Require(t testing.TB, expectedStatus int, method, path, body string) Response {
	t.Helper()
	response, err := c.Send(t.Context(), method, path, body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.Status, "%s %s: %.500s", method, path, response.Body)
	return response
}

// GetJSON returns the JSON text at a path of member names joined by dots, which must exist.
func (r Response) GetJSON(t testing.TB, path string) string {
	t.Helper()
	value := json.RawMessage(r.Body)
	for name := range strings.SplitSeq(path, ".") {
		var members map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(value, &members), "path=%s body=%.500s", path, r.Body)
		value = members[name]
		require.NotNil(t, value, "path=%s body=%.500s", path, r.Body)
	}
	return string(value)
}

// GetString is GetJSON for a string.
func (r Response) GetString(t testing.TB, path string) (text string) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(r.GetJSON(t, path)), &text))
	return text
}
