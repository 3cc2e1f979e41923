package node

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrInvalidMessage reports a peer message that is malformed or holds an invalid block or request.
var ErrInvalidMessage = errors.New("invalid peer message")

// DecodeMessage does the work on a message that needs no replica state: it decodes blocks and
// requests, and verifies their signatures and the steps of the member list. It is safe for concurrent use, and retains message.
func (n *Node) DecodeMessage(member int, message *wire.PeerMessage) (MessageReceived, error) {
	event := MessageReceived{member: member, message: consensus.Message{PeerMessage: message}}
	err := n.decodeBodies(&event.message)
	if step := message.GetNextMemberList(); step != nil {
		event.listStatement, err = n.verifyMemberListStep(member, step)
	}
	if err != nil {
		return MessageReceived{}, fmt.Errorf("%w: member=%d: %w", ErrInvalidMessage, member, err)
	}
	if message.GetOwnRequest() != nil {
		event.isOwnCommand = n.isCommandOfReplica(member, event.message.Requests[0])
	}
	return event, nil
}

// isCommandOfReplica reports whether a signing key of member signed request. The sender of an OwnRequest can cancel it
// by ending its binding (C5), so it must not be able to submit anybody else's command that way.
func (n *Node) isCommandOfReplica(member int, request *operation.Request) bool {
	signer, err := n.serving.Load().Members.VerifySigningChainAtIssuance(request.Body.SignerChain)
	return err == nil && signer.Member == member && bytes.Equal(signer.PublicKey, request.Body.SignerKey) &&
		request.IsMembershipCommand()
}

func (n *Node) decodeBodies(message *consensus.Message) error {
	decodeProposedBlock := func(encoded []byte) error {
		block, err := operation.DecodeProposedBlock(encoded, n.genesis.ClusterID, n.verifier, &n.authenticatedRequests)
		message.Blocks = append(message.Blocks, block)
		return err
	}
	switch body := message.GetBody().(type) {
	case nil:
		return errors.New("the message has no body")
	case *wire.PeerMessage_Proposal:
		if !body.Proposal.GetIsCompact() {
			return decodeProposedBlock(body.Proposal.GetBlock())
		}
		var err error
		message.CompactBlock, err = operation.DecodeCompactBlock(body.Proposal.Block, n.genesis.ClusterID, n.verifier, &n.authenticatedRequests)
		return err
	case *wire.PeerMessage_BlockResponse:
		return decodeProposedBlock(body.BlockResponse)
	case *wire.PeerMessage_MissingBodies:
		return n.decodePeerRequests(message, body.MissingBodies.GetRequests(), wire.MaxMissingBodyCount)
	case *wire.PeerMessage_LogResponse:
		for _, encoded := range body.LogResponse.GetBlocks() {
			block, err := operation.DecodeCommittedBlock(encoded, n.genesis.ClusterID)
			if err != nil {
				return err
			}
			message.Blocks = append(message.Blocks, block)
		}
	case *wire.PeerMessage_Forward:
		if err := decodeRequestDigests(message, body.Forward.GetDigests()); err != nil {
			return err
		}
		return n.decodePeerRequests(message, body.Forward.GetRequests(), consensus.MaxForwardRequestCount)
	case *wire.PeerMessage_BodyRequest:
		return decodeRequestDigests(message, body.BodyRequest.GetDigests())
	case *wire.PeerMessage_OwnRequest:
		return n.decodePeerRequests(message, [][]byte{body.OwnRequest}, 1)
	case *wire.PeerMessage_Status:
		return checkStatus(body.Status)
	}
	return nil
}

func decodeRequestDigests(message *consensus.Message, encodedDigests [][]byte) error {
	if len(encodedDigests) > consensus.MaxForwardRequestCount {
		return fmt.Errorf("%d request digests, limit %d", len(encodedDigests), consensus.MaxForwardRequestCount)
	}
	for _, encoded := range encodedDigests {
		digest, err := wire.ParseDigest(encoded)
		if err != nil {
			return err
		}
		message.RequestDigests = append(message.RequestDigests, digest)
	}
	return nil
}

func (n *Node) decodePeerRequests(message *consensus.Message, encodedRequests [][]byte, maxCount int) error {
	if len(encodedRequests) > maxCount {
		return fmt.Errorf("%d requests, limit %d", len(encodedRequests), maxCount)
	}
	copies := make([][]byte, len(encodedRequests))
	for index, encoded := range encodedRequests {
		copies[index] = bytes.Clone(encoded) // One queued request must not retain the others.
	}
	for _, decoded := range operation.DecodeRequests(copies, n.genesis.ClusterID, n.verifier) {
		if decoded.Err != nil {
			return decoded.Err
		}
		if err := checkCommandSize(decoded.Request); err != nil {
			return err
		}
		message.Requests = append(message.Requests, decoded.Request)
	}
	return nil
}

func checkCommandSize(request *operation.Request) error {
	if size := len(request.Encoded); request.IsMembershipCommand() && size > consensus.MaxCommandBytes {
		return fmt.Errorf("%w: membership command has %d bytes, limit %d", operation.ErrInvalidRequest, size, consensus.MaxCommandBytes)
	}
	return nil
}

func checkStatus(status *wire.Status) error {
	if status == nil {
		return errors.New("the status is empty")
	}
	if limit := 2 * (maxRetainedCheckpointCount + wire.MaxMemberCount); len(status.Checkpoints) > limit {
		return fmt.Errorf("status lists %d checkpoints, limit %d", len(status.Checkpoints), limit)
	}
	for _, checkpoint := range status.Checkpoints {
		if _, err := wire.ParseDigest(checkpoint.GetStateDigest()); err != nil {
			return fmt.Errorf("checkpoint %d: %w", checkpoint.GetSequence(), err)
		}
	}
	return nil
}

func (e MessageReceived) applyTo(n *Node) {
	member, message := e.member, e.message
	if !n.isPeer(member) {
		return
	}
	// Two members may consider each other's bindings lapsed, so this report needs none.
	if message.GetBindingLapsed() {
		n.handleLapseReport(member)
		return
	}
	if !n.checkBound(member) || (n.rebuild != nil && !isRebuildMessage(message.PeerMessage)) {
		return
	}
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Status:
		n.handleStatus(member, body.Status)
	case *wire.PeerMessage_OwnRequest:
		if e.isOwnCommand && !n.isExcluded(member) {
			n.core.EnqueueReplicaCommand(member, message.Requests[0])
		}
	case *wire.PeerMessage_NextMemberList:
		n.handleListStatement(member, e.listStatement)
	case *wire.PeerMessage_BlockRequest:
		n.serveBlocks(member, body.BlockRequest)
	case *wire.PeerMessage_BlockResponse:
		n.core.HandleMessage(member, message)
	case *wire.PeerMessage_LogRequest:
		n.serveLog(member, body.LogRequest)
	case *wire.PeerMessage_LogResponse:
		n.fetcher.HandleLogResponse(member, consensus.Decision{Blocks: message.Blocks, Commit: body.LogResponse.GetCommit()})
	case *wire.PeerMessage_ExecutedQuery:
		n.serveExecutedQuery(member, body.ExecutedQuery)
	case *wire.PeerMessage_ExecutedAnswer:
		n.fetcher.HandleExecutedAnswer(member, body.ExecutedAnswer)
		n.checkExecutedAnswer(member, body.ExecutedAnswer)
	case *wire.PeerMessage_SnapshotRequest:
		n.serveSnapshot(member, body.SnapshotRequest)
	case *wire.PeerMessage_SnapshotResponse:
		n.fetcher.HandleSnapshotResponse(member, body.SnapshotResponse)
	case *wire.PeerMessage_RepairRequest:
		n.serveRepair(member, body.RepairRequest)
	case *wire.PeerMessage_RepairResponse:
		n.handleRepairResponse(member, body.RepairResponse)
	default:
		n.core.HandleMessage(member, message)
	}
}

// IsBulkMessage reports whether votes and statuses may overtake a message, which can be large.
func IsBulkMessage(message *wire.PeerMessage) bool {
	const minBulkForwardBytes = 64 << 10
	switch body := message.Body.(type) {
	case *wire.PeerMessage_LogResponse, *wire.PeerMessage_SnapshotResponse, *wire.PeerMessage_BlockResponse:
		return true
	case *wire.PeerMessage_RepairRequest, *wire.PeerMessage_RepairResponse:
		return true
	case *wire.PeerMessage_Forward:
		return body.Forward.SizeVT() >= minBulkForwardBytes
	default:
		return false
	}
}
