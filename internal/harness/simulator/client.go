package simulator

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	writeRetryInterval = 400 * time.Millisecond
	// readReplyTimeout stands in for the detection of a dead connection.
	readReplyTimeout = 500 * time.Millisecond
	maxReadTimeout   = 500 * time.Millisecond
	// longDeadline outlasts every seed, so that the write ends with a recorded outcome.
	longDeadline = 4 * time.Minute
)

// client is one session. Its clock has no offset.
type client struct {
	name       string
	key        pkitest.Key
	session    []byte
	selector   *quorum.Selector
	members    *membership.MemberList
	statements []quorum.MemberListStatement // By member.
	// side selects which twin of a member the client reaches.
	side              bool
	blockedMembers    quorum.MemberSet
	lastRequestNumber uint64
	isChainInLog      bool
	// The arrival times order the streams to and from each member.
	requestArrivalTimes, replyArrivalTimes []time.Duration
	// knownVersions holds the version that the client last read of each key.
	knownVersions [KeyCount]uint64
}

func (s *Simulation) newClient(name string, key pkitest.Key) *client {
	memberCount := s.options.MemberCount + s.options.SpareCount
	s.sessionCount++
	return &client{
		name:                name,
		key:                 key,
		session:             binary.BigEndian.AppendUint64(make([]byte, 8), s.sessionCount),
		selector:            quorum.NewSelector(s.genesis.Epoch.MemberList, s.random.IntN(memberCount)),
		members:             s.genesis.Epoch.MemberList,
		statements:          make([]quorum.MemberListStatement, memberCount),
		requestArrivalTimes: make([]time.Duration, memberCount),
		replyArrivalTimes:   make([]time.Duration, memberCount),
	}
}

// sendToReplica runs handle on the member's process when the client's message arrives.
func (s *Simulation) sendToReplica(sender *client, member int, handle func(server *process)) {
	target := s.companies[member].machine
	if target.twin != nil && target.side != sender.side {
		target = target.twin
	}
	if server := target.process; server != nil && !sender.blockedMembers.Has(member) {
		s.transmit(&sender.requestArrivalTimes[member], func() {
			server.runWhenScheduled(func() {
				server.sendMemberList(sender)
				handle(server)
			})
		})
	}
}

func (s *Simulation) sendToClient(receiver *client, member int, handle func()) {
	if !receiver.blockedMembers.Has(member) {
		s.transmit(&receiver.replyArrivalTimes[member], handle)
	}
}

// Write is a client's request over all its attempts.
type Write struct {
	// IsDone is set with a receipt, or when the deadline has passed.
	IsDone bool
	// Result is the recorded outcome, or nil while or if it is unknown.
	Result *wire.Result
	// Request is the latest attempt.
	Request *operation.Request

	name           string
	client         *client
	transaction    *wire.Transaction
	body           *wire.RequestBody
	deadline       time.Time
	members        *membership.MemberList // Of collector.
	collector      *quorum.Write
	startSequence  uint64
	recordedResult []byte // From the ledger.
	onDone         func()
}

// startWrite sends a transaction or, if that is nil, a membership command.
func (s *Simulation) startWrite(sender *client, transaction *wire.Transaction, command *wire.MembershipCommand, timeout time.Duration) *Write {
	sender.lastRequestNumber++
	write := &Write{
		name:          fmt.Sprintf("%s/write%d", sender.name, sender.lastRequestNumber),
		client:        sender,
		transaction:   transaction,
		deadline:      s.GetTime().Add(timeout),
		startSequence: s.model.observedSequence,
	}
	write.body = &wire.RequestBody{SessionId: sender.session, RequestNumber: sender.lastRequestNumber, DeadlineNs: write.deadline.UnixNano()}
	if transaction != nil {
		write.body.Transaction = wire.Encode(transaction)
	} else {
		write.body.MembershipCommand = wire.Encode(command)
	}
	s.tracef("%s begins %.150v %v", write.name, transaction, command)
	s.signAttempt(write, !sender.isChainInLog)
	s.sendAttempt(write, 0)
	return write
}

func (s *Simulation) signAttempt(write *Write, includesChain bool) {
	if members := write.client.members; write.members != members {
		write.members, write.collector = members, quorum.NewWrite(s.genesis.ClusterID, members, s.verifier)
	}
	body := write.body.CloneVT()
	write.body.Attempt++
	if includesChain {
		body.SignerChain = write.client.key.Chain
	}
	write.Request = operation.SignRequest(s.genesis.ClusterID, write.client.key.Signer, body)
	write.collector.AddAttempt(write.Request.Digest)
	s.model.writes[write.Request.Digest] = write
}

// sendAttempt alternates between resending the request and signing a new attempt (W4).
func (s *Simulation) sendAttempt(write *Write, retryCount int) {
	request := write.Request
	repliedMembers := write.collector.GetRepliedMembers(request.Digest)
	for _, member := range write.members.GetVoters() {
		if !repliedMembers.Has(member) {
			s.sendToReplica(write.client, member, func(server *process) { server.serveWrite(write, request) })
		}
	}
	s.scheduleAfter(writeRetryInterval, func() {
		switch {
		case write.IsDone:
		case s.GetTime().After(write.deadline):
			s.finishWrite(write, nil)
		default:
			if retryCount%2 == 1 || write.members != write.client.members {
				s.signAttempt(write, true)
			}
			s.sendAttempt(write, retryCount+1)
		}
	})
}

func (s *Simulation) handleWriteReply(write *Write, reply quorum.WriteReply) {
	if write.IsDone || write.collector.GetOutcome() != nil {
		return
	}
	s.tracef("%s <- r%d reply sequence=%d", write.name, reply.Member, reply.Proof.GetExecuted().GetSequence())
	if err := write.collector.HandleReply(reply); err != nil {
		s.statistics.RejectedReplyCount++
		s.tracef("%s rejects a reply: %v", write.name, err)
	}
	if outcome := write.collector.GetOutcome(); outcome != nil {
		s.checkReceipt(write, outcome)
		if outcome.Result.IsRecorded {
			write.client.isChainInLog = true
			s.statistics.WriteCount++
			s.finishWrite(write, outcome.Result)
		}
	}
}

func (s *Simulation) finishWrite(write *Write, result *wire.Result) {
	write.IsDone, write.Result = true, result
	s.tracef("%s ends code=%s sequence=%d", write.name, result.GetCode(), result.GetSequence())
	if write.onDone != nil {
		write.onDone()
	}
}

// Read is a client's query. It is retried until it has an answer.
type Read struct {
	// Result is nil until a quorum has answered.
	Result *wire.QueryResult

	name          string
	client        *client
	query         *wire.Query
	collector     quorum.Read
	selection     quorum.Selection
	startSequence uint64
	onDone        func()
}

func (s *Simulation) startRead(sender *client, query *wire.Query) *Read {
	sender.lastRequestNumber++
	read := &Read{name: fmt.Sprintf("%s/read%d", sender.name, sender.lastRequestNumber), client: sender, query: query, startSequence: s.model.observedSequence}
	s.tracef("%s begins %v", read.name, query)
	s.startCollection(read)
	s.scheduleReadTimeout(read, read.selection.Timeout)
	return read
}

// startCollection starts a read, or starts it again, under the client's member list.
func (s *Simulation) startCollection(read *Read) {
	sender := read.client
	var connected quorum.MemberSet
	for member, company := range s.companies {
		if company.machine.process != nil && !sender.blockedMembers.Has(member) {
			connected.Add(member)
		}
	}
	read.selection = sender.selector.SelectMembers(s.GetTime(), connected, nil)
	read.collector.Start(sender.members, read.selection.Order, read.selection.InitialCount)
	s.advanceRead(read)
}

func (s *Simulation) scheduleReadTimeout(read *Read, timeout time.Duration) {
	s.scheduleAfter(timeout, func() {
		switch {
		case read.Result != nil:
			return
		case read.selection.MemberList != read.client.members:
			s.startCollection(read)
		default:
			read.collector.HandleTimeout()
			s.advanceRead(read)
		}
		s.scheduleReadTimeout(read, min(2*timeout, maxReadTimeout))
	})
}

// advanceRead sends the collector's requests, or finishes the read.
func (s *Simulation) advanceRead(read *Read) {
	outcome, isDecided := read.collector.GetOutcome()
	if !isDecided {
		for _, request := range read.collector.TakeRequests(nil) {
			s.sendReadRequest(read, request)
		}
		return
	}
	read.Result = &wire.QueryResult{}
	if err := read.Result.UnmarshalVT(outcome.Result); err != nil {
		s.failf(RuleLinearizability, "%s accepted a result that does not decode: %v", read.name, err)
	}
	s.tracef("%s ends code=%s last_change=%d", read.name, read.Result.Code, outcome.LastChange)
	read.client.selector.RecordOutcome(s.GetTime(), read.selection.Required, outcome.Members)
	s.statistics.ReadCount++
	s.checkRead(read, outcome)
	if read.onDone != nil {
		read.onDone()
	}
}

func (s *Simulation) sendReadRequest(read *Read, request quorum.ReadRequest) {
	isAnswered, sendTime, members := false, s.now, read.selection.MemberList
	// A nil reply is a refusal or a timeout.
	handleReply := func(reply *quorum.ReadReply) {
		if isAnswered || read.Result != nil || members != read.selection.MemberList {
			return
		}
		isAnswered = true
		if reply == nil {
			s.tracef("%s <- r%d no answer", read.name, request.Member)
			read.collector.HandleFailure(request)
		} else {
			s.tracef("%s <- r%d answer request=%+v executed=%d last_change=%d", read.name, request.Member, request, reply.Answer.GetExecutedSequence(), reply.Answer.GetLastChange())
			if !request.IsHistorical {
				read.client.selector.RecordRoundTrip(request.Member, s.now-sendTime)
			}
			if err := read.collector.HandleReply(*reply); err != nil {
				s.statistics.RejectedReplyCount++
				s.tracef("%s rejects a reply: %v", read.name, err)
			}
		}
		s.advanceRead(read)
	}
	s.scheduleAfter(readReplyTimeout, func() { handleReply(nil) })
	s.sendToReplica(read.client, request.Member, func(server *process) {
		server.serveRead(pendingRead{read: read, request: request, expiryTime: s.now + readReplyTimeout, handleReply: handleReply})
	})
}
