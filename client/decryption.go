package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// decryptionConcurrency is the number of data key batches or scope checks that one read has in flight.
const decryptionConcurrency = 4

// encryptedResult has no Value until decryptResults has run.
type encryptedResult struct {
	GetResult
	namespace string
	value     *wire.KeyValue
}

func (r *encryptedResult) getDataKeyName() issuerapi.DataKeyName {
	return getDataKeyName(r.Key, r.namespace, r.value.GetVersion())
}

func getDataKeyName(key, namespace string, version *wire.VersionMetadata) issuerapi.DataKeyName {
	scope := operation.GetDataKeyScope(key, namespace, version.GetScopeLength())
	return issuerapi.DataKeyName{Namespace: scope, Version: version.GetDataKeyVersion()}
}

// countMissingDataKeys returns the number of results whose data key is not in the cache.
func (s *Session) countMissingDataKeys(results []*encryptedResult) (missingCount int) {
	for _, result := range results {
		if _, isCached := s.client.dataKeys.findKey(result.getDataKeyName()); !isCached {
			missingCount++
		}
	}
	return missingCount
}

// buildMultiGetQuery reads the latest state if point is nil, and the current version of a key that versions lacks.
func buildMultiGetQuery(keys []string, point *wire.LogPoint, versions map[string]uint64) *wire.Query {
	query := &wire.MultiGetQuery{Gets: make([]*wire.GetQuery, len(keys))}
	for index, key := range keys {
		query.Gets[index] = &wire.GetQuery{Key: key, Version: versions[key]}
	}
	return &wire.Query{Kind: &wire.Query_MultiGet{MultiGet: query}, Point: point}
}

// convertEncryptedValues takes the successful answer to buildMultiGetQuery for valid keys.
func convertEncryptedValues(keys []string, answer connpool.ReadResult) ([]*encryptedResult, error) {
	values := answer.Result.Values
	if len(values) != len(keys) {
		return nil, fmt.Errorf("the quorum's result has %d values, expected %d", len(values), len(keys))
	}
	results := make([]*encryptedResult, len(keys))
	for index, value := range values {
		parsed, _ := operation.ParseKey(keys[index])
		results[index] = &encryptedResult{
			GetResult: GetResult{Key: keys[index], Secret: convertSecret(value, answer.LastChange), Err: convertCode(value.Code, keys[index])},
			namespace: parsed.Namespace, value: value.CloneVT(), // One value must not retain the others.
		}
	}
	return results, nil
}

// decryptResults sets the Value or the Err of each result that has a value. It asks the issuer for the data keys
// in batches. timeout, if not 0, bounds each batch and each read of authorizeResults.
func (s *Session) decryptResults(ctx context.Context, results []*encryptedResult, batchSize int, timeout time.Duration) {
	s.authorizeResults(ctx, results, timeout) // Otherwise decryptValue sends up to one read per result.
	byDataKey := map[issuerapi.DataKeyName][]*encryptedResult{}
	for _, result := range results {
		if result.Err == nil {
			name := result.getDataKeyName()
			byDataKey[name] = append(byDataKey[name], result)
		}
	}
	startTime := time.Now() // The waits for missing wraps share one timeout.
	var batches errgroup.Group
	batches.SetLimit(decryptionConcurrency)
	for names := range slices.Chunk(slices.Collect(maps.Keys(byDataKey)), batchSize) {
		batches.Go(func() error {
			ctx, cancel := applyOptionalTimeout(ctx, timeout)
			defer cancel()
			var timeoutErr error
			if len(names) > 1 { // It fills the cache. getDataKey returns each name's own error, but no cause once ctx has ended.
				if _, err := s.getDataKeys(ctx, names); ctx.Err() != nil {
					timeoutErr = err
				}
			}
			for _, name := range names {
				_, err := s.fetchDataKey(ctx, name, startTime)
				if err != nil && errors.Is(timeoutErr, ErrRateLimited) {
					err = timeoutErr
				}
				for _, result := range byDataKey[name] {
					if err != nil {
						result.Err = fmt.Errorf("%s: %w", result.Key, err)
					} else {
						result.Value, result.Err = s.decryptValue(ctx, result.Key, result.namespace, result.value)
					}
				}
			}
			return nil
		})
	}
	_ = batches.Wait() // The errors are in the results.
}

// applyOptionalTimeout sets no deadline if timeout is 0.
func applyOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout > 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return ctx, func() {}
}
