package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

const (
	// requestTimeout counts from the intended send time.
	requestTimeout = 10 * time.Second
	// maxOutstandingCount bounds the goroutines of one process.
	maxOutstandingCount = 100_000
)

var (
	errTooManyOutstanding = errors.New("not sent, because the generator has too many outstanding requests")
	errNotLoggedIn        = errors.New("not sent, because the restarted workload is still logging in")
)

// readKey reads a key and records the operation. "Not found" is an answer.
func (p *process) readKey(ctx context.Context, session *client.Session, key uint32) (history.Operation, error) {
	name := p.plan.buildKeyName(key)
	invokeNs := p.recorder.beginOperation()
	secret, err := session.Get(ctx, name)
	read := history.Operation{
		Kind: history.Get, Outcome: history.Failed, Machine: uint16(p.getProcessIndex()), Key: key, LastChange: secret.LastChange,
	}
	if errors.Is(err, client.ErrNotFound) {
		read.Outcome, read.Version, err = history.NotFound, secret.CurrentVersion, nil
	} else if err == nil {
		read.Outcome, read.Version = history.Corrupt, secret.Version
		read.Position = history.Position{Sequence: secret.Sequence, Index: secret.Index}
		if writeID, isValid := p.plan.dataset.IdentifyValue(secret.Value); isValid {
			read.Outcome, read.WriteID = history.OK, writeID
		}
	}
	p.recorder.endOperation(invokeNs, read)
	return read, err
}

func (p *process) newPut(key uint32) history.Operation {
	return history.Operation{Kind: history.Put, Machine: uint16(p.getProcessIndex()), Key: key, WriteID: p.allocateID()}
}

// commitPuts sends puts as one transaction, sets their results and records them.
func (p *process) commitPuts(ctx context.Context, session *client.Session, puts []history.Operation) error {
	steps := make([]client.Operation, len(puts))
	for index, put := range puts {
		steps[index] = client.NewPut(p.plan.buildKeyName(put.Key), p.plan.dataset.BuildValue(put.WriteID))
	}
	invokeNs := p.recorder.beginOperation()
	result, err := session.Commit(ctx, steps...)
	for index := range puts {
		put := &puts[index]
		put.RequestID = puts[0].WriteID
		switch {
		case err == nil:
			put.Outcome, put.Version = history.OK, result.Versions[index]
			put.Position = history.Position{Sequence: result.Sequence, Index: result.Index}
		case errors.Is(err, client.ErrOutcomeUnknown):
			put.Outcome = history.Unknown
		default: // The client promises that every other error means no effect, and the checker holds it to that.
			put.Outcome = history.Failed
		}
	}
	p.recorder.endOperation(invokeNs, puts...)
	if err == nil {
		p.recorder.sampleReceipt(result)
	}
	return err
}

// writeKey puts a new value, and includes the key in the read-back.
func (p *process) writeKey(ctx context.Context, session *client.Session, key uint32) (history.Operation, error) {
	p.isWritten[key].Store(true)
	puts := []history.Operation{p.newPut(key)}
	err := p.commitPuts(ctx, session, puts)
	return puts[0], err
}

// measureOperation calls send, and records its latency from intendedTime.
func (h *host) measureOperation(class history.Class, intendedTime time.Time, send func(ctx context.Context) error) error {
	start := h.process.start
	timing := history.Timing{
		Origin: h.process.origin, Class: class, IntendedTime: intendedTime.Sub(start), SendTime: time.Since(start),
	}
	ctx, cancel := context.WithDeadline(h.ctx, intendedTime.Add(requestTimeout))
	defer cancel()
	err := send(ctx)
	timing.EndTime = time.Since(start)
	isStarting := errors.Is(err, errNotLoggedIn) && intendedTime.Before(h.loginDeadline)
	switch {
	case err == nil:
	case isStarting || h.ctx.Err() != nil:
		timing.Outcome = history.Excluded
	case errors.Is(err, client.ErrRateLimited):
		timing.Outcome = history.Refused
	default:
		timing.Outcome = history.Unanswered
	}
	if err != nil && timing.Outcome != history.Excluded {
		h.process.recorder.countError(class.String(), err)
	}
	h.process.recorder.addTiming(timing)
	return err
}

// startOperation calls run on one of workers, or records a failure of this class if too many are outstanding.
func (h *host) startOperation(workers *workerPool, class history.Class, intendedTime time.Time, run func()) {
	outstandingCount := &h.process.outstandingCount
	if outstandingCount.Add(1) > maxOutstandingCount || !workers.StartTask(run) {
		outstandingCount.Add(-1)
		_ = h.measureOperation(class, intendedTime, func(context.Context) error { return errTooManyOutstanding })
	}
}

// sendRequest is a measured read or write. session is nil while its workload logs in.
func (h *host) sendRequest(class history.Class, intendedTime time.Time, session *client.Session, key uint32) {
	_ = h.measureOperation(class, intendedTime, func(ctx context.Context) (err error) { // It records the error.
		switch {
		case session == nil:
			err = errNotLoggedIn
		case class == history.WriteClass:
			_, err = h.process.writeKey(ctx, session, key)
		default:
			_, err = h.process.readKey(ctx, session, key)
		}
		return err
	})
}
