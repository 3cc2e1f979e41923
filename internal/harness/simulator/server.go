package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// server is the client-facing side of a process.
type server struct {
	// signedResults holds the latest execution of each request since the process started.
	signedResults map[wire.Digest]signedResult
	waitingWrites map[wire.Digest]*Write
	heldReads     []pendingRead
}

type signedResult struct {
	block *node.SignedBlock
	index int
}

type pendingRead struct {
	read        *Read
	request     quorum.ReadRequest
	expiryTime  time.Duration
	handleReply func(reply *quorum.ReadReply)
}

// findBoundKey returns the key that binds client channels, or nil if no client would accept it (R3).
func (p *process) findBoundKey() []byte {
	key, now := p.node.GetServingState().ActiveKey, p.simulation.GetTime()
	if key == nil || p.binding == nil || now.After(key.NotAfter) || p.binding.Channel.CheckValidity(now) != nil {
		return nil
	}
	return key.Signer.GetPublicKey()
}

func (p *process) serveWrite(write *Write, request *operation.Request) {
	if p.isByzantine {
		p.simulation.adversary.observeWrite(p, write, request)
	}
	if signed, isExecuted := p.signedResults[request.Digest]; isExecuted {
		p.sendWriteReply(write, signed)
		return
	}
	p.waitingWrites[request.Digest] = write
	if adversary := p.simulation.adversary; adversary.lies.Censors && adversary.isLiar(p.member) {
		return
	}
	admission := p.node.AdmitRequests([][]byte{request.Encoded}, p.readClock())[0]
	if err := admission.Err; err != nil {
		p.simulation.tracef("%s refuses %s: %v", p.name, write.name, err)
		return
	}
	p.simulation.tracef("%s <- %s attempt=%d", p.name, write.name, request.Body.Attempt)
	p.handleEvent(admission.RequestReceived)
}

func (p *process) replyToWrites(block *node.SignedBlock) {
	for index, digest := range block.Results.WriteDigests {
		p.signedResults[digest] = signedResult{block, index}
		if write := p.waitingWrites[digest]; write != nil {
			delete(p.waitingWrites, digest)
			p.sendWriteReply(write, signedResult{block, index})
		}
	}
}

func (p *process) sendWriteReply(write *Write, signed signedResult) {
	s := p.simulation
	if p.findBoundKey() == nil {
		return
	}
	reply := &quorum.WriteReply{Member: p.member, Epoch: signed.block.Epoch, Proof: signed.block.Results.BuildProof(signed.index), Signature: signed.block.Signature}
	if p.isByzantine {
		reply = s.adversary.alterWriteReply(p, reply)
	}
	if reply != nil {
		s.sendToClient(write.client, p.member, func() { s.handleWriteReply(write, *reply) })
	}
}

func (p *process) serveRead(pending pendingRead) {
	s := p.simulation
	reply, err := p.readState(pending)
	switch {
	case errors.Is(err, node.ErrReadHeld):
		p.heldReads = slices.DeleteFunc(append(p.heldReads, pending), func(held pendingRead) bool { return held.expiryTime < s.now })
		return
	case p.isByzantine:
		if reply = s.adversary.alterReadReply(p, pending, reply); reply == nil {
			return
		}
	case err == nil:
		s.checkExecutionIsDurable(p, reply.Answer.ExecutedSequence)
	case !errors.Is(err, node.ErrNotServing) && !errors.Is(err, mvcc.ErrHistoryUnavailable):
		s.failf(RuleReplicaFailure, "%s failed %s: %v", p.name, pending.read.name, err)
	}
	s.sendToClient(pending.read.client, p.member, func() { pending.handleReply(reply) })
}

func (p *process) readState(pending pendingRead) (*quorum.ReadReply, error) {
	sequence := uint64(mvcc.Latest)
	if pending.request.IsHistorical {
		sequence = pending.request.Sequence
	}
	answer, err := p.node.Read(pending.read.client.key.Identity, pending.read.query, sequence, pending.request.IncludesResult)
	if err != nil {
		return nil, err
	}
	boundKey := p.findBoundKey()
	if boundKey == nil {
		return nil, node.ErrNotServing
	}
	return &quorum.ReadReply{Request: pending.request, BoundKey: boundKey, Epoch: p.node.GetServingState().Epoch, Answer: answer}, nil
}

func (p *process) retryHeldReads() {
	heldReads := p.heldReads
	p.heldReads = nil
	for _, pending := range heldReads {
		p.serveRead(pending)
	}
}
