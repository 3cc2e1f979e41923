// Package clientcore makes every decision of one host's requests: which wait, which share a frame, whom a
// frame goes to, when it is late, what is sent again and what is refused.
//
// The number of messages in flight depends on the number of hosts and not on their load: each lane has a
// small window of frames, and requests that arrive meanwhile share the next one. So more load makes a
// request cheaper, and an overload ends with its cause.
//
// It has no I/O, clock or goroutine. Its driver serializes the calls, and ends each group of them with TakeEffects.
package clientcore

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// minTimeout is long for a local network, because a host cannot tell a late member from its own pauses.
	minTimeout = 20 * time.Millisecond
	// signatureCacheCapacity covers the blocks for which one host has frames in flight.
	signatureCacheCapacity = 64
)

// Config describes a host.
type Config struct {
	ClusterID wire.Digest
	// Members is the list to start from.
	Members *membership.MemberList
	// HostKey is an Ed25519 key that exists only in the memory of this process (R1, W1).
	HostKey signature.Signer
	// Seed must be secret, because it hides each write from the holders of its neighbours' receipts.
	Seed [32]byte
}

// Dial asks for a connection. The driver answers with HandleConnected or HandleDisconnected.
type Dial struct {
	Member  int
	Members *membership.MemberList
	// Chains verifies the server's certificate.
	Chains *membership.ChainCache
}

// Hints is a member's word that subscriptions have changes (R6).
type Hints struct {
	Member int
	*wire.Hints
}

// DataKeyHint is a member's unverified statement that a data key was installed (S5).
type DataKeyHint struct {
	Member int
	*wire.DataKeyHint
}

// Effects lists what the driver must do.
type Effects struct {
	// Completed operations have their result or error.
	Completed []*Operation
	Dials     []Dial
	Hints     []Hints
	// DataKeyHints need no action for correctness.
	DataKeyHints []DataKeyHint
	// AdoptedMembers, if not nil, is a later member list to store (R7).
	AdoptedMembers *membership.MemberList
	// Deadline, if not zero, is the latest time for the next TakeEffects.
	Deadline time.Time
}

// Host is the state of one host's sessions and connections.
type Host struct {
	config     Config
	members    *membership.MemberList
	random     *rand.Rand
	verifier   *signature.Verifier
	statistics hostapi.Statistics
	// now and messageBytes describe the current event.
	now          time.Time
	messageBytes int
	effects      Effects

	links     []*link // By member.
	connected quorum.MemberSet
	// authenticated have accepted a session on their current connection.
	authenticated quorum.MemberSet
	// selectors has one entry per lane of reads, whose frames take very different times.
	selectors [bulkReads + 1]quorum.Selector
	// roundTrip is the shortest that a quorum has had. Unlike the selector's estimates, it does not grow with the load.
	roundTrip     time.Duration
	lastRequestID uint64
	lastEpoch     *membership.Epoch // Lets all connections share one decoded record.
	budget        retryBudget
	// completionTime is that of the last operation of any session.
	completionTime time.Time

	lastSessionNumber uint32
	// trustDomain is that of the first session.
	trustDomain string
	// lastSession proves a new connection, which a replica would close without one.
	lastSession *Session
	// credentialVersion counts the changes of any session's certificate.
	credentialVersion uint64
	subscribers       map[uint32]*Session

	// lanes starts with the fixed ones, and continues with one for each company's writes.
	lanes        []*lane
	companyLanes map[string]*lane
	reads        readState
	writeFrames  []*writeFrame
	writes       writeframe.Ledger
	callCount    int
}

// NewHost returns a Host that connects at its first request.
func NewHost(config Config) *Host {
	source := rand.NewChaCha8(config.Seed)
	h := &Host{
		config: config, random: rand.New(source), verifier: signature.NewVerifier(signatureCacheCapacity),
		subscribers: map[uint32]*Session{}, companyLanes: map[string]*lane{},
	}
	h.writes = writeframe.Ledger{
		ClusterID: config.ClusterID, HostKey: config.HostKey, Random: source,
		CompleteWrite: func(write *writeframe.Write, err error) { h.completeOperation(getOperation(write), err) },
		RefuseSession: h.refuseWaitingWrites,
	}
	h.selectors[smallReads].MinTimeout, h.selectors[bulkReads].MinTimeout = minTimeout, minTimeout*quorum.BulkTimeoutFactor
	for kind := range companyWrites {
		h.lanes = append(h.lanes, newLane(kind))
	}
	h.setMembers(config.Members)
	h.reads.firstSpareSource = h.random.IntN(config.Members.GetMemberCount())
	return h
}

// GetMembers returns the latest member list that the host has adopted.
func (h *Host) GetMembers() *membership.MemberList { return h.members }

// GetStatistics returns the host's counters.
func (h *Host) GetStatistics() hostapi.Statistics { return h.statistics }

// GetMemberCounters returns one entry per member.
func (h *Host) GetMemberCounters() []hostapi.MemberCounters {
	counters := make([]hostapi.MemberCounters, len(h.links))
	for member, l := range h.links {
		counters[member] = l.counters
		counters[member].Name = h.members.Members[member].Name
	}
	return counters
}

// TakeEffects applies the timeouts, sends what may be sent and replaces effects, whose slices it reuses.
func (h *Host) TakeEffects(now time.Time, effects *Effects) {
	h.now = now
	h.advanceReadFrames()
	h.writes.ExpireWrites(now)
	h.advanceWriteFrames()
	hasDemand := h.HasDemand()
	for _, current := range h.lanes {
		if current.outstandingCount > 0 {
			h.dispatchLane(current)
			h.refuseDeferred(current)
		}
	}
	h.scheduleFrameTimers()
	if hasDemand {
		h.maintainLinks()
	}
	clear(effects.Completed)
	h.effects, *effects = Effects{Completed: effects.Completed[:0]}, h.effects
}

// FindOwnMember returns the member index of the first session's company, or -1.
func (h *Host) FindOwnMember() int {
	return slices.IndexFunc(h.members.Members, func(member *wire.Member) bool {
		return member.TrustDomain == h.trustDomain
	})
}

// HasDemand reports that an operation or a subscription needs connections.
func (h *Host) HasDemand() bool {
	return h.callCount > 0 || len(h.subscribers) > 0 || slices.ContainsFunc(h.lanes, func(current *lane) bool { return current.outstandingCount > 0 })
}

// HasSubscriptions reports that members may send hints at any time.
func (h *Host) HasSubscriptions() bool { return len(h.subscribers) > 0 }

// HasCompletions reports that the next TakeEffects has completed operations.
func (h *Host) HasCompletions() bool { return len(h.effects.Completed) > 0 }

func (h *Host) scheduleFrameTimers() {
	if expiryTime, hasSentWrites := h.writes.GetExpiryTime(); hasSentWrites {
		h.scheduleDeadline(expiryTime)
	}
	for _, frame := range h.reads.frames {
		h.scheduleDeadline(frame.deadline)
	}
	for _, frame := range h.writeFrames {
		h.scheduleDeadline(frame.attemptTime)
		if frame.resendTime.After(h.now) {
			h.scheduleDeadline(frame.resendTime)
		}
	}
}

func (h *Host) scheduleDeadline(deadline time.Time) {
	if h.effects.Deadline.IsZero() || deadline.Before(h.effects.Deadline) {
		h.effects.Deadline = deadline
	}
}

// isDue schedules a deadline that has not come yet.
func (h *Host) isDue(deadline time.Time) bool {
	if h.now.Before(deadline) {
		h.scheduleDeadline(deadline)
		return false
	}
	return true
}

// getUsableMembers returns the connected voters.
func (h *Host) getUsableMembers() (usable quorum.MemberSet) {
	for _, member := range h.members.GetVoters() {
		usable.Add(member)
	}
	return usable & h.connected
}

// IsQuorumConnected reports that q voters are connected, without which the host sends no frame.
func (h *Host) IsQuorumConnected() bool { return h.hasQuorum(h.getUsableMembers()) }

func (h *Host) hasQuorum(members quorum.MemberSet) bool {
	return members.GetCount() >= h.members.GetQuorumSize()
}

// recordRoundTrip takes any time in which a member has answered.
func (h *Host) recordRoundTrip(l *link, sample time.Duration) {
	if l.roundTrip != 0 && l.roundTrip <= sample {
		return
	}
	l.roundTrip = max(1, sample)
	var roundTrips []time.Duration
	for _, other := range h.links {
		if other.roundTrip != 0 {
			roundTrips = append(roundTrips, other.roundTrip)
		}
	}
	h.roundTrip = orderstat.SelectKthLowest(roundTrips, min(h.members.GetQuorumSize(), len(roundTrips)))
}
