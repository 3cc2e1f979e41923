package leases

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) fillQuota() {
	w.update(func() { w.store.isQuotaFull, w.requiresRecords = true, false })
}

func TestRevocationAtFullQuotaDropsUserAfterFaultAtAnyStep(t *testing.T) {
	runAtEveryStep(t, 10, func(t *testing.T, w *world, agent *process) {
		healthy := w.newProcess(w.store, nil)
		healthy.startReaper()
		username := healthy.issueLease(t).Lease.Username
		w.fillQuota()
		timeout := sweepInterval + dropDeadline
		if err := agent.Revoke(t.Context(), testRequest, username); err != nil && !errors.Is(err, ErrDropPending) {
			require.ErrorIs(t, err, errInjected)
			timeout += testRequest.Role.DefaultTTL.Duration
		}
		advanceTime(timeout)
		require.Empty(t, w.listUsers("main"))
		require.Zero(t, w.countRecords(w.store))
	})
}

func TestExpiryAtFullQuotaDropsUsersAfterFaultAtAnyStep(t *testing.T) {
	runAtEveryStep(t, 20, func(t *testing.T, w *world, reaper *process) {
		healthy := w.newProcess(w.store, nil)
		healthy.issueLease(t)
		healthy.issueLease(t)
		w.fillQuota()
		advanceTime(testRequest.Role.DefaultTTL.Duration)
		stop := reaper.startReaper()
		advanceTime(time.Second)
		stop()
		healthy.startReaper()
		advanceTime(sweepInterval + dropDeadline)
		require.Empty(t, w.listUsers("main"))
		require.Zero(t, w.countRecords(w.store))
	})
}
