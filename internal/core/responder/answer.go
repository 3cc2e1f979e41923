package responder

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// getMessage returns the message of the request's notice, which it creates at the first call.
func (r *request) getMessage() *wire.MemberMessage {
	if r.message == nil {
		r.message = &wire.MemberMessage{}
	}
	return r.message
}

// buildRefusal also reports cause to the driver.
func (s *Server) buildRefusal(cause error) *wire.Refusal {
	refusal := service.BuildRefusal(cause)
	s.config.Driver.RecordRefusal(refusal.Reason, cause)
	return refusal
}

func (r *request) dropStatements() {
	r.epoch, r.sequence, r.statements, r.results = nil, 0, reuseBuffer(r.statements), nil
	r.reads.refusals, r.write.signature = nil, nil
}

// refuse replaces the request's statements by a refusal of the whole.
func (r *request) refuse(cause error) {
	r.dropStatements()
	if r.isFirstAnswer() {
		r.getMessage().Refusal = r.getServer().buildRefusal(cause)
	}
}

// refuseOverload is refuse for a full quota of r.account. A gateway can fill those of its company's links, so they
// cause a rejection, which fails no request (Q2).
func (r *request) refuseOverload(cause error) {
	if r.row.IsLaterRound || r.isFromStranger() {
		r.dropStatements()
		r.rejection = wire.Rejection_REJECTION_OVERLOADED
	} else {
		r.refuse(cause)
	}
}

// isFromStranger reports that the request has no channel, or one that has had no session.
func (r *request) isFromStranger() bool {
	return r.channel == nil || r.account == r.getServer().companies[r.link.company].strangers
}

// rejectRow answers and ends a row that was not accepted.
func (l *Loop) rejectRow(r *request, rejection wire.Rejection) {
	l.sendRejection(r, rejection)
	l.releaseRequest(r)
}

func (l *Loop) sendRejection(r *request, rejection wire.Rejection) {
	l.answer = wire.AnswerRow{Id: r.row.Id, Rejection: rejection, QueueDelayMs: convertToMs(r.queueDelay)}
	r.sendItem(exchange.KindAnswerRow, &l.answer)
}

// sendItem keeps the items of one request in order.
func (r *request) sendItem(kind exchange.Kind, payload wire.Encodable) {
	switch {
	case r.link.isClosed.Load():
	case r.isBehindBulk:
		r.link.outbox.AddBehindBulk(kind, payload)
	default:
		r.isBehindBulk = r.link.outbox.Add(kind, payload)
	}
}

// sendAnswer sends the notice and the answer of an accepted row. It then ends r, or holds it for its next update.
func (l *Loop) sendAnswer(r *request) {
	keys := l.server.loadKeys(l.now)
	if len(r.statements) > 0 && keys.err != nil { // The host could not count them (Q2).
		r.refuse(keys.err)
	}
	if r.updates.isStarted && len(r.results) > wire.MaxUpdateResultBytes {
		r.results, r.row.IncludesResults = nil, false
	}
	isLarge := len(r.results)+r.message.SizeVT() > exchange.MaxSmallItemBytes
	if isLarge && r.link.outbox.Sink.GetQueuedBytes() > MaxUnreadBytes {
		r.dropStatements()
		r.message, r.rejection = nil, wire.Rejection_REJECTION_OVERLOADED
	}
	l.saveRecord(r)
	account := r.channel.completeMessage(r, keys, l.uptime)
	l.sendNotice(r)

	answer := &l.answer
	*answer = wire.AnswerRow{
		Id: r.row.Id, Sequence: r.sequence, Statements: r.statements, Signature: r.write.signature,
		Rejection: r.rejection, IsUpdate: r.updates.isStarted, QueueDelayMs: convertToMs(r.queueDelay),
	}
	if r.row.AsksForAccount {
		answer.Account = uint64(account)
	}
	if len(r.results) > 0 && !r.link.isClosed.Load() {
		answer.Results, answer.EpochDigest = r.results, r.epoch.Digest[:]
		r.link.sendEpoch(r.epoch)
	}
	answer.UpdateSequence = r.planUpdate()
	r.sendItem(exchange.KindAnswerRow, answer)
	l.observeRequest(r, account.GetCompany())
	if answer.UpdateSequence != 0 {
		l.startUpdate(r)
		return
	}
	if r.control != nil && r.control.ClosesChannel {
		r.channel.SubmitJob(r.channel.closeInJob)
	}
	l.releaseRequest(r)
}

// saveRecord adds what the later rounds of r need to its record, unless another request has taken the slot.
func (l *Loop) saveRecord(r *request) {
	first := r.link.findRecord(r.row.Id)
	if first == nil || first.digest != r.digest {
		return
	}
	first.floor = max(first.floor, r.reads.floor)
	if len(r.write.encoded) > 0 && len(r.statements) > 0 { // A write has no floor, and may have taken long.
		first.writeDigest, first.deadline = r.write.digest, l.uptime+exchange.FloorLifetime
	}
}

func (l *Loop) sendNotice(r *request) {
	if r.isFirstAnswer() && len(r.reads.refusals) > 0 {
		r.getMessage().ReadRefusals = r.reads.refusals
	}
	if r.isFirstAnswer() && r.content.AsksForLoad {
		r.getMessage().Load = l.server.buildLoad(r, l.now)
	}
	if r.message != nil {
		r.sendItem(exchange.KindNotice, r.channel.buildNotice(r.row.Route, r.content.Number, r.message))
	}
}

func (c *Channel) buildNotice(route uint32, number uint64, message *wire.MemberMessage) *wire.Notice {
	encoded := wire.Encode(message)
	digest := exchange.ComputeNoticeDigest(number, encoded)
	tag := c.key.ComputeTag(&digest)
	return &wire.Notice{Route: route, Number: number, Message: encoded, Tag: tag[:]}
}

// observeRequest takes the company of r.account, which is not in the cache.
func (l *Loop) observeRequest(r *request, company int) {
	observe, isWrite := l.server.config.ObserveRequest, len(r.content.Write) > 0
	hasWork := isWrite || r.readCount > 0
	if observe == nil || !hasWork || !r.isFirstAnswer() || r.isFromStranger() {
		return
	}
	finished := service.FinishedRequest{
		Member: company, IsWrite: isWrite, Refusal: r.message.GetRefusal().GetReason(),
		Duration: l.now.Sub(r.arrivalTime),
	}
	if r.rejection != wire.Rejection_REJECTION_NONE {
		finished.Refusal = wire.RefusalReason_REFUSAL_REASON_OVERLOADED
	}
	observe(finished)
}

// mayBeForeign reports the refusal of a proof or an issuer check that may have been meant for another cluster.
func mayBeForeign(cause error) bool {
	return errors.Is(cause, service.ErrHistoryChanged) ||
		service.FindRefusalReason(cause) == wire.RefusalReason_REFUSAL_REASON_INVALID
}
