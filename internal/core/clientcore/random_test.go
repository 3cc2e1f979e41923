package clientcore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildRandomLiar returns a script that chooses a fault for each reply.
func buildRandomLiar(random *rand.Rand) replicatest.Script {
	scripts := []replicatest.Script{
		replicatest.DropReplies, replicatest.ForgeReplies, replicatest.OmitReplyBodies, skipLaterReads,
		func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage { return reply },
		func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
			reply := replicatest.BuildRefusal(request.RequestId, wire.RefusalReason(random.IntN(16)))
			reply.GetRefusal().WriteIndex = random.Uint32() >> random.IntN(33)
			return reply
		},
		func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			encoded, damaged := wire.Encode(reply), &wire.ReplicaMessage{}
			if encoded[random.IntN(len(encoded))] = byte(random.IntN(8)); wire.DecodeBounded(encoded, damaged) != nil {
				return nil
			}
			return damaged
		},
	}
	return func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		return scripts[random.IntN(len(scripts))](request, reply)
	}
}

func TestRandomFaultsLeaveHostCorrectAndIdle(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runRandomFaults(t *testing.T, random *rand.Rand) {
	f := newFixture(t, []time.Duration{localRoundTrip, 20 * time.Millisecond}[random.IntN(2)])
	sessions, liars := []*clientcore.Session{f.openSession(0, "0"), f.openSession(0, "1"), f.openSession(0, "2")}, random.Perm(7)[:2]
	f.SetScript(buildRandomLiar(random), liars...)
	f.getReplyDelay = func(int, *wire.ClientMessage) time.Duration {
		return time.Duration(random.Int64N(1 << random.IntN(28)))
	}
	var requests []*request
	// One writer counts upward, so a read must show at least the value that was saved when it began.
	counter, savedCount := f.startWrite(f.session, sharedKey, "0"), 0
	f.requireSuccess(counter)
	minValues, startedCount := map[*request]int{}, 0
	for range 300 {
		if counter.isDone {
			if counter.err == nil {
				savedCount = startedCount
			}
			startedCount++
			counter = f.startWrite(f.session, sharedKey, strconv.Itoa(startedCount))
		}
		index := random.IntN(len(sessions))
		switch name := strconv.Itoa(index); random.IntN(24) {
		case 0:
			f.host.SetCredential(f.now, sessions[index], f.Companies[0].Issue(pki.RoleOperator, name, f.now).Credential)
		case 1:
			f.host.CloseSession(f.now, sessions[index])
			sessions[index] = f.host.NewSession(f.Companies[0].Issue(pki.RoleOperator, name, f.now).Credential)
		case 2:
			f.links[random.IntN(7)].Close()
		case 3, 4:
			if len(requests) > 0 {
				f.cancelRequest(requests[len(requests)-1-random.IntN(min(4, len(requests)))])
			}
		case 5, 6, 7, 8:
			requests = append(requests, f.startWrite(sessions[index], testKey, name))
		case 9, 10, 11:
			requests = append(requests, f.startValueRead(sharedKey))
			minValues[requests[len(requests)-1]] = savedCount
		case 12, 13, 14, 15:
			f.runFor(time.Duration(random.Int64N(1 << random.IntN(28))))
		default:
			requests = append(requests, f.startGet(sessions[index]))
		}
		f.applyEffects()
	}
	f.waitForCompletion(append(requests, counter)...)
	for index, completed := range requests {
		if minValue, isValueRead := minValues[completed]; completed.err != nil {
			require.Contains(t, []error{clientcore.ErrClosed, clientcore.ErrOverloaded, errCanceled}, completed.err, "request %d", index)
		} else if isValueRead {
			result, err := wire.DecodeQueryResult(completed.read.Result)
			require.NoError(t, err)
			value, err := strconv.Atoi(result.Metadata.CustomMetadata[0].Value)
			require.NoError(t, err)
			require.GreaterOrEqual(t, value, minValue)
		}
	}
	for member, counters := range f.host.GetMemberCounters() {
		require.True(t, slices.Contains(liars, member) || counters.ForgedCount+counters.OutvotedCount == 0, "member=%d %+v", member, counters)
	}

	// The timer and the windows show whether every frame and operation was counted out.
	f.SetScript(nil, liars...)
	f.getReplyDelay = nil
	f.runFor(completionTimeout)
	require.Zero(t, f.deadline)
	f.requireSuccess(f.startDefaultGet(), f.startDefaultWrite())
	f.runFor(time.Second)
	f.sent = nil
	window := int(f.roundTrip/(2*time.Millisecond)) + 1
	f.delayReplies(10 * f.roundTrip) // No frame completes while the spaced reads start.
	f.startRepeatedly(50, f.roundTrip/10, f.startDefaultGet)
	f.startRepeatedly(50, 0, f.startDefaultWrite)
	require.Len(t, f.listReadFrames(), window+1)
	require.Len(t, f.listWriteFrames(), window+3)
}

var errCanceled = errors.New("canceled")

func (f *fixture) cancelRequest(canceled *request) {
	switch {
	case canceled.isDone:
		return
	case canceled.read != nil:
		f.host.CancelRead(canceled.read)
	default:
		f.host.Cancel(&canceled.write.Operation)
	}
	canceled.isDone, canceled.err = true, errCanceled
}
