package simulator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// replyStrategy is what all liars do with replies to clients, until the plan changes.
type replyStrategy int

const (
	withholdReplies replyStrategy = iota
	// replayReplies repeats the first answer to the same query.
	replayReplies
	// copyLaggingReplica answers a read as the correct replica that lags most would.
	copyLaggingReplica
	// forgeReplies invents receipts and results.
	forgeReplies
	varyReplies
	replyStrategyCount
	// stateFutureFloors forges results as of blocks that do not exist yet. A liar that is not asked for the results
	// answers late, so that its floor becomes a target after the others' floors. In every third seed it replaces half
	// of the plans with copyLaggingReplica, so that the other seeds keep their runs.
	stateFutureFloors
)

var forgedResult = wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_OK, Value: &wire.KeyValue{Code: wire.Code_CODE_OK, Ciphertext: []byte("forged")}})

func (a *adversary) isLyingToClients(server *process) bool {
	isLying := (a.lies.LiesToClients || a.isSilent) && a.isLiar(server.member)
	if isLying {
		a.simulation.statistics.LieCount++
	}
	return isLying
}

// varyMessage returns a copy of message with one field changed.
func varyMessage[M proto.Message](a *adversary, message M) M {
	a.rememberValues(message)
	varied := proto.CloneOf(message)
	a.mutateField(varied)
	return varied
}

// buildForgedWriteReply returns an unsigned reply that denies every write of request.
func buildForgedWriteReply(epoch *membership.Epoch, sequence uint64, request *operation.Request) *wire.WriteReply {
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: epoch.Number, Sequence: sequence}, []*operation.Request{request})
	denial := wire.Encode(&wire.Result{Code: wire.Code_CODE_DENIED, IsRecorded: true, Sequence: sequence})
	return &wire.WriteReply{Proof: operation.NewBlockResults(epoch.Digest, block, slices.Repeat([][]byte{denial}, len(request.Writes))).BuildRangeProof(0)}
}

func (a *adversary) signWriteReply(member int, epoch *membership.Epoch, reply *wire.WriteReply) {
	if signer := a.findSigner(epoch.Number, member); signer != nil && reply.GetProof().GetExecuted() != nil {
		reply.Signature = signer.Sign(operation.BuildExecutedBytes(epoch.ClusterID, reply.Proof.Executed))
	}
}

// selectAnswerSource returns the replica whose state a liar answers from.
func (a *adversary) selectAnswerSource(liar *process) (source *process) {
	source = liar
	for _, other := range a.simulation.machines {
		running := other.process
		isUsable := a.replyStrategy == copyLaggingReplica && running != nil && running.canServe()
		if isUsable && running.node.GetExecutedSequence() < source.node.GetExecutedSequence() {
			source = running
		}
	}
	return source
}

// selectFalseSequence returns the block that a liar names in place of sequence.
func (a *adversary) selectFalseSequence(source *process, sequence uint64) uint64 {
	switch a.replyStrategy {
	case copyLaggingReplica:
		return source.node.GetExecutedSequence()
	case stateFutureFloors: // Correct members hold a request for such a block, and refuse a later one at once.
		return source.node.GetExecutedSequence() + 1 + a.random.Uint64N(wire.MaxHealthyLag)
	default:
		return sequence
	}
}

// buildFalseAnswer returns nil if source cannot answer the query.
func (a *adversary) buildFalseAnswer(source *process, reader *membership.Identity, query *wire.Query) *wire.ReadAnswer {
	if reader == nil || query == nil {
		return nil
	}
	answer, err := source.node.Read(reader, query, mvcc.Latest, true)
	switch key := string(wire.Encode(query)); {
	case err != nil:
		return nil
	case a.replyStrategy == forgeReplies, a.replyStrategy == stateFutureFloors:
		return &wire.ReadAnswer{LastChange: answer.LastChange, Result: forgedResult}
	case a.replyStrategy == replayReplies && a.earlierReplies[key] != nil:
		return a.earlierReplies[key]
	case a.replyStrategy == replayReplies:
		a.earlierReplies[key] = answer
	}
	return answer
}
