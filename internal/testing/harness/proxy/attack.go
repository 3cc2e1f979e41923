package proxy

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	impostorInterval = 100 * time.Millisecond
	// maxIsolationTime is how long an eclipse waits for a quorum of retired keys.
	maxIsolationTime = 3 * time.Second
)

func (f *activeFault) createTwins() {
	f.twins = map[Link]*twin{}
	for _, victim := range f.Targets {
		if !f.isVictim(victim) {
			continue
		}
		forger := &blockForger{fault: f}
		for _, member := range f.byzantineMembers {
			f.twins[Link{Source: victim, Destination: member}] = &twin{fault: f, member: member, victim: victim, forger: forger}
		}
	}
}

// startAttack starts the goroutines of a fault that uses keys. They end with the fault.
func (f *activeFault) startAttack(updateRules func()) {
	go f.keys.followEpochs(f.ctx, f.byzantineMembers[0])
	for _, started := range f.twins {
		go repeatUntilDone(f.ctx, pollInterval, started.runConnection)
	}
	for _, victim := range f.Targets {
		if f.isVictim(victim) && f.Mode != workload.ModeReplay {
			go repeatUntilDone(f.ctx, impostorInterval, func() { f.dialAsImpostor(victim) })
		}
	}
	if f.isEclipse() {
		go func() {
			f.waitForRetiredKeys()
			f.isWitnessAudible.Store(true)
			updateRules()
		}()
	}
}

// waitForRetiredKeys ends the first part of an eclipse, in which no correct member is heard. A replica
// requests blocks only when f+1 members are ahead of it, so f twins alone cannot offer it any: the
// second part adds the statuses of one correct member, which still receives nothing.
func (f *activeFault) waitForRetiredKeys() {
	ctx, cancel := context.WithTimeout(f.ctx, maxIsolationTime)
	defer cancel()
	repeatUntilDone(ctx, pollInterval, func() {
		for _, other := range f.twins {
			if status := other.victimStatus.Load(); status == nil || !f.hasQuorumOfKeys(status.Epoch) {
				return
			}
		}
		cancel()
	})
}

func (f *activeFault) hasQuorumOfKeys(epochNumber uint64) bool {
	count := 0
	for member := range f.identities {
		if _, isActive := f.findBestKey(member, epochNumber); isActive {
			count++
		}
	}
	return count >= f.genesis.Epoch.GetQuorumSize()
}

// selectCorrectMember returns a random member that is neither Byzantine nor excluded.
func (f *activeFault) selectCorrectMember(excluded int) int {
	for {
		if member := rand.IntN(len(f.identities)); member != excluded && !f.isByzantine(member) {
			return member
		}
	}
}

// selectImpostorChannel returns a substitute for a correct member's channel key: one under a forged
// root, a Byzantine member's, or the member's own retired signing key.
func (f *activeFault) selectImpostorChannel(member int) *certifiedKey {
	candidates := []*certifiedKey{f.identities[member].channel, f.identities[f.byzantineMembers[0]].channel, f.findInactiveKey(member, latestEpoch)}
	return candidates[rand.IntN(len(candidates))]
}

// dialAsImpostor completes a handshake, which needs no key, and binds the channel as a correct member.
func (f *activeFault) dialAsImpostor(victim int) {
	member := f.selectCorrectMember(victim)
	f.offerBinding(victim, "forged_binding", func(conn *transport.Conn) *wire.Binding {
		return f.signBinding(conn, f.selectImpostorChannel(member), f.findInactiveKey(member, latestEpoch))
	})
}

// offerBinding opens a peer connection with a binding, and waits until the replica closes it.
func (f *activeFault) offerBinding(receiver int, kind string, buildBinding func(*transport.Conn) *wire.Binding) {
	conn, err := f.dialMember(receiver)
	if err != nil {
		return
	}
	defer context.AfterFunc(f.ctx, conn.Close)()
	defer conn.Close()
	if conn.Send(&wire.PeerMessage{Body: &wire.PeerMessage_Binding{Binding: buildBinding(conn)}}) == nil {
		f.countEffect(kind)
		_, _ = conn.ReadFrame() // A receiver sends no message, so this returns only an error.
	}
}

func (f *activeFault) serveAsImpostor(link Link, tcp net.Conn) {
	f.countEffect("forged_handshake")
	if conn, err := f.acceptLink(link, tcp, f.selectImpostorChannel(link.Destination)); err == nil {
		f.countEffect("accepted_forged_handshake")
		conn.Close()
	}
}

func (f *activeFault) serveAsTwin(link Link, tcp net.Conn) {
	conn, err := f.acceptLink(link, tcp, f.identities[link.Destination].channel)
	if err != nil {
		return
	}
	defer conn.Close()
	if link.IsHost {
		f.serveAsGateway(link, conn)
	} else {
		f.twins[link].receiveMessages(conn)
	}
}
