package host_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
)

// The members refuse the certificate only for a moment, as during a clock step. Their refusals take 39 ms to arrive.
func TestRefusedWriteFailsOnlyWritesThatStartedBeforeItsAttempt(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	session := f.newSession("other")
	f.requireSuccess(f.startGet(session))
	startPuts := func() (writes []*operation) {
		for range 20 {
			writes = append(writes, f.startPut(session, testKey, "value"))
		}
		return writes
	}
	f.SetScript(replicatest.RefuseRequests, allMembers...)
	earlierWrites := startPuts()
	f.runFor(38 * ms)
	require.False(t, earlierWrites[0].isDone)
	f.SetScript(nil, allMembers...)
	laterWrites := startPuts()
	f.requireError(earlierWrites[0], hostapi.ErrNotAdmitted)
	f.requireSuccess(laterWrites...)
}
