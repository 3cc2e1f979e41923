package connpool

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

var hostReads = sync.Pool{New: func() any { return &host.Read{} }}

// startRead requires the mutex. read has only its CallerDeadline, because a context's methods are the caller's code.
func (d *driver) startRead(now time.Time, owner *waiter, read *host.Read, request *readRequest) {
	message := &read.Message
	message.Query, message.ThroughSequence, message.WatchReads = request.query, request.throughSequence, request.watchReads
	for _, session := range request.watchSessions {
		read.WatchSessions = append(read.WatchSessions, getHostSession(session))
	}
	if request.subscription != nil {
		read.Subscription = new(convertHostSubscription(*request.subscription))
	}
	if request.session != nil && request.session.keyFetcher != nil {
		read.AskForMissingKey(request.session.keyFetcher)
	}
	read.Owner, read.StartsWatch = owner, request.startsWatch
	d.core.StartRead(now, getHostSession(request.session), read, request.isBackground)
}

// cancelRead requires the mutex.
func (d *driver) cancelRead(ctx context.Context, read *host.Read) error {
	d.core.Cancel(&read.Operation)
	return fmt.Errorf("%w: %w (%s)", ErrNoQuorum, DescribeContextEnd(ctx), d.core.DescribeMembers())
}

func getEncodedResult(read *host.Read) encodedResult {
	return encodedResult{encoded: read.Result, lastChange: read.LastChange, epoch: read.Epoch}
}

// read returns the answer of a quorum (R3). It returns ErrNoQuorum with DescribeContextEnd when ctx ends.
func (d *driver) read(ctx context.Context, request readRequest) (encodedResult, error) {
	read, owner := hostReads.Get().(*host.Read), acquireWaiter(ctx)
	defer func() {
		*read = host.Read{}
		hostReads.Put(read)
		owner.release()
	}()
	read.CallerDeadline, _ = ctx.Deadline()
	now, err := d.lockSession(request.session)
	if err != nil {
		return encodedResult{}, err
	}
	d.startRead(now, owner, read, &request)
	if err := d.unlockAndWait(now, owner, func() error { return d.cancelRead(ctx, read) }); err != nil {
		return encodedResult{}, err
	}
	return getEncodedResult(read), read.Err
}

// readAll starts all reads in one step, so that they can share a request. It returns
// once every read has a result or an error, which is ErrNoQuorum for those that the end of ctx has canceled.
func (d *driver) readAll(ctx context.Context, requests []readRequest) []readOutcome {
	reads, outcomes, owner := make([]host.Read, len(requests)), make([]readOutcome, len(requests)), acquireWaiter(ctx)
	defer owner.release()
	owner.pendingCount = 0
	deadline, _ := ctx.Deadline()
	now := d.lockHost()
	for index := range requests {
		reads[index].CallerDeadline = deadline
		if reads[index].Err = requests[index].session.CheckOpen(); reads[index].Err == nil {
			owner.pendingCount++
			d.startRead(now, owner, &reads[index], &requests[index])
		}
	}
	if owner.pendingCount == 0 {
		d.unlockHost(now)
	} else {
		_ = d.unlockAndWait(now, owner, func() (err error) { // The reads have the errors.
			for index := range reads {
				if read := &reads[index]; read.Err == nil && !read.IsDone() {
					if err == nil { // One description of the members serves all.
						err = d.cancelRead(ctx, read)
					}
					d.core.Cancel(&read.Operation)
					read.Err = err
				}
			}
			return err
		})
	}
	for index := range reads {
		outcomes[index] = readOutcome{getEncodedResult(&reads[index]), reads[index].Err}
	}
	return outcomes
}

// runOperation calls start under the mutex, and returns the operation's error. If the owner's context ends first, it
// cancels the operation and returns the result of describeEnd.
func (d *driver) runOperation(
	owner *waiter, session *Session, operation *host.Operation, start func(time.Time), describeEnd func() error,
) error {
	operation.Owner = owner
	now, err := d.lockSession(session)
	if err != nil {
		return err
	}
	start(now)
	if err := d.unlockAndWait(now, owner, func() error {
		d.core.Cancel(operation)
		return describeEnd()
	}); err != nil {
		return err
	}
	return operation.Err
}

// write returns the errors that Session.Write documents.
func (d *driver) write(ctx context.Context, session *Session, request writeRequest) (WriteOutcome, error) {
	write, owner := &host.Write{Write: request.buildWrite()}, acquireWaiter(ctx)
	defer owner.release()
	write.CallerDeadline, _ = ctx.Deadline()
	onFirstSend, stop := owner.applySettleTimeout(request.SettleTimeout)
	defer stop()
	write.OnFirstSend = onFirstSend
	err := d.runOperation(owner, session, &write.Operation,
		func(now time.Time) { d.core.StartWrite(now, getHostSession(session), write) },
		func() error { return owner.describeAbandonedWrite(write.WasSent(), d.core.DescribeMembers()) })
	switch {
	case err == nil:
		return WriteOutcome{WriteOutcome: write.Outcome, Index: write.Index, Result: &write.Result}, nil
	case write.Err != nil && write.WasSent():
		return WriteOutcome{}, d.describeWriteFailure(write.Err, write.Result.Code)
	}
	return WriteOutcome{}, err
}

// probe reads the head from every member. It returns hostapi.ErrProbeUnsettled when ctx ends.
func (d *driver) probe(ctx context.Context, session *Session) (probeResult, error) {
	probe, owner := &host.Probe{}, acquireWaiter(ctx)
	defer owner.release()
	if err := d.runOperation(owner, session, &probe.Operation,
		func(now time.Time) { d.core.StartProbe(now, getHostSession(session), probe) },
		func() error { return hostapi.ErrProbeUnsettled }); err != nil {
		return probeResult{}, err
	}
	return probeResult{getEncodedResult(&probe.Read), probe.Answered, probe.Compared}, nil
}

// callMember sends control.Call to one member once, and fills in the session's number. Without a call it only
// proves the session. session is nil for an issuer check. The error is a hostapi.RefusalError, the reason why the
// member is unreachable, or DescribeContextEnd.
func (d *driver) callMember(
	ctx context.Context, session *Session, member int, control *wire.RequestControl,
) memberReply {
	call, owner := &host.Call{Member: member}, acquireWaiter(ctx)
	defer owner.release()
	if err := d.runOperation(owner, session, &call.Operation,
		func(now time.Time) { d.core.StartCalls(now, getHostSession(session), control, call) },
		func() error { return DescribeContextEnd(ctx) }); err != nil {
		return memberReply{member: member, err: err}
	}
	return getMemberReply(call)
}

func getMemberReply(call *host.Call) memberReply {
	if call.Err != nil {
		return memberReply{member: call.Member, err: call.Err}
	}
	return memberReply{member: call.Member, message: call.Reply, epoch: call.Epoch}
}

// checkWatches sends check to each voter once, and yields the replies until ctx ends. The loop must not block.
func (d *driver) checkWatches(
	ctx context.Context, members *membership.MemberList, check *wire.WatchCheck,
) iter.Seq[memberReply] {
	return d.callVoters(ctx, members, &wire.RequestControl{WatchCheck: check})
}

// callVoters sends control, which needs no session, to all voters in one request. It yields the replies until ctx ends.
func (d *driver) callVoters(
	ctx context.Context, members *membership.MemberList, control *wire.RequestControl,
) iter.Seq[memberReply] {
	return func(yield func(memberReply) bool) {
		var calls []*host.Call
		completions := make(chan struct{}, members.GetVoterCount())
		for _, member := range members.GetVoters() {
			call := &host.Call{Member: member}
			call.Owner = &waiter{ctx: ctx, pendingCount: 1, completion: completions}
			calls = append(calls, call)
		}
		now, err := d.lockSession(nil)
		if err != nil {
			return
		}
		d.core.StartCalls(now, nil, control, calls...)
		d.unlockHost(now)
		cancel := func(call *host.Call) { d.core.Cancel(&call.Operation) }
		for call := range awaitCalls(ctx, &d.hostLock, calls, completions, cancel) {
			if !yield(getMemberReply(call)) {
				return
			}
		}
	}
}
