package responder

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// stage is the next step of a request. A request belongs to one goroutine or queue at a time, and ends on its loop.
type stage uint8

const (
	// stageNew precedes the checks of Q1.
	stageNew stage = iota
	// These three run on a worker, if the request has a control or the channel lacks a signed binding.
	stageProofs
	stageControl
	stageCall
	// stageWork starts the reads or the write.
	stageWork
	// stageReads continues the reads on a worker, and stageWrite admits the write there.
	stageReads
	stageWrite
	// stageHold has the loop hold the reads.
	stageHold
	stageAnswer
	// stageEnd follows the admission of a write whose row was already rejected.
	stageEnd
)

// request is one row, from its arrival to its last answer.
type request struct {
	link *Link
	// next links a requestList.
	next *request
	// row and content alias buffer.
	buffer       []byte
	row          wire.RequestRow
	content      wire.RequestContent
	readCount    int
	stage        stage
	isPrefetched bool

	arrivalTime, queuedTime time.Time
	// queueDelay sums the waits for the loop and for workers.
	queueDelay time.Duration
	// quota, if not nil, holds quotaAmount until the request ends.
	quota       *accounting.Quota
	quotaAmount int

	// These are set once the row is accepted. account pays for its memory and jobs.
	channel *Channel
	account *accounting.Account
	digest  wire.Digest
	// awaitedProof is the serial number of the channel's last earlier request with proofs, and proofSerial this one's.
	awaitedProof, proofSerial uint32

	control *controlProgress
	reads   readProgress
	updates updatePlan
	write   writeProgress

	// These make the answer. epoch is that of the statements. results may be the loop's buffer until the answer is sent.
	message             *wire.MemberMessage
	rejection           wire.Rejection
	epoch               *membership.Epoch
	sequence            uint64
	statements, results []byte
	// isBehindBulk reports that an earlier item of the request was a bulk message.
	isBehindBulk bool
}

func (r *request) getServer() *Server { return r.link.loop.server }

func (r *request) isBulk() bool { return r.content.Class == wire.RequestClass_REQUEST_CLASS_BULK }

// isFirstAnswer is false for a later round and for an update. A gateway decides on those, so they cost the host nothing
// and tell it of no refusal (R5).
func (r *request) isFirstAnswer() bool { return !r.row.IsLaterRound && !r.updates.isStarted }

// decodeContent checks the form of the row, and drops the fields that do not apply to it.
func (r *request) decodeContent() (err error) {
	row := &r.row
	if len(row.Credential) != 0 && len(row.Credential) != exchange.CredentialSize {
		return fmt.Errorf("%w: credential of %d bytes", exchange.ErrMalformed, len(row.Credential))
	}
	if !row.IsLaterRound {
		row.MinSequence, row.Selection = 0, nil
	} else if len(row.Content) == 0 {
		return nil
	}
	if r.readCount, err = exchange.DecodeContent(row.Content, &r.content); err != nil {
		return err
	}
	_, err = wire.CountSelected(row.Selection, r.readCount)
	return err
}

// getCredential returns nil if the row has none.
func (r *request) getCredential() *exchange.Credential {
	if len(r.row.Credential) == 0 {
		return nil
	}
	return (*exchange.Credential)(r.row.Credential)
}

// advanceRequest takes the next step of r that belongs to the loop.
func (l *Loop) advanceRequest(r *request) {
	switch r.stage {
	case stageNew:
		if r.row.IsLaterRound {
			l.acceptLaterRound(r)
		} else {
			l.acceptFirstRow(r)
		}
	case stageProofs, stageControl, stageCall:
		r.submitJob(r.getControlClass(), l.now)
	case stageWork:
		l.startWork(r)
	case stageHold:
		l.holdReads(r)
	case stageAnswer:
		l.sendAnswer(r)
	default:
		l.releaseRequest(r)
	}
}

// applyTo continues a request that has returned to its loop.
func (r *request) applyTo(l *Loop) {
	if r.stage == stageWork {
		l.queues.pushRequest(r, laneContinued, l.now)
	} else {
		l.advanceRequest(r)
	}
}

// returnToLoop gives r up.
func (r *request) returnToLoop(next stage) {
	r.stage = next
	r.link.loop.post(r)
}

// acceptFirstRow checks the tag and the replay window, and only then charges or changes anything (Q1).
func (l *Loop) acceptFirstRow(r *request) {
	s, credential := l.server, r.getCredential()
	var c *Channel
	if credential != nil {
		c = s.channels.findChannel(credential.GetChannelID())
	}
	if c == nil {
		if credential == nil || !r.link.waitForHandshake(r) {
			l.rejectUnknownChannel(r)
		}
		return
	}
	r.digest = exchange.ComputeRequestDigest(r.row.Content)
	if !c.key.VerifyTag(&r.digest, credential.GetTag()) {
		s.config.Counters.InvalidTagCount.Add(1)
		l.rejectRow(r, wire.Rejection_REJECTION_INVALID_TAG)
		return
	}
	rejection, needsBinding := c.acceptRequest(r, s.loadKeys(l.now), l.uptime)
	if rejection != wire.Rejection_REJECTION_NONE {
		l.rejectRow(r, rejection)
		return
	}
	*r.link.getRecord(r.row.Id) = record{
		digest: r.digest, channelID: c.id, deadline: l.uptime + exchange.FloorLifetime, id: r.row.Id, roundCount: 1,
	}
	switch {
	case len(r.content.Control) == 0 && !needsBinding:
		l.startWork(r)
	case r.holdMemoryOrRefuse():
		r.stage = stageProofs
		r.submitJob(r.getControlClass(), l.now)
	default:
		c.endProofs(r)
		l.sendAnswer(r)
	}
}

// acceptLaterRound needs no tag, because the content's digest must equal the one whose tag was verified (R5).
func (l *Loop) acceptLaterRound(r *request) {
	first := r.link.findRecord(r.row.Id)
	hasRound := first != nil && first.roundCount < exchange.MaxRoundCount && l.uptime < first.deadline
	if !hasRound || (len(r.row.Content) > 0 && exchange.ComputeRequestDigest(r.row.Content) != first.digest) {
		l.rejectRow(r, wire.Rejection_REJECTION_REPLAY)
		return
	}
	c := l.server.channels.findChannel(first.channelID)
	if c == nil {
		l.rejectRow(r, wire.Rejection_REJECTION_UNKNOWN_CHANNEL)
		return
	}
	first.roundCount++
	r.channel, r.account, r.digest = c, l.server.companies[r.link.company].rounds, first.digest
	r.awaitedProof = c.getLastProofSerial()
	if r.readCount == 0 {
		l.repeatWriteAnswer(r, first.writeDigest)
		return
	}
	r.reads.deadline = first.deadline
	l.startWork(r)
}

// startWork starts the reads or the write, after the control.
func (l *Loop) startWork(r *request) {
	r.stage = stageWork
	switch {
	case r.readCount == 0 && len(r.content.Write) == 0:
		l.sendAnswer(r)
	case r.awaitedProof != 0 && r.channel.needsEarlierProofs(r, &l.evaluator.decoder):
		if !r.holdMemoryOrRefuse() {
			l.sendAnswer(r)
		} else if !r.channel.waitForProofs(r) {
			l.startWork(r)
		}
	case r.readCount > 0:
		l.startReads(r)
	default:
		l.startWrite(r)
	}
}

// holdMemory charges r and its partial answer to payer until r ends, and reports whether there was space.
func (r *request) holdMemory(payer *accounting.Account) bool {
	byteCount := r.getByteCount() + len(r.results) + r.message.SizeVT()
	if r.quota == &payer.PendingBytes && byteCount <= r.quotaAmount {
		return true
	}
	return r.replaceQuota(&payer.PendingBytes, byteCount)
}

// replaceQuota makes r hold amount of quota instead of what it has held, unless it returns false.
func (r *request) replaceQuota(quota *accounting.Quota, amount int) bool {
	if !quota.Acquire(amount) {
		return false
	}
	r.quota.Release(r.quotaAmount)
	r.quota, r.quotaAmount = quota, amount
	return true
}

// holdMemoryOrRefuse precedes every wait of an accepted request outside its loop's queues.
func (r *request) holdMemoryOrRefuse() bool {
	if !r.holdMemory(r.account) {
		r.refuseOverload(service.ErrTooManyPending)
		return false
	}
	return true
}

// submitJob gives r up to the workers.
func (r *request) submitJob(class scheduling.Class, now time.Time) {
	r.queuedTime = now
	r.getServer().scheduler.SubmitJob(r, r.account.GetFlow(class))
}

// endWait returns the time since r was last queued, and adds it to r.queueDelay.
func (r *request) endWait(now time.Time) time.Duration {
	wait := max(0, now.Sub(r.queuedTime))
	r.queueDelay, r.queuedTime = r.queueDelay+wait, now
	return wait
}

// runTurn takes the next step of r that belongs to a worker. Unless r is unfinished, the step has given it up.
func (r *request) runTurn(worker *Worker) (isUnfinished bool) {
	s := r.getServer()
	getDelays(r.account).recordDelay(r.endWait(worker.now), s.getUptime(worker.now))
	switch r.stage {
	case stageProofs:
		return r.runProofs(worker)
	case stageControl:
		return r.runControl(worker)
	case stageCall:
		r.runCall(worker.now)
		return false
	case stageWrite:
		return r.admitWrite(worker.now)
	default:
		if worker.evaluator == nil {
			worker.evaluator = s.newEvaluator()
		}
		return r.runReads(worker.evaluator, worker.now)
	}
}

// writeProgress is the state of a request's write.
type writeProgress struct {
	// encoded does not alias a buffer that is reused, because the node retains it.
	encoded    []byte
	unverified *submission.UnverifiedWrite
	digest     wire.Digest
	signature  []byte
	startTime  time.Time
}

// retainWrite sets r.write.encoded. The node budgets only for the write, so that must not retain much else.
func (r *request) retainWrite() {
	r.write.encoded = r.content.Write
	if cap(r.buffer) <= reusedBufferBytes || len(r.buffer)-len(r.content.Write) > reusedBufferBytes {
		r.write.encoded = bytes.Clone(r.content.Write)
	}
}
