package agent_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// A cutoff covers all of a company's workloads, so this test has its own cluster.
func TestCutoffEndsFileTokenOfEarlierCertificateSeries(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	f := &fixture{cluster: cluster, session: cluster.OpenSession(0)}
	f.config = agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout}
	h, startTime := f.startWorkloadHost(t), time.Now()
	installCertificate := func(name string, age, lifetime time.Duration) {
		certificate := h.authority.IssueCertificate(t, startTime.Add(-age), startTime.Add(lifetime), idPrefix+name)
		agenttest.SaveCertificate(t, filepath.Join(h.config.CredentialsDirectory, name), certificate)
	}
	installCertificate("covered", time.Hour, workloadCertificateLifetime)
	installCertificate("uncovered", 2*time.Minute, workloadCertificateLifetime)
	covered, uncovered := h.waitForWorkload(t, "covered"), h.waitForWorkload(t, "uncovered")
	child := createChildToken(t, covered, "{}")
	installCertificate("covered", time.Minute, time.Hour)
	installCertificate("uncovered", time.Minute, time.Hour)
	time.Sleep(time.Until(startTime.Add(workloadCertificateLifetime + time.Second))) // The first certificates expire.
	for _, caller := range []agenttest.Caller{covered, child, uncovered} {
		waitForStatus(t, caller, 200, lookupPath)
	}

	_, err := f.session.RevokeWorkloadsIssuedBefore(endtoend.NewContext(t), startTime.Add(-30*time.Minute))
	require.NoError(t, err)
	covered.Require(t, 403, "POST", "auth/token/create", "{}") // No cached verdict admits a write.
	waitForStatus(t, covered, 403, lookupPath)
	child.Require(t, 403, "GET", lookupPath, "")
	replacement := waitForToken(t, filepath.Join(h.config.TokenDirectory, "covered"), covered.Token)
	h.WithToken(replacement).Require(t, 200, "GET", lookupPath, "")
	time.Sleep(time.Second) // The cached result of the lineage check expires.
	uncovered.Require(t, 200, "GET", lookupPath, "")
}
