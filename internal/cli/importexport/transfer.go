// Package importexport reads and writes many keys at once through the public client: it exports a prefix,
// imports a file's entries or a Vault mount, and reverts keys to a backup or to an earlier time.
// Every import compares before it writes, and writes conditionally,
// so repeating one adds no version, except to renew an entry that would expire.
package importexport

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

const (
	// batchConcurrency is the number of reads or transactions of many keys in flight.
	batchConcurrency = 8
	// minRequestsPerSecond is the lowest quota.
	minRequestsPerSecond = 10
	// operationOverheadBytes exceeds what encryption and encoding add to an operation.
	operationOverheadBytes = 128
	// maxBatchBytes leaves room for the wraps of a fresh data key.
	maxBatchBytes = client.MaxTransactionBytes - 256<<10
)

// Store is the keys under one prefix.
type Store struct {
	Session *client.Session
	// Prefix ends with a slash.
	Prefix string
	// KeyName, if not empty, restricts snapshots and watches to this one key, relative to Prefix.
	KeyName string
	// Timeout bounds each request, since the duration of a whole transfer is unknown.
	Timeout time.Duration
	// ExpectedKeys is client.SnapshotOptions.ExpectedKeys.
	ExpectedKeys []string
}

// sendRequest repeats request while it exceeds the company's rate, for up to the timeout.
func sendRequest[Result any](ctx context.Context, i *Importer, request func(context.Context) (Result, error)) (result Result, err error) {
	err = i.retries.RunRequest(ctx, i.Timeout, client.ErrRateLimited, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, i.Timeout)
		defer cancel()
		result, err = request(ctx)
		return err
	})
	return result, err
}

// RunConcurrently calls process for each index below count, and stops at the first error.
func RunConcurrently(
	ctx context.Context, concurrency, count int, process func(ctx context.Context, index int) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range count {
		if groupContext.Err() != nil {
			group.Go(groupContext.Err)
			break
		}
		group.Go(func() error { return process(groupContext, index) })
	}
	return group.Wait()
}

func (i *Importer) commitOperations(ctx context.Context, operations []client.Operation) (client.WriteResult, error) {
	return sendRequest(ctx, i, func(ctx context.Context) (client.WriteResult, error) {
		return i.Session.Commit(ctx, operations...)
	})
}

// readBatch is GetMany for values of any total size. A result's only possible Err is ErrNotFound.
func (i *Importer) readBatch(ctx context.Context, keys []string) ([]client.GetResult, error) {
	results := make([]client.GetResult, 0, len(keys))
	for keyCount := len(keys); len(results) < len(keys); {
		remaining := keys[len(results):]
		part, err := sendRequest(ctx, i, func(ctx context.Context) ([]client.GetResult, error) {
			return i.Session.GetMany(ctx, remaining[:min(keyCount, len(remaining))]...)
		})
		switch {
		case errors.Is(err, client.ErrResultTooLarge) && keyCount > 1:
			keyCount = (keyCount + 3) / 4
		case err != nil:
			return nil, err
		}
		results = append(results, part...)
	}
	for _, result := range results {
		if result.Err != nil && hasValue(result) && !client.IsUndecryptable(result.Err) {
			return nil, result.Err
		}
	}
	return results, nil
}

// hasValue takes a result of readBatch. It also holds for a value that the session cannot decrypt.
func hasValue(current client.GetResult) bool { return !errors.Is(current.Err, client.ErrNotFound) }

// ReadSnapshot is Session.ReadSnapshot, whose values it also returns as entries in byte order.
func (s Store) ReadSnapshot(ctx context.Context, fromSequence uint64) (client.Snapshot, []secretfile.Entry, error) {
	snapshot, err := s.readSelectedKeys(ctx, fromSequence)
	entries := make([]secretfile.Entry, 0, len(snapshot.Secrets))
	for _, key := range slices.Sorted(maps.Keys(snapshot.Secrets)) {
		entries = append(entries, secretfile.Entry{Name: strings.TrimPrefix(key, s.Prefix), Value: snapshot.Secrets[key].Value})
	}
	return snapshot, entries, err
}

func (s Store) readSelectedKeys(ctx context.Context, fromSequence uint64) (client.Snapshot, error) {
	if s.KeyName == "" {
		options := client.SnapshotOptions{FromSequence: fromSequence, ExpectedKeys: s.ExpectedKeys, RequestTimeout: s.Timeout}
		return s.Session.ReadSnapshot(ctx, s.Prefix, options)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	key := s.Prefix + s.KeyName
	secret, err := s.Session.Get(ctx, key)
	snapshot := client.Snapshot{Sequence: secret.LastChange}
	switch {
	case err == nil:
		snapshot.Secrets = map[string]client.Secret{key: secret}
	case errors.Is(err, client.ErrDataKey):
		snapshot.UnreadableKeys = []string{key}
	case errors.Is(err, client.ErrNotFound):
		snapshot.RemovedKeys, err = []string{key}, nil
	}
	return snapshot, err
}

// checkAccess fails if the namespace is missing or unreadable, which a read of keys reports as absent keys.
func (i *Importer) checkAccess(ctx context.Context) error {
	_, err := sendRequest(ctx, i, func(ctx context.Context) (client.Page, error) {
		return i.Session.ListPage(ctx, i.Prefix, client.ListOptions{Limit: 1})
	})
	return err
}
