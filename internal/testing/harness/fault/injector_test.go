package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// recordingCluster has replica 0 as its primary, and cannot rotate the keys of replica 3.
type recordingCluster struct {
	start time.Time
	mutex sync.Mutex
	calls []string
}

func (c *recordingCluster) recordCall(name string, replica int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls = append(c.calls, fmt.Sprintf("%v %s %d", time.Since(c.start), name, replica))
	return nil
}

func (c *recordingCluster) GetPrimary(context.Context) (int, error) { return 0, nil }
func (c *recordingCluster) KillReplica(replica int) error           { return c.recordCall("kill", replica) }
func (c *recordingCluster) StartReplica(replica int) error          { return c.recordCall("start", replica) }
func (c *recordingCluster) EraseReplica(replica int) error          { return c.recordCall("erase", replica) }
func (c *recordingCluster) PauseReplica(replica int) error          { return c.recordCall("pause", replica) }
func (c *recordingCluster) ResumeReplica(replica int) error         { return c.recordCall("resume", replica) }

func (c *recordingCluster) RevokeKey(_ context.Context, replica int) error {
	return c.recordCall("revoke", replica)
}

func (c *recordingCluster) RotateKeys(_ context.Context, replica int) error {
	time.Sleep(5 * time.Second)
	if replica == 3 {
		return errors.New("no new key")
	}
	return nil
}

func buildWorkload(t *testing.T, faults string) *workload.Workload {
	definition := &workload.Workload{ReplicaCount: 4, Phases: []workload.Phase{{Duration: workload.Duration{Duration: 10 * time.Second}}}}
	require.NoError(t, json.Unmarshal([]byte(faults), &definition.Faults))
	return definition
}

func TestInjectorAppliesAndUndoesFaults(t *testing.T) {
	for name, testCase := range map[string]struct {
		faults               string
		expectedCalls        []string
		expectedEffectCounts []int
		expectedErrorCount   int
	}{
		"duration undoes a fault": {
			`[{"at": "1s", "action": "kill", "target": "primary", "duration": "2s"}, {"at": "3s", "action": "pause", "target": 0, "duration": "1h"}]`,
			[]string{"1s kill 0", "3s start 0", "3s pause 0", "10s resume 0"}, []int{1, 1}, 0,
		},
		"backup has no active fault": {
			`[{"at": "1s", "action": "pause", "target": [1, 3]}, {"at": "2s", "action": "wipe", "target": "backup"},
			  {"at": "3s", "action": "revoke", "target": "backup"}, {"at": "4s", "action": "resume"}, {"at": "5s", "action": "restart"}]`,
			[]string{"1s pause 1", "1s pause 3", "2s kill 2", "2s erase 2", "4s resume 1", "4s resume 3", "5s start 2"}, []int{2, 1, 0, 2, 1}, 1,
		},
		"repeated fault has no effect": {
			`[{"at": "1s", "action": "kill", "target": 1}, {"at": "2s", "action": "kill", "target": 1, "duration": "1s"}, {"at": "4s", "action": "resume", "target": 2}]`,
			[]string{"1s kill 1", "10s start 1"}, []int{1, 0, 0}, 0,
		},
		"rotation delays no later fault": {
			`[{"at": "1s", "action": "rotate_all"}, {"at": "2s", "action": "restart", "target": 2}, {"at": "3s", "action": "revoke", "target": "primary"}]`,
			[]string{"2s kill 2", "2s start 2", "3s revoke 0"}, []int{3, 1, 1}, 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				definition, cluster := buildWorkload(t, testCase.faults), &recordingCluster{start: time.Now()}
				require.NoError(t, CheckSupport(definition))
				var effectCounts []int
				errorCount := 0
				for _, record := range NewInjector(definition, cluster, progress.NewLog(io.Discard)).Run(t.Context(), cluster.start) {
					effectCounts, errorCount = append(effectCounts, record.EffectCount), errorCount+len(record.Errors)
				}
				require.Equal(t, testCase.expectedCalls, cluster.calls)
				require.Equal(t, testCase.expectedEffectCounts, effectCounts)
				require.Equal(t, testCase.expectedErrorCount, errorCount)
			})
		})
	}
}

func TestCheckSupportRejectsActionOutsideTable(t *testing.T) {
	require.ErrorContains(t, CheckSupport(buildWorkload(t, `[{"at": "1s", "action": "absent"}]`)), "absent")
}
