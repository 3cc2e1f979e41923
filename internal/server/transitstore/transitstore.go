// Package transitstore saves transit keys as values. Each write is conditional, so none loses a version.
package transitstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/transit"
)

// Parse returns the key that is stored under name. Its error matches client.ErrInvalid.
func Parse(name string, value []byte) (*transit.Key, error) {
	key, err := transit.Parse(value)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", name, client.ErrInvalid, err)
	}
	return key, nil
}

func encodeKey(name string, key *transit.Key) ([]byte, error) {
	value, err := key.Encode()
	if err == nil && len(value) > client.MaxValueBytes {
		err = fmt.Errorf("%s: %w: its versions need %d bytes, expected at most %d; `heptad transit trim` removes old ones",
			name, client.ErrInvalid, len(value), client.MaxValueBytes)
	}
	return value, err
}

// Create saves key under name. It returns client.ErrConflict if name has a value, or a deleted one.
func Create(ctx context.Context, session *client.Session, name string, key *transit.Key) error {
	value, err := encodeKey(name, key)
	if err == nil {
		_, err = session.CompareAndSwap(ctx, name, 0, value)
	}
	return err
}

// Update applies change to the key under name, and repeats that after a conflict. It writes nothing if the key is
// unchanged. An error of change is returned as client.ErrInvalid.
func Update(
	ctx context.Context, session *client.Session, name string, change func(*transit.Key) error,
) (key *transit.Key, isChanged bool, err error) {
	for {
		secret, err := session.Get(ctx, name)
		if err != nil {
			return nil, false, err
		}
		if key, err = Parse(name, secret.Value); err != nil {
			return nil, false, err
		}
		if err := change(key); err != nil {
			return nil, false, fmt.Errorf("%w: %w", client.ErrInvalid, err)
		}
		value, err := encodeKey(name, key)
		if err != nil || bytes.Equal(value, secret.Value) {
			return key, false, err
		}
		// A delete leaves the current version as it is, and must not be undone by this put.
		_, err = session.Commit(ctx, client.NewValueCondition(name, true),
			client.NewPut(name, value).WithExpectedVersion(secret.CurrentVersion))
		if !errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrOutcomeUnknown) {
			return key, err == nil, err
		}
	}
}
