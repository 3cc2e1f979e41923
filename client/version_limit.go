package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/wire"
)

// checkVersionLimits refuses a put without pruning to a key that has the most versions. Under protocol version 1, the
// replicas would prune the oldest.
func (s *Session) checkVersionLimits(ctx context.Context, operations []Operation) error {
	var keys []string
	for _, step := range operations {
		if step.keepsVersions && (step.expectedVersion == nil || *step.expectedVersion >= wire.MaxVersionCount) {
			keys = append(keys, step.key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return runForScopes(ctx, keys, func(ctx context.Context, key string) error {
		switch metadata, err := s.GetMetadata(ctx, key); {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrDenied): // A session that may only put never prunes.
			return nil
		case len(metadata.Versions) >= wire.MaxVersionCount:
			return fmt.Errorf("%s: %w", key, limitErrors[wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS])
		default:
			return err
		}
	})
}
