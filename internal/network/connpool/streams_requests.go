//go:build streams

package connpool

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newStreamRead(request readRequest) *clientcore.Read {
	read := &clientcore.Read{
		Message: wire.Read{Query: request.query, ThroughSequence: request.throughSequence, WatchReads: request.watchReads},
	}
	for index, session := range request.watchSessions {
		core := getStreamSession(session)
		read.WatchSessions, request.watchReads[index].Session = append(read.WatchSessions, core), core.GetNumber()
	}
	return read
}

func convertRead(read *clientcore.Read) encodedResult {
	return encodedResult{
		encoded: read.Result, isShared: read.IsResultShared, lastChange: read.LastChange, epoch: read.Epoch,
	}
}

func (d *streamDriver) read(ctx context.Context, request readRequest) (encodedResult, error) {
	read, owner := newStreamRead(request), acquireWaiter(ctx)
	defer owner.release()
	read.Owner = owner
	read.CallerDeadline, _ = ctx.Deadline()
	now, err := d.lockSession(request.session)
	if err != nil {
		return encodedResult{}, err
	}
	d.host.StartRead(now, getStreamSession(request.session), read, request.isBackground)
	if err := d.unlockAndWait(now, owner, func() error { return d.cancelRead(ctx, read) }); err != nil {
		return encodedResult{}, err
	}
	return convertRead(read), read.Err
}

// cancelRead requires the mutex.
func (d *streamDriver) cancelRead(ctx context.Context, read *clientcore.Read) error {
	matchCount := d.host.CancelRead(read)
	return fmt.Errorf("%w: %w (matching replies: %d; %s)",
		ErrNoQuorum, DescribeContextEnd(ctx), matchCount, d.host.DescribeMembers())
}

func (d *streamDriver) readAll(ctx context.Context, requests []readRequest) []readOutcome {
	reads, outcomes := make([]*clientcore.Read, len(requests)), make([]readOutcome, len(requests))
	owner := acquireWaiter(ctx)
	defer owner.release()
	owner.pendingCount = 0
	deadline, _ := ctx.Deadline()
	now := d.lockHost()
	for index, request := range requests {
		if outcomes[index].err = request.session.CheckOpen(); outcomes[index].err == nil {
			if request.subscription != nil {
				d.startSubscriptions(now, []subscription{*request.subscription})
			}
			read := newStreamRead(request)
			reads[index], read.Owner, read.CallerDeadline = read, owner, deadline
			owner.pendingCount++
			d.host.StartRead(now, getStreamSession(request.session), read, request.isBackground)
		}
	}
	if owner.pendingCount == 0 {
		d.unlockHost(now)
		return outcomes
	}
	_ = d.unlockAndWait(now, owner, func() (err error) { // outcomes has the errors.
		for index, read := range reads {
			if read != nil && !read.IsDone() {
				err = d.cancelRead(ctx, read)
				reads[index], outcomes[index].err = nil, err
			}
		}
		return err
	})
	for index, read := range reads {
		if read != nil {
			outcomes[index] = readOutcome{convertRead(read), read.Err}
		}
	}
	return outcomes
}

func (d *streamDriver) write(ctx context.Context, session *Session, request writeRequest) (WriteOutcome, error) {
	owner := acquireWaiter(ctx)
	defer owner.release()
	write := &clientcore.Write{Write: request.buildWrite()}
	write.Owner = owner
	write.CallerDeadline, _ = ctx.Deadline()
	onFirstSend, stop := owner.applySettleTimeout(request.SettleTimeout)
	defer stop()
	write.OnFirstSend = onFirstSend
	now, err := d.lockSession(session)
	if err != nil {
		return WriteOutcome{}, err
	}
	d.host.StartWrite(now, getStreamSession(session), write)
	if err := d.unlockAndWait(now, owner, func() error {
		d.host.Cancel(&write.Operation)
		return owner.describeAbandonedWrite(write.WasSent(), d.host.DescribeMembers())
	}); err != nil {
		return WriteOutcome{}, err
	}
	if write.Err == nil {
		return WriteOutcome{WriteOutcome: write.Outcome, Index: write.Index, Result: &write.Result}, nil
	}
	d.mutex.Lock()
	wasSent, code := write.WasSent(), write.Result.Code
	d.mutex.Unlock()
	if !wasSent {
		return WriteOutcome{}, write.Err
	}
	return WriteOutcome{}, d.describeWriteFailure(write.Err, code)
}
