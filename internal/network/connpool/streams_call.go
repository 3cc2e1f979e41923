//go:build streams

package connpool

import (
	"context"
	"iter"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runOperation calls start under the driver's mutex, and returns the operation's error. It takes cancel as
// unlockAndWait does.
func (d *streamDriver) runOperation(
	ctx context.Context, session *Session, operation *clientcore.Operation, start func(time.Time), cancel func() error,
) error {
	owner := acquireWaiter(ctx)
	defer owner.release()
	operation.Owner = owner
	now, err := d.lockSession(session)
	if err != nil {
		return err
	}
	start(now)
	if err := d.unlockAndWait(now, owner, cancel); err != nil {
		return err
	}
	return operation.Err
}

func (d *streamDriver) probe(ctx context.Context, session *Session) (probeResult, error) {
	probe := &clientcore.Probe{}
	start := func(now time.Time) { d.host.StartProbe(now, getStreamSession(session), probe) }
	if err := d.runOperation(ctx, session, &probe.Operation, start, func() error {
		d.host.Cancel(&probe.Operation)
		return hostapi.ErrProbeUnsettled
	}); err != nil {
		return probeResult{}, err
	}
	return probeResult{convertRead(&probe.Read), probe.Answered, probe.Compared}, nil
}

func (d *streamDriver) callMember(
	ctx context.Context, session *Session, member int, control *wire.RequestControl,
) memberReply {
	core, message := getStreamSession(session), &wire.ClientMessage{}
	switch call := control.Call.(type) {
	case *wire.RequestControl_Status:
		message.Body = &wire.ClientMessage_Status{Status: true}
	case *wire.RequestControl_AuditFetch:
		call.AuditFetch.Session = core.GetNumber()
		message.Body = &wire.ClientMessage_AuditFetch{AuditFetch: call.AuditFetch}
	case *wire.RequestControl_BackupFetch:
		call.BackupFetch.Session = core.GetNumber()
		message.Body = &wire.ClientMessage_BackupFetch{BackupFetch: call.BackupFetch}
	case *wire.RequestControl_IssuerCheck:
		message.Body = &wire.ClientMessage_IssuerCheck{IssuerCheck: call.IssuerCheck}
	default:
		message.Body = &wire.ClientMessage_Ping{Ping: true}
	}
	call := &clientcore.Call{Member: member, Message: message}
	start := func(now time.Time) { d.host.StartCall(now, core, call) }
	if err := d.runOperation(ctx, session, &call.Operation, start, func() error {
		d.host.CancelCall(call)
		return DescribeContextEnd(ctx)
	}); err != nil {
		return memberReply{member: member, err: err}
	}
	return convertCall(call)
}

// convertCall takes a call that has completed.
func convertCall(call *clientcore.Call) memberReply {
	if call.Err != nil {
		return memberReply{member: call.Member, err: call.Err}
	}
	return memberReply{member: call.Member, epoch: call.Epoch, message: &wire.MemberMessage{
		WatchStatus: call.Reply.GetWatchStatus(), StatusReport: call.Reply.GetStatusReport(),
		BackupPart: call.Reply.GetBackupPart(), AuditPage: call.Reply.GetAuditPage(),
	}}
}

// checkWatches sends all calls in one packet.
func (d *streamDriver) checkWatches(
	ctx context.Context, members *membership.MemberList, check *wire.WatchCheck,
) iter.Seq[memberReply] {
	message := &wire.ClientMessage{Body: &wire.ClientMessage_WatchCheck{WatchCheck: check}}
	return func(yield func(memberReply) bool) {
		var calls []*clientcore.Call
		completions := make(chan struct{}, members.GetVoterCount())
		for _, member := range members.GetVoters() {
			call := &clientcore.Call{Member: member, Message: &wire.ClientMessage{Body: message.Body}}
			call.Owner = &waiter{ctx: ctx, pendingCount: 1, completion: completions}
			calls = append(calls, call)
		}
		now := d.lockHost()
		if d.lifetime.Err() != nil {
			d.mutex.Unlock()
			return
		}
		d.host.StartQuorumCalls(now, calls)
		d.unlockHost(now)
		for call := range awaitCalls(ctx, &d.hostLock, calls, completions, d.host.CancelCall) {
			if !yield(convertCall(call)) {
				return
			}
		}
	}
}
