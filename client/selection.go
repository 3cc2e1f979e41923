package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxSelectionAttemptCount bounds the points that one GetSelection tries.
const maxSelectionAttemptCount = 8

// Selection names keys in any namespaces. Its entries may overlap.
type Selection struct {
	// Keys have a result each, also if they have no value.
	Keys []string
	// Prefixes select every key under them that has a value, at any depth.
	Prefixes []string
}

// GetSelection is GetMany for the keys of selection, with one result for each, in byte order. It lists the prefixes
// and reads the values as of one sequence number. With more than MaxGetManyKeys keys it returns ErrInvalid.
func (s *Session) GetSelection(ctx context.Context, selection Selection) (_ []GetResult, err error) {
	prefixes := make([]string, len(selection.Prefixes))
	for index, prefix := range selection.Prefixes {
		if prefixes[index], err = operation.NormalizePrefix(prefix); err != nil {
			return nil, newInvalidError(err)
		}
	}
	slices.Sort(prefixes)
	selection.Prefixes = slices.Compact(prefixes)
	for attemptIndex := range maxSelectionAttemptCount {
		// A pin costs the replicas memory, so only a repetition asks for one.
		encrypted, err := s.readSelection(ctx, selection, attemptIndex > 0)
		if err == nil {
			return s.buildGetResults(ctx, encrypted), nil
		}
		if !errors.Is(err, ErrCursorTooOld) && !errors.Is(err, hostapi.ErrPinUnavailable) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: the replicas did not retain the selection's state in %d attempts", ErrNoQuorum, maxSelectionAttemptCount)
}

// readSelection reads at a new point (R9). Without prefixes it sends only one query, which needs no point.
func (s *Session) readSelection(ctx context.Context, selection Selection, isPinned bool) ([]*encryptedResult, error) {
	var point *wire.LogPoint
	if len(selection.Prefixes) > 0 {
		answer, err := s.read(ctx, selection.Prefixes[0], buildStartQuery(selection.Prefixes[0], isPinned))
		if err != nil {
			return nil, err
		}
		point = convertStartPoint(answer.Result.GetChanges(), isPinned)
	}
	keys, err := s.listSelection(ctx, point, selection)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	return s.readEncryptedValues(ctx, point, keys, nil)
}

// listSelection returns the distinct keys of selection at point, in byte order.
func (s *Session) listSelection(ctx context.Context, point *wire.LogPoint, selection Selection) ([]string, error) {
	keys := map[string]struct{}{}
	for _, key := range selection.Keys {
		keys[key] = struct{}{}
	}
	for _, prefix := range selection.Prefixes {
		for key, err := range iteratePages("", func(after string) (Page, error) {
			options := ListOptions{IsRecursive: true, After: after, Limit: MaxGetManyKeys + 1}
			return retryLaterPage(ctx, after, 0, func() (Page, error) { return s.listPageAt(ctx, point, prefix, options) })
		}) {
			if err != nil {
				return nil, err
			}
			if keys[key] = struct{}{}; len(keys) > MaxGetManyKeys {
				return nil, fmt.Errorf("%s: %w: the selection has more than %d keys", prefix, ErrInvalid, MaxGetManyKeys)
			}
		}
	}
	return slices.Sorted(maps.Keys(keys)), nil
}
