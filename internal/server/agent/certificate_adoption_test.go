package agent_test

import (
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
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

// The cluster gives an expired certificate no verdict, nor a revoked one in a shortage of connections.
func (f *fixture) testLateRevocationEndsFileTokens(t *testing.T) {
	const name = "revoked-late"
	h := f.startWorkloadHost(t)
	expired := h.installCertificate(t, name, workloadCertificateLifetime)
	fromFile := h.waitForWorkload(t, name)
	waitForStatus(t, fromFile, 403, lookupPath)
	f.revokeLeaf(t, expired.Certificate[0])

	h.installCertificate(t, name, time.Hour)
	current := h.WithToken(waitForToken(t, filepath.Join(h.config.TokenDirectory, name), fromFile.Token))
	current.Require(t, 200, "GET", lookupPath, "")
	fromFile.Require(t, 403, "GET", lookupPath, "")
}

func (f *fixture) testRevocationAfterReplacementEndsFileTokens(t *testing.T) {
	const name = "revoked-after-replacement"
	h := f.startWorkloadHost(t)
	replaced := h.installCertificate(t, name, workloadCertificateLifetime)
	fromFile := h.waitForWorkload(t, name)
	fromLogin := h.logIn(t, h.installCertificate(t, name, time.Hour))
	leaf, err := x509.ParseCertificate(replaced.Certificate[0])
	require.NoError(t, err)
	time.Sleep(time.Until(leaf.NotAfter.Add(time.Second))) // From then on, only the next certificate gets an answer.
	waitForStatus(t, fromFile, 200, lookupPath)
	child := createChildToken(t, fromFile, "")

	f.revokeLeaf(t, replaced.Certificate[0])
	waitForStatus(t, child, 403, lookupPath)
	fromFile.Require(t, 403, "GET", lookupPath, "")
	h.WithToken(waitForToken(t, filepath.Join(h.config.TokenDirectory, name), fromFile.Token)).Require(t, 200, "GET", lookupPath, "")
	fromLogin.Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) revokeLeaf(t *testing.T, encoded []byte) {
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	_, err = f.session.RevokeCertificate(endtoend.NewContext(t), leaf)
	require.NoError(t, err)
}
