package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func loadFaults(t *testing.T, content string) (*History, error) {
	path := filepath.Join(t.TempDir(), "faults.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	recorded := &History{StartTime: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	return recorded, recorded.AddFaultFile(path, time.Second)
}

func TestOutageNeedsThreeDistinctMembers(t *testing.T) {
	recorded, err := loadFaults(t, `
{"Kind": "unreachable", "Target": "org1", "Start": "2030-01-01T00:00:00Z", "End": "2030-01-01T00:00:50Z"}
{"Kind": "unreachable", "Target": "org2", "Start": "2030-01-01T00:00:05Z", "End": "2030-01-01T00:00:40Z"}
{"Kind": "unreachable", "Target": "org2", "Start": "2030-01-01T00:00:10Z", "End": "2030-01-01T00:00:15Z"}
{"Kind": "unreachable", "Target": "org3", "Start": "2030-01-01T00:00:20Z", "End": "2030-01-01T00:00:30Z"}
{"Kind": "unreachable", "Target": "org4", "Start": "2030-01-01T00:00:25Z", "End": "2030-01-01T00:00:55Z"}`)
	require.NoError(t, err)
	outages := slices.DeleteFunc(recorded.Events, func(event Event) bool { return event.Kind != KindOutage })
	require.Equal(t, []Event{{Kind: KindOutage, Outcome: OutcomeOK, Start: 21 * time.Second, End: 39 * time.Second, Count: 4}}, outages)
}

func TestFaultFileCannotAddRequests(t *testing.T) {
	_, err := loadFaults(t, `{"Kind": "write"}`)
	require.ErrorContains(t, err, `unknown Kind "write"`)
}
