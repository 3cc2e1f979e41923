package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
)

func TestW4LifetimeStartsAtFirstAttemptAndOutcomeIsFetchedAfterIt(t *testing.T) {
	const lifetime = 10 * time.Second
	f := newFixture(t, localRoundTrip)
	f.editFrameReplies(replicatest.DropReplies, allMembers...)
	f.stopMembers(0, 1, 2)
	write := f.startDefaultWrite()
	write.write.Deadline, write.write.Lifetime, write.write.OutcomeTimeout = time.Time{}, lifetime, 3*lifetime
	f.runFor(2 * lifetime)
	f.isDown = [7]bool{}
	repairTime := f.now
	f.runFor(2 * lifetime)
	require.WithinDuration(t, repairTime.Add(lifetime), write.write.Deadline, time.Second)
	f.SetScript(nil, allMembers...)
	f.requireSuccess(write)
}
