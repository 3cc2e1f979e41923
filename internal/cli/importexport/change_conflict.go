package importexport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// A change condition fails from a version's expiry until the cluster has recorded it. That took 2 s when
// 80,000 keys expired together.
const (
	expiryPollInterval = 250 * time.Millisecond
	maxExpiryLag       = 2 * time.Minute
)

// changePosition identifies a key's last change.
type changePosition struct {
	key      string
	sequence uint64
	index    uint32
}

func getChangePosition(key string, secret client.Secret) changePosition {
	return changePosition{key: key, sequence: secret.ChangeSequence, index: secret.ChangeIndex}
}

// retryOnChangeConflict is retryOnConflict for a write that returns the change that it has read of the conflicting key.
// It waits out the conflicts that no new change explains. It counts the others by key, because the expiry of each key
// of a batch can cause one.
func retryOnChangeConflict(ctx context.Context, write func() (changePosition, error)) error {
	positionsByKey := map[string][]changePosition{}
	endTime := time.Now().Add(maxExpiryLag)
	for {
		position, err := write()
		if !errors.Is(err, client.ErrConflict) || time.Now().After(endTime) {
			return err
		}
		if positions := positionsByKey[position.key]; !slices.Contains(positions, position) {
			if len(positions) == maxConflictCount {
				return err
			}
			positionsByKey[position.key] = append(positions, position)
			continue
		}
		select {
		case <-time.After(expiryPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
