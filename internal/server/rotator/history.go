package rotator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

var errRecordDeleted = fmt.Errorf("%w: the record was deleted again", client.ErrConflict)

// readOptionalVersion returns a zero Secret for a version that is deleted, destroyed, pruned or not readable.
func (c *Credential) readOptionalVersion(ctx context.Context, key string, version uint64) (client.Secret, error) {
	secret, err := c.rotator.session.GetVersion(ctx, key, version)
	if isUnreadable(err) {
		return client.Secret{}, nil
	}
	return secret, err
}

func isUnreadable(err error) bool {
	return errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataKey) || errors.Is(err, client.ErrDenied)
}

// isSoftDeleted reports whether an undelete would make the result of a read readable.
func isSoftDeleted(secret client.Secret, err error) bool {
	return errors.Is(err, client.ErrNotFound) && secret.IsDeleted && !secret.IsDestroyed
}

// parseRecord returns a zero StoredRecord for a zero secret. Every release's record has the field generation.
func parseRecord(secret client.Secret) credrotation.StoredRecord {
	stored := credrotation.StoredRecord{Version: secret.Version, CreatedAt: secret.CreatedAt}
	var required struct {
		Generation *uint64 `json:"generation"`
	}
	err := errors.Join(json.Unmarshal(secret.Value, &stored.Record), json.Unmarshal(secret.Value, &required))
	if err != nil || required.Generation == nil {
		return credrotation.StoredRecord{Version: secret.Version, IsForeign: secret.Version != 0}
	}
	return stored
}

// readRecordVersion is readOptionalVersion for the record's key. With mayUndelete it undeletes version, which may have
// a request or the only working password, and deletes it again if it holds no readable record.
func (c *Credential) readRecordVersion(ctx context.Context, version uint64, mayUndelete bool) (client.Secret, error) {
	session := c.rotator.session
	secret, err := session.GetVersion(ctx, c.stateKey, version)
	if mayUndelete && isSoftDeleted(secret, err) {
		if _, err := session.Commit(ctx, client.NewUndelete(c.stateKey, version)); err != nil {
			return client.Secret{}, fmt.Errorf("undelete %s: %w", c.stateKey, err)
		}
		if secret, err = session.GetVersion(ctx, c.stateKey, version); isSoftDeleted(secret, err) {
			return client.Secret{}, errRecordDeleted
		}
		if isUnreadable(err) || (err == nil && parseRecord(secret).IsForeign) {
			if _, err := session.Commit(ctx, client.NewDelete(c.stateKey, version)); err != nil {
				return client.Secret{}, fmt.Errorf("delete %s: %w", c.stateKey, err)
			}
		}
	}
	if isUnreadable(err) {
		return client.Secret{}, nil
	}
	return secret, err
}

// selectRecord applies credrotation.SelectRecord to state, the current version of the record's key, and gives state
// its value if it undeletes a record there.
func (c *Credential) selectRecord(
	ctx context.Context, state *client.GetResult, mayUndelete bool,
) (stored credrotation.StoredRecord, err error) {
	var secret client.Secret
	isDeleted := isSoftDeleted(state.Secret, state.Err)
	if state.Err == nil {
		secret = state.Secret
	} else if isDeleted && mayUndelete {
		if secret, err = c.readRecordVersion(ctx, state.CurrentVersion, true); err != nil {
			return stored, err
		}
	}
	current := parseRecord(secret)
	// A JSON object that only lacks the record's fields is skipped, so that it delays no saved revocation.
	if current.IsForeign && !isDeleted && json.Unmarshal(secret.Value, new(credrotation.Record)) != nil {
		return stored, fmt.Errorf("the value of %s is no rotator's record; delete that key or change state_prefix",
			c.stateKey)
	}
	if current.Version != 0 && !current.IsForeign {
		state.Value, state.Err = secret.Value, nil
	}
	// After a delete, v0.4.0 starts again at generation 0. Its first lock is no copy, and may have the only password.
	// Pending passwords are random, so a lock with that of the key's first version has not followed a delete.
	if record := current.Record; record.Version == 0 && record.Generation == 0 && record.PendingPassword != "" {
		first, err := c.readOptionalVersion(ctx, c.stateKey, 1)
		if err != nil {
			return stored, err
		}
		mayUndelete = mayUndelete && parseRecord(first).Record.PendingPassword == record.PendingPassword
	}
	stored, err = credrotation.SelectRecord(current, func(version uint64) (credrotation.StoredRecord, error) {
		secret, err := c.readRecordVersion(ctx, version, mayUndelete)
		return parseRecord(secret), err
	})
	stored.Record.IsUnverified = stored.Record.IsUnverified || isDeleted
	return stored, err
}

// findPreviousCredential returns the latest other credential that an administrator's URL has had for the same server,
// or the zero Value. It returns only one, because refused logins can lock the account.
func (c *Credential) findPreviousCredential(ctx context.Context, s snapshot) (credrotation.Value, error) {
	server, err := engine.ReplaceURLCredential(string(s.PublishedValue), "", "")
	for version := s.PublishedVersion; err == nil && version > 1; version-- {
		secret, err := c.readOptionalVersion(ctx, c.Key, version-1)
		if err != nil || s.PublishedVersion-version == retainedVersionCount {
			return credrotation.Value{}, err
		}
		url := string(secret.Value)
		credential := credrotation.Value{Username: engine.GetURLUsername(url), Password: engine.GetURLPassword(url)}
		previousServer, _ := engine.ReplaceURLCredential(url, "", "") // It is empty for an invalid URL.
		if previousServer == server && credential != s.GetPublishedCredential() {
			return credential, nil
		}
	}
	return credrotation.Value{}, nil
}
