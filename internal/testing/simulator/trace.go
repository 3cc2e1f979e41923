package simulator

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// tracef adds an event to the trace hash, and prints it if Options.Trace is set.
func (s *Simulation) tracef(format string, arguments ...any) {
	s.hashEvent([]byte(format))
	if s.options.Trace != nil {
		s.printTracef(format, arguments...)
	}
}

func (s *Simulation) printTracef(format string, arguments ...any) {
	fmt.Fprintf(s.options.Trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *Simulation) hashEvent(content []byte) {
	s.traceHash.Write(binary.BigEndian.AppendUint64(s.traceBuffer[:0], uint64(s.now)))
	s.traceHash.Write(content)
}

func (s *Simulation) traceMessage(sender, receiver *process, message *wire.PeerMessage, encoded []byte) {
	s.hashEvent(encoded)
	if s.options.Trace != nil {
		s.printTracef("%s <- %s %s", receiver.name, sender.name, s.formatMessage(message))
	}
}

func (s *Simulation) traceRecord(writer *process, record *wire.Record, encoded []byte) {
	s.hashEvent(encoded)
	if s.options.Trace != nil {
		s.printTracef("%s appends index=%d starts_segment=%t %s", writer.name, record.Index, record.StartsSegment, s.formatRecord(record))
	}
}

// GetMessageKind returns the name of the field that is set in message, such as "view_change".
func GetMessageKind(message *wire.PeerMessage) string {
	reflected := message.ProtoReflect()
	if field := reflected.WhichOneof(reflected.Descriptor().Oneofs().Get(0)); field != nil {
		return string(field.Name())
	}
	return "empty"
}

func (s *Simulation) formatMessage(message *wire.PeerMessage) string {
	var detail string
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Status:
		detail = formatStatus(body.Status)
	case *wire.PeerMessage_Proposal:
		detail = formatBallot(body.Proposal.GetVote().GetBallot()) + " " + s.formatBlock(body.Proposal.GetBlock())
	case *wire.PeerMessage_Prepare, *wire.PeerMessage_Commit, *wire.PeerMessage_ViewChange:
		detail = formatBallot(getOwnVote(message).GetBallot())
	case *wire.PeerMessage_NewView:
		detail = fmt.Sprintf("epoch=%d view=%d tip=%s", body.NewView.GetEpoch(), body.NewView.GetView(), formatCertificate(body.NewView.GetTip()))
	case *wire.PeerMessage_Equivocation:
		detail = formatBallot(body.Equivocation.GetFirst().GetBallot()) + " " + formatBallot(body.Equivocation.GetSecond().GetBallot())
	case *wire.PeerMessage_Forward:
		detail = fmt.Sprintf("request_count=%d", len(body.Forward.GetRequests()))
	case *wire.PeerMessage_BlockRequest:
		detail = formatReference(&wire.BlockReference{Sequence: body.BlockRequest.GetSequence(), Digest: body.BlockRequest.GetDigest()})
	case *wire.PeerMessage_BlockResponse:
		detail = s.formatBlock(body.BlockResponse)
	case *wire.PeerMessage_LogRequest:
		detail = fmt.Sprintf("first=%d last=%d", body.LogRequest.GetFirstSequence(), body.LogRequest.GetLastSequence())
	case *wire.PeerMessage_LogResponse:
		detail = fmt.Sprintf("block_count=%d commit=%s", len(body.LogResponse.GetBlocks()), formatCertificate(body.LogResponse.GetCommit()))
	case *wire.PeerMessage_ExecutedQuery:
		detail = fmt.Sprintf("sequence=%d", body.ExecutedQuery)
	case *wire.PeerMessage_ExecutedAnswer:
		detail = formatReference(body.ExecutedAnswer)
	case *wire.PeerMessage_SnapshotRequest:
		detail = fmt.Sprintf("sequence=%d part=%d", body.SnapshotRequest.GetSequence(), body.SnapshotRequest.GetPart())
	case *wire.PeerMessage_SnapshotResponse:
		response := body.SnapshotResponse
		detail = fmt.Sprintf("sequence=%d part=%d bytes=%d", response.GetSequence(), response.GetPart(), len(response.GetData()))
	}
	return GetMessageKind(message) + " " + detail
}

func (s *Simulation) formatRecord(record *wire.Record) string {
	switch body := record.Body.(type) {
	case *wire.Record_Block:
		return s.formatBlock(body.Block)
	case *wire.Record_VotingState:
		state := body.VotingState
		return fmt.Sprintf("voting_state epoch=%d view=%d anchor=%s has_prepared_anchor=%t highest_sequence=%d",
			state.Epoch, state.View, formatReference(state.Anchor), state.HasPreparedAnchor, state.HighestSequence)
	case *wire.Record_Lock:
		return "lock " + formatCertificate(body.Lock)
	case *wire.Record_Commit:
		return "commit " + formatCertificate(body.Commit)
	case *wire.Record_ReplicaState:
		return fmt.Sprintf("replica_state is_recovering=%t key_generation=%d", body.ReplicaState.IsRecovering, body.ReplicaState.KeyGeneration)
	default:
		return "empty"
	}
}

func (s *Simulation) formatBlock(encoded []byte) string {
	block := s.ledger.decodeBlock(encoded)
	if block == nil {
		return "block(malformed)"
	}
	return fmt.Sprintf("block(e%d %d/%s parent=%s requests=%d membership=%t)", block.Epoch, block.Sequence,
		formatDigest(block.Digest[:]), formatDigest(block.Parent[:]), len(block.Requests), block.HasMembershipCommands())
}

func formatStatus(status *wire.Status) string {
	var checkpoints []uint64
	for _, checkpoint := range status.GetCheckpoints() {
		checkpoints = append(checkpoints, checkpoint.GetSequence())
	}
	return fmt.Sprintf("e%d v%d requested=%d has_tip=%t committed=%d executed=%d log_start=%d recovering=%t synchronized=%t checkpoints=%v",
		status.GetEpoch(), status.GetView(), status.GetRequestedView(), status.GetHasTip(), status.GetCommittedSequence(),
		status.GetExecutedSequence(), status.GetLogStartSequence(), status.GetIsRecovering(), status.GetIsSynchronized(), checkpoints)
}

func formatBallot(ballot *wire.Ballot) string {
	text := fmt.Sprintf("%s(e%d v%d %d/%s", strings.TrimPrefix(ballot.GetPhase().String(), "PHASE_"),
		ballot.GetEpoch(), ballot.GetView(), ballot.GetSequence(), formatDigest(ballot.GetDigest()))
	if ballot.GetPhase() == wire.Phase_PHASE_VIEW_CHANGE {
		text += fmt.Sprintf(" lock_view=%d", ballot.LockView)
	}
	return text + ")"
}

func formatCertificate(certificate *wire.Certificate) string {
	if certificate == nil {
		return "none"
	}
	var signers []uint32
	for _, entry := range certificate.Signatures {
		signers = append(signers, entry.GetMember())
	}
	return fmt.Sprintf("%s%v", formatBallot(certificate.Ballot), signers)
}

func formatReference(reference *wire.BlockReference) string {
	if reference == nil {
		return "none"
	}
	return fmt.Sprintf("%d/%s", reference.Sequence, formatDigest(reference.Digest))
}

func formatDigest(digest []byte) string { return fmt.Sprintf("%x", digest[:min(len(digest), 3)]) }
