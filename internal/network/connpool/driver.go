package connpool

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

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
	// subscription, if set, is made as by driver.subscribe, in the same request.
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
