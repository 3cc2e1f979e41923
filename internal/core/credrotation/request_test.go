package credrotation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The request reads a destroyed record, and then an earlier version of it, which a rollback has restored.
func TestRolledBackRecordFulfillsNoRequest(t *testing.T) {
	var request Request
	isComplete, _ := request.AddToRecord(&Observation{}, Policy{})
	require.False(t, isComplete)
	isComplete, _ = request.AddToRecord(&Observation{Record: Record{Generation: 20}}, Policy{})
	require.False(t, isComplete)
}

// publishRecord returns the observation after attempt has published its password.
func publishRecord(attempt Attempt, changeSequence uint64) Observation {
	return Observation{Record: attempt.BuildPublishedRecord(nil, "password"), ChangeSequence: changeSequence}
}

func TestOnlyRotationFulfillsRequestAfterRollbackPastLostVersion(t *testing.T) {
	// readCopy observes version, which a rollback has written after a destroyed one.
	readCopy := func(version, generation uint64) Observation {
		copied := StoredRecord{Record: Record{Version: 3, Generation: generation, OriginSequence: 1}, Version: version}
		stored, err := SelectRecord(copied, func(uint64) (StoredRecord, error) { return StoredRecord{}, nil })
		require.NoError(t, err)
		return Observation{Record: stored.Record, ChangeSequence: 10 * version}
	}
	for name, first := range map[string]Observation{
		"destroyed": {ChangeSequence: 50},
		"outdated":  {Record: Record{Generation: 18, OriginSequence: 1}, ChangeSequence: 50},
		"copy":      readCopy(6, 18),
	} {
		var request Request
		request.AddToRecord(&first, testPolicy)
		republished := publishRecord(readCopy(7, 20).newRepublication(testPolicy), 80)
		isComplete, _ := request.AddToRecord(&republished, testPolicy)
		require.False(t, isComplete, name)
		rotated := publishRecord(Attempt{LockedRecord: republished.CopyRecord()}, 90)
		isComplete, _ = request.AddToRecord(&rotated, testPolicy)
		require.True(t, isComplete, name)
	}
}

func TestFirstRotationOfAnotherProcessFulfillsRequest(t *testing.T) {
	var request Request
	request.AddToRecord(&Observation{ChangeSequence: 50}, testPolicy)
	attempt, err := NewAttempt(testPolicy, Observation{ChangeSequence: 50}, "password")
	require.NoError(t, err)
	rotated := publishRecord(attempt, 60)
	isComplete, _ := request.AddToRecord(&rotated, testPolicy)
	require.True(t, isComplete)
}
