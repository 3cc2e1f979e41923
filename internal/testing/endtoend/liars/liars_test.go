package liars_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	hotKey = "org1/default/hot"
	// overloadReaderCount is far more concurrent reads than one host's window holds.
	overloadReaderCount = 2000
)

func TestLyingMembersAreNamed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3, 5)
	earlierAgent := f.startAgent(t)
	earlierAgent.waitForFirstCheck()
	require.Empty(t, earlierAgent.listAlertingMembers())

	for _, mode := range []string{workload.StaleRead, workload.ForgeReply, workload.DenyWrites} {
		f.setMode(3, mode)
		liars, checkError := f.runStatus()
		require.Equal(t, []string{"org4"}, liars, "mode=%s check_error=%q", mode, checkError)
		f.setMode(3, mode) // The mode forgets its earlier answers.
		t.Run(mode, func(t *testing.T) { f.startAgent(t).waitForAlerts("org4") })
	}

	// Silence proves nothing, and must not hide a liar.
	f.setMode(5, workload.Silent)
	text := f.RequireCommand(0, "status")
	require.Regexp(t, `(?m)^org4 +\S+ +lying `, text)
	require.Contains(t, text, "\norg4: LYING: ")
	require.Equal(t, 1, strings.Count(text, "LYING"), text)

	// Two liars give the same false answers. The agent has had no request, so only its periodic check can find them.
	f.setMode(3, workload.ForgeReply)
	f.setMode(5, workload.ForgeReply)
	liars, checkError := f.runStatus()
	require.Equal(t, []string{"org4", "org6"}, liars, checkError)
	earlierAgent.waitForAlerts("org4", "org6")
}

func TestCorrectMembersAreNotNamed(t *testing.T) {
	t.Parallel()
	f := startCluster(t)
	operator, monitored := f.OpenSession(0), f.startAgent(t)
	endtoend.PutValue(t, operator, hotKey, []byte("initial"))
	reader, credentials := openReader(f, operator)

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	// Requests may fail during the faults. The counts show that enough of them succeed.
	startWorker := func(interval time.Duration, run func() error) *atomic.Int64 {
		var successCount atomic.Int64
		workers.Go(func() {
			for ctx.Err() == nil {
				if run() == nil {
					successCount.Add(1)
				}
				time.Sleep(interval)
			}
		})
		return &successCount
	}
	readHotKey := func() error {
		_, err := reader.Get(ctx, hotKey)
		return err
	}
	successCounts := []*atomic.Int64{
		startWorker(5*time.Millisecond, readHotKey),
		startWorker(0, func() error { return reader.CheckMembers(ctx) }),
		startWorker(5*time.Millisecond, func() error {
			_, err := operator.Put(ctx, hotKey, []byte("replaced"))
			return err
		}),
		startWorker(10*time.Millisecond, func() error {
			_, err := monitored.Send(ctx, "GET", "org1/data/default/hot", "")
			return err
		}),
		startWorker(50*time.Millisecond, func() error {
			credentials[0], credentials[1] = credentials[1], credentials[0]
			return reader.SetCredential(credentials[0])
		}),
	}
	requireNobodyNamed := func(phase string) {
		for index, count := range successCounts {
			previous := count.Load()
			endtoend.WaitUntil(t, func() error {
				if count.Load() == previous {
					return fmt.Errorf("%s: worker %d has not succeeded", phase, index)
				}
				return nil
			})
		}
		liars, _ := f.runStatus()
		require.Empty(t, liars, phase)
		require.Empty(t, monitored.listAlertingMembers(), phase)
		for _, counters := range append(reader.GetClient().GetMemberCounters(), operator.GetClient().GetMemberCounters()...) {
			require.False(t, counters.IsLying(), "%s: %+v", phase, counters)
		}
	}
	requireNobodyNamed("certificate renewal")

	crashed := f.SelectFromPrimary(0, 3)
	f.KillReplicas(crashed...)
	requireNobodyNamed("crash")
	f.StartReplicas(crashed...)
	requireNobodyNamed("catch-up")
	f.WaitUntilServing(endtoend.AllMembers...)

	paused := f.SelectFromPrimary(1, 2)
	f.PauseReplicas(paused...)
	requireNobodyNamed("pause")
	f.ResumeReplicas(paused...)
	requireNobodyNamed("lag")

	epoch := f.GetStatus().Epoch
	_, err := operator.RotateMember(endtoend.NewContext(t))
	require.NoError(t, err)
	f.WaitForMembers("a new epoch", endtoend.AllMembers, func(_ int, status client.MemberStatus) bool { return status.Epoch > epoch })
	requireNobodyNamed("key rotation")

	for range overloadReaderCount {
		startWorker(time.Millisecond, readHotKey)
	}
	requireNobodyNamed("overload")
	require.NotZero(t, reader.GetClient().GetStatistics().OutvotedReadReplyCount, "no member's answer has differed from a quorum's")
}

// openReader returns a workload's session that asks all members for each read, and two certificates of it.
func openReader(f *fixture, operator *client.Session) (*client.Session, [2]client.Credential) {
	ctx, trust, issuerAddress := endtoend.NewContext(f.t), operator.GetClient().GetTrust(), f.Companies[0].IssuerAddress
	var credentials [2]client.Credential
	for index := range credentials {
		token, err := operator.CreateEnrollmentToken(ctx, "reader", time.Minute)
		require.NoError(f.t, err)
		credentials[index], err = client.Enroll(ctx, trust, issuerAddress, token)
		require.NoError(f.t, err)
	}
	f.RequireCommand(0, "namespace", "grant", "org1/default", "org1/reader")
	host, err := client.New(trust, client.Options{})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, host.Close()) })
	reader, err := host.NewSession(client.SessionConfig{Credential: credentials[0], IssuerAddress: issuerAddress, IsRenewalDisabled: true})
	require.NoError(f.t, err)
	return reader, credentials
}
