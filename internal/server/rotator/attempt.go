package rotator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	// passwordSuffix satisfies policies that require each class of character. It needs no escaping in a URL or a shell.
	passwordSuffix = "-aZ9"
	maxErrorLength = 1000
)

var errLocked = fmt.Errorf("%w: another rotator has taken the lock", client.ErrConflict)

// Attempt runs the steps of one credrotation.Attempt. It is not safe for concurrent use.
type Attempt struct {
	credrotation.Attempt
	credential *Credential
	snapshot   snapshot
	// lockVersion is the version of the record that StepLock has saved.
	lockVersion uint64
	request     engine.Request
	engine      engine.Engine
	fence       engine.Fence
	// releases undo what StepFence has acquired.
	releases []func()
}

// StartAttempt reads the credential and returns an attempt, whatever the schedule and the lock say.
// That is safe, but can make another attempt fail. The caller must call RunStep until StepDone.
func (c *Credential) StartAttempt(ctx context.Context) (*Attempt, error) {
	snapshot, err := c.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return c.newAttempt(snapshot), nil
}

func (c *Credential) newAttempt(s snapshot) *Attempt {
	a := &Attempt{Attempt: credrotation.NewAttempt(c.policy, s.Observation, rand.Text()+passwordSuffix), credential: c, snapshot: s}
	a.request = engine.Request{Username: a.LockedRecord.PendingUsername, Password: a.LockedRecord.PendingPassword, Rotation: c.Rotation}
	return a
}

// RunStep runs the next step.
func (a *Attempt) RunStep(ctx context.Context) {
	var err error
	switch a.Step {
	case credrotation.StepLock:
		err = a.acquireLock(ctx)
	case credrotation.StepFence:
		err = a.openFence(ctx)
	case credrotation.StepConfirm:
		err = a.confirmLock(ctx)
	case credrotation.StepApply:
		a.request.Password, err = a.fence.ApplyChange(ctx)
		a.fence.Close()
		a.fence = nil
	case credrotation.StepLogin:
		err = a.engine.CheckLogin(ctx, a.request)
	case credrotation.StepPublish:
		err = a.publishPassword(ctx)
	case credrotation.StepUnlock:
		_, err = a.saveRecord(ctx, a.BuildUnlockedRecord(), a.lockVersion)
	}
	a.FinishStep(redactError(err, a.LockedRecord.PendingPassword, a.request.Password, strings.TrimSpace(string(a.snapshot.connection.Value))))
	if a.Step > credrotation.StepLogin {
		a.releaseDatabase()
	}
}

func (a *Attempt) releaseDatabase() {
	if a.fence != nil {
		a.fence.Close()
	}
	for _, release := range a.releases {
		release()
	}
	a.fence, a.releases = nil, nil
}

// acquireLock saves the locked record. Its sequence number is the fencing token, because the record's version
// restarts under another state_prefix. A successor has read this record, so it locks in a later block.
func (a *Attempt) acquireLock(ctx context.Context) error {
	result, err := a.saveRecord(ctx, a.LockedRecord, a.snapshot.state.CurrentVersion)
	a.lockVersion, a.request.FencingToken = result.Version, result.Sequence
	return err
}

// saveRecord commits record and operations if the record has expectedVersion.
func (a *Attempt) saveRecord(
	ctx context.Context, record credrotation.Record, expectedVersion uint64, operations ...client.Operation,
) (client.WriteResult, error) {
	value, err := json.Marshal(record)
	if err != nil {
		return client.WriteResult{}, err
	}
	put := client.NewPut(a.credential.stateKey, value).WithExpectedVersion(expectedVersion)
	return a.credential.rotator.session.Commit(ctx, append([]client.Operation{put}, operations...)...)
}

func (a *Attempt) openFence(ctx context.Context) (err error) {
	c := a.credential
	if err := c.database.connectionSlots.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("all %d connections (max_connections) are busy: %w", c.database.maxConnections, err)
	}
	a.releases = append(a.releases, func() { c.database.connectionSlots.Release(1) })
	if a.engine, err = c.getEngine(a.snapshot.connection); err != nil {
		return err
	}
	// This also refuses a URL that publishPassword could not update, before the password changes.
	pendingValue, err := c.encodeValue(a.snapshot.PublishedValue, a.request.Username, a.request.Password)
	if err != nil {
		return err
	}
	a.fence, err = a.engine.OpenFence(ctx, a.request)
	if !c.IsAdministrator() || !errors.Is(err, engine.ErrLoginRefused) {
		return err
	}
	// An interrupted attempt may have applied the administrator's pending password.
	if a.engine, err = engine.New(c.Engine, string(pendingValue), 1); err != nil {
		return err
	}
	a.releases = append(a.releases, a.engine.Close)
	a.fence, err = a.engine.OpenFence(ctx, a.request)
	return err
}

func (a *Attempt) confirmLock(ctx context.Context) error {
	state, err := a.credential.rotator.session.Get(ctx, a.credential.stateKey)
	if err == nil && state.Version != a.lockVersion {
		return errLocked
	}
	return err
}

func (a *Attempt) publishPassword(ctx context.Context) error {
	c, published := a.credential, a.snapshot.published
	value, err := c.encodeValue(published.Value, a.request.Username, a.request.Password)
	if err != nil {
		return err
	}
	operations := []client.Operation{client.NewPut(c.Key, value).WithExpectedVersion(published.CurrentVersion)}
	if period := c.Period.String(); published.CustomMetadata[credrotation.PeriodMetadataName] != period {
		update := client.MetadataUpdate{SetCustomMetadata: map[string]string{credrotation.PeriodMetadataName: period}}
		operations = append(operations, client.NewUpdateMetadata(c.Key, update))
	}
	_, err = a.saveRecord(ctx, a.BuildPublishedRecord(value), a.lockVersion, operations...)
	return err
}

// redactedError keeps the identity of an error whose text was changed.
type redactedError struct {
	message string
	cause   error
}

func (e redactedError) Error() string { return e.message }
func (e redactedError) Unwrap() error { return e.cause }

// redactError removes secrets that a server or a program has quoted, and bounds the text.
func redactError(err error, secrets ...string) error {
	if err == nil {
		return nil
	}
	message := err.Error()
	for _, secret := range secrets {
		if secret != "" {
			message = strings.ReplaceAll(message, secret, "(redacted)")
		}
	}
	return redactedError{message: fmt.Sprintf("%.*s", maxErrorLength, strings.Join(strings.Fields(message), " ")), cause: err}
}
