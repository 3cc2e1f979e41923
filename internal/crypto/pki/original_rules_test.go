package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildAuthorities returns a self-signed certificate and count-1 others, each signed by the one before.
func buildAuthorities(t *testing.T, count int) (certificates []*x509.Certificate) {
	template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true}
	var parentKey ed25519.PrivateKey
	for index := range count {
		publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
		require.NoError(t, err)
		if index == 0 {
			parentKey = privateKey
		}
		der, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, parentKey)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(der)
		require.NoError(t, err)
		certificates, parentKey = append(certificates, certificate), privateKey
	}
	return certificates
}

func TestVerificationUsesOnlyKeysThatTheRootVouchesFor(t *testing.T) {
	own, foreign := buildAuthorities(t, 4), buildAuthorities(t, 3)
	require.Empty(t, selectDescendants(own[0], foreign))
	require.Empty(t, selectDescendants(own[0], own[2:]))
	require.Equal(t, own[1:2], selectDescendants(own[0], []*x509.Certificate{foreign[1], own[1], foreign[0]}))
	require.Equal(t, own[1:], selectDescendants(own[0], []*x509.Certificate{own[2], own[3], own[1]}))
}
