package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestS4ConcurrentInstallsAreOrderedOnce(t *testing.T) {
	const writerCount = 1 + wire.MaxFallbackInstallCount
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "installs the first key")
	var writers []*client.Session
	for index := range writerCount {
		key := c.Companies[0].Issue(pki.RoleOperator, fmt.Sprint("writer", index), time.Now())
		writers = append(writers, c.openSession(0, convertKey(key)))
		c.requirePut(writers[index], "verifies that key")
	}
	c.requireWritten(owner.RevokeWorkload(c.ctx, "spiffe://org1.example/heptad/operator/unused"))
	initialCount := len(c.ListExecutedRequests())

	// Each put completes between the key check and the write of the previous one.
	var keys []string
	var puts []func()
	for index, writer := range writers {
		key := fmt.Sprint(testKey, index)
		keys, puts = append(keys, key), append(puts, sync.OnceFunc(func() {
			_, err := writer.Put(c.ctx, key, []byte(key))
			assert.NoError(t, err)
		}))
	}
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for index, runNextPut := range puts[1:] {
			isKeyCheck := func(query *wire.Query) bool { return query.GetDataKeyStatus().GetKey() == keys[index] }
			if replicatest.HasQuery(request, isKeyCheck) {
				runNextPut()
			}
		}
		return reply
	}, allMembers...)
	puts[0]()
	require.Len(t, c.ListExecutedRequests(), initialCount+writerCount)
	for _, reader := range append(writers, owner) {
		for _, key := range keys {
			secret, err := reader.Get(c.ctx, key)
			require.NoError(t, err)
			require.Equal(t, key, string(secret.Value))
		}
	}
}
