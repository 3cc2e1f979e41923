package leases

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestOnlyHolderOfRoleUsesLease(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		p := w.newProcess(w.store, nil)
		credential := p.issueLease(t)
		username := credential.Lease.Username
		require.Len(t, username, 32)
		require.NotContains(t, fmt.Sprintf("%v %+v", credential, *credential), credential.Password)
		otherHolder, otherRole := testRequest, testRequest
		otherHolder.Holder, otherRole.RoleName = testRequest.Holder+"/other", "other"
		for expected, request := range map[error]Request{ErrNotHolder: otherHolder, ErrNoLease: otherRole} {
			_, err := p.LookUp(t.Context(), request, username)
			require.ErrorIs(t, err, expected)
			_, err = p.Renew(t.Context(), request, username, 0)
			require.ErrorIs(t, err, expected)
		}
		require.ErrorIs(t, p.Revoke(t.Context(), otherHolder, username), ErrNotHolder)
		require.NoError(t, p.Revoke(t.Context(), otherRole, username))
		require.NoError(t, p.Revoke(t.Context(), testRequest, "../connections/main"))
		require.Equal(t, []string{username}, w.listUsers("main"))
	})
}

func TestRenewalStaysWithinEveryLimit(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		p := w.newProcess(w.store, nil)
		p.startReaper()
		username, startTime := p.issueLease(t).Lease.Username, time.Now().Round(0)
		requireExpiry := func(request Request, increment, expected time.Duration) {
			t.Helper()
			lease, err := p.Renew(t.Context(), request, username, increment)
			require.NoError(t, err)
			require.Equal(t, expected, lease.ExpiryTime.Sub(startTime))
		}
		advanceTime(30 * time.Second)
		limited := testRequest
		limited.MaxExpiryTime = startTime.Add(2 * time.Minute)
		requireExpiry(testRequest, 0, 90*time.Second)
		requireExpiry(limited, time.Hour, 2*time.Minute)
		requireExpiry(testRequest, 1<<63-1, 3*time.Minute)
		advanceTime(2 * refreshInterval)
		requireExpiry(testRequest, 5*time.Second, 37*time.Second)
		advanceTime(5*time.Second - time.Millisecond)
		require.Len(t, w.listUsers("main"), 1)
		advanceTime(dropDeadline)
		require.Empty(t, w.listUsers("main"))
	})
}

func TestRecordCannotNameAnotherUser(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		p := w.newProcess(w.store, nil)
		username := p.issueLease(t).Lease.Username
		w.update(func() { w.servers["main"].users["postgres"] = fakeUser{}; w.requiresRecords = false })
		value := []byte(`{"username":"postgres","connection":"main","is_ended":true}`)
		require.NoError(t, p.Commit(t.Context(), Write{Name: leasePrefix + "postgres", Value: value},
			Write{Name: leasePrefix + username, Value: value, ExpectedVersion: w.store.sequence}))
		p.startReaper()
		advanceTime(sweepInterval + dropDeadline)
		require.Equal(t, []string{"postgres"}, w.listUsers("main"))
	})
}

func TestInvalidRoleIsNotSaved(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		p := w.newProcess(w.store, nil)
		for expected, change := range map[string]func(*Role){
			"connections/absent has no value": func(r *Role) { r.Connection = "absent" },
			"../roles":                        func(r *Role) { r.Connection = "../roles" },
			"default_ttl=4m0s":                func(r *Role) { r.DefaultTTL.Duration = 4 * time.Minute },
			"creation_statements":             func(r *Role) { r.CreationStatements = nil },
			"revocation_statements":           func(r *Role) { r.RevocationStatements = []string{"SELECT '{{password}}'"} },
			"UTF-8":                           func(r *Role) { r.RevocationStatements = []string{"\xff"} },
		} {
			role := testRequest.Role
			change(&role)
			err := p.PutRole(t.Context(), "billing", role)
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, expected)
		}
		require.Nil(t, w.store.records[RolePrefix+"billing"].Value)
		require.NoError(t, p.PutRole(t.Context(), "billing", testRequest.Role))
		saved, err := ParseRole(w.store.records[RolePrefix+"billing"].Value)
		require.NoError(t, err)
		require.Equal(t, testRequest.Role, saved)
	})
}

// A drop takes 5 ms here, and any other step 1 ms, so the time and the counts show the reaper's share of each server.
func TestMassExpiryIsPaced(t *testing.T) {
	const leaseCount = 2000
	runWorld(t, func(t *testing.T, w *world) {
		agent := w.newProcess(w.store, nil)
		for range leaseCount {
			agent.issueLease(t)
		}
		advanceTime(time.Minute - time.Second)
		revoked := agent.issueLease(t).Lease.Username
		var commitCount atomic.Int64
		w.newProcess(w.store, func(step string, isAfter bool) error {
			if isAfter {
				time.Sleep(time.Millisecond + selectIf(step == "main.drop", 4*time.Millisecond))
				commitCount.Add(selectIf(step == "store.commit", int64(1)))
			}
			return nil
		}).startReaper()
		advanceTime(2 * time.Second)
		_, err := agent.MarkEnded(t.Context(), revoked)
		require.NoError(t, err)
		advanceTime(4 * time.Second)
		require.NotContains(t, w.listUsers("main"), revoked, "a revocation has waited for the expiries")
		droppedCount := leaseCount - len(w.listUsers("main"))
		require.InDelta(t, 5*time.Second/(2*5*time.Millisecond), droppedCount, maxBatchLength)
		advanceTime(20 * time.Second)
		require.Empty(t, w.listUsers("main"))
		require.Zero(t, w.countRecords(w.store))
		require.Less(t, commitCount.Load(), int64(3*leaseCount/maxBatchLength), "a batch needs about two transactions")
	})
}
