package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type pinFixture struct {
	*Database
	t       *testing.T
	store   *observedStore
	logTime time.Duration
}

func newPinFixture(t *testing.T) *pinFixture {
	store := &observedStore{MemoryStore: NewMemoryStore()}
	return &pinFixture{Database: openDatabase(t, store), t: t, store: store}
}

// advanceTime makes a checkpoint, and then stores the next sequence number twice, which empties the history.
func (f *pinFixture) advanceTime(elapsed time.Duration) {
	if f.GetSequence() > 0 {
		persistCheckpoint(f.t, f.Freeze()).Release()
	}
	for range 2 {
		f.logTime += elapsed / 2
		batch, sequence := f.Begin(), f.GetSequence()+1
		batch.Set([]byte("sequence"), fmt.Append(nil, sequence))
		batch.Commit(sequence, int64(f.logTime))
	}
}

func (f *pinFixture) pinNewVersion(owner PinOwner) uint64 {
	f.advanceTime(time.Millisecond)
	f.Pin(owner, f.GetSequence())
	return f.GetSequence()
}

func (f *pinFixture) isReadable(owner PinOwner, sequence uint64) bool {
	view, err := f.AcquirePinned(owner, sequence)
	if err != nil {
		require.ErrorIs(f.t, err, ErrHistoryUnavailable)
		return false
	}
	defer view.Release()
	requireContent(f.t, model{"sequence": fmt.Append(nil, sequence)}, view)
	return true
}

// historyTimeout empties the history, and is too short for any pin to become idle.
const historyTimeout = 3 * historyDuration

func TestPinEndsWhenIdleOrOld(t *testing.T) {
	f, idle, active := newPinFixture(t), PinOwner{ID: "idle"}, PinOwner{ID: "active"}
	sequence := f.pinNewVersion(idle)
	for elapsed := pinIdleTimeout; elapsed <= maxPinLifetime+pinIdleTimeout; elapsed += pinIdleTimeout {
		f.Pin(active, sequence)
		f.advanceTime(pinIdleTimeout)
		require.Equal(t, elapsed <= pinIdleTimeout, f.isReadable(idle, sequence), elapsed)
		require.Equal(t, elapsed <= maxPinLifetime, f.isReadable(active, sequence), elapsed)
		require.False(t, f.isReadable(PinOwner{}, sequence))
	}
	require.EqualValues(t, 1, f.store.openSnapshotCount.Load())
	f.pinNewVersion(active)
	f.Close()
	f.Pin(active, sequence)
	require.Zero(t, f.store.openSnapshotCount.Load())
}

func TestPinnedCheckpointsAreBounded(t *testing.T) {
	f := newPinFixture(t)
	var owners []PinOwner
	var sequences []uint64
	for _, company := range []int{0, 0, 0, 1, 2, 3} {
		owner := PinOwner{Company: company, ID: "reader"}
		owners, sequences = append(owners, owner), append(sequences, f.pinNewVersion(owner))
	}
	f.advanceTime(historyTimeout)
	for index, expected := range []bool{true, true, false, true, true, false} {
		require.Equal(t, expected, f.isReadable(owners[index], sequences[index]), index)
	}

	f.advanceTime(contendedPinIdleTimeout)
	f.Pin(owners[0], sequences[0])
	added := f.pinNewVersion(owners[5])
	f.advanceTime(historyTimeout)
	require.True(t, f.isReadable(owners[5], added), "idle pins must make room")
	require.True(t, f.isReadable(owners[0], sequences[0]))
	require.False(t, f.isReadable(owners[1], sequences[1]))
}

func TestPinsOfOneCompanyAreBounded(t *testing.T) {
	f := newPinFixture(t)
	f.advanceTime(time.Second)
	sequence, excess, other := f.GetSequence(), PinOwner{ID: "excess"}, PinOwner{Company: 1, ID: "other"}
	for index := range maxPinCountPerCompany {
		f.Pin(PinOwner{ID: fmt.Sprint(index)}, sequence)
	}
	f.Pin(excess, sequence)
	f.Pin(other, sequence)
	f.advanceTime(historyTimeout)
	require.False(t, f.isReadable(excess, sequence))
	require.True(t, f.isReadable(other, sequence))
}
