package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// stepClock executes the first block after a step of the primary's wall clock.
func (f *fixture) stepClock(step time.Duration) {
	f.now = f.now.Add(step)
	header := f.buildBlock().BlockHeader
	header.FollowsClockStep = true
	executeAndPersist(f, f.machine, operation.NewBlock(header, nil))
}

func (f *fixture) putExpiringValue(lifetime time.Duration) {
	put := buildPut(testKey, "value")
	put.GetPut().ExpiresAtNs = f.now.Add(lifetime).UnixNano()
	f.applyOperations(put)
}

func TestCorrectedClockStepLeavesNoValueExpiredAndNoWriteRefused(t *testing.T) {
	f := newFixture(t)
	f.putExpiringValue(time.Minute)
	farRequest := f.signVariant(f.owner, f.signTransaction(f.owner, buildPut(testPrefix+"b", "value")), func(body *wire.RequestBody) {
		body.DeadlineNs = f.now.Add(operation.MaxDeadlineDistance).UnixNano()
	})
	f.requireResult(wire.Code_CODE_OK, farRequest)
	f.stepClock(time.Hour)
	f.advanceTime(10 * time.Second)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 0))
	f.requireResult(wire.Code_CODE_OK, f.signCommand(f.owner, buildRequestCheckpoint()))

	f.stepClock(-time.Hour)
	require.Equal(t, f.now.UnixNano(), f.machine.GetHead().Time)
	f.applyOperations(buildPut(testPrefix+"c", "value"))
	f.requireRead(wire.Code_CODE_OK, f.owner, buildGet(testKey, 0))
	f.advanceTime(time.Minute)
	f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 0))
	f.requireResult(wire.Code_CODE_OK, f.signCommand(f.owner, buildRequestCheckpoint()))
}

func TestRequestDoesNotExecuteAgainAfterLogTimeWentBackward(t *testing.T) {
	f := newFixture(t)
	request := f.signTransaction(f.owner, buildPut(testKey, "value"))
	f.requireResult(wire.Code_CODE_OK, request)
	f.advanceTime(time.Hour) // The outcome is removed.
	f.stepClock(-time.Hour + time.Second)
	require.Equal(t, wire.Code_CODE_PAST_DEADLINE, f.executeBlock(request)[0].Code, "P3 violated: a replayed request executed again")
	f.applyOperations(buildPut(testKey, "value"))
}

func TestRequestDoesNotExecuteAgainAfterRestartWithWrongClock(t *testing.T) {
	f := newFixture(t)
	request := f.signTransaction(f.owner, buildPut(testKey, "value"))
	expected := f.requireResult(wire.Code_CODE_OK, request)
	f.leapTime(time.Hour) // A leap is no running time, so the outcome stays.
	f.stepClock(-time.Hour + time.Second)
	require.Equal(t, expected.Sequence, f.requireResult(wire.Code_CODE_OK, request).Sequence, "P3 violated: a replayed request executed again")
	require.EqualValues(t, 2, f.applyOperations(buildPut(testKey, "value")).Operations[0].Version)
}

func buildRequestCheckpoint() *wire.MembershipCommand {
	return &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestCheckpoint{RequestCheckpoint: true}}
}

func TestSecondClockStepIsAlsoReversed(t *testing.T) {
	f := newFixture(t)
	f.putExpiringValue(30 * time.Minute)
	f.stepClock(time.Minute) // A Byzantine primary can cause this one.
	f.stepClock(time.Hour)
	f.stepClock(-time.Hour - time.Minute)
	f.requireRead(wire.Code_CODE_OK, f.owner, buildGet(testKey, 0))
}

func TestLeapsWithinReachOfLiarDelayNoTimer(t *testing.T) {
	f := newFixture(t)
	for range 12 {
		f.stepClock(time.Minute)
	}
	require.Zero(t, f.machine.latest.Load().record.SkippedNs)
}

func TestValueThatReturnsAfterClockCorrectionHasLaterLastChange(t *testing.T) {
	f := newFixture(t)
	f.putExpiringValue(time.Minute)
	for _, query := range []*wire.Query{buildGet(testKey, 0), buildMetadataQuery(testKey), wrapList(&wire.ListQuery{Prefix: testPrefix})} {
		expected, before := f.readAt(f.owner, query, mvcc.Latest)
		f.stepClock(time.Hour)
		_, during := f.readAt(f.owner, query, mvcc.Latest)
		f.stepClock(-time.Hour)
		actual, after := f.readAt(f.owner, query, mvcc.Latest)
		require.NotEqual(t, before.Result, during.Result)
		if expected.Value != nil { // The return is the key's last change.
			expected.Value.ChangeSequence = after.ExecutedSequence
		}
		require.Equal(t, wire.Encode(expected), wire.Encode(actual))
		require.Greater(t, after.LastChange, before.LastChange, "R4 violated: two answers match, but not the state between them")
	}
}
