package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Beside f faulty members the quorum needs the statement of the result's sender, so no further copy is requested.
func TestLargeResultsCrossSlowLinkBesideFaultyMembers(t *testing.T) {
	const readCount, maxCopyCount, requestTimeout = 3, 3, 5 * time.Second
	for name, injectFault := range map[string]func(*fixture){
		"one stopped": func(f *fixture) { f.stopMembers(6) },
		"two stopped": func(f *fixture) { f.stopMembers(5, 6) },
		"two forging": func(f *fixture) { f.SetScript(replicatest.ForgeReplies, 5, 6) },
		"two silent":  func(f *fixture) { f.SetScript(replicatest.DropReplies, 5, 6) },
	} {
		for _, roundTrip := range []time.Duration{localRoundTrip, wideRoundTrip} {
			t.Run(fmt.Sprintf("%s/round_trip=%s", name, roundTrip), func(t *testing.T) {
				f := newFixture(t, roundTrip)
				f.enlargeValues(allMembers...)
				injectFault(f)
				f.downlink = &sharedLink{bytesPerSecond: largeValueBytes / 15}
				for range readCount {
					read := f.startDefaultGet()
					for transitTime := f.now; !read.isDone; f.runFor(100 * time.Millisecond) {
						if f.host.HasReadInTransit(f.now, read.startTime) {
							transitTime = f.now
						}
						require.Less(t, f.now.Sub(transitTime), requestTimeout)
					}
					require.NoError(t, read.err)
				}
				require.LessOrEqual(t, f.downlink.sentBytes/largeValueBytes, readCount*maxCopyCount)
			})
		}
	}
}

func TestExpiredFrameTakesResultThatIsArriving(t *testing.T) {
	f := newFixture(t, wideRoundTrip)
	f.enlargeValues(allMembers...)
	f.stopMembers(5, 6)
	f.downlink = &sharedLink{bytesPerSecond: largeValueBytes / 5}
	read := f.startDefaultGet()
	f.runFor(3 * time.Second)
	require.True(t, f.host.IsReadInTransit(f.now, read.read))
	f.requireSuccess(read)
	require.Less(t, f.downlink.sentBytes, 2*largeValueBytes)
}

// No quorum matches, so the host replaces one frame after another.
func TestLiarThatTricklesBytesHidesOutageForBoundedTime(t *testing.T) {
	const liar, maxDelay = 0, 2 * time.Minute
	for name, script := range map[string]replicatest.Script{"silent": replicatest.DropReplies, "malformed": replicatest.OmitReplyBodies} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, wideRoundTrip)
			editReads := func(script replicatest.Script) replicatest.Script {
				return func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
					if request.GetRead() == nil {
						return reply
					}
					return script(request, reply)
				}
			}
			f.SetScript(editReads(replicatest.DropReplies), liar)
			f.SetScript(editReads(script), 1, 2, 3)
			read := f.startDefaultGet()
			for f.now.Sub(read.startTime) < 2*maxDelay {
				f.host.HandleProgress(f.now, liar)
				if f.runFor(time.Second); f.now.Sub(read.startTime) >= maxDelay {
					require.False(t, f.host.HasReadInTransit(f.now, read.startTime))
					require.False(t, f.host.IsReadInTransit(f.now, read.read))
				}
			}
			require.False(t, read.isDone)
		})
	}
}
