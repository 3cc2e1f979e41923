package clientcore_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// measureHeapGrowth returns by how many bytes run increases the live heap.
func measureHeapGrowth(run func()) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	run()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

// buildPaddingScript adds an unknown field of byteCount bytes to each reply.
func buildPaddingScript(byteCount int) replicatest.Script {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, byteCount))
	return func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		reply.ProtoReflect().SetUnknown(padding)
		return reply
	}
}

func TestSessionsDoNotRetainLongRefusals(t *testing.T) {
	const sessionCount, detailBytes = 16, 4 << 20
	f := newFixture(t, localRoundTrip)
	refusal := &wire.ReplicaMessage_Refusal{Refusal: &wire.Refusal{Reason: wire.RefusalReason_REFUSAL_REASON_OVERLOADED, Detail: strings.Repeat("x", detailBytes)}}
	require.Less(t, measureHeapGrowth(func() {
		for index := range sessionCount {
			session := f.openSession(0, fmt.Sprint(index))
			f.links[6].deliverReply(&wire.ReplicaMessage{RequestId: openSessionFlag | uint64(session.GetNumber())<<4, Body: refusal})
			f.runFor(localRoundTrip)
		}
	}), int64(sessionCount*detailBytes/4))
	runtime.KeepAlive(f)
}

func TestReceiptsDoNotRetainPaddedReplies(t *testing.T) {
	const writeCount, paddingBytes = 100, 60 << 10
	f := newFixture(t, localRoundTrip)
	f.SetScript(buildPaddingScript(paddingBytes), 0, 4)
	var writes []*request
	require.Less(t, measureHeapGrowth(func() {
		writes = f.startRepeatedly(writeCount, 2*localRoundTrip, f.startDefaultWrite)
		f.requireSuccess(writes...)
		f.sent = nil
	}), int64(writeCount*paddingBytes/2))
	runtime.KeepAlive(writes)
}

func TestFrameDoesNotAcceptOversizedReply(t *testing.T) {
	f := newFixture(t, 20*time.Millisecond)
	f.SetScript(buildPaddingScript(1<<20), 0)
	f.requireSuccess(f.startDefaultGet(), f.startDefaultWrite())
	require.EqualValues(t, 2, f.host.GetMemberCounters()[0].ForgedCount)
}

func TestR6HintNeedsBinding(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	countHints := func() int {
		var effects clientcore.Effects
		require.NoError(t, f.host.HandleMessage(f.now, 0, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: &wire.Hints{}}}, 0))
		f.host.TakeEffects(f.now, &effects)
		return len(effects.Hints)
	}
	require.Equal(t, 1, countHints())
	f.host.Subscribe(f.now, f.session, 1, testKey, 0)
	f.links[0].Close()
	f.runFor(completionTimeout)
	require.False(t, f.links[0].isClosed)
	require.Zero(t, countHints())
}
