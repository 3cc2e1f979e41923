// Package host makes every decision of one host's requests: which wait, which share a request, through which gateway
// that goes, which answers count, and what is repeated. docs/internals/request-path.md has the rules.
//
// An operation waits in a lane, and leaves it in a batch. A batch is sent as a request through the current gateway,
// and after its timeout as a copy through the standby (F1). Whatever is sent besides first copies draws on one budget
// (F2).
//
// The package has no I/O, clock or goroutine. Its driver serializes the calls, and ends each group of them with
// TakeEffects, which sends. No method retains a message that it is given.
package host

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// signatureCacheCapacity covers the blocks for which one host has writes in flight.
const signatureCacheCapacity = 64

// Driver starts the work that takes time. Its methods must not call the Host before they return.
type Driver interface {
	// DialGateway leads to HandleConnected, and in any case to HandleDisconnected.
	DialGateway(connection *Connection)
	// StartHandshake runs the client's side of TLS with a member. It writes with SendHandshake, and ends with
	// EndHandshake, also after a timeout of its own.
	StartHandshake(handshake *Handshake) channel.Pipe
}

// Config describes a host.
type Config struct {
	ClusterID wire.Digest
	// Members is the list to start from.
	Members *membership.MemberList
	// HostKey is an Ed25519 key that exists only in the memory of this process (R1, W1).
	HostKey signature.Signer
	// Seed must be secret, because it hides each write from the holders of its neighbours' receipts.
	Seed [32]byte
	// GatewayCount is the number of gateways of the host's company, besides the embedded one.
	GatewayCount int
	Driver       Driver
}

// Hints is a member's statement, on a bound channel, that subscriptions have changes (R6).
type Hints struct {
	Member int
	*wire.Hints
}

// Effects lists what the driver must do.
type Effects struct {
	// Completed operations have their result or error.
	Completed []*Operation
	// EndedChannels are the members whose earlier hints no longer count (K6). It applies before Hints.
	EndedChannels quorum.MemberSet
	Hints         []Hints
	// MissingKeys may be fetched before their reads complete. That applies before Completed.
	MissingKeys []MissingKey
	// AdoptedMembers, if not nil, is a later member list to store (R7).
	AdoptedMembers *membership.MemberList
	// Deadline, if not zero, is the latest time for the next TakeEffects.
	Deadline time.Time
}

// Counters counts what a host has sent, for tests and measurements.
type Counters struct {
	// RequestCount covers every request. CopyCount of them went through the standby.
	RequestCount, CopyCount uint64
	// RepetitionCount is what the budget has granted.
	RepetitionCount uint64
	DialCount       uint64
	// GatewayChangeCount is how often the standby has become the current gateway.
	GatewayChangeCount uint64
}

// Host is the state of one host's sessions, channels and gateways.
type Host struct {
	config   Config
	members  *membership.MemberList
	voters   quorum.MemberSet
	random   *rand.Rand
	verifier *signature.Verifier
	// epoch is the latest that a quorum has named, or nil.
	epoch *membership.Epoch

	// now is the time of the current event.
	now        time.Time
	effects    Effects
	statistics hostapi.Statistics
	counters   Counters

	gateways gatewaySet
	channels channelSet
	sessions sessionSet
	budget   budget
	writes   writeframe.Ledger

	// lanes starts with the fixed ones, and continues with one for each company's writes.
	lanes []*lane
	// batches is ordered by the time of their creation. spareBatch avoids an allocation.
	batches    []*batch
	spareBatch *batch
	// requestCounts has one entry per replay window.
	requestCounts [2]uint64
	// operationCount covers those that are not done.
	operationCount int
	// sendTime is that of the last request, and decisionTime that of the last verified quorum.
	sendTime, decisionTime time.Time
	// probedSequence is the head that the last probe has confirmed, or zero if that has not settled.
	probedSequence uint64
}

// New returns a Host that connects at its first request.
func New(config Config) *Host {
	source := rand.NewChaCha8(config.Seed)
	h := &Host{config: config, random: rand.New(source), verifier: signature.NewVerifier(signatureCacheCapacity)}
	h.writes = writeframe.Ledger{
		ClusterID: config.ClusterID, HostKey: config.HostKey, Random: source,
		CompleteWrite: h.completeWrite, RefuseSession: h.refuseWaitingWrites,
	}
	for kind := range companyWrites {
		h.lanes = append(h.lanes, &lane{kind: kind})
	}
	h.gateways.firstForeignMember = h.random.IntN(config.Members.GetMemberCount())
	h.setMembers(config.Members)
	return h
}

// GetMembers returns the latest member list that the host has adopted.
func (h *Host) GetMembers() *membership.MemberList { return h.members }

// GetStatistics returns the counters of the client's API.
func (h *Host) GetStatistics() hostapi.Statistics { return h.statistics }

// GetCounters returns what the host has sent.
func (h *Host) GetCounters() Counters { return h.counters }

// HasCompletions reports that the next TakeEffects has completed operations.
func (h *Host) HasCompletions() bool { return len(h.effects.Completed) > 0 }

// HasDemand reports that an operation or a subscription needs a gateway and channels.
func (h *Host) HasDemand() bool { return h.operationCount > 0 || len(h.sessions.subscriptions) > 0 }

// HasChannelQuorum reports that a request to a quorum needs no dial or handshake.
func (h *Host) HasChannelQuorum() bool {
	return h.gateways.current.isConnected() && h.hasQuorum(h.channels.getTrusted())
}

// TakeEffects applies the timeouts, sends what may be sent, and replaces effects, whose slices it reuses.
func (h *Host) TakeEffects(now time.Time, effects *Effects) {
	h.now = now
	h.writes.ExpireWrites(now)
	if h.HasDemand() {
		h.checkGateways()
		h.dropIdleChannels()
	}
	h.sendControl()
	h.advanceBatches()
	h.dispatchLanes()
	if h.HasDemand() {
		h.maintainChannels()
		h.maintainGateways()
	}
	if expiryTime, hasSentWrites := h.writes.GetExpiryTime(); hasSentWrites {
		h.scheduleDeadline(expiryTime)
	}
	h.gateways.current.flush()
	h.gateways.standby.flush()
	clear(effects.Completed)
	h.effects, *effects = Effects{Completed: effects.Completed[:0]}, h.effects
}

// Close completes every operation with hostapi.ErrClosed, and ends the connections. No operation may start afterwards.
func (h *Host) Close(now time.Time) {
	h.now = now
	for _, current := range h.lanes {
		h.failFlow(&current.queue, hostapi.ErrClosed)
	}
	h.failOperations(func(*Operation) bool { return true })
	h.sessions = sessionSet{}
	h.CloseConnections(now)
}

// CloseConnections ends the current channels and connections. Requests continue on new ones.
func (h *Host) CloseConnections(now time.Time) {
	h.now = now
	h.closeChannels()
	for _, connection := range []*Connection{h.gateways.standby, h.gateways.current} {
		connection.flush()
		h.closeConnection(connection)
	}
	h.gateways.freeDialCount = initialDialCount
}

func (h *Host) scheduleDeadline(deadline time.Time) {
	if h.effects.Deadline.IsZero() || deadline.Before(h.effects.Deadline) {
		h.effects.Deadline = deadline
	}
}

// isDue reports whether deadline has come, and schedules it otherwise.
func (h *Host) isDue(deadline time.Time) bool {
	if h.now.Before(deadline) {
		h.scheduleDeadline(deadline)
		return false
	}
	return true
}

// hasQuorum reports whether members includes q voters.
func (h *Host) hasQuorum(members quorum.MemberSet) bool {
	return (members & h.voters).GetCount() >= h.members.GetQuorumSize()
}

// findOwnMember returns the member index of the first session's company, or -1.
func (h *Host) findOwnMember() int {
	return slices.IndexFunc(h.members.Members, func(member *wire.Member) bool {
		return member.TrustDomain == h.sessions.trustDomain
	})
}
