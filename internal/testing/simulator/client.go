package simulator

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// readRetryInterval is the pause before a read that has ended with an error starts again.
	readRetryInterval = 100 * time.Millisecond
	// longDeadline outlasts every seed, so that the write ends with a recorded outcome.
	longDeadline = 4 * time.Minute
)

var errConnectionRefused = errors.New("no replica listens at the address")

// client is one host. Its clock has no offset.
type client struct {
	name     string
	exchange *exchangeHost
	keys     []pkitest.Key
	// side selects which twin of a member the client reaches.
	side bool
	// blockedMembers complete a handshake, and then no packet passes.
	blockedMembers quorum.MemberSet

	gatewaySockets   []*socket
	uplink, downlink shaper
	isPaused         bool
	// hasNoRoute makes every dial fail at once.
	hasNoRoute bool
	// hasOnlySeparateGateways makes the dials of embedded gateways fail.
	hasOnlySeparateGateways bool

	timerCount                       int
	timerDueTime                     time.Duration // Zero if no timer is pending.
	overdueCount                     int
	operationCount, activeWriteCount int
	lastRequest                      []byte
	// knownVersions holds the version that the client last read of each key.
	knownVersions [KeyCount]uint64
}

// newClient returns a host with one session per key.
func (s *Simulation) newClient(name string, keys ...pkitest.Key) *client {
	keySeed := s.random.drawSecret()
	added, seed := &client{name: name, keys: keys}, s.random.drawSecret()
	hostKey := signature.NewEd25519Signer(ed25519.NewKeyFromSeed(keySeed[:]))
	config := host.Config{
		ClusterID: s.genesis.ClusterID, Members: s.genesis.Epoch.MemberList, Seed: seed, HostKey: hostKey,
	}
	added.exchange = s.newExchangeHost(added, config)
	s.hosts = append(s.hosts, added)
	return added
}

func (c *client) canReach(target *machine) bool {
	return !c.blockedMembers.Has(target.member) && (target.twin == nil || target.side == c.side)
}

// findServer returns the process of a member that a host reaches, or nil.
func (s *Simulation) findServer(host *client, member int) *process {
	return s.findMachine(host, member).process
}

func (s *Simulation) findMachine(host *client, member int) *machine {
	target := s.companies[member].machine
	if target.twin != nil && target.side != host.side {
		target = target.twin
	}
	return target
}

// flushClient carries out the effects of the preceding calls of sender.exchange.
func (s *Simulation) flushClient(sender *client) {
	if sender.isPaused {
		return
	}
	effects := sender.exchange.takeEffects()
	s.checkMemberCounters(sender)
	if adopted := effects.adoptedMembers; adopted != nil {
		if s.tracef("%s adopts member list version=%d", sender.name, adopted.Version); !s.ledger.getLatestEpoch().Includes(adopted) {
			s.failf(RuleRetiredKey, "%s adopted a member list of version=%d that the log does not hold", sender.name, adopted.Version)
		}
	}
	if !effects.deadline.IsZero() {
		s.scheduleClientTimer(sender, effects.deadline.Sub(s.GetTime()))
	}
	for _, completed := range effects.completed {
		switch owner := completed.(type) {
		case *Write:
			s.finishWrite(owner)
		case *Read:
			s.finishRead(owner)
		case callbackOwner:
			owner()
		}
	}
}

func (s *Simulation) scheduleClientTimer(sender *client, delay time.Duration) {
	if delay > 0 {
		sender.overdueCount = 0
	} else if sender.overdueCount++; sender.overdueCount > maxOverdueCount {
		s.failf(RuleLiveness, "%s returned %d consecutive deadlines that had passed", sender.name, sender.overdueCount)
	}
	dueTime := s.now + max(delay, minTimerDelay)
	if sender.timerDueTime != 0 && sender.timerDueTime <= dueTime {
		return
	}
	sender.timerDueTime = dueTime
	s.scheduleAfter(dueTime-s.now, func() {
		if sender.timerDueTime == dueTime {
			sender.timerDueTime, sender.timerCount = 0, sender.timerCount+1
			s.flushClient(sender)
		}
	})
}

// Write is a client's write over all its attempts.
type Write struct {
	// IsDone is set with a receipt, an error, or when the deadline has passed.
	IsDone bool
	// Result is the recorded outcome, or nil while or if it is unknown.
	Result *wire.Result
	// Request is the latest attempt, which may be a frame. It is nil until the host has sent one.
	Request *operation.Request

	exchange       *host.Write
	name           string
	client         *client
	transaction    *wire.Transaction
	deadline       time.Time
	startTime      time.Time
	startSequence  uint64
	recordedResult []byte // From the ledger.
	onDone         func()
	// onRecorded, if set, checks the first outcome in the ledger instead of the key-value model.
	onRecorded func(*wire.Result)
}

// IsAbandoned implements hostapi.Owner.
func (*Write) IsAbandoned() bool { return false }

// startWrite sends a transaction or, if that is nil, a membership command.
func (s *Simulation) startWrite(sender *client, transaction *wire.Transaction, command *wire.MembershipCommand, timeout time.Duration) *Write {
	defer s.flushClient(sender)
	return s.queueWrite(sender, transaction, command, timeout)
}

// queueWrite is startWrite without flushClient, so that the next write can share the frame.
func (s *Simulation) queueWrite(sender *client, transaction *wire.Transaction, command *wire.MembershipCommand, timeout time.Duration) *Write {
	sender.operationCount++
	sender.activeWriteCount++
	write := &Write{
		name:          fmt.Sprintf("%s/write%d", sender.name, sender.operationCount),
		client:        sender,
		exchange:      &host.Write{},
		transaction:   transaction,
		deadline:      s.GetTime().Add(timeout),
		startSequence: s.model.observedSequence,
		startTime:     s.GetTime(),
	}
	for s.writesByDeadline[write.deadline.UnixNano()] != nil {
		write.deadline = write.deadline.Add(time.Nanosecond)
	}
	s.writesByDeadline[write.deadline.UnixNano()] = write
	frame := write.exchange
	frame.Deadline = write.deadline
	if transaction != nil {
		frame.Transaction, frame.IsCommand = wire.Encode(transaction), transaction.Operations[0].GetRevoke() != nil
	} else {
		frame.MembershipCommand, frame.IsCommand = wire.Encode(command), true
	}
	s.tracef("%s begins %.150v %v", write.name, transaction, command)
	sender.exchange.startWrite(write, s.random.IntN(len(sender.keys)))
	if timeout < longDeadline {
		s.scheduleAfter(timeout, func() {
			if !write.IsDone {
				sender.exchange.cancelWrite(write)
				s.finishWrite(write)
			}
		})
	}
	return write
}

// registerWrite tells the model of each attempt that a host signs. A write's deadline identifies it.
func (s *Simulation) registerWrite(sender *client, encoded []byte) {
	if encoded == nil || bytes.Equal(encoded, sender.lastRequest) {
		return
	}
	sender.lastRequest = encoded
	request, err := operation.DecodeRequest(sender.lastRequest, s.genesis.ClusterID, s.verifier)
	if err != nil {
		s.failf(RuleReplicaFailure, "%s sent an invalid request: %v", sender.name, err)
		return
	}
	if len(request.Writes) > 1 {
		s.statistics.WriteFrameCount++
	}
	for _, attempt := range request.Writes {
		write := s.writesByDeadline[attempt.Body.DeadlineNs]
		if write == nil || !bytes.Equal(attempt.Body.Transaction, write.exchange.Transaction) ||
			!bytes.Equal(attempt.Body.MembershipCommand, write.exchange.MembershipCommand) {
			s.failf(RuleExactlyOnce, "%s signed a write with deadline=%d that its caller did not start", sender.name, attempt.Body.DeadlineNs)
			return
		}
		s.tracef("%s is attempt=%d in request=%s", write.name, attempt.Body.Attempt, formatDigest(request.Digest[:]))
		write.Request, s.model.writes[attempt.Digest] = request, write
	}
}

func (s *Simulation) finishWrite(write *Write) {
	write.client.activeWriteCount--
	if write.IsDone = true; write.exchange.Outcome != nil {
		write.Result = &write.exchange.Result
		s.statistics.WriteCount++
		s.checkReceipt(write)
	} else if write.deadline.Sub(s.GetTime()) > longDeadline/2 {
		s.checkClientError(write.client, write.name, write.startTime, write.exchange.Err)
	}
	s.tracef("%s ends code=%s sequence=%d error=%v",
		write.name, write.Result.GetCode(), write.Result.GetSequence(), write.exchange.Err)
	if write.onDone != nil {
		write.onDone()
	}
}

// Read is a client's query. It is retried until it has an answer.
type Read struct {
	// Result is nil until a quorum has answered.
	Result *wire.QueryResult

	// exchange is the latest attempt.
	exchange      *host.Read
	name          string
	client        *client
	query         *wire.Query
	startSequence uint64
	startTime     time.Time
	onDone        func()
	isUnmodeled   bool // Its sender checks the result, because the key-value model lacks its keys.
}

// IsAbandoned implements hostapi.Owner.
func (*Read) IsAbandoned() bool { return false }

func (s *Simulation) startRead(sender *client, query *wire.Query) *Read {
	defer s.flushClient(sender)
	return s.queueRead(sender, query)
}

// queueRead is startRead without flushClient, so that the next read can share the frame.
func (s *Simulation) queueRead(sender *client, query *wire.Query) *Read {
	read := s.newRead(sender, query)
	s.submitRead(read, true)
	return read
}

func (s *Simulation) newRead(sender *client, query *wire.Query) *Read {
	sender.operationCount++
	read := &Read{name: fmt.Sprintf("%s/read%d", sender.name, sender.operationCount), client: sender, query: query, startSequence: s.model.observedSequence}
	s.tracef("%s begins %v", read.name, query)
	return read
}

// submitRead takes isExempt as host.Host.StartRead does.
func (s *Simulation) submitRead(read *Read, isExempt bool) {
	read.startTime = s.GetTime()
	read.client.exchange.startRead(read, s.random.IntN(len(read.client.keys)), isExempt)
}

func (s *Simulation) finishRead(read *Read) {
	attempt := read.exchange
	result, lastChange, epoch, err := attempt.Result, attempt.LastChange, attempt.Epoch, attempt.Err
	if err != nil {
		s.tracef("%s fails: %v", read.name, err)
		if errors.Is(err, hostapi.ErrOverloaded) && s.options.CPUCosts != (CPUCosts{}) {
			return
		}
		s.checkClientError(read.client, read.name, read.startTime, err)
		s.scheduleAfter(readRetryInterval, func() {
			s.submitRead(read, true)
			s.flushClient(read.client)
		})
		return
	}
	read.Result = &wire.QueryResult{}
	if err := read.Result.UnmarshalVT(result); err != nil {
		s.failf(RuleLinearizability, "%s accepted a result that does not decode: %v", read.name, err)
	}
	s.tracef("%s ends code=%s last_change=%d", read.name, read.Result.Code, lastChange)
	s.statistics.ReadCount++
	s.checkRead(read, epoch)
	if read.onDone != nil {
		read.onDone()
	}
}

// checkClientError requires that liars cannot fail an operation (W5, R8). Correct replicas refuse the operator of a
// company that is not a member, and one whose clock is stepped may refuse anyone.
func (s *Simulation) checkClientError(sender *client, name string, startTime time.Time, err error) {
	isExcused := slices.ContainsFunc(s.ledger.epochs, func(epoch *membership.Epoch) bool {
		return s.canClockStepsCauseRefusal(epoch.MemberList, startTime)
	})
	if slices.Contains(s.clients, sender) && !isExcused {
		s.failf(RuleLiveness, "%s ended with an error: %v", name, err)
	}
}

// canClockStepsCauseRefusal reports whether the voters whose clocks were wrong since startTime are, together with the
// Byzantine ones, more than f.
func (s *Simulation) canClockStepsCauseRefusal(members *membership.MemberList, startTime time.Time) bool {
	steppedCount, byzantineCount := 0, 0
	for _, member := range members.GetVoters() {
		if owner := s.companies[member]; owner.machine.isByzantine {
			byzantineCount++
		} else if owner.wallStep != 0 || !owner.lastStepTime.Before(startTime) {
			steppedCount++
		}
	}
	return steppedCount > 0 && steppedCount+byzantineCount > members.GetVoterFaultCount()
}

// checkMemberCounters requires that a host has named no correct member as a liar.
func (s *Simulation) checkMemberCounters(sender *client) {
	for member, counters := range sender.exchange.GetMemberCounters() {
		if counters.OutvotedCount+counters.ForgedCount > 0 && !s.companies[member].machine.isByzantine {
			s.failf(RuleFalseAccusation, "%s has outvoted_count=%d forged_count=%d for correct member=%d", sender.name, counters.OutvotedCount, counters.ForgedCount, member)
		}
	}
}

// countRejectedReplies returns the replies that hosts did not count.
func (s *Simulation) countRejectedReplies() (rejectedCount uint64) {
	for _, sender := range s.hosts {
		counters := sender.exchange.GetStatistics()
		rejectedCount += counters.MalformedReplyCount + counters.WrongEpochReplyCount + counters.InactiveKeyReplyCount +
			counters.InvalidSignatureReplyCount
	}
	return rejectedCount
}
