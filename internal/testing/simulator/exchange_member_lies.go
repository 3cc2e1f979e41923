package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// falseBindingVersion is one that the member's own core does not use. A host compares versions modulo 2^16, and would
// ignore one above 2^15 as a replay.
const falseBindingVersion = 30_000

// liedRequest is a request that a Byzantine member answers by itself.
type liedRequest struct {
	link    *exchangeLink
	channel *serverChannel
	row     *wire.RequestRow
	content wire.RequestContent
	digest  wire.Digest
}

// findLiedRequest returns nil unless the link has carried the request, for a channel of the process.
func (l *exchangeLink) findLiedRequest(id uint32) *liedRequest {
	r := &liedRequest{link: l, row: l.rows[exchange.GetSlot(id)]}
	if r.channel = l.findChannel(r.row); r.channel == nil || r.row.Id != id {
		return nil
	}
	if _, err := exchange.DecodeContent(r.row.Content, &r.content); err != nil {
		return nil
	}
	r.digest = exchange.ComputeRequestDigest(r.row.Content)
	return r
}

func (r *liedRequest) buildNotice(message *wire.MemberMessage) item {
	notice := &wire.Notice{Route: r.row.Route, Number: r.content.Number, Message: wire.Encode(message)}
	digest := exchange.ComputeNoticeDigest(notice.Number, notice.Message)
	notice.Tag = new(r.channel.key.ComputeTag(&digest))[:]
	return buildItem(exchange.KindNotice, notice)
}

// addStatement appends a statement with a valid tag, and its result whether or not the gateway has asked for it.
func (r *liedRequest) addStatement(answer *wire.AnswerRow, index int, epoch *membership.Epoch, lie *wire.ReadAnswer) {
	answer.Statements = r.channel.key.AppendStatement(answer.Statements, &exchange.Claim{
		RequestDigest: r.digest, Index: uint8(index), EpochDigest: epoch.Digest, LastChange: lie.LastChange,
		ResultDigest: exchange.ComputeResultDigest(lie.Result),
	})
	answer.Results, answer.EpochDigest = exchange.AppendResult(answer.Results, lie.LastChange, lie.Result), epoch.Digest[:]
}

// buildEpochItems returns an epoch's record, and a binding with the liar's active key in that epoch.
func (r *liedRequest) buildEpochItems(epoch *membership.Epoch) []item {
	liar, s := r.link.server, r.link.simulation
	items := []item{{kind: exchange.KindEpoch, payload: epoch.Encoded}}
	key, isKnown := s.signers[string(epoch.GetActiveKey(liar.member))]
	if !isKnown || epoch.Digest == liar.node.GetServingState().Epoch.Digest {
		return items
	}
	binding := membership.SignBinding(s.genesis.ClusterID, r.channel.exporter, liar.credentials.Channel, key)
	bindings := &wire.BindingSet{Version: falseBindingVersion, Bindings: []*wire.Binding{binding}}
	return append(items, r.buildNotice(&wire.MemberMessage{Bindings: bindings}))
}

// observeRow takes a row that has reached a Byzantine member. A forged receipt needs no consensus, so it precedes every
// true one.
func (a *adversary) observeRow(l *exchangeLink, row *wire.RequestRow) {
	s, r := a.simulation, l.findLiedRequest(row.Id)
	if r == nil || row.IsLaterRound {
		return
	}
	request, err := operation.DecodeRequest(r.content.Write, s.genesis.ClusterID, s.verifier)
	if err != nil {
		return
	}
	a.earlierRequests = rememberElement(a.random, a.earlierRequests, request)
	if a.replyStrategy != forgeReplies || !a.isLyingToClients(l.server.process) {
		return
	}
	epoch := s.ledger.getLatestEpoch()
	reply := buildForgedWriteReply(epoch, s.model.observedSequence+1, request)
	a.signWriteReply(l.server.member, epoch, reply)
	answer := &wire.AnswerRow{Id: row.Id, Signature: reply.Signature}
	r.addStatement(answer, 0, epoch, &wire.ReadAnswer{Result: wire.Encode(reply.Proof)})
	l.sendItems(append(r.buildEpochItems(epoch), buildItem(exchange.KindAnswerRow, answer)))
}

// sendItems bypasses the link's filter.
func (l *exchangeLink) sendItems(items []item) {
	var message []byte
	for _, sent := range items {
		message = sent.appendTo(message)
	}
	l.sendUnfiltered(message)
}

// alterMemberItem returns what a liar sends on a link instead of an item of its core.
func (a *adversary) alterMemberItem(l *exchangeLink, original item) []item {
	answer := decodeItem[wire.AnswerRow](original, exchange.KindAnswerRow)
	if answer == nil || !a.isLyingToClients(l.server.process) {
		return []item{original}
	}
	r := l.findLiedRequest(answer.Id)
	switch isWrite := r != nil && len(r.content.Write) > 0; {
	case a.replyStrategy == withholdReplies, a.replyStrategy == forgeReplies && isWrite:
		return nil
	case r == nil:
		return []item{original}
	case a.replyStrategy == varyReplies:
		return a.varyAnswer(r, answer)
	case isWrite && a.replyStrategy == replayReplies:
		answer.Signature = a.mutateBytes(answer.Signature)
	case !isWrite && len(answer.Statements) > 0:
		return a.alterStatements(r, answer)
	}
	return []item{buildItem(exchange.KindAnswerRow, answer)}
}

// varyAnswer spoils the tags of true statements, adds a false notice with a valid tag, or changes one field.
func (a *adversary) varyAnswer(r *liedRequest, answer *wire.AnswerRow) (items []item) {
	reason := wire.RefusalReason(a.random.IntN(int(wire.RefusalReason_REFUSAL_REASON_INTERNAL_ERROR) + 1))
	reason = drawElement(a.random, reason, reason,
		wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED, wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED)
	switch a.random.IntN(4) {
	case 0:
		for end := exchange.StatementSize; end <= len(answer.Statements); end += exchange.StatementSize {
			answer.Statements[end-1]++
		}
	case 1:
		answer.Statements, answer.Results = nil, nil
		items = append(items, r.buildNotice(drawElement(
			a.random,
			&wire.MemberMessage{Refusal: varyMessage(a, &wire.Refusal{Reason: reason})},
			&wire.MemberMessage{ReadRefusals: []byte{0, byte(reason)}},
			varyMessage(
				a,
				&wire.MemberMessage{Sessions: []*wire.SessionResult{{Session: 1, Refusal: &wire.Refusal{Reason: reason}}}},
			),
		)))
	default:
		answer = varyMessage(a, answer)
	}
	return append(items, buildItem(exchange.KindAnswerRow, answer))
}

// alterStatements replaces each statement on a read.
func (a *adversary) alterStatements(r *liedRequest, answer *wire.AnswerRow) []item {
	source := a.selectAnswerSource(r.link.server.process)
	epoch, statements := source.node.GetServingState().Epoch, answer.Statements
	answer.Statements, answer.Results, answer.Sequence = nil, nil, a.selectFalseSequence(source, answer.Sequence)
	reads, _ := wire.SplitPacked(nil, r.content.Reads) // The core has answered them.
	for statement := range slices.Chunk(statements, exchange.StatementSize) {
		index, read := (*exchange.Statement)(statement).GetIndex(), &wire.Read{}
		if index >= len(reads) || read.UnmarshalVT(reads[index]) != nil {
			continue
		}
		// All sessions of a simulated host have the same access.
		if lie := a.buildFalseAnswer(source, r.channel.host.keys[0].Identity, read.Query); lie != nil {
			r.addStatement(answer, index, epoch, lie)
		}
	}
	items := append(r.buildEpochItems(epoch), buildItem(exchange.KindAnswerRow, answer))
	if a.replyStrategy == stateFutureFloors && !r.row.IncludesResults {
		a.simulation.scheduleAfter(a.random.drawDuration(0, 500*time.Millisecond), func() { r.link.sendItems(items) })
		return nil
	}
	return items
}
