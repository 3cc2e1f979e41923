package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) startProbe() (*request, *clientcore.Probe) {
	owner, probe := &request{startTime: f.now}, &clientcore.Probe{}
	probe.Owner = owner
	f.host.StartProbe(f.now, f.session, probe)
	f.applyEffects()
	return owner, probe
}

func TestProbeJudgesTheSlowestMember(t *testing.T) {
	const member = 4
	editAnswer := func(edit func(*wire.FrameAnswer)) replicatest.Script {
		return func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			for _, answer := range reply.GetReadReply().GetAnswers() {
				edit(answer)
			}
			return reply
		}
	}
	for name, test := range map[string]struct {
		script     replicatest.Script
		expected   hostapi.MemberCounters
		isCompared bool
	}{
		"correct": {isCompared: true},
		"silent":  {script: replicatest.DropReplies, expected: hostapi.MemberCounters{LateCount: 1}},
		"refusal": {
			script:   replicatest.RefuseRequests,
			expected: hostapi.MemberCounters{LateCount: 1},
		},
		"another answer for the same state": {
			script: replicatest.EditResults(func(_ *wire.Read, result *wire.QueryResult) bool {
				result.Head.TimeNs--
				return true
			}),
			expected: hostapi.MemberCounters{OutvotedCount: 1}, isCompared: true,
		},
		"another answer for another state": {script: editAnswer(replicatest.ForgeAnswer)},
		"another result under the true digest": {
			script:   editAnswer(func(answer *wire.FrameAnswer) { answer.Results[len(answer.Results)-1] ^= 1 }),
			expected: hostapi.MemberCounters{ForgedCount: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			f.SetScript(test.script, member)
			f.getReplyDelay = func(sender int, _ *wire.ClientMessage) time.Duration {
				if sender == member {
					return 300 * time.Millisecond
				}
				return 0
			}
			owner, probe := f.startProbe()
			f.requireSuccess(owner)
			require.Equal(t, test.isCompared, probe.Compared.Has(member))
			for index, counters := range f.host.GetMemberCounters() {
				if counters.Name = ""; index == member {
					require.Equal(t, test.expected, counters)
				} else {
					require.Zero(t, counters, "member=%d", index)
				}
			}
		})
	}
}

func TestProbesDelayNoRead(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.getReplyDelay = func(_ int, message *wire.ClientMessage) time.Duration {
		if replicatest.HasQuery(message, func(query *wire.Query) bool { return query.GetHead() != nil }) {
			return 10 * time.Millisecond
		}
		return 0
	}
	for range 4 {
		f.startProbe()
	}
	read := f.startDefaultGet()
	f.requireSuccess(read)
	require.Less(t, read.latency, time.Millisecond)
}

func TestProbeWithoutQuorumFailsAndDials(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.stopMembers(0, 1, 2)
	f.isDown = [7]bool{}
	f.runFor(time.Second)
	owner, _ := f.startProbe()
	require.ErrorIs(t, owner.err, clientcore.ErrProbeUnsettled)
	f.runFor(time.Second)
	owner, probe := f.startProbe()
	f.requireSuccess(owner)
	require.Equal(t, len(allMembers), probe.Compared.GetCount())
}
