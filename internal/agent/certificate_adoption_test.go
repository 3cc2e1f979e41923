package agent_test

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/endtoend"
)

func (f *fixture) testRevokedCertificateEndsFileTokens(t *testing.T) {
	const name = "revoked-leaf"
	h := f.startWorkloadHost(t)
	revoked := h.installCertificate(t, name, time.Hour)
	fromFile := h.waitForWorkload(t, name)
	child := createChildToken(t, fromFile, "")
	leaf, err := x509.ParseCertificate(revoked.Certificate[0])
	require.NoError(t, err)
	_, err = f.session.RevokeCertificate(endtoend.NewContext(t), leaf)
	require.NoError(t, err)

	h.installCertificate(t, name, time.Hour)
	endtoend.WaitUntil(t, func() error {
		fromFile.Require(t, 403, "GET", lookupPath, "")
		child.Require(t, 403, "GET", lookupPath, "")
		if h.waitForWorkload(t, name).Token == fromFile.Token {
			return errors.New("the token file is unchanged")
		}
		return nil
	})
	h.waitForWorkload(t, name).Require(t, 200, "GET", lookupPath, "")
}
