// Package generator sends a workload's requests to a Target and records their history and timing.
package generator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// A write ID is the machine index followed by this many bits of the operation's index.
	operationIndexBits   = 48
	maxErrorMessageCount = 20
	// refusalBackoff is how long a closed loop, a bulk request or a watcher waits after a refusal.
	refusalBackoff = 20 * time.Millisecond
)

// ErrNoEffect marks the error of a write that did not and will not take effect. After any other
// error the outcome of a write is unknown.
var ErrNoEffect = errors.New("no effect")

// ErrRefused is the ErrNoEffect of a read or a write that the store or its client declined because of load.
var ErrRefused = fmt.Errorf("%w: refused", ErrNoEffect)

// Target is a store under test, with sessions numbered from 0. It is safe for concurrent use.
type Target interface {
	Get(ctx context.Context, session int, key string) (Answer, error)
	// Write applies writes atomically. There is one write, or several puts to distinct keys.
	Write(ctx context.Context, session int, writes []Write) (Answer, error)
}

// Write is one change to one key.
type Write struct {
	Kind            history.Kind
	Key             string
	Value           []byte
	ExpectedVersion uint64
}

// Answer is a verified answer. Its fields have the meanings of those in history.Operation.
type Answer struct {
	Outcome    history.Outcome // OK, NotFound or Conflict.
	Value      []byte
	Versions   []uint64 // One per key, or none if the answer has no version.
	Position   history.Position
	LastChange uint64
}

// Generator runs one machine's requests. Its methods must be called one at a time.
type Generator struct {
	definition *workload.Workload
	dataset    *Dataset
	target     Target
	machine    uint16
	origin     time.Time
	// operations has one preallocated element per operation, so concurrent requests need no lock.
	operations []history.Operation
	// latestVersions holds the highest version seen of each key, which a compare-and-swap expects.
	// It is nil if the workload has none.
	latestVersions []atomic.Uint64
	// isWritten marks the keys of the scheduled writes.
	isWritten []bool
	// operationCount includes the operations that have left the history.
	operationCount uint64
	// lastWriteSequence is the highest block of an answered write.
	lastWriteSequence atomic.Uint64

	firstRewriteOperation int
	rewrite               Rewrite

	spinTimes    []time.Duration
	keysByName   [][]uint32 // Nil unless the workload has lists.
	watchers     watcherSet
	observations observations

	errorCounts       sync.Map // From a message to its *atomic.Int64.
	errorMessageCount atomic.Int64
}

// New returns a generator. The machine index makes its write IDs unique within a run.
func New(definition *workload.Workload, dataset *Dataset, target Target, machine uint16) *Generator {
	created := &Generator{
		definition: definition, dataset: dataset, target: target, machine: machine, origin: time.Now(),
		isWritten: make([]bool, definition.KeyCount),
		watchers:  watcherSet{random: rand.New(rand.NewPCG(definition.Seed, ^uint64(machine))), byKey: map[uint32]*keyChanges{}},
	}
	if definition.RewriteWorkerCount > 0 || slices.ContainsFunc(definition.Phases, func(phase workload.Phase) bool { return phase.Mix.CAS > 0 }) {
		created.latestVersions = make([]atomic.Uint64, definition.KeyCount)
	}
	return created
}

// GetOperations returns the history so far.
func (g *Generator) GetOperations() []history.Operation { return g.operations }

// GetErrorCounts returns the first distinct error messages and how often each occurred.
func (g *Generator) GetErrorCounts() map[string]int {
	counts := map[string]int{}
	for message, count := range g.errorCounts.Range {
		counts[message.(string)] = int(count.(*atomic.Int64).Load())
	}
	return counts
}

// countError takes no lock for a known message, because most requests of an overload end here.
func (g *Generator) countError(err error) {
	message := err.Error()
	count, isKnown := g.errorCounts.Load(message)
	if !isKnown {
		if g.errorMessageCount.Load() >= maxErrorMessageCount {
			message = "other errors"
		}
		if count, isKnown = g.errorCounts.LoadOrStore(message, &atomic.Int64{}); !isKnown {
			g.errorMessageCount.Add(1)
		}
	}
	count.(*atomic.Int64).Add(1)
}

// retryRefusals repeats send until it returns no ErrRefused, or ctx ends.
func retryRefusals(ctx context.Context, send func() error) error {
	for {
		if err := send(); !errors.Is(err, ErrRefused) || !retry.SleepFor(ctx, refusalBackoff) {
			return err
		}
	}
}

// readClock returns Unix time from the monotonic clock, so a clock step cannot reorder a history.
func (g *Generator) readClock() int64 { return g.origin.UnixNano() + int64(time.Since(g.origin)) }

func (g *Generator) convertTime(moment time.Time) int64 {
	return g.origin.UnixNano() + int64(moment.Sub(g.origin))
}

// getNextWriteID returns the ID of the operation at offset in the next request.
func (g *Generator) getNextWriteID(offset int) uint64 {
	return uint64(g.machine)<<operationIndexBits | (g.operationCount + 1 + uint64(offset))
}

// addRequest appends the operations of one request. They count as failed until they are sent.
func (g *Generator) addRequest(kind history.Kind, keys ...uint32) {
	requestID := g.getNextWriteID(0)
	g.operationCount += uint64(len(keys))
	for offset, key := range keys {
		operation := history.Operation{Kind: kind, Outcome: history.Failed, Machine: g.machine, Key: key}
		if kind != history.Get {
			operation.RequestID, operation.WriteID = requestID, requestID+uint64(offset)
		}
		g.operations = append(g.operations, operation)
	}
}

// sendRequest executes the operations of one request and records the answer in them.
func (g *Generator) sendRequest(ctx context.Context, session int, operations []history.Operation) error {
	var answer Answer
	var err error
	var invokeNs int64
	isRead := operations[0].Kind == history.Get
	if isRead {
		key := g.dataset.BuildKey(operations[0].Key)
		invokeNs = g.readClock()
		answer, err = g.target.Get(ctx, session, key)
	} else {
		writes := g.buildWrites(operations)
		invokeNs = g.readClock()
		answer, err = g.target.Write(ctx, session, writes)
		for last := g.lastWriteSequence.Load(); last < answer.Position.Sequence && !g.lastWriteSequence.CompareAndSwap(last, answer.Position.Sequence); {
			last = g.lastWriteSequence.Load()
		}
	}
	returnNs := g.readClock()
	if err != nil {
		g.countError(err)
		if answer = (Answer{Outcome: history.Unknown}); isRead || errors.Is(err, ErrNoEffect) {
			answer.Outcome = history.Failed
		}
	}
	for index := range operations {
		operations[index].InvokeNs, operations[index].ReturnNs = invokeNs, returnNs
		g.recordAnswer(&operations[index], answer, index)
	}
	return err
}

func (g *Generator) buildWrites(operations []history.Operation) []Write {
	writes := make([]Write, len(operations))
	for index := range operations {
		operation := &operations[index]
		if operation.Kind == history.CompareAndSwap {
			operation.ExpectedVersion = g.latestVersions[operation.Key].Load()
		}
		writes[index] = Write{Kind: operation.Kind, Key: g.dataset.BuildKey(operation.Key), ExpectedVersion: operation.ExpectedVersion}
		if operation.Kind != history.Delete {
			writes[index].Value = g.dataset.BuildValue(operation.WriteID)
		}
	}
	return writes
}

func (g *Generator) recordAnswer(operation *history.Operation, answer Answer, index int) {
	operation.Outcome, operation.Position, operation.LastChange = answer.Outcome, answer.Position, answer.LastChange
	if index < len(answer.Versions) {
		operation.Version = answer.Versions[index]
	}
	// A lost update here only causes a conflict, which is an answer like any other.
	if g.latestVersions != nil && operation.Version > g.latestVersions[operation.Key].Load() {
		g.latestVersions[operation.Key].Store(operation.Version)
	}
	if operation.Kind == history.Get && answer.Outcome == history.OK {
		var isValid bool
		if operation.WriteID, isValid = g.dataset.IdentifyValue(answer.Value); !isValid {
			operation.Outcome = history.Corrupt
		}
	}
}
