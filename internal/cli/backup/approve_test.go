package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestPlanTimeKeepsFloorAboveLostNumbers(t *testing.T) {
	const day = 24 * time.Hour
	start := time.Unix(1_800_000_000, 0)
	first := &membership.Genesis{Message: &wire.Genesis{TimeNs: start.UnixNano(), Parameters: membership.NewParameters(time.Hour)}}
	restored := &membership.Genesis{Message: first.Message, Restore: &membership.Restore{}}
	for _, test := range []struct {
		genesis            *membership.Genesis
		planTime, approval time.Duration
		isAccepted         bool
	}{
		{first, time.Second, 20 * day, true},
		{first, time.Second, 31 * day, false},
		{first, day + time.Minute, day, false},
		{restored, time.Second, 20 * day, true},
		{restored, time.Second, 31 * day, false},
		{restored, 3 * day, 20 * day, true},
	} {
		err := checkPlanTime(start.Add(test.planTime), start.Add(test.approval), test.genesis)
		require.Equal(t, test.isAccepted, err == nil, "%+v: %v", test, err)
	}
	previous := &membership.RestorePlan{RestorePlan: &wire.RestorePlan{TimeNs: start.UnixNano()}}
	for range 3 { // Each plan is backdated to the previous one, and approved 30 days later.
		floor := computeNumberFloor(previous, start)
		require.GreaterOrEqual(t, floor, previous.GetNumberFloor()+uint64(30*day/time.Second)*100_000)
		previous.NumberFloor = floor
	}
}

func TestPlanForAnotherStateIsNotApproved(t *testing.T) {
	f := loadFixture(t, wire.FormatVersion)
	source, err := f.OpenSource(f.backupPath)
	require.NoError(t, err)
	defer source.Close()
	original, err := membership.DecodeRestorePlan(wire.Encode(f.buildPlan(source, source.Time)))
	require.NoError(t, err)
	require.NoError(t, f.checkPlan(original, source))
	for name, alter := range map[string]func(*wire.RestorePlan){
		"sequence":   func(plan *wire.RestorePlan) { plan.Sequence++ },
		"digest":     func(plan *wire.RestorePlan) { plan.StateDigest[0]++ },
		"cluster":    func(plan *wire.RestorePlan) { plan.PreviousClusterId[0]++ },
		"origin":     func(plan *wire.RestorePlan) { plan.OriginClusterId[0]++ },
		"parameters": func(plan *wire.RestorePlan) { plan.Parameters.MaxClockSkewNs++ },
	} {
		message := original.CloneVT()
		alter(message)
		plan, err := membership.DecodeRestorePlan(wire.Encode(message))
		require.NoError(t, err)
		require.ErrorIs(t, f.checkPlan(plan, source), membership.ErrInvalidRestore, name)
	}
}

func TestApprovalStatesNoWithdrawalAndNoAuthority(t *testing.T) {
	c := newTestCluster(t)
	plan := c.planEarlierSource(nil, nil).plan
	for _, kind := range []wire.TrustKind{
		wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, wire.TrustKind_TRUST_KIND_AUTHORITY,
	} {
		change := &wire.TrustChange{
			Kind: kind, Basis: wire.TrustBasis_TRUST_BASIS_ATTESTED, Company: "org1", Fingerprint: make([]byte, 32),
		}
		body := &wire.RestoreApprovalBody{Statement: &wire.TrustStatement{Changes: []*wire.TrustChange{change}}}
		_, err := provisioning.SignRestoreApproval(c.getPath(0), c.getPath(0, provisioning.RootFile), plan, body)
		require.ErrorContains(t, err, "states more than lifted suspensions")
	}
}
