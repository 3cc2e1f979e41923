package runner

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// counterLeadTime is how long before the start time a generator reads the initial counters.
const counterLeadTime = 3 * time.Second

// Share identifies one generator of a run on separate machines. The zero value is a run on one machine.
type Share struct {
	Machine, MachineCount int
	// StartTime is when the first phase starts on every machine.
	StartTime time.Time
}

// IsSet reports whether the run is on separate machines.
func (s Share) IsSet() bool { return s.MachineCount > 0 }

// ConvertToMonotonic returns wallTime with a monotonic clock reading, so that a later step of the
// system clock does not move it.
func ConvertToMonotonic(wallTime time.Time) time.Time {
	now := time.Now()
	return now.Add(wallTime.Sub(now))
}

// waitForOtherMachines returns shortly before the start time, so that the counters and the profile
// that start next omit the set-up of slower generators.
func (s Share) waitForOtherMachines(ctx context.Context) {
	if s.IsSet() {
		ctx, cancel := context.WithDeadline(ctx, s.StartTime.Add(-counterLeadTime))
		defer cancel()
		<-ctx.Done()
	}
}

// GetStartTime returns when the first phase starts, or an error if that time has passed.
func (s Share) GetStartTime() (time.Time, error) {
	if !s.IsSet() {
		return time.Now().Add(startDelay), nil
	}
	if delay := time.Since(s.StartTime); delay > 0 {
		return time.Time{}, fmt.Errorf("the set-up ended %v after --start-time", delay.Round(time.Millisecond))
	}
	return ConvertToMonotonic(s.StartTime), nil
}

// computeRunID is equal on all machines that have the same workload, machine count and start time.
func (s Share) computeRunID(definition *workload.Workload) ([32]byte, error) {
	encoded, err := json.Marshal(definition)
	if err != nil {
		return [32]byte{}, fmt.Errorf("encode the workload: %w", err)
	}
	return sha256.Sum256(fmt.Appendf(encoded, "%d %d", s.MachineCount, s.StartTime.Unix())), nil
}
