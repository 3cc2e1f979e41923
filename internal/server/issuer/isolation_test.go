package issuer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReadsForOneWorkloadDelayNoOther(t *testing.T) {
	const readLatency, connectionCount = 10 * time.Millisecond, 256
	s, err := loadService(newFixture(t).settings, discardLogger)
	require.NoError(t, err)
	s.readCluster = func(context.Context, *wire.Query) (*wire.QueryResult, error) {
		time.Sleep(readLatency)
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	}
	synctest.Test(t, func(t *testing.T) {
		checkAdmission := func(id string) {
			assert.NoError(t, (&call{service: s}).checkAdmission(t.Context(), &wire.Subject{Id: id}))
		}
		var flood sync.WaitGroup
		for range connectionCount * maxCallReadCount {
			flood.Go(func() { checkAdmission("spiffe://org1.example/flooder") })
		}
		synctest.Wait()
		startTime := time.Now()
		checkAdmission("spiffe://org1.example/other")
		assert.Equal(t, readLatency, time.Since(startTime))
		flood.Wait()
	})
}
