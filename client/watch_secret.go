package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// reencryptionTimeout is how long a SecretWatcher waits for the put that follows an undelete (reencryptUndeleted).
const reencryptionTimeout = 2 * time.Second

// SecretWatcher follows the current value of one key. A change costs one read, where a Watcher and Get take two in
// turn. Unlike a Watcher, it skips the values that were replaced before it could read them.
type SecretWatcher struct {
	session        *Session
	key, namespace string
	watch          *connpool.Watch
	// lastChange identifies the last result of Next, and is nil before the first.
	lastChange *secretChange
	// expiryTime is the DeletionTime of the last value read, or zero.
	expiryTime time.Time
	// deniedErr has ended the watch.
	deniedErr error
}

type secretChange struct {
	sequence uint64
	index    uint32
	isFound  bool
}

// WatchSecret follows key until Close. It sends no read, so the first Next reports a lack of access.
func (s *Session) WatchSecret(ctx context.Context, key string) (*SecretWatcher, error) {
	parsed, err := operation.ParseKey(key)
	if err != nil {
		return nil, newInvalidError(err)
	}
	if err := s.renewer.logInIfExpired(ctx); err != nil {
		return nil, err
	}
	watch, err := s.replicas.WatchValue(key)
	if err != nil {
		return nil, convertWatchError(err, key)
	}
	return &SecretWatcher{session: s, key: key, namespace: parsed.Namespace, watch: watch}, nil
}

// Next returns what Get would: at once in the first call, and then whenever the key has changed since the last result.
// ErrNotFound is such a result. After any other error nothing is lost, and the next call reads again. ErrDenied and
// ErrClosed end the watch. Calls of Next and NextFunc must not overlap.
func (w *SecretWatcher) Next(ctx context.Context) (Secret, error) {
	if w.lastChange == nil && w.deniedErr == nil {
		w.session.prefetchDataKeys(ctx, w.key, w.namespace)
	}
	for w.deniedErr == nil {
		value, err := w.waitForValue(ctx)
		if secret, isNew, err := w.applyValue(ctx, &value, err); isNew {
			return secret, err
		}
	}
	return Secret{}, w.deniedErr
}

// NextFunc is Next for a program with many watches. It returns at once, and later calls handle with the result in a new
// goroutine. Until then the watch has no goroutine, unless its value has a DeletionTime. The end of ctx need not end
// the wait, but Close does. handle may call NextFunc again.
func (w *SecretWatcher) NextFunc(ctx context.Context, handle func(Secret, error)) {
	if w.deniedErr != nil || !w.expiryTime.IsZero() {
		go func() { handle(w.Next(ctx)) }()
		return
	}
	if w.lastChange == nil {
		w.session.prefetchDataKeys(ctx, w.key, w.namespace)
	}
	w.watch.NextValueFunc(func(value connpool.WatchedValue, err error) {
		if secret, isNew, err := w.applyValue(ctx, &value, err); isNew {
			handle(secret, err)
		} else {
			w.NextFunc(ctx, handle)
		}
	})
}

// applyValue takes the outcome of a wait. isNew is false if that only repeats the last result of Next.
func (w *SecretWatcher) applyValue(
	ctx context.Context, value *connpool.WatchedValue, watchErr error,
) (secret Secret, isNew bool, err error) {
	if watchErr == nil {
		watchErr = w.watch.RunRead(ctx, func(ctx context.Context) { secret, err = w.openValue(ctx, value) })
	}
	if watchErr != nil {
		return Secret{}, true, convertWatchError(watchErr, w.key)
	}
	if errors.Is(err, ErrDenied) {
		w.deniedErr = err
		w.Close()
	}
	if isResult := err == nil || (errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDataKey)); !isResult {
		return Secret{}, true, err
	}
	w.watch.MarkRead(max(value.Sequence, secret.ChangeSequence))
	if w.expiryTime = secret.DeletionTime; err != nil {
		w.expiryTime = time.Time{}
	}
	change := secretChange{sequence: secret.ChangeSequence, index: secret.ChangeIndex, isFound: err == nil}
	isNew, w.lastChange = w.lastChange == nil || *w.lastChange != change, &change
	return secret, isNew, err
}

// waitForValue also reads the key once the last value should have expired.
func (w *SecretWatcher) waitForValue(ctx context.Context) (connpool.WatchedValue, error) {
	expiryContext, cancel := connpool.WithExpiryDeadline(ctx, w.expiryTime)
	defer cancel()
	value, err := w.watch.NextValue(expiryContext, false)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && expiryContext.Err() != nil {
		return w.watch.NextValue(ctx, true)
	}
	return value, err
}

// openValue decrypts value. It reads the key itself if that needs a new login or a repetition. It makes ErrDataKey of
// an issuer's denial while the session may read the key, because a later value is readable.
func (w *SecretWatcher) openValue(ctx context.Context, value *connpool.WatchedValue) (secret Secret, err error) {
	session, key := w.session, w.key
	readErr := convertCode(value.Result.GetCode(), key)
	if value.Err != nil {
		readErr = convertReadError(value.Err, key)
	}
	isUsable := !isNotAdmitted(readErr)
	err = retryWatchedRead(ctx, func() (err error) {
		if isUsable {
			isUsable = false
			secret, err = session.openSecret(ctx, key, w.namespace, value.ReadResult, readErr)
		} else {
			secret, err = session.readSecret(ctx, wire.NewGetQuery(key, 0), value.Sequence)
		}
		if !errors.Is(err, issuerapi.ErrDenied) {
			return err
		}
		switch permissions, permissionErr := session.GetPermissions(ctx, key); {
		case permissionErr != nil:
			return permissionErr
		case permissions&PermissionRead != 0:
			return fmt.Errorf("%s: %w", key, errValuePredatesGrant)
		}
		return err
	})
	return secret, err
}

// retryWatchedRead repeats read while the host refuses it for its own overload, as a Watcher does, and for
// reencryptionTimeout while the value is under an outer data key.
func retryWatchedRead(ctx context.Context, read func() error) error {
	return connpool.NewRetryGate().RunRequest(ctx, 0, ErrOverloaded, func() error {
		return connpool.NewRetryGate().RunRequest(ctx, reencryptionTimeout, errValuePredatesGrant, read)
	})
}

// Close ends the watch. It may be repeated, and may overlap with Next.
func (w *SecretWatcher) Close() { w.watch.Close() }
