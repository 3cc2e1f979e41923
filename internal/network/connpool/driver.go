package connpool

import (
	"context"
	"iter"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// driver is all of a Pool that depends on the request path. Its methods are safe for concurrent use.
//
// An operation blocks until it completes or its context ends. It returns hostapi.ErrClosed if its session or the pool
// is closed, which the driver checks under its mutex with Session.CheckOpen.
//
// A driver reports a later member list with Pool.members.Store under its mutex. Without the mutex, it calls
// Pool.saveMembers after that, watchSet.handleHints for bound hints, and watchSet.forgetMember when a channel ends.
type driver interface {
	// openSession returns the value for Session.core.
	openSession(credential membership.Credential) any
	setCredential(session *Session, credential membership.Credential)
	closeSession(session *Session)

	// read returns the answer of a quorum (R3). It returns ErrNoQuorum with DescribeContextEnd when ctx ends.
	read(ctx context.Context, request readRequest) (encodedResult, error)
	// readAll starts all reads in one step, so that they can share a request. It returns
	// once every read has a result or an error, which is ErrNoQuorum for those that the end of ctx has canceled.
	readAll(ctx context.Context, requests []readRequest) []readOutcome
	// write returns the errors that Session.Write documents.
	write(ctx context.Context, session *Session, request writeRequest) (WriteOutcome, error)
	// probe reads the head from every member. It returns hostapi.ErrProbeUnsettled when ctx ends.
	probe(ctx context.Context, session *Session) (probeResult, error)

	// callMember sends control.Call to one member once, and fills in the session's number. Without a call it only
	// proves the session. session is nil for an issuer check. The error is a hostapi.RefusalError, the reason why the
	// member is unreachable, or DescribeContextEnd.
	callMember(ctx context.Context, session *Session, member int, control *wire.RequestControl) memberReply
	// checkWatches sends check to each voter once, and yields the replies until ctx ends. The loop must not block.
	checkWatches(ctx context.Context, members *membership.MemberList, check *wire.WatchCheck) iter.Seq[memberReply]
	// subscribe asks every member for hints, also after a reconnect or a renewal, until unsubscribe or closeSession.
	subscribe(subscriptions []subscription)
	unsubscribe(subscriptions []subscription)

	// hasReadInTransit is Pool.HasReadInTransit.
	hasReadInTransit(waitStartTime time.Time) bool
	// hasQueuedFirstReads is host.Host.HasQueuedFirstReads.
	hasQueuedFirstReads(maxAge time.Duration) bool
	// isTransferring reports that parts of a long message from or to member are in transit.
	isTransferring(member int) bool
	// describeMembers explains a lack of answers, for an error message.
	describeMembers() string
	decodeEpoch(encoded []byte) (*membership.Epoch, error)
	getStatistics() hostapi.Statistics
	getMemberCounters() []hostapi.MemberCounters
	closeConnections()
	// close fails all operations, and calls Pool.cancel under the driver's mutex.
	close()
}

// readRequest has either a query or watchReads.
type readRequest struct {
	session *Session
	query   *wire.Query
	// throughSequence is wire.Read.ThroughSequence, and the read's minimum sequence.
	throughSequence uint64
	// The driver sets the Session of each of watchReads to the number of its entry in watchSessions.
	watchReads    []*wire.WatchRead
	watchSessions []*Session
	// isBackground marks a read that the host never refuses for its own overload.
	isBackground bool
	// startsWatch is host.Read.StartsWatch.
	startsWatch bool
	// subscription, if set, is made as by driver.subscribe, in the same request if the path allows.
	subscription *subscription
}

type encodedResult struct {
	encoded []byte // A wire.QueryResult.
	// isShared reports that encoded retains much other memory.
	isShared   bool
	lastChange uint64
	epoch      *membership.Epoch
}

type readOutcome struct {
	encodedResult
	err error
}

type writeRequest struct {
	Payload
	// deadline is the last log time at which the write may execute (W1), or zero. The first attempt moves it to at most
	// lifetime ahead. Later attempts ask for a recorded outcome until outcomeTimeout after it (W4).
	deadline                 time.Time
	lifetime, outcomeTimeout time.Duration
	rewindSequence           uint64
}

func (r *writeRequest) buildWrite() writeframe.Write {
	return writeframe.Write{
		Transaction: r.Transaction, MembershipCommand: r.MembershipCommand, IsCommand: !r.IsData,
		Deadline: r.deadline, Lifetime: r.lifetime, OutcomeTimeout: r.outcomeTimeout, RewindSequence: r.rewindSequence,
	}
}

type probeResult struct {
	encodedResult
	// compared have answered as of the state that a quorum confirmed.
	answered, compared quorum.MemberSet
}

type memberReply struct {
	member int
	// message is nil if err is set.
	message *wire.MemberMessage
	// epoch is set with an issuer admission or a watch status, if the channel is bound to the member's key in it.
	epoch *membership.Epoch
	err   error
}

type subscription struct {
	session     *Session
	id          uint32
	keyOrPrefix string
	// fromSequence is wire.Subscribe.FromSequence. A repair may repeat it, however old.
	fromSequence uint64
}
