package leases

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// dropDeadline is by when a reaper without faults has dropped a user that is due.
const dropDeadline = refreshInterval + 2*idleInterval

// faultKinds turn the number of fault points that a process has passed beyond the selected one into a fault.
var faultKinds = map[string]func(excess int64) error{
	"crash": func(excess int64) error { return selectIf(excess >= 0, errInjected) },
	"error": func(excess int64) error { return selectIf(excess == 0, errInjected) },
	"pause": func(excess int64) error {
		if excess == 0 {
			time.Sleep(2 * testRequest.Role.MaxTTL.Duration)
		}
		return nil
	},
}

// runAtEveryStep runs scenario with each kind of fault at each fault point that its process passes.
func runAtEveryStep(t *testing.T, minPointCount int64, scenario func(t *testing.T, w *world, faulty *process)) {
	for kind, inject := range faultKinds {
		var point int64
		for isReached := true; isReached; point++ {
			runWorld(t, func(t *testing.T, w *world) {
				var passedCount atomic.Int64
				defer func() {
					if isReached = passedCount.Load() > point; t.Failed() {
						t.Logf("fault=%s point=%d", kind, point)
					}
				}()
				scenario(t, w, w.newProcess(w.store, func(string, bool) error { return inject(passedCount.Add(1) - 1 - point) }))
			})
		}
		require.Greater(t, point, minPointCount)
	}
}

func TestNoUserOutlivesItsLeaseAfterAgentFaultAtAnyStep(t *testing.T) {
	runAtEveryStep(t, 30, func(t *testing.T, w *world, agent *process) {
		w.newProcess(w.store, nil).startReaper()
		credential, err := agent.Issue(t.Context(), testRequest)
		endTime := time.Now().Add(testRequest.Role.DefaultTTL.Duration)
		if err == nil {
			username := credential.Lease.Username
			if credential.Lease.ExpiryTime.After(time.Now()) {
				require.Equal(t, []string{username}, w.listUsers("main"))
			}
			endTime = time.Now().Add(2 * time.Minute) // A renewal with an error may have been saved.
			if renewed, err := agent.Renew(t.Context(), testRequest, username, 2*time.Minute); err == nil {
				advanceTime(90 * time.Second)
				require.Equal(t, []string{username}, w.listUsers("main"), "a renewed lease has ended early")
				w.update(func() { assert.Equal(t, renewed.ExpiryTime, w.servers["main"].users[username].expiryTime) })
			}
			if err := agent.Revoke(t.Context(), testRequest, username); err == nil {
				require.Empty(t, w.listUsers("main"))
			} else if errors.Is(err, ErrDropPending) {
				endTime = time.Now()
			}
			assert.NotContains(t, w.formatWrittenText(), credential.Password)
		}
		advanceTime(max(time.Until(endTime), 0) + dropDeadline)
		require.Empty(t, w.listUsers("main"))
		require.Zero(t, w.countRecords(w.store))
	})
}

func TestNoUserOutlivesItsLeaseAfterReaperFaultAtAnyStep(t *testing.T) {
	runAtEveryStep(t, 30, func(t *testing.T, w *world, reaper *process) {
		agent := w.newProcess(w.store, nil)
		agent.issueLease(t)
		revoked := agent.issueLease(t)
		advanceTime(time.Minute - time.Second)
		lastingRequest := testRequest
		lastingRequest.Role.DefaultTTL.Duration, lastingRequest.Role.MaxTTL.Duration = time.Hour, time.Hour
		lasting, err := agent.Issue(t.Context(), lastingRequest)
		require.NoError(t, err)
		_, err = agent.MarkEnded(t.Context(), revoked.Lease.Username)
		require.NoError(t, err)
		stop := reaper.startReaper()
		advanceTime(2 * time.Second)
		stop()
		w.newProcess(w.store, nil).startReaper()
		advanceTime(dropDeadline)
		require.Equal(t, []string{lasting.Lease.Username}, w.listUsers("main"))
		require.Equal(t, 1, w.countRecords(w.store))
	})
}

// The creation pauses for longer than a sweep at each of its fault points, and a revocation arrives in that pause.
func TestSlowCreationOutlivesNoRevocationAndMeetsNoSweep(t *testing.T) {
	for point := range int64(14) {
		for _, revokes := range []bool{false, true} {
			runWorld(t, func(t *testing.T, w *world) {
				operator := w.newProcess(w.store, nil)
				operator.startReaper()
				var passedCount atomic.Int64
				agent := w.newProcess(w.store, func(string, bool) error {
					if passedCount.Add(1)-1 == point {
						time.Sleep(4 * sweepInterval)
					}
					return nil
				})
				var creation sync.WaitGroup
				creation.Go(func() { agent.issueLease(t) })
				advanceTime(2 * sweepInterval)
				listed, err := operator.ListLeases(t.Context())
				require.NoError(t, err)
				expectedCount := 1
				if revokes && len(listed) > 0 {
					expectedCount = 0
					require.NoError(t, operator.Revoke(t.Context(), testRequest, listed[0].Username))
					require.Empty(t, w.listUsers("main"))
				}
				creation.Wait()
				require.Len(t, w.listUsers("main"), expectedCount)
				advanceTime(2 * sweepInterval)
				require.Len(t, w.listUsers("main"), expectedCount)
				require.Greater(t, passedCount.Load(), point)
			})
		}
	}
}

func TestRenewalThatRacesExpiryIsRefusedOrHolds(t *testing.T) {
	for _, isRenewalFirst := range []bool{false, true} {
		runWorld(t, func(t *testing.T, w *world) {
			delayCommits := func(delay time.Duration) func(string, bool) error {
				return func(step string, isAfter bool) error {
					if step == "store.commit" && !isAfter {
						time.Sleep(delay)
					}
					return nil
				}
			}
			username := w.newProcess(w.store, nil).issueLease(t).Lease.Username
			w.newProcess(w.store, delayCommits(selectIf(isRenewalFirst, 5*time.Second))).startReaper()
			advanceTime(time.Minute - time.Second)
			_, err := w.newProcess(w.store, delayCommits(3*time.Second)).Renew(t.Context(), testRequest, username, 0)
			advanceTime(30 * time.Second)
			if isRenewalFirst {
				require.NoError(t, err)
				require.Equal(t, []string{username}, w.listUsers("main"))
			} else {
				require.ErrorIs(t, err, ErrNoLease)
				require.Empty(t, w.listUsers("main"))
			}
		})
	}
}

func TestDropsAreRetriedAndDelayNoOtherDrop(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		var isDown atomic.Bool
		p := w.newProcess(w.store, func(step string, _ bool) error {
			if isDown.Load() && strings.HasPrefix(step, "other.") {
				time.Sleep(databaseTimeout)
				return errInjected
			}
			return nil
		})
		otherRequest := testRequest
		otherRequest.Role.Connection = "other"
		_, err := p.Issue(t.Context(), otherRequest)
		require.NoError(t, err)
		stuck := p.issueLease(t).Lease.Username
		p.issueLease(t)
		w.update(func() { w.servers["main"].users[stuck] = fakeUser{password: "undroppable"} })
		isDown.Store(true)
		p.startReaper()
		advanceTime(time.Minute + dropDeadline)
		require.Equal(t, []string{stuck}, w.listUsers("main"))
		require.ErrorIs(t, p.Revoke(t.Context(), testRequest, stuck), ErrDropPending)

		advanceTime(time.Hour)
		require.Equal(t, 2, w.countRecords(w.store))
		isDown.Store(false)
		w.update(func() { w.servers["main"].users[stuck] = fakeUser{} })
		advanceTime(2*databaseTimeout + maxDropDelay + dropDeadline)
		require.Empty(t, append(w.listUsers("main"), w.listUsers("other")...))
		require.Zero(t, w.countRecords(w.store))
	})
}

func TestReaperThatMissedChangesReadsAllRecords(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		var isCutOff atomic.Bool
		w.newProcess(w.store, func(string, bool) error { return selectIf(isCutOff.Load(), client.ErrNoQuorum) }).
			startReaper()
		advanceTime(time.Second)
		isCutOff.Store(true)
		w.newProcess(w.store, nil).issueLease(t)
		advanceTime(2 * time.Minute)
		w.update(func() { w.store.oldestSequence = w.store.sequence })
		isCutOff.Store(false)
		advanceTime(maxRefreshDelay + dropDeadline)
		require.Empty(t, w.listUsers("main"))
	})
}

func TestRestoredDatabaseLosesOnlyUsersOfEndedLeases(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		p := w.newProcess(w.store, nil)
		p.startReaper()
		revoked, active := p.issueLease(t).Lease.Username, p.issueLease(t).Lease.Username
		otherInstallation := &fakeStore{clusterID: "first", records: map[string]Entry{
			ConnectionPrefix + "main": {Value: []byte("postgresql://main"), Version: 1},
		}}
		w.update(func() { w.requiresRecords = false })
		foreign := w.newProcess(otherInstallation, nil).issueLease(t).Lease.Username
		similar := active[:9] + "aaaaaaaa" + active[17:]
		var backup map[string]fakeUser
		w.update(func() {
			backup = maps.Clone(w.servers["main"].users)
			backup["postgres"], backup["hp_"], backup[similar] = fakeUser{}, fakeUser{}, fakeUser{}
		})
		require.NoError(t, p.Revoke(t.Context(), testRequest, revoked))
		lost := p.issueLease(t).Lease.Username
		w.update(func() { w.servers["main"].users = backup })

		_, err := p.Renew(t.Context(), testRequest, lost, 0)
		require.ErrorIs(t, err, ErrNoLease)
		advanceTime(sweepInterval + dropDeadline)
		require.NotContains(t, w.listUsers("main"), revoked)
		advanceTime(2 * takeoverDelay)
		require.ElementsMatch(t, []string{active, foreign, similar, "hp_", "postgres"}, w.listUsers("main"))
	})
}

func TestRestoreEndsEveryLeaseOnceOldClusterIsGone(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		var hasFailed atomic.Bool
		old := w.newProcess(w.store, func(step string, _ bool) error {
			return selectIf(hasFailed.Load() && strings.HasPrefix(step, "store."), client.ErrNoQuorum)
		})
		old.startReaper()
		request := testRequest
		request.Role.DefaultTTL.Duration, request.Role.MaxTTL.Duration = time.Hour, time.Hour
		issue := func(p *process, request Request) string {
			credential, err := p.Issue(t.Context(), request)
			require.NoError(t, err)
			return credential.Lease.Username
		}
		saved, renewed := issue(old, request), issue(old, testRequest)
		restoredStore := w.copyStore("second")
		_, err := old.Renew(t.Context(), request, renewed, 0)
		require.NoError(t, err)
		lost := issue(old, request)

		// While both clusters are live, neither drops a user of the other.
		restored := w.newProcess(restoredStore, nil)
		restored.startReaper()
		later := issue(restored, request)
		advanceTime(5 * time.Minute)
		require.ElementsMatch(t, []string{saved, renewed, lost, later}, w.listUsers("main"))
		_, err = restored.Renew(t.Context(), request, saved, 0)
		require.ErrorIs(t, err, ErrNoLease)

		// The old cluster's agent still runs.
		hasFailed.Store(true)
		advanceTime(2*takeoverDelay + 2*sweepInterval + dropDeadline)
		require.Equal(t, []string{later}, w.listUsers("main"))
		require.Equal(t, 1, w.countRecords(restoredStore))
	})
}

func TestBlockedDropsLeaveNoEndedUserEnabled(t *testing.T) {
	runWorld(t, func(t *testing.T, w *world) {
		agent := w.newProcess(w.store, nil)
		for range 20 {
			agent.issueLease(t)
		}
		advanceTime(testRequest.Role.DefaultTTL.Duration)
		active := agent.issueLease(t).Lease.Username
		w.newProcess(w.store, func(step string, _ bool) error {
			if step == "main.drop" {
				time.Sleep(databaseTimeout)
				return errInjected
			}
			return nil
		}).startReaper()
		advanceTime(databaseTimeout + dropDeadline)
		var enabled []string
		w.update(func() {
			for username, user := range w.servers["main"].users {
				if !user.isDisabled {
					enabled = append(enabled, username)
				}
			}
		})
		require.Contains(t, enabled, active)
		require.Len(t, enabled, 2) // The fake's blocked drop disables nothing, unlike a real one.
	})
}
