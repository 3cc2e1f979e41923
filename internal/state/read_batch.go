package state

import (
	"sync/atomic"
	"unsafe"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// inlineIDBytes holds a typical SPIFFE ID.
const inlineIDBytes = 80

// Reader is the identity of one session, with what reads cache for it. It is safe for concurrent use.
type Reader struct {
	// Identity is immutable. It is a copy in the Reader's own memory, so that a read visits one page and not three.
	Identity *membership.Identity
	// admittedSequence is 0, or 1 more than that of a state in which no record revokes Identity.
	admittedSequence atomic.Uint64
	idBytes          [inlineIDBytes]byte
	identity         membership.Identity
}

// NewReader returns a Reader for an identity whose certificate the caller has verified.
func NewReader(identity *membership.Identity) *Reader {
	reader := &Reader{identity: *identity}
	reader.Identity = &reader.identity
	if len(identity.ID) <= len(reader.idBytes) {
		reader.identity.ID = unsafe.String(&reader.idBytes[0], copy(reader.idBytes[:], identity.ID))
	}
	return reader
}

// findSessionRevocation is findRevocation, but caches the verdict on the query's own reader in its session.
func (q *queryEvaluator) findSessionRevocation(identity *membership.Identity) uint64 {
	if q.session == nil || identity != q.reader || q.cache == nil || !q.members.IsVoter(identity.Member) {
		return q.findRevocation(identity)
	}
	recent, stored := &q.cache.recent, q.session.admittedSequence.Load()
	// The cache knows nothing of a state after the latest, which another goroutine may have read since.
	isKnown := stored != 0 && stored-1 <= q.latest.head.Sequence && recent.leavesAdmitted(identity.ID, stored-1)
	if isKnown && stored-1 >= recent.getLastSequence() {
		return 0
	}
	if !isKnown && q.hasRevocations(identity.Member) {
		if sequence := q.loadRevocation(identity); sequence != 0 {
			return sequence
		}
	}
	if q.err == nil {
		q.session.admittedSequence.Store(q.view.Sequence + 1)
	}
	return 0
}

// ReadBatch holds what consecutive reads of one goroutine share: a state, until Release, and the memory of an answer.
// Its zero value is ready for use.
type ReadBatch struct {
	// state is nil, or was acquired for sequence.
	state    *stateView
	sequence uint64
	// hasLatestAdmissions describes the last answer.
	hasLatestAdmissions bool

	answer       Answer
	message      wire.ReadAnswer
	resultBuffer []byte
	prefetcher   mvcc.Prefetcher
}

// acquireState keeps the state of the previous read if it can. An answer also states the latest epoch and sequence
// number, so a new block ends the view of an earlier one too.
func (b *ReadBatch) acquireState(m *Machine, sequence uint64) (err error) {
	if b.state == nil || b.sequence != sequence || b.state.latest != m.latest.Load() {
		b.Release()
		b.sequence = sequence
		b.state, err = m.acquireView(sequence)
	}
	return err
}

// Release ends the use of the state that the batch has read. The last answer stays valid.
func (b *ReadBatch) Release() {
	if b.state != nil {
		b.state.release()
		b.state = nil
	}
}

// HasLatestAdmissions reports that no block after the state of the last answer has revoked anything.
func (b *ReadBatch) HasLatestAdmissions() bool { return b.hasLatestAdmissions }

// ReadInBatch is AnswerQuery with an answer that belongs to batch, and is valid until its next use. It does not
// allocate for a get or a data key status.
func (m *Machine) ReadInBatch(
	batch *ReadBatch, reader *Reader, query *wire.Query, sequence uint64, options ReadOptions,
) (_ *wire.ReadAnswer, err error) {
	batch.hasLatestAdmissions = false
	if query.GetPoint() != nil || query.UsesPin() {
		batch.answer, err = m.AnswerQuery(reader.Identity, query, sequence, options)
	} else {
		err = m.answerInBatch(batch, reader, query, sequence, options)
	}
	if err != nil {
		batch.Release() // A view keeps its error.
		return nil, err
	}
	batch.answer.fillMessage(&batch.message)
	return &batch.message, nil
}

func (m *Machine) answerInBatch(
	batch *ReadBatch, reader *Reader, query *wire.Query, sequence uint64, options ReadOptions,
) error {
	if err := batch.acquireState(m, sequence); err != nil {
		return err
	}
	if options.IncludesResult && batch.resultBuffer == nil {
		batch.resultBuffer = make([]byte, scratchBufferBytes)
	}
	state := batch.state
	batch.hasLatestAdmissions = state.cache != nil // The latest access cache is valid for this state too.
	state.ownScratch.reset()
	state.ownMemo.reset()
	state.evaluator.queryContext, batch.answer = queryContext{reader: reader.Identity, session: reader}, Answer{}
	return m.answerInView(state, query, options, batch.resultBuffer, &batch.answer)
}

// BuildMessage returns the answer as a message that aliases it.
func (a *Answer) BuildMessage() *wire.ReadAnswer {
	message := &wire.ReadAnswer{}
	a.fillMessage(message)
	return message
}

func (a *Answer) fillMessage(message *wire.ReadAnswer) {
	message.EpochDigest, message.ExecutedSequence = a.Epoch.Digest[:], a.ExecutedSequence
	message.LastChange, message.ResultDigest, message.Result = a.LastChange, a.ResultDigest[:], a.Result
	message.Rejections, message.IsReaderRevoked = a.Rejections, a.IsReaderRevoked
	message.EvaluatedBytes, message.NamespaceWork = uint32(a.EvaluatedBytes), a.NamespaceWork
	message.NextExpiryNs = a.NextExpiryNs
}
