package client

import (
	"context"

	"github.com/rivenmoor/heptad/internal/wire"
)

// readVersionsAtPoint recovers the state at the point of keys that have changed since, and reports whether it could
// for all of them. The change log names the version that each had, and later puts leave that version as it was.
func (r *snapshotRound) readVersionsAtPoint(ctx context.Context, keys []string, changes map[string]keyChanges) (isComplete bool, err error) {
	if len(keys) == 0 {
		return true, nil
	}
	versions := make(map[string]uint64, len(keys))
	for _, key := range keys {
		if changes[key].last.Kind != wire.ChangeKind_CHANGE_KIND_PUT {
			return false, nil
		}
		versions[key] = changes[key].last.Version
	}
	results, err := r.readKeys(ctx, keys, versions)
	if err != nil {
		return false, err
	}
	lastSequence := r.point.Sequence
	for _, result := range results {
		if result.Err != nil { // The version is pruned or deleted.
			return false, nil
		}
		lastSequence = max(lastSequence, result.ChangeSequence)
	}
	laterChanges := map[string]keyChanges{}
	if lastSequence > r.point.Sequence {
		if laterChanges, err = r.readChanges(ctx, r.point.Sequence+1, lastSequence); err != nil {
			return false, err
		}
	}
	for _, result := range results {
		if later, isChanged := laterChanges[result.Key]; isChanged && !later.hasOnlyPuts {
			return false, nil
		}
		result.CurrentVersion, result.ChangeSequence, result.ChangeIndex, result.LastChange = result.Version, result.Sequence, result.Index, r.point.Sequence
	}
	r.addResults(results)
	return true, nil
}
