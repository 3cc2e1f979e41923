//go:build streams

package simulator

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The host sends no request. Two members send no hint, and it needs those of f+1.
func TestIdleHostLeavesGatewaysThatDelayOnlyHints(t *testing.T) {
	t.Parallel()
	hints := &wire.Hints{Subscriptions: []uint32{1}, Sequences: []uint64{0x1122334455667788}}
	for index, victims := range []quorum.MemberSet{0b1111111, 0b1110000, 0b0010110} {
		t.Run(fmt.Sprintf("victims=%07b", victims), func(t *testing.T) {
			t.Parallel()
			options := buildGatewayOptions(0, 3)
			options.Seed = uint64(index)
			s := startGatewayCluster(t, options)
			watcher := s.clients[0]
			var hinted quorum.MemberSet
			watcher.onHints = func(received clientcore.Hints) { hinted.Add(received.Member) }
			watcher.host.Subscribe(s.GetTime(), watcher.sessions[0], 1, buildGet(0).GetGet().Key, 0)
			s.flushClient(watcher)
			require.NoError(t, s.RunFor(2*time.Second+time.Duration(index)*400*time.Millisecond))
			require.Zero(t, watcher.router.GetStatistics().FailoverCount)

			delayPacket := buildDelay(4*time.Second, 4*time.Second)
			corruptGateways(s, func(*Simulation) tamperFunc {
				return restrictToMembers(victims, func(c *hostConnection, packet channel.Packet, to direction) bool {
					return !bytes.Contains(packet.Body, wire.Encode(hints)) || delayPacket(c, packet, to)
				})
			})
			for _, member := range []int{1, 2, 4, 5, 6} {
				effects := &frontend.Effects{Now: s.machines[member].process.readClock()}
				findConnection(t, s, watcher, member).QueueHints(hints, effects)
				effects.Flush(nil)
			}
			startTime := s.now
			require.NoError(t, s.RunUntil(2*time.Second, func() bool { return hinted.GetCount() > 2 }))
			require.Positive(t, watcher.router.GetStatistics().FailoverCount)
			t.Logf("the hints took %v", s.now-startTime)
		})
	}
}
