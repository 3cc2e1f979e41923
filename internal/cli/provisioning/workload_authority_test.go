package provisioning

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
)

func TestCertificateRequestParsesInEveryUsualEncoding(t *testing.T) {
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, signature.GenerateKey(rand.Reader))
	require.NoError(t, err)
	encodeBlock := func(blockType string) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
	}
	windowsText := strings.ReplaceAll(encodeBlock("NEW CERTIFICATE REQUEST"), "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"DER": string(der), "after a key": encodeBlock("PRIVATE KEY") + encodeBlock("CERTIFICATE REQUEST"), "byte order mark": "\uFEFF" + windowsText, "UTF-16": utf16Text,
	} {
		request, err := parseCertificateRequest([]byte(content))
		require.NoError(t, err, name)
		require.Equal(t, der, request.Raw, name)
	}
	_, err = parseCertificateRequest([]byte(encodeBlock("CERTIFICATE")))
	require.ErrorContains(t, err, "expected a certificate signing request")
}
