package delivery

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/delivery"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// testOnePoint renames a key without pause, so every state has that key under exactly one name.
func (f *fixture) testOnePoint(t *testing.T) {
	const prefix, exportCount, updateCount = "org1/default/renamed/", 10, 4
	f.putValue(t, prefix+"0", "value")
	ctx, cancel := context.WithCancel(endtoend.NewContext(t))
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			_, err := f.session.Commit(ctx, client.NewPurge(fmt.Sprint(prefix, index)), client.NewPut(fmt.Sprint(prefix, index+1), []byte("value")))
			assert.True(t, err == nil || ctx.Err() != nil, "rename %d: %v", index, err)
		}
	})
	for range exportCount {
		var values map[string]string
		require.NoError(t, json.Unmarshal([]byte(f.requireStatus(t, 0, "kv", "export", prefix, "--format", "json")), &values))
		require.Len(t, values, 1)
	}

	names, appliedCount := map[string]bool{}, 0
	store := importexport.Store{Session: f.session, Prefix: prefix, Timeout: endtoend.OperationTimeout}
	require.NoError(t, delivery.FollowPrefix(ctx, delivery.Source{Store: store}, func(update delivery.Update) {
		for _, name := range update.RemovedNames {
			delete(names, name)
		}
		for _, entry := range update.Entries {
			names[entry.Name] = true
		}
		require.Len(t, names, 1)
		if appliedCount++; appliedCount == updateCount {
			cancel()
		}
	}, func(err error) error { return err }))
	require.Equal(t, updateCount, appliedCount)
}
