package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
)

const (
	minReplicaCount = 4
	maxReplicaCount = 100
	maxKeyCount     = 1 << 28
	maxSessionCount = 1 << 24
	maxKeyBytes     = 1 << 10
	maxValueBytes   = 1 << 20
	maxTxnKeyCount  = 64
	maxListLimit    = 10000
	maxWeight       = 1e12
	maxPhaseCount   = 1000
	// Except in a soak, the history is held in memory, at about 120 bytes per operation.
	maxOperationCount = 500e6
)

func checkRange[T int | float64 | time.Duration](field string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, lowest, highest)
}

// getFirstError is used instead of errors.Join because later bounds depend on earlier fields.
func getFirstError(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) validate() error {
	if w.Name == "" {
		return errors.New("name is required")
	}
	if err := getFirstError(
		checkRange("replica_count", w.ReplicaCount, minReplicaCount, maxReplicaCount),
		checkRange("issuer_count", w.IssuerCount, 0, devcluster.MaxIssuerCount),
		checkRange("new_process_period", w.NewProcessPeriod, 0, maxOperationCount),
		checkRange("session_count", w.SessionCount, 1, maxSessionCount),
		checkRange("host_count", *w.HostCount, 1, w.SessionCount),
		checkRange("namespace_count", *w.NamespaceCount, 1, maxKeyCount),
		checkRange("key_count", w.KeyCount, 1, maxKeyCount),
		checkRange("key_length.min", w.KeyLength.Min, 1, maxKeyBytes),
		checkRange("key_length.max", w.KeyLength.Max, w.KeyLength.Min, maxKeyBytes),
		checkRange("rotation_interval", w.RotationInterval.Duration, time.Second, 24*time.Hour),
		checkRange("the length of phases", len(w.Phases), 1, maxPhaseCount),
		w.validateValueSizes(),
	); err != nil {
		return err
	}
	for index, phase := range w.Phases {
		if err := phase.validate(w); err != nil {
			return fmt.Errorf("phases[%d]: %w", index, err)
		}
	}
	for index, fault := range w.Faults {
		if err := fault.validate(w.ReplicaCount, w.GetDuration()); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	minOperationCount := 1.0
	if w.Saturation != nil {
		minOperationCount = math.SmallestNonzeroFloat64 // The rates are multiples of one that is not yet known.
	}
	return getFirstError(w.validateSoakFields(), w.validateExpectations(), w.validateFleet(),
		checkRange("the expected operation count", w.GetExpectedRequestCount(), minOperationCount, maxOperationCount))
}

func (w *Workload) validateValueSizes() error {
	var weights []float64
	for index, size := range w.ValueSizes {
		if err := checkRange(fmt.Sprintf("value_sizes[%d].bytes", index), size.Bytes, MinValueBytes, maxValueBytes); err != nil {
			return err
		}
		weights = append(weights, size.Weight)
	}
	return validateWeights("value_sizes", weights)
}

func validateWeights(field string, weights []float64) error {
	if len(weights) == 0 || slices.Max(weights) == 0 {
		return fmt.Errorf("%s requires a positive weight", field)
	}
	return getFirstError(
		checkRange("a weight in "+field, slices.Min(weights), 0, maxWeight),
		checkRange("a weight in "+field, slices.Max(weights), 0, maxWeight),
	)
}

func (p *Phase) validate(w *Workload) error {
	mix := p.Mix
	switch {
	case p.Name == "":
		return errors.New("name is required")
	case p.ReadKeys == nil && (mix.Get > 0 || mix.List > 0 || p.WatcherCount > 0):
		return errors.New("read_keys is required for get, list and watcher_count")
	case p.WriteKeys == nil && (mix.Put > 0 || mix.CAS > 0 || mix.Delete > 0 || mix.Txn > 0):
		return errors.New("write_keys is required for put, cas, delete and txn")
	}
	return getFirstError(
		checkRange("duration", p.Duration.Duration, time.Millisecond, 24*time.Hour),
		checkRange("rate", p.Rate, 0, maxOperationCount),
		checkRange("end_rate", *p.EndRate, 0, maxOperationCount),
		validateWeights("mix", []float64{mix.Get, mix.Put, mix.CAS, mix.Delete, mix.List, mix.Txn}),
		p.ReadKeys.validate("read_keys", w.KeyCount),
		p.WriteKeys.validate("write_keys", w.KeyCount),
		p.Sessions.validate("sessions", w.SessionCount),
		checkRange("watcher_count", p.WatcherCount, 0, maxSessionCount),
		checkRange("list_limit", *p.ListLimit, 1, maxListLimit),
		checkRange("txn_key_count", *p.TxnKeyCount, 1, min(maxTxnKeyCount, w.KeyCount)),
		checkRange("reconnect_fraction", p.ReconnectFraction, 0, 1),
	)
}

func (d *Distribution) validate(field string, itemCount int) error {
	switch {
	case d == nil:
		return nil
	case !slices.Contains([]string{Uniform, Zipf, Hotspot, Latest, Sequential}, d.Name):
		return fmt.Errorf("%s.distribution %q is unknown", field, d.Name)
	case (d.Theta != nil) != (d.Name == Zipf):
		return fmt.Errorf("%s.theta must be set for zipf, and only for zipf", field)
	case (d.HotKeyCount != nil) != (d.Name == Hotspot) || (d.HotFraction != nil) != (d.Name == Hotspot):
		return fmt.Errorf("%s.hot_key_count and hot_fraction must be set for hotspot, and only for hotspot", field)
	case d.Name == Zipf:
		return checkRange(field+".theta", *d.Theta, 0, 10)
	case d.Name == Hotspot:
		return getFirstError(
			checkRange(field+".hot_key_count", *d.HotKeyCount, 1, itemCount),
			checkRange(field+".hot_fraction", *d.HotFraction, 0, 1),
		)
	}
	return nil
}
