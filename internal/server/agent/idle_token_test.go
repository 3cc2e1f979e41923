package agent_test

import (
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) testIdleTokenFileFollowsRevocation(t *testing.T) {
	const name = "revoked-while-idle"
	h := f.startWorkloadHost(t)
	replaced := h.installCertificate(t, name, workloadCertificateLifetime)
	fromFile := h.waitForWorkload(t, name)
	h.installCertificate(t, name, time.Hour)
	leaf, err := x509.ParseCertificate(replaced.Certificate[0])
	require.NoError(t, err)
	time.Sleep(time.Until(leaf.NotAfter.Add(time.Second))) // From then on, only the next certificate gets an answer.
	waitForStatus(t, fromFile, 200, lookupPath)

	f.revokeLeaf(t, replaced.Certificate[0])
	h.WithToken(waitForToken(t, filepath.Join(h.config.TokenDirectory, name), fromFile.Token)).Require(t, 200, "GET", lookupPath, "")
}
