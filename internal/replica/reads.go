package replica

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// clientRead is a read whose session was open when it arrived.
type clientRead struct {
	client    *clientConn
	requestID uint64
	reader    *membership.Identity
	request   *wire.ReadRequest
	// watchReaders holds the identity of each of request.WatchReads, and reader is one of them.
	watchReaders []*membership.Identity
}

func (c *clientConn) handleRead(requestID uint64, request *wire.ReadRequest, size int) error {
	reader := c.sessions[request.GetSession()]
	var watchReaders []*membership.Identity
	if len(request.GetWatchReads()) > 0 {
		if err := checkWatchReads(request); err != nil {
			return err
		}
		watchReaders, reader = c.findWatchReaders(request.WatchReads)
	}
	if reader == nil {
		return errNoSession
	}
	if request.GetQuery() == nil && watchReaders == nil {
		return fmt.Errorf("%w: the read has no query", errInvalidMessage)
	}
	if err := c.server.rates.takeTokens(reader, computeReadCost(request)); err != nil {
		return err
	}
	if len(request.Tickets) > 0 {
		if err := checkTickets(request, size); err != nil {
			return err
		}
	}
	now := time.Now()
	read := clientRead{client: c, requestID: requestID, reader: reader, request: request, watchReaders: watchReaders}
	if err := read.queueAnswer(now); !errors.Is(err, node.ErrReadHeld) {
		return err
	}
	held := read
	held.request = copyRequest(request)
	return c.heldReads.holdRead(&held, request.GetAsOfSequence(), size, now)
}

// copyRequest returns a request that aliases no frame. CloneVT would share the strings.
func copyRequest(request *wire.ReadRequest) *wire.ReadRequest {
	copied := &wire.ReadRequest{}
	_ = copied.UnmarshalVTUnsafe(wire.Encode(request)) // It was decoded before.
	return copied
}

// queueAnswer returns node.ErrReadHeld, the reason for a refusal, or nil once the answer is queued
// or waits for those of the members that it is relayed to.
func (r *clientRead) queueAnswer(now time.Time) error {
	answer, serving, err := r.computeCurrentAnswer(now)
	if err != nil {
		return err
	}
	if len(r.request.Tickets) > 0 && len(answer.Result) <= wire.MaxRelayedResultBytes {
		return r.client.server.relay.startRead(r, serving, answer, now)
	}
	return r.client.queueReadAnswer(serving, r.requestID, answer, nil, now)
}

func (r *clientRead) queueRefusal(cause error) { r.client.queueRefusal(r.requestID, cause) }

// computeCurrentAnswer returns an answer and the serving state of its epoch.
func (r *clientRead) computeCurrentAnswer(now time.Time) (*wire.ReadAnswer, *node.ServingState, error) {
	if now.After(r.reader.NotAfter) {
		return nil, nil, fmt.Errorf("%w: the certificate of %s has expired", errNoSession, r.reader.ID)
	}
	answer, err := r.computeAnswer()
	if err != nil {
		return nil, nil, err
	}
	serving := r.client.server.node.GetServingState()
	if !bytes.Equal(answer.EpochDigest, serving.Epoch.Digest[:]) {
		return nil, nil, node.ErrReadHeld // An epoch started between the two calls.
	}
	if serving.ActiveKey == nil {
		return nil, nil, node.ErrNotServing
	}
	r.client.server.audit.RecordRead(now, r.reader, r.request.Query, answer)
	return answer, serving, nil
}

// readReply holds the parts of a reply, for reuse.
type readReply struct {
	message wire.ReplicaMessage
	body    wire.ReplicaMessage_ReadAnswer
}

var readReplies = sync.Pool{New: func() any { return &readReply{} }}

func (c *clientConn) queueReadAnswer(serving *node.ServingState, requestID uint64, answer *wire.ReadAnswer, relayedAnswers []byte, now time.Time) error {
	reply := readReplies.Get().(*readReply)
	defer readReplies.Put(reply)
	reply.message.RequestId, reply.message.RelayedAnswers = requestID, relayedAnswers
	reply.message.Body, reply.body.ReadAnswer = &reply.body, answer
	return c.queueBoundReply(serving, serving.Epoch, &reply.message, now)
}

func (r *clientRead) computeAnswer() (*wire.ReadAnswer, error) {
	if r.watchReaders != nil {
		return r.readWatches()
	}
	sequence := uint64(mvcc.Latest)
	if r.request.AsOfSequence != nil {
		sequence = *r.request.AsOfSequence
	}
	return r.client.server.node.Read(r.reader, r.request.Query, sequence, r.request.IncludesResult)
}
