// Package workload parses and validates workload files.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"time"
)

const (
	defaultHostCount      = 1000
	defaultNamespaceCount = 70
	defaultListLimit      = 100
	defaultTxnKeyCount    = 4

	// MinValueBytes is the smallest value that can hold a write ID.
	MinValueBytes = 8
)

// ErrInvalidWorkload reports a workload with an unknown field or an unsupported value.
var ErrInvalidWorkload = errors.New("invalid workload")

// Workload describes one run. After Parse, every optional field with a default is set.
type Workload struct {
	Name             string      `json:"name"`
	Seed             uint64      `json:"seed"`
	ReplicaCount     int         `json:"replica_count"`
	SessionCount     int         `json:"session_count"`
	HostCount        *int        `json:"host_count"`
	NamespaceCount   *int        `json:"namespace_count"`
	KeyCount         int         `json:"key_count"`
	KeyLength        Range       `json:"key_length"`
	ValueSizes       []ValueSize `json:"value_sizes"`
	RotationInterval Duration    `json:"rotation_interval"`
	Phases           []Phase     `json:"phases"`
	Faults           []Fault     `json:"faults"`

	// IssuerCount is per company; zero means 1.
	IssuerCount int `json:"issuer_count"`
	// NewProcessPeriod, unless it is zero, makes one get in this many come from a new client that logs in first.
	NewProcessPeriod int `json:"new_process_period"`

	// Any of these fields makes the workload a fleet's; see IsFleet. CompanyWeights divides hosts, sessions,
	// namespaces and load. A company's GatewayCount gateways alternate between its two sites. It uses one per tenth
	// of the fleet, and a host prefers one in its own site. BroadcastPeriod separates changes of the key that every
	// host watches.
	Sites                    []Site          `json:"sites"`
	Network                  *Network        `json:"network"`
	CompanyWeights           []float64       `json:"company_weights"`
	GatewayCount             int             `json:"gateway_count"`
	HostNamespaces           *HostNamespaces `json:"host_namespaces"`
	DeadlinesMs              *DeadlinesMs    `json:"deadlines_ms"`
	BroadcastPeriod          Duration        `json:"broadcast_period"`
	WorkloadRevocationPeriod Duration        `json:"workload_revocation_period"`

	Saturation *Saturation `json:"saturation"`
	// RewriteWorkerCount workers, beside the phases, give every key a new version by compare-and-swap.
	RewriteWorkerCount int          `json:"rewrite_worker_count"`
	Expect             Expectations `json:"expect"`

	// IsSoak selects the streaming generator and checker, whose memory does not grow with the history.
	IsSoak bool `json:"is_soak"`
	// MaxVersions, unless it is zero, is set on every key.
	MaxVersions  int           `json:"max_versions"`
	RandomFaults *RandomFaults `json:"random_faults"`
	// drawnFaultCount elements at the end of Faults come from RandomFaults.
	drawnFaultCount int

	// Zero selects the product's default.
	CheckpointIntervalBlocks uint64 `json:"checkpoint_interval_blocks"`
	CheckpointIntervalBytes  uint64 `json:"checkpoint_interval_bytes"`
	RetainedLogBytes         uint32 `json:"retained_log_bytes"`
}

// Range is a closed interval of byte counts.
type Range struct {
	Min int `json:"min"`
	Max int `json:"max"`
}

// ValueSize is one value size and its relative frequency.
type ValueSize struct {
	Bytes  int     `json:"bytes"`
	Weight float64 `json:"weight"`
}

// Phase is an interval with one arrival rate, or one linear ramp, and one operation mix.
type Phase struct {
	Name              string        `json:"name"`
	Duration          Duration      `json:"duration"`
	Rate              float64       `json:"rate"`
	EndRate           *float64      `json:"end_rate"`
	Mix               Mix           `json:"mix"`
	ReadKeys          *Distribution `json:"read_keys"`
	WriteKeys         *Distribution `json:"write_keys"`
	Sessions          *Distribution `json:"sessions"`
	WatcherCount      int           `json:"watcher_count"`
	ListLimit         *int          `json:"list_limit"`
	TxnKeyCount       *int          `json:"txn_key_count"`
	ReconnectFraction float64       `json:"reconnect_fraction"`
	// LoginRate counts new workloads per second, of which NewClientFraction start a new client. Each reads five
	// secrets, of which the last four count as reads. It never closes its session; a new client's sockets are closed.
	LoginRate         float64 `json:"login_rate"`
	NewClientFraction float64 `json:"new_client_fraction"`
	// IsOverload declares a rate beyond capacity, at which refusals do not make the check incomplete.
	IsOverload bool              `json:"is_overload"`
	Expect     PhaseExpectations `json:"expect"`
}

// Mix holds the relative frequency of each operation.
type Mix struct {
	Get    float64 `json:"get"`
	Put    float64 `json:"put"`
	CAS    float64 `json:"cas"`
	Delete float64 `json:"delete"`
	List   float64 `json:"list"`
	Txn    float64 `json:"txn"`
}

// The values of Distribution.Name.
const (
	Uniform = "uniform"
	// Zipf gives rank r the weight r^-Theta, with the same ranks for reads and writes.
	Zipf = "zipf"
	// Hotspot selects one of HotKeyCount items with probability HotFraction.
	Hotspot = "hotspot"
	// Latest gives the key of the r-th latest write the weight r^-0.99.
	Latest     = "latest"
	Sequential = "sequential"
)

// Distribution selects a key or a session. A parameter is set only for its own distribution.
type Distribution struct {
	Name        string   `json:"distribution"`
	Theta       *float64 `json:"theta"`
	HotKeyCount *int     `json:"hot_key_count"`
	HotFraction *float64 `json:"hot_fraction"`
}

// Duration is a time.Duration that is written as a string such as "15s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Load reads and parses the workload file at path.
func Load(path string) (*Workload, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a workload, and fills in its defaults.
func Parse(content []byte) (*Workload, error) {
	parsed := &Workload{}
	err := json.Unmarshal(content, parsed)
	if err == nil {
		err = checkFieldNames(json.NewDecoder(bytes.NewReader(content)), reflect.TypeOf(parsed), "")
	}
	if err == nil {
		parsed.setDefaults()
		err = parsed.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWorkload, err)
	}
	parsed.drawFaults()
	return parsed, nil
}

// checkFieldNames consumes one JSON value that is known to decode into valueType. It exists because
// DisallowUnknownFields still accepts repeated fields, names in another case, and null.
func checkFieldNames(decoder *json.Decoder, valueType reflect.Type, path string) error {
	for valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	token, err := decoder.Token()
	if err != nil {
		return err
	}
	if token == nil {
		return fmt.Errorf("field %q is null", path)
	}
	delimiter, isComposite := token.(json.Delim)
	if !isComposite {
		return nil
	}
	seenNames := map[string]bool{}
	for index := 0; decoder.More(); index++ {
		childType, childPath := valueType, fmt.Sprintf("%s[%d]", path, index)
		if valueType.Kind() == reflect.Slice {
			childType = valueType.Elem()
		}
		if delimiter == '{' {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			name := fmt.Sprint(token)
			childPath = strings.TrimPrefix(path+"."+name, ".")
			if childType = findFieldType(valueType, name); childType == nil || seenNames[name] {
				return fmt.Errorf("field %q is unknown or repeated", childPath)
			}
			seenNames[name] = true
		}
		if err := checkFieldNames(decoder, childType, childPath); err != nil {
			return err
		}
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func findFieldType(structType reflect.Type, name string) reflect.Type {
	if structType.Kind() == reflect.Map {
		return structType.Elem()
	}
	for _, field := range reflect.VisibleFields(structType) {
		if name != "" && field.Tag.Get("json") == name {
			return field.Type
		}
	}
	return nil
}

func (w *Workload) setDefaults() {
	setDefault(&w.HostCount, min(defaultHostCount, w.SessionCount))
	setDefault(&w.NamespaceCount, defaultNamespaceCount)
	for index := range w.Phases {
		phase := &w.Phases[index]
		setDefault(&phase.EndRate, phase.Rate)
		setDefault(&phase.Sessions, Distribution{Name: Uniform})
		setDefault(&phase.ListLimit, defaultListLimit)
		setDefault(&phase.TxnKeyCount, min(defaultTxnKeyCount, w.KeyCount))
	}
}

func setDefault[T any](field **T, value T) {
	if *field == nil {
		*field = &value
	}
}

// GetDuration returns the total duration of the phases.
func (w *Workload) GetDuration() time.Duration {
	var total time.Duration
	for _, phase := range w.Phases {
		total += phase.Duration.Duration
	}
	return total
}

// GetExpectedRequestCount returns the mean number of requests in the phases.
func (w *Workload) GetExpectedRequestCount() (count float64) {
	for _, phase := range w.Phases {
		count += (phase.Rate + *phase.EndRate) / 2 * phase.Duration.Seconds()
	}
	return count
}

// ScaleRates multiplies the arrival rate of every phase by scale.
func (w *Workload) ScaleRates(scale float64) error {
	if !(scale > 0) {
		return fmt.Errorf("rate scale is %v, expected a positive number", scale)
	}
	for index := range w.Phases {
		w.Phases[index].Rate *= scale
		*w.Phases[index].EndRate *= scale
	}
	return w.validate()
}
