package node

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	lapseReportInterval = 250 * time.Millisecond
	// suspendedRenewalInterval still lets a suspended member follow the log to its lift.
	suspendedRenewalInterval = time.Minute
)

var errNotBound = errors.New("the channel is not bound")

// peer is the state of one member's channel and of what this replica serves to it.
type peer struct {
	// binding is nil while the channel is not bound; lapseCause then says why.
	binding         *membership.Binding
	lapseCause      error
	lapseReportTime time.Time
	// uncheckedBinding has arrived during a replacement of the state, and takes effect after it (C7).
	uncheckedBinding *membership.Binding
	// renewalTime is when the member's report last made this replica renew its own binding.
	renewalTime time.Time

	// firstExecutedSequence is from the member's first status since this replica started, or from a later one
	// that is lower (C4).
	hasSentStatus         bool
	firstExecutedSequence uint64
	statusArrivalTime     time.Time
	// peakDiskLatency is the highest that the member has stated since peakTime. It serves only operators.
	peakDiskLatency time.Duration
	peakTime        time.Time
	// transferNoticeTime is when the start of its transfer last made a status due (O9).
	transferNoticeTime time.Time

	// hasOtherLog reports that the member has contradicted a block of this replica under its binding (C9).
	hasOtherLog bool

	listStatement listStatement
	stepSendTime  time.Time

	servedBytes     *rate.Limiter
	servingJobCount int
	// damagedPartRequests wait for the next repair (C7).
	damagedPartRequests []*wire.SnapshotRequest
	// The member is fetching the checkpoint at leasedSequence.
	leasedSequence uint64
	leaseEnd       time.Time
	// snapshotLease covers the log after a snapshot that the member fetches, and lagLease that after its committed block.
	snapshotLease, lagLease logLease
}

// adoptMembers adds the peers of a new member list, and ends the bindings under a replaced root.
func (n *Node) adoptMembers() {
	previous := n.members
	n.members = n.core.GetMembers()
	for member, entry := range n.members.Members {
		if member == len(n.peers) {
			n.peers = append(n.peers, &peer{lapseCause: errNotBound, servedBytes: rate.NewLimiter(servedBytesPerSecond, wire.MaxPeerMessageBytes)})
		} else if member != n.self && !bytes.Equal(entry.RootCertificate, previous.Members[member].RootCertificate) {
			n.unbindPeer(member, errors.New("the member's root was replaced"), false)
		}
	}
	if version := n.getEpoch().Version; version != uint64(len(n.memberListSteps)) {
		var err error
		if n.memberListSteps, err = n.machine.GetMemberListSteps(version); err != nil {
			n.fail(err)
		}
	}
}

func (n *Node) isPeer(member int) bool {
	return member >= 0 && member < len(n.peers) && member != n.self
}

func (e PeerBound) applyTo(n *Node) {
	if !n.isPeer(e.Member) {
		return
	}
	n.peers[e.Member].uncheckedBinding = nil
	if e.IsNewConnection {
		n.unbindPeer(e.Member, errNotBound, false)
	}
	if e.Binding.Member != e.Member {
		n.unbindPeer(e.Member, fmt.Errorf("the binding is that of member %d", e.Binding.Member), false)
		return
	}
	if n.isStateRegressed() {
		n.peers[e.Member].uncheckedBinding = e.Binding
		return
	}
	n.expireBindings() // Statements under an expired binding do not pass to its successor.
	n.peers[e.Member].binding = e.Binding
	n.checkBinding(e.Member)
	n.saveBoundAuthority(e.Member)
	n.reporter.isDue = n.reporter.isDue || e.IsNewConnection
}

func (e PeerDisconnected) applyTo(n *Node) {
	if n.isPeer(e.Member) {
		n.peers[e.Member].uncheckedBinding = nil
		n.unbindPeer(e.Member, errNotBound, true)
	}
}

func (e BytesArriving) applyTo(n *Node) {
	if n.isPeer(e.Member) && n.peers[e.Member].binding != nil {
		// Statuses that fill a link arrive slowly themselves, so they must not cause many more.
		if sender := n.peers[e.Member]; !n.core.IsTransferring(e.Member) && n.clock.Now.Sub(sender.transferNoticeTime) >= statusInterval {
			sender.transferNoticeTime = n.clock.Now
			n.reporter.dueMembers.Add(e.Member)
		}
		n.core.HandleArrivingBytes(e.Member, e.ByteCount)
	}
}

// unbindPeer ends a binding and everything that the member stated under it (K6).
func (n *Node) unbindPeer(member int, cause error, isDisconnected bool) {
	n.peers[member].binding, n.peers[member].lapseCause = nil, cause
	n.peers[member].listStatement, n.peers[member].hasOtherLog = listStatement{}, false
	n.core.ForgetMember(member, isDisconnected)
	n.fetcher.ForgetMember(member)
}

// checkBinding ends a binding whose signing key is retired or whose certificates are revoked (K3).
func (n *Node) checkBinding(member int) {
	err := n.machine.CheckBinding(n.peers[member].binding)
	if err == nil && n.rebuild != nil {
		err = n.rebuild.checkAuthorities(n.peers[member].binding)
	}
	switch {
	case errors.Is(err, state.ErrKeyRetired), errors.Is(err, state.ErrRevoked):
		n.unbindPeer(member, err, false)
	case err != nil:
		n.fail(err)
	}
}

func (n *Node) recheckBindings() {
	for member := range n.peers {
		if n.peers[member].binding != nil {
			n.checkBinding(member)
		}
		if binding := n.peers[member].uncheckedBinding; binding != nil {
			PeerBound{Member: member, Binding: binding}.applyTo(n)
		}
	}
}

func (n *Node) expireBindings() {
	for member := range n.peers {
		n.expireBinding(member)
	}
}

func (n *Node) expireBinding(member int) {
	if binding := n.peers[member].binding; binding != nil && n.clock.GetWallTime().After(binding.NotAfter) {
		n.unbindPeer(member, fmt.Errorf("the binding expired at %s", binding.NotAfter.Format(time.RFC3339)), false)
	}
}

// checkBound reports whether a member's channel is bound now, and tells the member if not (K3).
func (n *Node) checkBound(member int) bool {
	n.expireBinding(member)
	sender := n.peers[member]
	if sender.binding != nil {
		return true
	}
	n.outbox.Reject(member, "K3", sender.lapseCause)
	if n.clock.Now.Sub(sender.lapseReportTime) >= lapseReportInterval {
		sender.lapseReportTime = n.clock.Now
		n.outbox.Send(member, &wire.PeerMessage{Body: &wire.PeerMessage_BindingLapsed{BindingLapsed: true}})
	}
	return false
}

// isExcluded reports whether a member is suspended or removed.
func (n *Node) isExcluded(member int) bool {
	return n.members.IsRemoved(member) || n.getEpoch().IsSuspended(member)
}

// handleLapseReport asks for new channel keys, with which every client connection must be bound again.
func (n *Node) handleLapseReport(member int) {
	sender := n.peers[member]
	if n.members.IsRemoved(member) || n.isExcluded(member) && n.clock.Now.Sub(sender.renewalTime) < suspendedRenewalInterval {
		return
	}
	sender.renewalTime, n.effects.MustRebind = n.clock.Now, true
}
