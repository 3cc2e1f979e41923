package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// The progress stands for parts of the answers to other reads.
func TestWriteThatLacksRepliesIsRepeatedBesideLongAnswers(t *testing.T) {
	runWrite := func(hasLongAnswers bool) *request {
		f := newFixture(t, localRoundTrip)
		f.editFrameReplies(replicatest.DropReplies, 4, 5, 6)
		write := f.startWrite(f.session, sharedKey, "value")
		f.runFor(10 * localRoundTrip)
		f.SetScript(nil, allMembers...)
		for range 10 {
			if hasLongAnswers {
				for _, member := range allMembers {
					f.host.HandleProgress(f.now, member)
				}
			}
			f.runFor(time.Second)
		}
		return write
	}
	require.True(t, runWrite(false).isDone)
	write := runWrite(true)
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) { require.True(t, write.isDone) })
}
