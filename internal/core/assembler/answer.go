package assembler

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// handleAnswer ignores a row that the member does not owe. It returns an error for one that no correct member sends.
func (r *request) handleAnswer(l *link, answer *wire.AnswerRow) error {
	member := l.member
	isOwed := r.pending.Has(member)
	if answer.IsUpdate {
		isOwed = r.updating.Has(member)
	}
	if !isOwed {
		return nil
	}
	isInitial := !r.answered.Has(member)
	if isInitial {
		r.recordFirstAnswer(l, answer)
	}
	state := &r.members[member]
	if answer.IsUpdate {
		if state.updateCount++; answer.UpdateSequence == 0 || state.updateCount == wire.MaxFrameUpdateCount {
			r.updating.Remove(member)
		}
	} else if state.pendingCount--; state.pendingCount == 0 {
		r.pending.Remove(member)
		r.owing.Remove(member)
	}
	r.markChanged()
	err := r.addStatements(l, answer, isInitial)
	if member == r.source && !r.owing.Has(member) {
		r.triedSources.Remove(member)
		r.serveWaiters()
	}
	return err
}

func (r *request) recordFirstAnswer(l *link, answer *wire.AnswerRow) {
	g, member := r.gateway, l.member
	state := &r.members[member]
	r.answered.Add(member)
	r.firstAnswerTime, state.floor = min(r.firstAnswerTime, g.now), answer.Sequence
	latency, queueDelay := g.now-state.askTime, time.Duration(answer.QueueDelayMs)*time.Millisecond
	switch answer.Rejection {
	case wire.Rejection_REJECTION_NONE:
		r.accepting.Add(member)
		r.recordSequence(l, answer.Sequence)
		networkDelay := r.estimateNetworkQueue(l, latency)
		l.windows[r.class].tolerance = 0
		if (r.class == smallReads || r.class == classWaiting) && networkDelay <= queueDelay+lateMargin {
			l.windows[r.class].tolerance = min(g.ranking.quorumRoundTrip/2, maxTolerance)
		}
		queueDelay = max(queueDelay, networkDelay)
		if r.isSmallWrite() && len(answer.Statements) > 0 {
			queueDelay = l.windows[r.class].estimateWriteDelay(r.cost, latency, queueDelay)
		}
		l.windows[r.class].recordAnswer(g.now, r.cost, latency, queueDelay)
	case wire.Rejection_REJECTION_OVERLOADED:
		l.windows[r.class].recordRejection(g.now, r.cost)
	default:
		l.windows[r.class].openCost -= r.cost
	}
	if answer.Rejection != wire.Rejection_REJECTION_NONE {
		r.host.addRejection(member, r.number, answer.Rejection)
	} else if r.isPlain && len(answer.Results) <= exchange.MaxSmallItemBytes {
		l.health.recordLatency(latency)
	}
	if answer.UpdateSequence != 0 && r.acceptsUpdates {
		state.updateSequence = answer.UpdateSequence
		r.updating.Add(member)
	}
	if state.account = exchange.Account(answer.Account); state.account != 0 && r.host.account == 0 {
		r.adoptAccount(state.account)
	}
	// A host waits for the reasons of a failure, and for the last answer to a call.
	if isLastOfCall := r.kind == callRequest && r.getUnanswered() == 0; r.state == failed || isLastOfCall {
		r.host.flushAtEndOfTurn()
	}
}

// estimateNetworkQueue returns how long a small read and its answer have waited in the network, if that has put the
// member behind the quorum, and otherwise zero. Rows that no quorum needs would fill a company's slow connection, and
// delay its own hosts. A queue that all links share does not count, because fewer rows on one would not shorten it.
func (r *request) estimateNetworkQueue(l *link, latency time.Duration) time.Duration {
	isRead := r.class == wire.RequestClass_REQUEST_CLASS_READ
	isBehindQuorum := r.state == decided && r.gateway.now-r.finishTime > lateMargin
	if excess := latency - l.health.roundTrip; isRead && isBehindQuorum && excess > 2*lateMargin {
		return excess
	}
	return 0
}

// adoptAccount requires f+1 equal reports, so that no Byzantine member moves a host into another's share (F3).
func (r *request) adoptAccount(account exchange.Account) {
	reportCount := 0
	for index := range r.members {
		if r.members[index].account == account {
			reportCount++
		}
	}
	if reportCount > r.gateway.config.GetMembers().GetFaultCount() && !r.host.isClosed() {
		r.host.setAccount(account)
	}
}

func (r *request) addStatements(l *link, answer *wire.AnswerRow, isInitial bool) error {
	statements, results := answer.Statements, answer.Results
	if len(statements)%exchange.StatementSize != 0 || len(answer.Signature) > wire.MaxMemberSignatureBytes {
		return fmt.Errorf("%w: %d bytes of statements and %d of signature",
			exchange.ErrMalformed, len(statements), len(answer.Signature))
	}
	var epoch *epochRecord
	r.gateway.statistics.ResultBytes += uint64(len(results))
	if len(results) > 0 && r.sources.Has(l.member) && (r.state == open || r.wantsAllResults) {
		epoch = l.findEpoch(answer.EpochDigest)
	}
	added := vote{member: uint8(l.member), sequence: answer.Sequence}
	if r.kind == writeRequest && r.state == open {
		added.signature = r.tally.retain(answer.Signature)
	}
	for previousIndex := -1; len(statements) > 0; statements = statements[exchange.StatementSize:] {
		statement := (*exchange.Statement)(statements)
		if index := statement.GetIndex(); index <= previousIndex || index >= len(r.tally.reads) {
			return fmt.Errorf("%w: statement on read %d follows %d, of %d reads",
				exchange.ErrMalformed, index, previousIndex, len(r.tally.reads))
		}
		previousIndex = statement.GetIndex()
		group := r.tally.addVote(statement, added, isInitial)
		if epoch == nil || len(results) == 0 {
			continue
		}
		result := memberResult{member: l.member, index: previousIndex, epoch: epoch, sequence: answer.Sequence}
		var err error
		if result.lastChange, result.encoded, results, err = exchange.CutResult(results); err != nil {
			return err
		}
		r.addResult(&result, statement, group, isInitial)
	}
	return nil
}

// memberResult is what a source adds to a statement.
type memberResult struct {
	member, index        int
	epoch                *epochRecord
	lastChange, sequence uint64
	encoded              []byte
}

// addResult keeps a result that is needed and has the statement's fingerprint. So no source can spoil the others' tags.
func (r *request) addResult(result *memberResult, statement *exchange.Statement, group *group, isInitial bool) {
	isNeeded := r.state == open && group.epoch == nil && r.tally.reads[result.index].decision == 0
	isForwarded := r.wantsAllResults && isInitial
	if !isNeeded && !isForwarded {
		return
	}
	header := resultHeader{result.epoch, result.lastChange, exchange.ComputeResultDigest(result.encoded)}
	if r.computeFingerprint(result.index, header) != group.fingerprint {
		r.gateway.statistics.FalseResultCount++
		return
	}
	r.delivering.Add(result.member)
	if isForwarded {
		r.sendDecision(result, 1<<result.member, statement.GetTag()[:], nil)
	}
	if isNeeded {
		if r.retainResult(group, result.index, header, result.encoded); group.members.GetCount() >= r.quorumSize {
			r.triedSources.Remove(result.member) // Its answer may have been full, so it can be asked for the rest.
		}
	}
}

// computeFingerprint returns that of a statement on a read of this request.
func (r *request) computeFingerprint(index int, header resultHeader) exchange.Fingerprint {
	claim := exchange.Claim{
		RequestDigest: r.digest, Index: uint8(index), EpochDigest: header.epoch.digest,
		LastChange: header.lastChange, ResultDigest: header.resultDigest,
	}
	digest := claim.ComputeDigest()
	return exchange.GetFingerprint(&digest)
}

// retainResult copies a result that has the group's fingerprint.
func (r *request) retainResult(group *group, index int, header resultHeader, encoded []byte) {
	group.resultHeader, group.result = header, r.tally.retain(encoded)
	if r.chargeBytes(len(encoded)); group.members.GetCount() < r.quorumSize {
		r.reportMissingKey(index, encoded)
	}
}

// decideReads sends the host each read that has a quorum of the counted members and its result.
func (r *request) decideReads(counted quorum.MemberSet) {
	t, scratch := &r.tally, &r.gateway.scratch
	for index := range t.iterateOpenReads() {
		group, groupReference := t.findQuorum(index, counted, r.quorumSize)
		if group == nil || group.epoch == nil {
			continue
		}
		scratch.tags, scratch.signatures = scratch.tags[:0], scratch.signatures[:0]
		for member := range (group.members & counted).All() {
			vote := t.getVote(group, member)
			if scratch.tags = append(scratch.tags, vote.tag[:]...); r.kind == writeRequest {
				scratch.signatures = protowire.AppendBytes(scratch.signatures, t.getBytes(vote.signature))
			}
		}
		result := memberResult{index: index, epoch: group.epoch, lastChange: group.lastChange}
		result.encoded = t.getBytes(group.result)
		r.sendDecision(&result, group.members&counted, scratch.tags, scratch.signatures)
		if r.sharesResults {
			r.gateway.results.recordDecision(t.reads[index].query, group.resultHeader, result.encoded)
		}
		t.reads[index].decision = groupReference
		t.openCount--
	}
}

// sendDecision precedes the decision with the record of its epoch, unless the host has that.
func (r *request) sendDecision(result *memberResult, members quorum.MemberSet, tags, signatures []byte) {
	decision := &r.gateway.scratch.decision
	*decision = wire.Decision{
		Number: r.number, Index: uint32(result.index), LastChange: result.lastChange, Result: result.encoded,
		Members: uint64(members), Tags: tags, Signatures: signatures, Sequence: result.sequence,
	}
	if result.epoch.digest != r.epochDigest {
		decision.EpochDigest = result.epoch.digest[:]
		if result.epoch.digest != r.sentEpochDigest {
			r.sentEpochDigest = result.epoch.digest
			r.host.addEpoch(result.epoch)
		}
	}
	r.host.addItem(exchange.KindDecision, decision)
	r.host.flushAtEndOfTurn()
}
