package agent_test

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/endtoend"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
)

func (f *fixture) testRevokedCertificateEndsFileTokens(t *testing.T) {
	const name = "revoked-leaf"
	h := f.startWorkloadHost(t)
	revoked := h.installCertificate(t, name, time.Hour)
	fromFile := h.waitForWorkload(t, name)
	child := createChildToken(t, fromFile, "")
	f.revokeLeaf(t, revoked.Certificate[0])

	fromLogin := h.logIn(t, h.installCertificate(t, name, time.Hour))
	endtoend.WaitUntil(t, func() error {
		fromFile.Require(t, 403, "GET", lookupPath, "")
		child.Require(t, 403, "GET", lookupPath, "")
		if h.waitForWorkload(t, name).Token == fromFile.Token {
			return errors.New("the token file is unchanged")
		}
		return nil
	})
	h.waitForWorkload(t, name).Require(t, 200, "GET", lookupPath, "")
	fromLogin.Require(t, 200, "GET", lookupPath, "")
}

// Known issue: the agent asks about a certificate only while its session uses it, and the cluster answers only before its expiry.
func (f *fixture) testLateRevocationEndsFileTokens(t *testing.T) {
	const name = "revoked-late"
	h := f.startWorkloadHost(t)
	expired := h.installCertificate(t, name, workloadCertificateLifetime)
	fromFile := h.waitForWorkload(t, name)
	waitForStatus(t, fromFile, 403, lookupPath)
	f.revokeLeaf(t, expired.Certificate[0])

	h.installCertificate(t, name, time.Hour)
	var current agenttest.Caller
	endtoend.WaitUntil(t, func() error {
		current = h.waitForWorkload(t, name)
		response, err := current.Send(t.Context(), "GET", lookupPath, "")
		if err == nil && response.Status != 200 {
			err = errors.New("the new certificate is not in use")
		}
		return err
	})
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, fromFile.Token, current.Token) })
}

func (f *fixture) revokeLeaf(t *testing.T, encoded []byte) {
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	_, err = f.session.RevokeCertificate(endtoend.NewContext(t), leaf)
	require.NoError(t, err)
}
