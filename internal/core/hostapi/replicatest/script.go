package replicatest

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Script edits a replica's own reply before it is sent, or returns nil to drop it.
type Script func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage

// AllMembers lists the member indexes of a Cluster.
var AllMembers = []int{0, 1, 2, 3, 4, 5, 6}

// DecodeReads returns the selected reads of a frame, which may be nil. It panics if the client under test
// has sent a malformed frame.
func DecodeReads(frame *wire.ReadFrame) (reads []*wire.Read) {
	entries, err := wire.SplitPacked(nil, frame.GetReads())
	for index := 0; err == nil && index < len(entries); index++ {
		if len(frame.Selection) == 0 || slices.Contains(frame.Selection, byte(index)) {
			reads = append(reads, &wire.Read{})
			err = reads[len(reads)-1].UnmarshalVT(entries[index])
		}
	}
	if err != nil {
		panic(err)
	}
	return reads
}

// HasQuery reports whether request is a frame with a query for which isSelected holds.
func HasQuery(request *wire.ClientMessage, isSelected func(*wire.Query) bool) bool {
	return slices.ContainsFunc(DecodeReads(request.GetRead()), func(read *wire.Read) bool { return isSelected(read.Query) })
}

// BuildRefusal returns the refusal of a whole message.
func BuildRefusal(requestID uint64, reason wire.RefusalReason) *wire.ReplicaMessage {
	return &wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_Refusal{Refusal: &wire.Refusal{Reason: reason}}}
}

// EditResults returns a script that alters the results of reads, with matching digests. edit gets an empty
// result if the answer has only statements, and returns false to leave the read's answer as it is.
func EditResults(edit func(read *wire.Read, result *wire.QueryResult) (isEdited bool)) Script {
	return func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, answer := range reply.GetReadReply().GetAnswers() {
			reads := DecodeReads(request.GetRead())
			editAnswer(answer, func(position int, result *wire.QueryResult) bool { return edit(reads[position], result) })
		}
		return reply
	}
}

func editAnswer(answer *wire.FrameAnswer, edit func(position int, result *wire.QueryResult) (isEdited bool)) {
	results, _ := wire.SplitPacked(nil, answer.Results) // answerFrame has packed them.
	answer.Results = nil
	for position := range answer.GetStatementCount() {
		var encoded []byte
		if results != nil {
			encoded = results[position]
		}
		statement, result := answer.GetStatement(position), &wire.QueryResult{}
		if statement.GetRefusal() == 0 && result.UnmarshalVT(encoded) == nil && edit(position, result) {
			encoded = wire.Encode(result)
			digest := operation.ComputeResultDigest(encoded)
			*statement = wire.NewStatement(statement.GetLastChange(), digest[:])
		}
		if results != nil {
			answer.Results = protowire.AppendBytes(answer.Results, encoded)
		}
	}
}

// RefusePinnedReads is the Script of a replica that has no pins.
func RefusePinnedReads(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	for _, answer := range reply.GetReadReply().GetAnswers() {
		results, _ := wire.SplitPacked(nil, answer.Results) // answerFrame has packed them.
		for position, read := range DecodeReads(request.GetRead()) {
			if statement := answer.GetStatement(position); read.Query.GetPoint().GetIsPinned() && statement.GetRefusal() == 0 {
				if *statement = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE); results != nil {
					results[position] = nil
				}
			}
		}
		answer.Results = nil
		for _, result := range results {
			answer.Results = protowire.AppendBytes(answer.Results, result)
		}
	}
	return reply
}

// ForgeAnswer states that no key exists, as of a sequence number far ahead.
func ForgeAnswer(answer *wire.FrameAnswer) {
	answer.Sequence = 1 << 60
	editAnswer(answer, func(_ int, result *wire.QueryResult) bool {
		result.Reset()
		result.Code = wire.Code_CODE_NOT_FOUND
		return true
	})
}

// EditWrites applies edit to the replies to requests for whose first write isSelected holds.
func (c *Cluster) EditWrites(isSelected func(*wire.RequestBody) bool, edit Script) Script {
	return func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if decoded, err := operation.DecodeRequest(request.GetWrite(), c.Genesis.ClusterID, nil); err == nil && isSelected(decoded.Body) {
			return edit(request, reply)
		}
		return reply
	}
}

// DropReplies is the Script of a silent replica.
func DropReplies(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage { return nil }

// RefuseRequests is a Script that admits no request.
func RefuseRequests(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
	return BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
}

// ForgeReplies is a Script that gives false answers and wrong signatures.
func ForgeReplies(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	for _, answer := range reply.GetReadReply().GetAnswers() {
		ForgeAnswer(answer)
	}
	if write := reply.GetWriteReply(); write != nil {
		write.Signature[0]++
	}
	return reply
}

// OmitReplyBodies is a Script that sends only request IDs.
func OmitReplyBodies(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
	return &wire.ReplicaMessage{RequestId: request.RequestId}
}
