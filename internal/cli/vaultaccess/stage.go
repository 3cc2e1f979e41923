package vaultaccess

import (
	"context"
	"sync"

	"github.com/rivenmoor/heptad/internal/cli/importexport"
)

// runStage calls process concurrently for each of items, and the functions that it returns one at a time.
func runStage[Item any](
	ctx context.Context, progress Progress, stage string, items []Item,
	process func(ctx context.Context, item Item) (saveResult func(), err error),
) error {
	var mutex sync.Mutex
	addItem := progress(stage, len(items))
	processIndex := func(ctx context.Context, index int) error {
		saveResult, err := process(ctx, items[index])
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		saveResult()
		addItem()
		return nil
	}
	return importexport.RunConcurrently(ctx, importexport.VaultConcurrency, len(items), processIndex)
}
