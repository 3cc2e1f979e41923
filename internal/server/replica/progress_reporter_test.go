package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

func TestOnlySlowMessagesReportProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partBytes = 16 << 10
		progress := progressReporter{inbox: newInbox(4), source: &peerSource{member: 2}}
		progress.inbox.replaceSource(progress.source, node.PeerBound{})
		progress.inbox.takeBatch(nil)
		progress.recordBytes(partBytes)
		progress.recordMessage(2 * partBytes)
		time.Sleep(time.Second)
		progress.recordBytes(partBytes)
		require.Empty(t, progress.inbox.takeBatch(nil))

		progress.recordMessage(100)
		time.Sleep(progressInterval)
		progress.recordBytes(partBytes)
		require.Equal(t, []node.Event{node.BytesArriving{Member: 2, ByteCount: 2 * partBytes}}, progress.inbox.takeBatch(nil))

		progress.reportDuring(2*partBytes, func() {})
		progress.reportDuring(3*partBytes, func() { time.Sleep(2 * progressInterval) })
		require.Equal(t, []node.Event{node.BytesArriving{Member: 2, ByteCount: 3 * partBytes}}, progress.inbox.takeBatch(nil))
	})
}
