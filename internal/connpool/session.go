package connpool

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	errNoReply = errors.New("no reply")
	errRemoved = errors.New("the company was removed")
)

// credentialState is one certificate of a session. Its address identifies it.
type credentialState struct {
	membership.Credential
	// endorseHostKey signs at its first call.
	endorseHostKey func() []byte
	// isInLog is set once a request that carried the chain has been recorded (W1).
	isInLog atomic.Bool
}

// Session is one identity on a Pool. It is safe for concurrent use.
type Session struct {
	pool              *Pool
	number            uint32
	id                [operation.SessionIDSize]byte
	credential        atomic.Pointer[credentialState]
	lastRequestNumber atomic.Uint64
	isClosed          atomic.Bool
	// openMembers is a quorum.MemberSet of the connections on which the session is probably open.
	openMembers atomic.Uint64
}

// NewSession returns a session that proves credential on each connection at its first use.
func (p *Pool) NewSession(credential membership.Credential) *Session {
	session := &Session{pool: p, number: p.lastSessionNumber.Add(1)}
	rand.Read(session.id[:])
	session.SetCredential(credential)
	return session
}

// SetCredential replaces the certificate with a renewed one for the same identity.
func (s *Session) SetCredential(credential membership.Credential) {
	endorse := func() []byte { return s.pool.hostKey.Endorse(credential.Signer) }
	s.credential.Store(&credentialState{Credential: credential, endorseHostKey: sync.OnceValue(endorse)})
	s.openMembers.Store(0)
}

func (s *Session) getOpenMembers() quorum.MemberSet { return quorum.MemberSet(s.openMembers.Load()) }

// GetCredential returns the current certificate.
func (s *Session) GetCredential() membership.Credential { return s.credential.Load().Credential }

// Close ends the session on every replica. Its requests fail with ErrClosed.
func (s *Session) Close() {
	s.isClosed.Store(true)
	s.pool.watches.endWatches(s.pool.watches.getSessionWatches(s), ErrClosed)
	for _, link := range s.pool.links {
		link.closeSession(s.number)
	}
}

// CheckOpen returns ErrClosed if the session or its pool is closed.
func (s *Session) CheckOpen() error {
	if s.isClosed.Load() || s.pool.lifetime.Err() != nil {
		return ErrClosed
	}
	return nil
}

// MemberStatus is one replica's unverified answer to a status request.
type MemberStatus struct {
	// Member is the entry of the member list under which the replica was asked.
	Member  *wire.Member
	Address string
	// Report is nil exactly if Err is set.
	Report    *wire.StatusReport
	Err       error
	RoundTrip time.Duration
	// ArrivalTime is when Report was received.
	ArrivalTime time.Time
}

// GetStatus asks every replica, which also opens the session on all of them. It returns one entry
// per member once all have answered or failed, or after timeout, or when ctx ends.
func (s *Session) GetStatus(ctx context.Context, timeout time.Duration) ([]MemberStatus, error) {
	for {
		if err := s.CheckOpen(); err != nil {
			return nil, err
		}
		members := s.pool.GetMembers()
		if statuses := s.collectStatuses(ctx, timeout); members == s.pool.GetMembers() {
			return statuses, s.CheckOpen()
		}
	}
}

func (s *Session) collectStatuses(ctx context.Context, timeout time.Duration) []MemberStatus {
	c := s.startCall()
	defer c.finish()
	c.reset(1)
	startTime := time.Now()
	statuses := make([]MemberStatus, c.members.GetMemberCount())
	for member, entry := range c.members.Members {
		statuses[member] = MemberStatus{Member: entry, Address: s.pool.getAddress(c.members, member), Err: errNoReply}
		if c.members.IsRemoved(member) {
			statuses[member].Err = errRemoved
			continue
		}
		s.pool.links[member].skipRedialDelay()
		c.send(quorum.ReadRequest{Member: member}, &wire.ClientMessage{Body: &wire.ClientMessage_Status{Status: true}}, startTime)
	}
	c.timer.Reset(timeout)
	for replyCount := 0; replyCount < len(c.requests); {
		replies, isTimeout, err := c.waitForReplies(ctx)
		replyCount += len(replies)
		for _, received := range replies {
			status := &statuses[c.requests[received.index].Member]
			status.Report, status.Err, status.RoundTrip = received.status, received.err, time.Since(startTime)
			status.ArrivalTime = startTime.Add(status.RoundTrip)
			if status.Report == nil && status.Err == nil {
				status.Err = quorum.ErrMalformedReply
			}
		}
		if isTimeout || err != nil {
			break
		}
	}
	return statuses
}

// OpenEverywhere proves the session to every replica ahead of its first request. It returns when all
// have processed the proof or failed, after timeout, or when ctx ends.
func (s *Session) OpenEverywhere(ctx context.Context, timeout time.Duration) {
	c := s.startCall()
	defer c.finish()
	c.reset(c.members.GetVoterCount())
	now := time.Now()
	for _, member := range c.members.GetVoters() {
		c.send(quorum.ReadRequest{Member: member}, &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}, now)
	}
	c.timer.Reset(timeout)
	for replyCount := 0; replyCount < len(c.requests); {
		replies, isTimeout, err := c.waitForReplies(ctx)
		if isTimeout || err != nil {
			return
		}
		replyCount += len(replies)
	}
}
