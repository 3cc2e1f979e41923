package credrotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// The request reads a destroyed record, and then an earlier version of it, which a rollback has restored.
func TestRolledBackRecordFulfillsNoRequest(t *testing.T) {
	var request Request
	isComplete, _ := request.AddToRecord(&Observation{}, Policy{})
	require.False(t, isComplete)
	isComplete, _ = request.AddToRecord(&Observation{Record: Record{Generation: 20}}, Policy{})
	knownbugtest.ExpectFailure(t, `^Should be false`, func(t require.TestingT) { require.False(t, isComplete) })
}
