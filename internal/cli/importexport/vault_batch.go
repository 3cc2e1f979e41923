package importexport

import (
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/heptad/client"
)

// Most keys of a first import are new and small. They need no read from the cluster, and share their transactions.
const (
	newKeyBatchSize = 128
	// maxBatchedKeyBytes bounds the values of a key in a batch, so that one transaction holds all.
	maxBatchedKeyBytes = 8 << 10
	// newKeyConcurrency is the number of batches in progress, which share VaultConcurrency.
	newKeyConcurrency = 4
)

var errNotBatchable = errors.New("the key needs its own transactions")

// copyFunction copies one key, or with keyImport.isBatched collects the operations for that.
type copyFunction func(key *keyImport, ctx context.Context) error

// splitNewNames returns the names that the cluster lacks, and the others.
func (i *Importer) splitNewNames(ctx context.Context, names []string) (newNames, otherNames []string, _ error) {
	isPresent := map[string]bool{}
	for options := (client.ListOptions{IsRecursive: true, IncludesDeleted: true}); ; {
		page, err := sendRequest(ctx, i, func(ctx context.Context) (client.Page, error) {
			return i.Session.ListPage(ctx, i.Prefix, options)
		})
		if err != nil {
			return nil, nil, err
		}
		for _, key := range page.Names {
			isPresent[key[len(i.Prefix):]] = true
		}
		if options.After = page.NextAfter; page.NextAfter == "" {
			break
		}
	}
	for _, name := range names {
		if isPresent[name] {
			otherNames = append(otherNames, name)
		} else {
			newNames = append(newNames, name)
		}
	}
	return newNames, otherNames, nil
}

// createKeys imports the new and small ones of names in batches, and returns the others.
func (i *Importer) createKeys(
	ctx context.Context, source *VaultSource, names []string, copyKey copyFunction,
) (remainingNames []string, _ error) {
	newNames, otherNames, err := i.splitNewNames(ctx, names)
	if err != nil {
		return nil, err
	}
	batchCount := (len(newNames) + newKeyBatchSize - 1) / newKeyBatchSize
	remainingByBatch := make([][]string, batchCount)
	err = RunConcurrently(ctx, newKeyConcurrency, batchCount, func(ctx context.Context, index int) (err error) {
		batch := newNames[index*newKeyBatchSize : min(len(newNames), (index+1)*newKeyBatchSize)]
		remainingByBatch[index], err = i.createBatch(ctx, source, batch, copyKey)
		return err
	})
	return append(otherNames, slices.Concat(remainingByBatch...)...), err
}

// createBatch returns the names that it has not saved. Their own import finds and reports the reason.
func (i *Importer) createBatch(
	ctx context.Context, source *VaultSource, names []string, copyKey copyFunction,
) (remainingNames []string, _ error) {
	keys := make([]*keyImport, len(names))
	const concurrency = VaultConcurrency / newKeyConcurrency
	err := RunConcurrently(ctx, concurrency, len(names), func(ctx context.Context, index int) error {
		key := i.newKeyImport(source, names[index])
		key.isBatched = true
		err := copyKey(key, ctx)
		if err == nil {
			keys[index] = key
		} else if errors.Is(err, errNotBatchable) || isReasonToSkip(err) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var operations []client.Operation
	var outcomes []Outcome
	var pendingNames []string
	for index, key := range keys {
		if key == nil {
			remainingNames = append(remainingNames, names[index])
		} else {
			operations, outcomes = append(operations, key.batchedOperations...), append(outcomes, key.Outcome)
			pendingNames = append(pendingNames, key.name)
		}
		next := keys[min(index+1, len(keys)-1)]
		isFull := next != nil && len(operations)+len(next.batchedOperations) > client.MaxTransactionOperations
		if len(outcomes) == 0 || (!isFull && index < len(keys)-1) {
			continue
		}
		if !i.IsDryRun {
			_, err = i.commitOperations(ctx, operations)
		}
		switch {
		case err == nil:
			i.reportOutcomes(outcomes...)
		case errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrTooMuchWork):
			remainingNames = append(remainingNames, pendingNames...)
		default:
			return nil, err
		}
		operations, outcomes, pendingNames = nil, nil, nil
	}
	return remainingNames, nil
}
