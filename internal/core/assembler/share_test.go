package assembler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// parties gives the account of an attacker's connection, for each kind of party that has one share.
var parties = map[string]func(route uint32) exchange.Account{
	"identity":  func(uint32) exchange.Account { return exchange.ComputeAccount(0, "attacker") },
	"company":   func(route uint32) exchange.Account { return exchange.ComputeAccount(1, fmt.Sprint(route)) },
	"anonymous": func(uint32) exchange.Account { return 0 },
}

// startAttack returns a victim and the connections of an attacker, whose later rows no member answers.
func startAttack(
	t *testing.T, getAccount func(uint32) exchange.Account, connectionCount int,
) (n *network, victim *fakeHost, attackers []*fakeHost) {
	n = newWarmNetwork(t)
	victim = n.addHost()
	n.sendReads(victim, 1, time.Second)
	for _, member := range n.members {
		member.getAccount = getAccount
	}
	for range connectionCount {
		attackers = append(attackers, n.addHost())
		attackers[len(attackers)-1].sendRead(1)
	}
	n.runFor(time.Second)
	for _, member := range n.members {
		member.changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool { return row.Route == victim.route }
	}
	return n, victim, attackers
}

func TestF3HeldRowsOfOnePartyDelayNoOtherInAnyClass(t *testing.T) {
	for name, getAccount := range parties {
		for class := range wire.RequestClass(exchange.ClassCount) {
			for _, minSequence := range []uint64{0, 1} {
				n, victim, attackers := startAttack(t, getAccount, 64)
				for index, attacker := range attackers {
					reads := make([]byte, min(wire.MaxFrameLength, 32*(1+index)))
					attacker.send(&wire.RequestContent{Class: class, Reads: reads, MinSequence: minSequence}, &wire.HostRequest{})
				}
				var sent []*sentRequest
				for range 3 {
					n.runFor(100 * ms)
					content := &wire.RequestContent{Class: class, Reads: make([]byte, 1), MinSequence: minSequence}
					sent = append(sent, victim.send(content, &wire.HostRequest{}))
				}
				n.runFor(2 * writeLifetime)
				require.Equal(t, len(sent), countWithin(sent, 41*ms), "party=%s class=%s min_sequence=%d", name, class, minSequence)
				n.checkIdle()
			}
		}
	}
}

func TestF3OnePartyGetsHalfOfTheSlotsAndAQuarterOfTheMemory(t *testing.T) {
	for name, getAccount := range parties {
		n, victim, attackers := startAttack(t, getAccount, exchange.SlotCount/exchange.MaxOpenRequestCount)
		for _, attacker := range attackers[:maxRetainedBytes>>21] {
			content := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Write: make([]byte, 1<<20)}
			attacker.send(content, &wire.HostRequest{})
		}
		require.Less(t, n.gateway.admission.retainedBytes, maxRetainedBytes/4+2<<20, name)
		for _, attacker := range attackers {
			for range exchange.MaxOpenRequestCount {
				attacker.send(
					&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_WRITE, Write: []byte{1}},
					&wire.HostRequest{},
				)
			}
		}
		require.Equal(t, exchange.SlotCount/2, n.gateway.GetStatistics().OpenRequestCount, name)
		n.sendReads(victim, 1, 50*ms)[0].checkResult(t, "value 0", 41*ms)
	}
}
