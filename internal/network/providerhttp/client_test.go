package providerhttp

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startServer returns the URL of a server with a new self-signed certificate, and that certificate in PEM.
func startServer(t *testing.T) (location string, certificate []byte) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func TestClientFollowsItsCAFile(t *testing.T) {
	firstURL, firstCA := startServer(t)
	secondURL, secondCA := startServer(t)
	path := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(path, firstCA, 0o600))
	client, err := NewClient(path)
	require.NoError(t, err)
	fetchPage := func(location string) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, location, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.ErrorContains(t, fetchPage(secondURL), "unknown authority")
	require.NoError(t, os.WriteFile(path, secondCA[:100], 0o600))
	require.NoError(t, fetchPage(firstURL))
	require.NoError(t, os.WriteFile(path, secondCA, 0o600))
	require.NoError(t, fetchPage(secondURL))
	require.ErrorContains(t, fetchPage(firstURL), "unknown authority")
}
