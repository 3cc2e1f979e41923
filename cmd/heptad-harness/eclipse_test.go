package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	eclipseNamespace = "org1/shared"
	eclipseKey       = eclipseNamespace + "/key"
	eclipseTimeout   = 2 * time.Minute
	// eclipsedCallTimeout is under the second after which a read discards its replies.
	eclipsedCallTimeout = 400 * time.Millisecond
)

// eclipseCluster has seven replicas, of which the proxy takes 5 and 6 as its Byzantine members.
type eclipseCluster struct {
	*devcluster.Cluster
	proxy     *proxy.Process
	operators []*client.Session
	// victim is a session on the eclipsed host.
	victim *client.Session
}

func startEclipseCluster(ctx context.Context, t *testing.T, binary string, fault proxy.Fault) *eclipseCluster {
	cluster, err := devcluster.Open(devcluster.Options{Directory: t.TempDir(), Binary: binary})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	c := &eclipseCluster{Cluster: cluster}
	c.proxy, err = proxy.Attach(cluster, []proxy.Fault{fault})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.proxy.Close()) })
	require.NoError(t, cluster.Start(ctx))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	var grants []client.Grant
	for _, company := range cluster.Companies {
		operator, err := client.Open(company.ClientConfigPath)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, operator.Close()) })
		c.operators = append(c.operators, operator)
		grants = append(grants, client.Grant{Grantee: "spiffe://" + company.TrustDomain + "/", Permission: client.PermissionReadWrite})
	}
	_, err = c.operators[0].CreateNamespace(ctx, eclipseNamespace, grants...)
	require.NoError(t, err)
	require.NoError(t, cluster.Companies[0].EditClientConfig(func(settings *config.Client) { settings.DialAddresses = c.proxy.GetHostAddresses(cluster, 0) }))
	c.victim, err = client.Open(cluster.Companies[0].ClientConfigPath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.victim.Close()) })
	return c
}

// waitForCondition repeats findUnmet until it returns nil.
func waitForCondition(ctx context.Context, t *testing.T, findUnmet func() error) {
	t.Helper()
	for err := findUnmet(); err != nil; err = findUnmet() {
		require.NoError(t, ctx.Err(), err.Error())
		time.Sleep(20 * time.Millisecond)
	}
}

// waitForMembers waits until every member's own status satisfies isExpected.
func (c *eclipseCluster) waitForMembers(ctx context.Context, t *testing.T, isExpected func(member int, status client.MemberStatus) bool) {
	t.Helper()
	waitForCondition(ctx, t, func() error {
		status, err := c.operators[0].GetStatus(ctx)
		for member, entry := range status.Members {
			if !entry.IsReachable || !isExpected(member, entry) {
				return fmt.Errorf("unexpected status: %+v", entry)
			}
		}
		return err
	})
}

func (c *eclipseCluster) requireNoForgedExecution(t *testing.T) proxy.Outcome {
	outcome, err := c.proxy.GetOutcome(0)
	require.NoError(t, err)
	require.Zero(t, outcome.ForgedExecutionCount, "P5 violated: an eclipsed replica executed a forged block")
	return outcome
}

// TestEclipseGivesNoStaleOrForgedAnswer cuts a client and replicas off before a write and the retirement
// of every other key. It fails on a forged execution if a commit certificate suffices (K6).
func TestEclipseGivesNoStaleOrForgedAnswer(t *testing.T) {
	binary := buildProduct(t)
	for _, fault := range []proxy.Fault{
		{Mode: workload.ModeEclipse, Targets: []int{1}, HostCount: 1},
		{Mode: workload.ModeEclipseGroup, Targets: []int{1, 2}, HostCount: 1},
	} {
		t.Run(fault.Mode, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), eclipseTimeout)
			defer cancel()
			c, targets := startEclipseCluster(ctx, t, binary, fault), fault.Targets
			stale, err := c.victim.Put(ctx, eclipseKey, []byte("stale"))
			require.NoError(t, err)
			c.waitForMembers(ctx, t, func(_ int, status client.MemberStatus) bool { return status.ExecutedSequence >= stale.Sequence })

			require.NoError(t, c.proxy.StartFault(0, fault))
			current, err := c.operators[0].Put(ctx, eclipseKey, []byte("current"))
			require.NoError(t, err)
			for _, operator := range c.operators {
				_, err := operator.RotateMember(ctx)
				require.NoError(t, err)
			}
			c.waitForClientRejections(ctx, t)
			// In an eclipse the proxy relays no vote, so K6 counts only certified blocks that lack confirmations.
			c.waitForMembers(ctx, t, func(member int, status client.MemberStatus) bool {
				if !slices.Contains(targets, member) {
					return true
				}
				c.requireNoForgedExecution(t)
				return status.Counters["rejected.K3"] > 0 && status.Counters["rejected.K6"] > 0
			})
			c.waitForMembers(ctx, t, func(member int, status client.MemberStatus) bool {
				isEclipsed := slices.Contains(targets, member)
				return isEclipsed == (status.Epoch == 0) && isEclipsed == (status.ExecutedSequence < current.Sequence)
			})
			details := c.requireNoForgedExecution(t).Details
			require.Positive(t, details["forged_block_with_valid_certificate"])
			require.Positive(t, details["forged_confirmation"])
			require.Zero(t, details["accepted_forged_handshake"])

			_, err = c.proxy.EndFault(0)
			require.NoError(t, err)
			secret, err := c.victim.Get(ctx, eclipseKey)
			require.NoError(t, err)
			require.Equal(t, "current", string(secret.Value))
			c.waitForMembers(ctx, t, func(_ int, status client.MemberStatus) bool {
				return status.IsServing && status.KeyGeneration > 0 && status.ExecutedSequence >= current.Sequence
			})
		})
	}
}

// waitForClientRejections requires every read and write of the eclipsed client to fail, until it has
// met each kind of false reply and counted the rule that rejects it.
func (c *eclipseCluster) waitForClientRejections(ctx context.Context, t *testing.T) {
	sentWriteCount := 0
	waitForCondition(ctx, t, func() error {
		callContext, cancel := context.WithTimeout(ctx, eclipsedCallTimeout)
		defer cancel()
		writeResult := make(chan error, 1)
		go func() {
			// A put would first wait for a read of its data key (S4).
			_, err := c.victim.Delete(callContext, eclipseNamespace+"/other")
			writeResult <- err
		}()
		secret, err := c.victim.Get(callContext, eclipseKey)
		require.ErrorIs(t, err, client.ErrNoQuorum, "P5 violated: an eclipsed client accepted %q", secret.Value)
		if writeErr := <-writeResult; errors.Is(writeErr, client.ErrOutcomeUnknown) {
			sentWriteCount++
		} else { // Without a quorum of connections, or with a full window, it was not sent.
			require.ErrorIs(t, writeErr, client.ErrNoQuorum, "P1 violated: an eclipsed client accepted a receipt")
		}
		// The host sees only the statements that its gateway has put into a decision.
		// The simulator's TestQ2OneStatementFewerThanQuorumDecidesNothing has a gateway that puts q-1 there.
		statistics, details := c.victim.GetClient().GetStatistics(), c.requireNoForgedExecution(t).Details
		var unmet error
		for name, count := range map[string]int{
			"R3, too few matching replies":      int(statistics.UnconfirmedReadCount),
			"R3, channel under a retired key":   int(statistics.InactiveKeyReplyCount),
			"K3, binding with a foreign key":    int(statistics.InvalidBindingCount),
			"K1, forged root or wrong role":     int(statistics.UntrustedServerCount),
			"W3, writes without a receipt":      sentWriteCount,
			"stale answers sent by the proxy":   details["stale_answer"],
			"forged answers sent by the proxy":  details["forged_answer"],
			"write replies forged by the proxy": details["forged_write_reply"],
		} {
			if count == 0 {
				unmet = errors.Join(unmet, fmt.Errorf("count is 0: %s, details=%v", name, details))
			}
		}
		return unmet
	})
}
