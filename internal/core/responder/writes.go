package responder

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxSmallWriteBytes bounds a write outside REQUEST_CLASS_BULK.
	maxSmallWriteBytes = 64 << 10
	// A company's links may submit strangerCostPerSecond, in the units of submission.ComputeWaitingCost, for hosts without
	// a session, with a burst of strangerBurstTime.
	strangerCostPerSecond = 8 << 20
	strangerBurstTime     = time.Second
	// The identities of the link's company are spread over ownShareCount shares of that.
	ownShareCount = 64
	// maxComparedWaiterCount bounds the search for an earlier copy of a write.
	maxComparedWaiterCount = 16
)

var errAllowanceUsed = fmt.Errorf("%w: the link's company has submitted too many writes without a session",
	service.ErrOverloaded)

// writeAllowance bounds the writes that no identity pays for. It is safe for concurrent use.
type writeAllowance struct {
	mutex  sync.Mutex
	bucket tokenbucket.Bucket
	// shares limits each other company, and each identity of the link's, to half of the rate.
	shares [wire.MaxMemberCount + ownShareCount]tokenbucket.Bucket
}

func (a *writeAllowance) isUsed(now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.bucket.GetDebt(now) > strangerBurstTime
}

// takeCost lets the last write leave a debt, so that one of any cost can pass.
func (a *writeAllowance) takeCost(admission node.Admission, now time.Time) (isAllowed bool) {
	share := &a.shares[admission.Signer.Member]
	if admission.Signer.Member == admission.GatewayCompany {
		share = &a.shares[wire.MaxMemberCount+crc32.ChecksumIEEE([]byte(admission.Signer.ID))%ownShareCount]
	}
	duration := time.Duration(submission.ComputeWaitingCost(admission.Request)) * time.Second / strangerCostPerSecond
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if max(a.bucket.GetDebt(now), share.GetDebt(now)) > strangerBurstTime {
		return false
	}
	a.bucket.ChargeCost(now, duration)
	share.ChargeCost(now, 2*duration)
	return true
}

// writeTracker matches executed writes with the requests that have brought them (W3, W4).
type writeTracker struct {
	// One mutex covers all, so a request either finds its result or is found by it.
	mutex   sync.Mutex
	waiters map[wire.Digest][]*request
	recent  submission.ResultCache
	// sweepTime belongs to HandleTick.
	sweepTime time.Time
}

func (t *writeTracker) initialize() {
	t.waiters, t.recent = map[wire.Digest][]*request{}, submission.NewResultCache(submission.MaxResultCacheBytes)
}

// rejectUnknownChannel still submits the row's write, which authenticates itself. A restarted primary so gets writes
// before the hosts have repaired their channels.
func (l *Loop) rejectUnknownChannel(r *request) {
	l.sendRejection(r, wire.Rejection_REJECTION_UNKNOWN_CHANNEL)
	owner := &l.server.companies[r.link.company]
	r.account = owner.unknownChannels
	if len(r.content.Write) > 0 && !owner.strangerWrites.isUsed(l.now) && r.holdMemory(r.account) {
		r.submitWrite(l.now)
	} else {
		l.releaseRequest(r)
	}
}

func (l *Loop) startWrite(r *request) {
	class, byteCount := r.content.Class, len(r.content.Write)
	switch {
	case class == wire.RequestClass_REQUEST_CLASS_READ, byteCount > maxSmallWriteBytes && !r.isBulk():
		r.refuse(fmt.Errorf("%w: a write of %d bytes does not fit %s", service.ErrInvalidMessage, byteCount, class))
	case r.holdMemoryOrRefuse():
		r.submitWrite(l.now)
		return
	}
	l.sendAnswer(r)
}

// submitWrite gives r up to the workers.
func (r *request) submitWrite(now time.Time) {
	s := r.getServer()
	r.retainWrite()
	if s.config.RequestVerifier != nil {
		r.write.unverified = s.companies[r.account.Member].unverifiedWrites.AddWrite(r.write.encoded, r.account)
	}
	r.stage = stageWrite
	if len(r.write.encoded) > maxSmallWriteBytes {
		r.submitJob(scheduling.NewBulkWrites, now)
	} else {
		r.submitJob(scheduling.NewWrites, now)
	}
}

// admitWrite is a worker's turn.
func (r *request) admitWrite(now time.Time) (isUnfinished bool) {
	s := r.getServer()
	unverified := &s.companies[r.account.Member].unverifiedWrites
	unverified.VerifyBatch(r.write.unverified, s.config.Genesis.ClusterID, s.config.RequestVerifier)
	admission := node.Admission{Err: service.ErrLeaving}
	if !s.isLeaving.Load() {
		admission = s.node.AdmitRequest(r.write.encoded, now)
	}
	if errors.Is(admission.Err, state.ErrAdmissionUnfinished) {
		return true
	}
	admission.GatewayCompany = r.link.company
	result, isWaiting, err := r.findOrWait(admission, now)
	switch {
	case isWaiting:
	case r.channel == nil:
		r.returnToLoop(stageEnd)
	default:
		r.endWrite(result, err)
	}
	return false
}

// findOrWait returns the write's result or the cause of a refusal, or else passes the write to the node. With
// isWaiting,
// it has given r up.
func (r *request) findOrWait(
	admission node.Admission, now time.Time,
) (result submission.ExecutedRequest, isWaiting bool, err error) {
	if !submission.MayHaveResult(admission) {
		return result, false, admission.Err
	}
	s, write := r.getServer(), admission.Request
	isRevocation := r.content.Class == wire.RequestClass_REQUEST_CLASS_REVOCATION
	if isRevocation && !write.IsRevocation() && !write.IsMembershipCommand() {
		return result, false, fmt.Errorf("%w: the write does not fit %s", service.ErrInvalidMessage, r.content.Class)
	}
	s.config.Counters.WriteCount.Add(uint64(len(write.Writes)))
	r.write.digest, r.write.startTime = write.Digest, now
	t := &s.writes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result, isExecuted := t.recent.FindRequest(write.Digest); isExecuted {
		return result, false, nil
	}
	if admission.Err != nil {
		return result, false, admission.Err
	}
	cost := submission.ComputeWaitingCost(write) + len(r.buffer) - len(r.write.encoded) + r.message.SizeVT()
	needsQuota := r.channel != nil && !submission.IsExemptRevocation(admission)
	if needsQuota && !r.replaceQuota(&r.account.WaitingWriteCost, cost) {
		return result, false, service.ErrTooManyPending
	}
	// A host's copy of a write that waits is neither charged nor queued again (W4).
	waiters := t.waiters[write.Digest]
	latest := waiters[max(0, len(waiters)-maxComparedWaiterCount):]
	if !slices.ContainsFunc(latest, func(other *request) bool { return other.channel == r.channel }) {
		if err := r.passWriteToNode(admission, now); err != nil {
			return result, false, err
		}
	}
	if r.channel != nil {
		t.waiters[write.Digest] = append(waiters, r)
	}
	return result, r.channel != nil, nil
}

func (r *request) passWriteToNode(admission node.Admission, now time.Time) error {
	s := r.getServer()
	if !r.isFromStranger() {
		hasSession := r.channel.useSessionOf(admission.Signer.ID)
		if err := submission.ChargeWrites(s.node, &s.rates, admission, hasSession, r.channel.holder, now); err != nil {
			return err
		}
	} else if !s.companies[r.link.company].strangerWrites.takeCost(admission, now) {
		return errAllowanceUsed
	}
	if !s.config.Driver.SubmitRequest(admission.RequestReceived) {
		return service.ErrNotQueued
	}
	return nil
}

// endWrite gives r up, with the result of its write or the cause of a refusal.
func (r *request) endWrite(result submission.ExecutedRequest, cause error) {
	switch {
	case cause == nil:
		r.addWriteStatement(result)
	case errors.Is(cause, service.ErrOverloaded):
		r.refuseOverload(cause)
	default:
		r.refuse(cause)
	}
	r.returnToLoop(stageAnswer)
}

// addWriteStatement states the write's encoded wire.RangeProof (Q3).
func (r *request) addWriteStatement(result submission.ExecutedRequest) {
	block := result.Block
	proof := wire.Encode(block.Results.BuildRangeProof(result.Index))
	r.epoch, r.sequence, r.write.signature = block.Epoch, block.Results.Executed.Sequence, block.Signature
	r.addStatement(0, 0, exchange.ComputeResultDigest(proof), proof)
}

// repeatWriteAnswer answers a later round of a write that the member has answered.
func (l *Loop) repeatWriteAnswer(r *request, writeDigest wire.Digest) {
	t := &l.server.writes
	t.mutex.Lock()
	result, isExecuted := t.recent.FindRequest(writeDigest)
	t.mutex.Unlock()
	if !isExecuted {
		l.rejectRow(r, wire.Rejection_REJECTION_REPLAY)
		return
	}
	r.addWriteStatement(result)
	l.evaluator.cost += time.Duration(result.Block.Results.Requests[result.Index].WriteCount) * readCost
	l.sendAnswer(r)
}

// HandleOutcomes takes node.Effects.SignedBlocks and RefusedRequests.
func (s *Server) HandleOutcomes(blocks []*node.SignedBlock, refused []*operation.Request, now time.Time) {
	t := &s.writes
	for _, block := range blocks {
		t.mutex.Lock()
		t.recent.AddBlock(block)
		t.mutex.Unlock()
		for index, executed := range block.Results.Requests {
			for _, r := range t.takeWaiters(executed.Digest) {
				r.account.WriteExecutionTimeNs.Store(now.UnixNano())
				r.endWrite(submission.ExecutedRequest{Block: block, Index: index}, nil)
			}
		}
	}
	for _, write := range refused {
		for _, r := range t.takeWaiters(write.Digest) {
			r.endWrite(submission.ExecutedRequest{}, service.ErrNotQueued)
		}
	}
}

func (t *writeTracker) takeWaiters(digest wire.Digest) []*request {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters := t.waiters[digest]
	delete(t.waiters, digest)
	return waiters
}

// HasWaitingWrites reports whether an accepted write has no outcome yet.
func (s *Server) HasWaitingWrites() bool {
	s.writes.mutex.Lock()
	defer s.writes.mutex.Unlock()
	return len(s.writes.waiters) > 0
}

// expireWrites refuses all waiters of a write once the first has waited too long, so that the next copy is queued
// again.
func (s *Server) expireWrites(now time.Time) {
	t := &s.writes
	if now.Sub(t.sweepTime).Abs() < submission.SweepInterval {
		return
	}
	t.sweepTime = now
	var expired []wire.Digest
	t.mutex.Lock()
	for digest, waiters := range t.waiters {
		if submission.HasExpired(waiters[0].account, waiters[0].write.startTime, now) {
			expired = append(expired, digest)
		}
	}
	t.mutex.Unlock()
	// The order of a map is random.
	slices.SortFunc(expired, func(first, second wire.Digest) int { return bytes.Compare(first[:], second[:]) })
	for _, digest := range expired {
		for _, r := range t.takeWaiters(digest) {
			waitDuration := now.Sub(r.write.startTime).Truncate(time.Second)
			cause := fmt.Errorf("%w: the write has not executed within %s", service.ErrWaitTimeout, waitDuration)
			r.endWrite(submission.ExecutedRequest{}, cause)
		}
	}
}
