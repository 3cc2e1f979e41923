package importexport

import (
	"context"
	"errors"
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
	sequence uint64
	index    uint32
}

// retryOnChangeConflict is retryOnConflict for a write that returns the change that it has read. It waits out the
// conflicts that no new change explains.
func retryOnChangeConflict(ctx context.Context, write func() (changePosition, error)) error {
	var previous *changePosition
	endTime := time.Now().Add(maxExpiryLag)
	return retryOnConflict(func() error {
		for {
			position, err := write()
			isUnchanged := previous != nil && *previous == position
			if previous = &position; !errors.Is(err, client.ErrConflict) || !isUnchanged || time.Now().After(endTime) {
				return err
			}
			select {
			case <-time.After(expiryPollInterval):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
}
