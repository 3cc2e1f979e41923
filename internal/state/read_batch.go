package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Reader is the identity of one session, with what reads cache for it. It is safe for concurrent use.
type Reader struct {
	// Identity is immutable.
	Identity *membership.Identity
}

// NewReader returns a Reader for an identity whose certificate the caller has verified.
func NewReader(identity *membership.Identity) *Reader { return &Reader{Identity: identity} }

// ReadBatch holds what consecutive reads of one goroutine share. Its zero value is ready for use.
type ReadBatch struct {
	answer       wire.ReadAnswer
	resultDigest wire.Digest
}

// Release ends the use of the state that the batch has read. The last answer stays valid.
func (b *ReadBatch) Release() {}

// ReadInBatch is AnswerQuery with an answer that belongs to batch, and is valid until its next use.
func (m *Machine) ReadInBatch(
	batch *ReadBatch, reader *Reader, query *wire.Query, sequence uint64, options ReadOptions,
) (*wire.ReadAnswer, error) {
	answer, err := m.AnswerQuery(reader.Identity, query, sequence, options)
	if err != nil {
		return nil, err
	}
	return batch.convertAnswer(&answer), nil
}

func (b *ReadBatch) convertAnswer(answer *Answer) *wire.ReadAnswer {
	reply := &b.answer
	b.resultDigest = answer.ResultDigest
	reply.EpochDigest, reply.ExecutedSequence = answer.Epoch.Digest[:], answer.ExecutedSequence
	reply.LastChange, reply.ResultDigest, reply.Result = answer.LastChange, b.resultDigest[:], answer.Result
	reply.Rejections, reply.IsReaderRevoked = answer.Rejections, answer.IsReaderRevoked
	reply.EvaluatedBytes, reply.NamespaceWork = uint32(answer.EvaluatedBytes), answer.NamespaceWork
	reply.NextExpiryNs = answer.NextExpiryNs
	return reply
}
