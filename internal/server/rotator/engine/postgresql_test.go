package engine

import (
	"bytes"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPostgreSQLLoginReadsCertificateFilesAgain(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	path := filepath.Join(t.TempDir(), "ca.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(path, certificate, 0o600))
	e, err := newPostgreSQL("postgresql://admin:password@127.0.0.1:1/db?sslmode=verify-full&sslrootcert="+path, 1)
	require.NoError(t, err)
	defer e.Close()
	settings := &e.pool.Config().ConnConfig.Config
	first := settings.TLSConfig.RootCAs

	require.NoError(t, os.WriteFile(path, certificate[:100], 0o600))
	e.reloadTLSFiles(settings)
	require.True(t, first.Equal(settings.TLSConfig.RootCAs))
	other := bytes.Clone(server.Certificate().Raw)
	other[len(other)-1]++ // Only the signature differs.
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: other}), 0o600))
	e.reloadTLSFiles(settings)
	require.False(t, first.Equal(settings.TLSConfig.RootCAs))
}
