package agent_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// startRequest sends a request concurrently, and returns a function that waits for its status.
func (f *fixture) startRequest(t *testing.T, method, path, body string) (waitForResponse func() int) {
	var sender sync.WaitGroup
	var status int
	sender.Go(func() {
		response, err := f.Send(t.Context(), method, path, body)
		assert.NoError(t, err)
		status = response.Status
	})
	t.Cleanup(sender.Wait)
	return func() int {
		sender.Wait()
		return status
	}
}

// testConditionalWrites races each read-then-write with another write. Each assertion holds in either order.
func (f *fixture) testConditionalWrites(t *testing.T) {
	const trialCount = 20
	for name, runTrial := range map[string]func(t *testing.T, key string, delay time.Duration){
		"DestroyAndPatch": func(t *testing.T, key string, delay time.Duration) {
			f.Require(t, 200, "PUT", dataPath+key, smallWrite)
			waitForPatch := f.startRequest(t, "PATCH", dataPath+key, smallWrite)
			time.Sleep(10 * delay)
			f.Require(t, 204, "PUT", "org1/destroy/default/"+key, `{"versions":[1,2]}`)
			waitForPatch()
			f.Require(t, 404, "GET", dataPath+key, "")
		},
		"CASAndPurge": func(t *testing.T, key string, delay time.Duration) {
			f.Require(t, 200, "PUT", dataPath+key, smallWrite)
			waitForPut := f.startRequest(t, "PUT", dataPath+key, `{"data":{},"options":{"cas":2}}`)
			time.Sleep(delay)
			nativeKey := nativePrefix + key
			_, err := f.session.Commit(endtoend.NewContext(t), client.NewPurge(nativeKey), client.NewPut(nativeKey, nil))
			require.NoError(t, err)
			require.Equal(t, 400, waitForPut(), "the key never had version 2")
		},
		"PatchAndCASRequired": func(t *testing.T, key string, delay time.Duration) {
			f.Require(t, 200, "PUT", dataPath+key, smallWrite)
			waitForPatch := f.startRequest(t, "PATCH", dataPath+key, smallWrite)
			time.Sleep(delay)
			update := client.MetadataUpdate{CASRequired: new(true)}
			result, err := f.session.UpdateMetadata(endtoend.NewContext(t), nativePrefix+key, update)
			require.NoError(t, err)
			waitForPatch()
			secret, err := f.session.Get(endtoend.NewContext(t), nativePrefix+key)
			require.NoError(t, err)
			require.Equal(t, result.Version, secret.Version, "a patch without cas followed cas_required")
		},
		"MetadataPatchAndPurge": func(t *testing.T, key string, delay time.Duration) {
			f.Require(t, 204, "PUT", metadataPath+key, `{"max_versions":3}`)
			waitForPatch := f.startRequest(t, "PATCH", metadataPath+key, `{"max_versions":4}`)
			time.Sleep(delay)
			_, err := f.session.Purge(endtoend.NewContext(t), nativePrefix+key)
			require.NoError(t, err)
			waitForPatch()
			f.Require(t, 404, "GET", metadataPath+key, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range trialCount {
				runTrial(t, fmt.Sprintf("race/%s/%d", name, index), time.Duration(index)*20*time.Microsecond)
			}
		})
	}
}
