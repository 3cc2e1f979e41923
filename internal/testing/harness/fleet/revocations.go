package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// revokedWatchTimeout is how long the watcher of a revoked workload waits for a change that it must not get.
const revokedWatchTimeout = 2 * time.Second

// accessTest collects the attempts of one workload.
type accessTest struct {
	*host
	session *client.Session
	key     uint32
	events  []history.AccessEvent
}

// revokeInTurn revokes a workload if it is this share's turn.
func (p *process) revokeInTurn(turn int, _ time.Time) {
	hosts := p.listHosts()
	if turn%len(p.plan.Shares) != p.ShareIndex || len(hosts) == 0 {
		return
	}
	test := &accessTest{host: hosts[turn/len(p.plan.Shares)%len(hosts)]}
	test.key = p.plan.findHostKey(test.index, 0)
	if err := test.revokeRunningWorkload(); err != nil && test.ctx.Err() == nil {
		p.recorder.countError("workload revocation", err)
	}
	p.recorder.addAccessEvents(test.events...)
}

// recordAttempt records the outcome of attempt, which returns the sequence number of its answer.
func (t *accessTest) recordAttempt(kind history.AccessKind, attempt func(ctx context.Context) (uint64, error)) error {
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	event := history.AccessEvent{Kind: kind, Identity: t.session.GetID(), InvokeNs: t.process.recorder.readClockNs()}
	sequence, err := attempt(ctx)
	event.Sequence, event.ReturnNs = sequence, t.process.recorder.readClockNs()
	if err == nil {
		event.Outcome = history.Granted
	} else if errors.Is(err, client.ErrDenied) {
		event.Outcome = history.Denied
	}
	t.events = append(t.events, event)
	return err
}

func (t *accessTest) readSecret(ctx context.Context) (uint64, error) {
	read, err := t.process.readKey(ctx, t.session, t.key)
	return read.LastChange, err
}

func (t *accessTest) writeSecret(ctx context.Context) (uint64, error) {
	put, err := t.process.writeKey(ctx, t.session, t.key)
	return put.Position.Sequence, err
}

// revokeRunningWorkload starts a workload that reads, writes and watches, revokes it, and lets it try all that again.
func (t *accessTest) revokeRunningWorkload() (err error) {
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	if t.session, err = t.process.logIn(ctx, t.client, t.name, t.process.allocateWorkloadName(), true); err != nil {
		return err
	}
	defer t.session.Close()
	watch, err := t.session.Watch(ctx, t.process.plan.buildKeyName(t.key), client.WatchOptions{})
	if err != nil {
		return err
	}
	defer watch.Close()
	warmUpErr := errors.Join(t.recordAttempt(history.ReadAccess, t.readSecret), t.recordAttempt(history.WriteAccess, t.writeSecret))
	if err := t.recordAttempt(history.RevocationAccess, func(ctx context.Context) (uint64, error) {
		result, err := t.process.operator.RevokeWorkload(ctx, t.session.GetID())
		return result.Sequence, err
	}); err != nil {
		return err
	}
	// The checker judges the outcomes of these.
	_ = t.recordAttempt(history.ReadAccess, t.readSecret)
	_ = t.recordAttempt(history.WriteAccess, t.writeSecret)
	_ = t.recordAttempt(history.ReadAccess, t.readAfterNewLogin)
	_ = t.recordAttempt(history.ForgedLoginAccess, t.logInWithForgedJWT)
	if neighbor := t.sessions[0].Load(); neighbor != nil {
		t.attemptWatch(watch, neighbor)
		t.session = neighbor
		t.attemptUngrantedRead()
	}
	return warmUpErr
}

func (t *accessTest) readAfterNewLogin(ctx context.Context) (uint64, error) {
	session, err := t.process.logIn(ctx, t.client, t.name, path.Base(t.session.GetID()), true)
	if err != nil {
		return 0, err
	}
	defer session.Close()
	read, err := t.process.readKey(ctx, session, t.key)
	return read.LastChange, err
}

func (t *accessTest) logInWithForgedJWT(ctx context.Context) (uint64, error) {
	signer, err := newJWTSigner(signature.GenerateKey(rand.Reader))
	if err == nil {
		_, err = t.client.LogIn(ctx, t.process.buildLoginConfig(signer, t.name, t.process.allocateWorkloadName()))
	}
	return 0, err
}

// attemptWatch changes the key through writer, and records the last change that the revoked workload then receives.
// Changes from before the revocation may still arrive, so the event has no invocation time.
func (t *accessTest) attemptWatch(watch *client.Watcher, writer *client.Session) {
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	if _, err := t.process.writeKey(ctx, writer, t.key); err != nil {
		return
	}
	ctx, cancel = context.WithTimeout(t.ctx, revokedWatchTimeout)
	defer cancel()
	event := history.AccessEvent{Kind: history.ChangeAccess, Identity: t.session.GetID()}
	changes, err := watch.Next(ctx)
	for ; err == nil; changes, err = watch.Next(ctx) {
		event.Outcome, event.Sequence = history.Granted, changes[len(changes)-1].Sequence
	}
	if event.Outcome != history.Granted && errors.Is(err, client.ErrDenied) {
		event.Outcome = history.Denied
	}
	t.events = append(t.events, event)
}

// attemptUngrantedRead reads from a namespace of the company that the host does not use, if there is one.
func (t *accessTest) attemptUngrantedRead() {
	plan := t.process.plan
	for _, namespace := range plan.privateNamespaces[t.process.share.Company] {
		if !slices.Contains(plan.hostNamespaces[t.index], namespace) {
			t.key = namespace // The first key of a namespace has its index.
			_ = t.recordAttempt(history.UngrantedReadAccess, t.readSecret)
			return
		}
	}
}
