package connpool

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR6CheckWithoutAQuorumMakesOneWatchDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watchCount = 20
		c := startMemoryCluster(t)
		var answersChecks atomic.Bool
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if request.GetWatchCheck() != nil && !answersChecks.Load() {
				return nil
			}
			return reply
		}, replicatest.AllMembers...)
		session := c.pool.NewSession(c.Companies[0].Operator.Credential)
		var dueCount atomic.Int64
		for index := range watchCount {
			watch, err := session.WatchValue(fmt.Sprint("org1/default/key", index))
			require.NoError(t, err)
			watch.MarkRead(c.Machine.GetExecutedSequence())
			go func() {
				if _, err := watch.WaitUntilDue(t.Context()); err == nil {
					dueCount.Add(1)
				}
			}()
		}
		require.NoError(t, c.ExecuteBlock(0))
		time.Sleep(watchPollInterval + watchCheckTimeout)
		synctest.Wait()
		require.LessOrEqual(t, dueCount.Load(), int64(2), "one for each check")

		answersChecks.Store(true) // These replicas keep no subscriptions, so they confirm no watch.
		time.Sleep(watchPollInterval + 2*watchCheckTimeout)
		synctest.Wait()
		require.EqualValues(t, watchCount, dueCount.Load())
	})
}
