package node

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of Node.Read.
var (
	// ErrNotServing reports a replica that is starting, recovering, replacing its state or without a signing key.
	ErrNotServing = errors.New("the replica does not answer now")
	// ErrReadHeld reports a read to retry after Effects.HasReadStateChanged: the replica is between
	// epochs (M2), has not executed the requested sequence number (R5), or is repairing a record (C7).
	ErrReadHeld = errors.New("the read must wait")
)

// GetServingState is safe for concurrent use.
func (n *Node) GetServingState() *ServingState { return n.serving.Load() }

// Read answers a query as of sequence, which may be mvcc.Latest (R5). It is safe for
// concurrent use and never waits for the node's goroutine.
func (n *Node) Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error) {
	return n.runRead(func() (*wire.ReadAnswer, error) {
		answer, err := n.machine.AnswerQuery(reader, query, sequence, state.ReadOptions{IncludesResult: includesResult})
		if err != nil {
			return nil, err
		}
		return answer.BuildMessage(), nil
	})
}

// ReadInBatch is Read with an answer that belongs to batch, and is valid until its next use.
func (n *Node) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	return n.runRead(func() (*wire.ReadAnswer, error) {
		return n.machine.ReadInBatch(batch, reader, query, sequence, options)
	})
}

// PrefetchReads makes the calls of ReadInBatch for reads faster. It is safe for concurrent use.
func (n *Node) PrefetchReads(batch *state.ReadBatch, reads []state.PlannedRead) {
	if n.serving.Load().ActiveKey != nil {
		n.machine.PrefetchReads(batch, reads)
	}
}

// runRead returns the answer of read if the replica may give it.
func (n *Node) runRead(read func() (*wire.ReadAnswer, error)) (*wire.ReadAnswer, error) {
	phase, serving := n.replacement.Load(), n.serving.Load()
	if serving.ActiveKey == nil {
		return nil, ErrNotServing
	}
	answer, err := read()
	switch {
	case n.hasStateRegressedSince(phase), errors.Is(err, mvcc.ErrNotExecuted), errors.Is(err, mvcc.ErrCorrupt):
		return nil, ErrReadHeld
	case err != nil:
		return nil, err
	case wire.Digest(answer.EpochDigest) != serving.Epoch.Digest || !serving.IsMemberListConfirmed:
		return nil, ErrReadHeld
	}
	return answer, nil
}

// IsPrimary reports whether the replica was its view's primary at the last TakeEffects. It is safe for concurrent use.
func (n *Node) IsPrimary() bool { return n.isPrimary.Load() }

// GetExecutedSequence returns the highest sequence number that the replica has executed. It never decreases, because it
// is the floor of a frame (R5). It is safe for concurrent use.
func (n *Node) GetExecutedSequence() uint64 {
	sequence := n.machine.GetExecutedSequence()
	if phase := n.replacement.Load(); phase != nil {
		return max(sequence, phase.confirmedHead.Sequence)
	}
	return sequence
}

// VerifyChain verifies a session's certificate chain. It is safe for concurrent use.
func (n *Node) VerifyChain(chain *wire.CertificateChain, now time.Time, roles ...pki.Role) (*membership.Identity, error) {
	if serving := n.serving.Load(); serving.Members.Version > serving.Epoch.Version {
		return serving.Members.VerifyChain(chain, now, roles...)
	}
	phase := n.replacement.Load()
	identity, err := n.machine.VerifyChain(chain, now, roles...)
	if n.hasStateRegressedSince(phase) {
		return n.replacement.Load().confirmedHead.Epoch.VerifyChain(chain, now, roles...)
	}
	return identity, err
}

// Admission is the verdict on one request. Request is set if it is authentic, and the event may be
// delivered if Err is nil.
type Admission struct {
	RequestReceived
	// Signer is that of the first write, if Err is nil.
	Signer *membership.Identity
	Err    error
}

// AdmitRequest verifies a client's request, checks its signers (W1, W6), and refuses a write that must wait for a later
// protocol version (M9). It is safe for concurrent use, and retains encoded.
func (n *Node) AdmitRequest(encoded []byte, now time.Time) Admission {
	parsed, err := operation.ParseRequest(encoded, n.genesis.ClusterID)
	if err == nil {
		err = checkCommandSize(parsed.Request)
	}
	if err != nil {
		return Admission{Err: err}
	}
	request := parsed.Request
	admission := Admission{RequestReceived: RequestReceived{Request: request}}
	phase := n.replacement.Load()
	admission.signer, admission.Err = n.machine.AdmitRequest(request, now)
	if n.hasStateRegressedSince(phase) {
		return Admission{Err: ErrNotServing}
	}
	admission.Signer = admission.signer
	if err := parsed.VerifySignatures(n.verifier); err != nil {
		return Admission{Err: err}
	}
	if admission.Err == nil {
		n.authenticatedRequests.AddRequest(request)
		admission.GatewayCompany = admission.signer.Member
		admission.Err = n.machine.CheckProtocolVersion(request)
	}
	return admission
}

func (e RequestReceived) applyTo(n *Node) {
	if n.serving.Load().ActiveKey == nil || !n.core.EnqueueRequest(e.signer, e.GatewayCompany, e.Request) {
		n.effects.RefusedRequests = append(n.effects.RefusedRequests, e.Request)
	}
}
