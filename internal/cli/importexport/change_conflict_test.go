package importexport

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestConflictWithoutNewChangeIsWaitedOut(t *testing.T) {
	for lag, expected := range map[time.Duration]error{30 * time.Second: nil, time.Hour: client.ErrConflict} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			require.Equal(t, expected, retryOnChangeConflict(t.Context(), func() (changePosition, error) {
				if time.Since(startTime) < lag {
					return changePosition{sequence: 1}, client.ErrConflict
				}
				return changePosition{sequence: 2}, nil
			}))
		})
	}
}

func TestConflictsWithAnotherWriterAreCounted(t *testing.T) {
	var position changePosition
	require.ErrorIs(t, retryOnChangeConflict(t.Context(), func() (changePosition, error) {
		position.sequence++
		return position, client.ErrConflict
	}), client.ErrConflict)
	require.EqualValues(t, maxConflictCount+1, position.sequence)
}

func TestConflictsOfDifferentKeysAreCountedSeparately(t *testing.T) {
	conflictCount := 0
	require.NoError(t, retryOnChangeConflict(t.Context(), func() (changePosition, error) {
		if conflictCount++; conflictCount > maxRevertBatchLength {
			return changePosition{}, nil
		}
		return changePosition{key: strconv.Itoa(conflictCount), sequence: 1}, client.ErrConflict
	}))
}
