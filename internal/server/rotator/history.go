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

// readOptionalVersion returns a zero Secret for a version that is deleted, destroyed, pruned or not readable.
func (c *Credential) readOptionalVersion(ctx context.Context, key string, version uint64) (client.Secret, error) {
	secret, err := c.rotator.session.GetVersion(ctx, key, version)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataKey) || errors.Is(err, client.ErrDenied) {
		return client.Secret{}, nil
	}
	return secret, err
}

// parseRecord returns a zero StoredRecord unless secret holds a record.
func parseRecord(secret client.Secret) credrotation.StoredRecord {
	stored := credrotation.StoredRecord{Version: secret.Version, CreatedAt: secret.CreatedAt}
	if json.Unmarshal(secret.Value, &stored.Record) != nil {
		return credrotation.StoredRecord{}
	}
	return stored
}

// undeleteRecord undeletes version of the record's key, and deletes it again if it holds no readable record.
func (c *Credential) undeleteRecord(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	if _, err := c.rotator.session.Commit(ctx, client.NewUndelete(c.stateKey, version)); err != nil {
		return err
	}
	secret, err := c.readOptionalVersion(ctx, c.stateKey, version)
	if err == nil && parseRecord(secret).Version == 0 {
		_, err = c.rotator.session.Commit(ctx, client.NewDelete(c.stateKey, version))
	}
	return err
}

// selectRecord applies credrotation.SelectRecord to state, the current version of the record's key.
func (c *Credential) selectRecord(ctx context.Context, state client.GetResult) (credrotation.StoredRecord, error) {
	current := parseRecord(state.Secret)
	if state.Err == nil && current.Version == 0 {
		return current, fmt.Errorf("the value of %s is no rotator's record; delete that key or change state_prefix",
			c.stateKey)
	}
	return credrotation.SelectRecord(current, func(version uint64) (credrotation.StoredRecord, error) {
		secret, err := c.readOptionalVersion(ctx, c.stateKey, version)
		return parseRecord(secret), err
	})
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
