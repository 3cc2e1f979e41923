package rotator

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/client"
)

// readDeletedValue returns the value of the key's current version if that is soft-deleted and can be decrypted, or
// else nil. It may have the only copy of an edit, or of a password that v0.4.0 has published.
func (c *Credential) readDeletedValue(ctx context.Context, s snapshot) ([]byte, error) {
	if !s.published.IsDeleted || s.IsDestroyed {
		return nil, nil
	}
	// Each retry during a database's outage would otherwise undelete it again.
	if known := c.deletedSecret.Load(); known != nil && known.Version == s.PublishedVersion {
		return known.Value, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	secret, err := c.rotator.session.GetDeletedVersion(ctx, c.Key, s.PublishedVersion)
	if isSoftDeleted(secret, err) {
		secret, err = c.readWhileUndeleted(ctx, s.PublishedVersion)
	}
	switch {
	case err == nil:
		c.deletedSecret.Store(&secret)
		return secret.Value, nil
	case errors.Is(err, client.ErrNotFound): // As by another rotator's delete.
		return nil, errKeyChanged
	case client.IsUndecryptable(err), errors.Is(err, client.ErrDenied):
		return nil, nil
	default:
		return nil, err
	}
}

// readWhileUndeleted is the only way to read a deleted version under protocol version 1. Consumers can read it too,
// between the two writes.
func (c *Credential) readWhileUndeleted(ctx context.Context, version uint64) (client.Secret, error) {
	session := c.rotator.session
	if _, err := session.Undelete(ctx, c.Key, version); err != nil {
		return client.Secret{}, err
	}
	secret, readErr := session.GetVersion(ctx, c.Key, version)
	// The read may have reached the deadline of ctx.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.rotator.readTimeout)
	defer cancel()
	if _, err := session.Delete(ctx, c.Key, version); err != nil {
		return client.Secret{}, err
	}
	return secret, readErr
}
