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
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	secret, err := c.rotator.session.GetDeletedVersion(ctx, c.Key, s.PublishedVersion)
	switch {
	case err == nil:
		return secret.Value, nil
	case errors.Is(err, client.ErrNotFound): // It was destroyed or purged meanwhile.
		return nil, errKeyChanged
	case client.IsUndecryptable(err), errors.Is(err, client.ErrDenied):
		return nil, nil
	default:
		return nil, err
	}
}
