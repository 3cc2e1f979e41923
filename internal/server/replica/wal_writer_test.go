package replica

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// steppedWAL blocks in Append until the test supplies the result.
type steppedWAL struct {
	appended    chan []*wire.Record
	results     chan error
	truncations chan uint64
}

func (w *steppedWAL) Append(records []*wire.Record) error {
	w.appended <- records
	return <-w.results
}

func (w *steppedWAL) Truncate(index uint64) error {
	w.truncations <- index
	return nil
}

func TestWALWriterGroupsRetriesAndStops(t *testing.T) {
	genesis := pkitest.NewCluster(pkitest.Options{}).Genesis
	r := newReplica(genesis, genesis.Epoch.MemberList, 0, nil, slog.New(slog.DiscardHandler))
	wal := &steppedWAL{appended: make(chan []*wire.Record), results: make(chan error), truncations: make(chan uint64)}
	writer := newWALWriter(wal, r)
	result := make(chan error)
	go func() { result <- writer.run(t.Context()) }()
	submitRecord := func(index, truncateIndex uint64) {
		writer.submit(&node.Effects{Records: []*wire.Record{{Index: index}}, MustSync: true, TruncateIndex: truncateIndex})
	}

	submitRecord(1, 0)
	require.Len(t, <-wal.appended, 1)
	writer.submit(&node.Effects{Records: []*wire.Record{{Index: 2}}}) // It is held until the next sync.
	submitRecord(3, 0)
	require.Empty(t, r.inbox.takeBatch(nil))
	wal.results <- nil
	require.Len(t, <-wal.appended, 2)
	require.Equal(t, []node.Event{node.RecordsSynced{Index: 1}}, r.inbox.takeBatch(nil))

	submitRecord(4, 2)
	wal.results <- diskfile.ErrDiskFull
	require.EqualValues(t, 2, <-wal.truncations)
	retried := <-wal.appended
	require.Len(t, retried, 3)
	require.EqualValues(t, 2, retried[0].Index)
	require.Empty(t, r.inbox.takeBatch(nil))
	submitRecord(5, 0)
	wal.results <- nil
	require.Len(t, <-wal.appended, 1)
	require.Equal(t, []node.Event{node.RecordsSynced{Index: 4}}, r.inbox.takeBatch(nil))

	syncErr := errors.New("sync failed")
	wal.results <- syncErr
	require.ErrorIs(t, <-result, syncErr)
	require.Empty(t, r.inbox.takeBatch(nil))
}
