package rotator

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	maxErrorLength = 1000
	// replicaTimeoutDivisor limits the wait for read replicas to that fraction of the rotation's timeout.
	replicaTimeoutDivisor = 3
)

var (
	errLocked     = fmt.Errorf("%w: another rotator has taken the lock", client.ErrConflict)
	errKeyChanged = fmt.Errorf("%w: the key has changed", client.ErrConflict)
)

// Attempt runs the steps of one credrotation.Attempt. It is not safe for concurrent use.
type Attempt struct {
	credrotation.Attempt
	credential *Credential
	snapshot   snapshot
	// lockVersion is the version of the record that the next write expects, and paddedBytes is as in recordWrite.
	lockVersion uint64
	paddedBytes int
	request     engine.Request
	engine      engine.Engine
	fence       engine.Fence
}

// StartAttempt reads the credential and returns an attempt, whatever the schedule and the lock say.
// That is safe, but can make another attempt fail. The caller must call RunStep until StepDone.
func (c *Credential) StartAttempt(ctx context.Context) (*Attempt, error) {
	snapshot, err := c.readSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return c.newAttempt(ctx, snapshot)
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
	case credrotation.StepLogin:
		err = a.checkNewLogin(ctx)
	case credrotation.StepPublish:
		err = a.publishPassword(ctx)
	case credrotation.StepUnlock:
		err = a.releaseLock(ctx, a.BuildUnlockedRecord)
	}
	a.FinishStep(a.credential.describeError(err, a.snapshot, a.LockedRecord.PendingPassword, a.request.Password))
	if a.fence != nil && a.Step > credrotation.StepApply {
		a.fence.Close()
		a.fence = nil
	}
}

// acquireLock saves the locked record. Its sequence number is the fencing token, because the record's version
// restarts under another state_prefix. A successor has read this record, so it locks in a later block.
func (a *Attempt) acquireLock(ctx context.Context) error {
	var operations []client.Operation
	if a.ChangesOwnPassword { // A missing grant must fail this write, and not the publication.
		operations = append(operations, newWriteProbe(a.credential.Key))
	}
	result, err := a.saveRecord(ctx, a.LockedRecord, operations...)
	a.request.FencingToken = result.Sequence
	return err
}

// saveRecord commits record and operations if the record has lockVersion.
func (a *Attempt) saveRecord(
	ctx context.Context, record credrotation.Record, operations ...client.Operation,
) (client.WriteResult, error) {
	write := recordWrite{
		record: record, expectedVersion: a.lockVersion, operations: operations,
		paddedBytes: a.paddedBytes, needsPadding: a.ChangesOwnPassword && record.PendingPassword != "",
	}
	result, paddedBytes, err := a.credential.commitRecord(ctx, a.snapshot, write)
	if err == nil {
		a.lockVersion, a.paddedBytes = result.Version, paddedBytes
	}
	return result, err
}

// releaseLock saves the result of buildRecord, and again if only a new request has prevented that.
func (a *Attempt) releaseLock(
	ctx context.Context, buildRecord func() credrotation.Record, operations ...client.Operation,
) error {
	for {
		_, err := a.saveRecord(ctx, buildRecord(), operations...)
		if !errors.Is(err, client.ErrConflict) {
			return err
		}
		current, readErr := a.credential.readSnapshot(ctx)
		if readErr != nil || !a.MergeRequest(current.Record) {
			return err
		}
		a.lockVersion, a.paddedBytes = current.state.Version, getPaddedBytes(current.state.Value)
	}
}

func (a *Attempt) openFence(ctx context.Context) (err error) {
	credentials := []credrotation.Value{a.snapshot.GetPublishedCredential()}
	if a.credential.IsAdministrator() { // An interrupted attempt may have replaced the password of the URL.
		credentials = a.snapshot.ListAdministratorCredentials(a.credential.policy)
	}
	for _, credential := range credentials {
		if a.engine, err = a.credential.getLoginEngine(a.snapshot, credential); err != nil {
			return err
		}
		if a.fence, err = a.engine.OpenFence(ctx, a.request); !errors.Is(err, engine.ErrLoginRefused) {
			break
		}
	}
	return err
}

func (a *Attempt) confirmLock(ctx context.Context) error {
	current, err := a.credential.readSnapshot(ctx)
	if err != nil {
		return err
	}
	if a.MergeRequest(current.Record) {
		a.lockVersion, a.paddedBytes = current.state.Version, getPaddedBytes(current.state.Value)
	}
	if current.state.Err != nil || current.state.Version != a.lockVersion {
		return errLocked
	}
	if current.PublishedVersion != a.snapshot.PublishedVersion {
		return errKeyChanged
	}
	return current.CheckAttempt(a.credential.policy)
}

// waitForReplicas delays the publication until consumers can also log in at read replicas. It has a timeout, because
// a deliberately delayed replica must not prevent rotations. A revocation and an administrator's URL do not wait.
func (a *Attempt) waitForReplicas(ctx context.Context) {
	c := a.credential
	_, isReplicated := a.engine.(engine.ReplicatedEngine)
	if !isReplicated || a.LockedRecord.IsRevoking || c.IsAdministrator() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.GetTimeout()/replicaTimeoutDivisor)
	defer cancel()
	backoff := retry.Backoff{MinDelay: minConflictDelay, MaxDelay: lockPollInterval}
	for { // Only a confirmation or the timeout ends the wait.
		err := a.engine.(engine.ReplicatedEngine).WaitForReplicas(ctx)
		if err == nil {
			return
		}
		if backoff.Wait(ctx) != nil {
			c.rotator.logger.Warn("cannot confirm that every read replica has the new password; publishing it",
				"key", c.Key, "error", c.describeError(err, a.snapshot))
			return
		}
		a.refreshEngine(ctx)
	}
}

// refreshEngine continues with the current connection_key, whose new version closes the previous engine, or follows
// the end of its password. It keeps the engine if that key is unusable.
func (a *Attempt) refreshEngine(ctx context.Context) {
	c := a.credential
	secret, err := c.rotator.session.Get(ctx, c.ConnectionKey)
	if current, err := c.getEngine(client.GetResult{Secret: secret, Err: err}); err == nil {
		a.engine = current
	}
}

func (a *Attempt) checkNewLogin(ctx context.Context) error {
	a.waitForReplicas(ctx)
	request := a.request
	if a.ChangesOwnPassword { // The database was tested before the change, and must not keep the URL invalid now.
		rotation := *request.Rotation
		rotation.Database, request.Rotation = "", &rotation
	}
	return a.engine.CheckLogin(ctx, request)
}

func (a *Attempt) publishPassword(ctx context.Context) error {
	c, published := a.credential, a.snapshot.published
	template, err := c.readTemplate(ctx, a.snapshot)
	if err != nil {
		return err
	}
	value, err := c.encodeValue(template, a.request.Username, a.request.Password)
	if err != nil {
		return err
	}
	operations := []client.Operation{newPermanentPut(c.Key, value, published.CurrentVersion)}
	if period := c.Period.String(); published.CustomMetadata[credrotation.PeriodMetadataName] != period {
		update := client.MetadataUpdate{SetCustomMetadata: map[string]string{credrotation.PeriodMetadataName: period}}
		operations = append(operations, client.NewUpdateMetadata(c.Key, update))
	}
	buildRecord := func() credrotation.Record { return a.BuildPublishedRecord(value, a.request.Password) }
	return a.releaseLock(ctx, buildRecord, operations...)
}

// describeError names the field of a refusal, and removes secrets and the passwords of s.
func (c *Credential) describeError(err error, s snapshot, secrets ...string) error {
	if refusal, isRefusal := errors.AsType[*credrotation.Refusal](err); isRefusal {
		err = c.newFieldError(refusal.Field, refusal.Cause)
	}
	secrets = append(secrets, strings.TrimSpace(string(s.connection.Value)), s.Record.PendingPassword)
	// No server quotes a login's password. One that a person chose may be a word of the message, which would reveal it.
	if c.Engine == config.EngineCommand {
		secrets = append(secrets, s.PublishedPassword, s.Record.PublishedPassword, s.DeletedCredential.Password)
	}
	return redactError(err, secrets...)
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
