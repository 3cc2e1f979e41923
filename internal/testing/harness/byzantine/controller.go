// Package byzantine makes replicas and clients misbehave on a real cluster. A Byzantine replica is
// the product's replica with a wrapper around its node, which changes what the node sends while a
// mode is on. Nothing here is linked into heptad.
package byzantine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Outcome is what a mode did while it was on.
type Outcome struct {
	// EffectCount is the number of messages, requests and replies that were dropped, forged or held.
	EffectCount int `json:"effect_count"`
	// Details splits EffectCount by kind, and adds measurements.
	Details map[string]int `json:"details"`
}

// activation is one period in which a mode is on. Its methods are safe for concurrent use.
type activation struct {
	mode string

	mutex   sync.Mutex
	outcome Outcome
}

func newActivation(mode string) *activation {
	return &activation{mode: mode, outcome: Outcome{Details: map[string]int{}}}
}

func (a *activation) countEffects(kind string, count int) {
	if count == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outcome.EffectCount += count
	a.outcome.Details[kind] += count
}

// countReply counts a replica's reply by the name of its protobuf enum value.
func (a *activation) countReply(name string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outcome.Details[strings.ToLower(name)]++
}

func (a *activation) recordMaximum(name string, value int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outcome.Details[name] = max(a.outcome.Details[name], value)
}

func (a *activation) getOutcome() Outcome {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return Outcome{EffectCount: a.outcome.EffectCount, Details: maps.Clone(a.outcome.Details)}
}

// Controller switches the mode of one replica. It is safe for concurrent use, and its zero value
// leaves the replica correct.
type Controller struct {
	current atomic.Pointer[replicaActivation]
}

// replicaActivation adds what the modes of a replica remember.
type replicaActivation struct {
	*activation
	// startSequence is the replica's executed sequence number at the first use of the activation.
	startSequence atomic.Uint64
	staleAnswers  answerCache
	// variantReceivers have been sent a conflicting proposal. Only the node loop uses it.
	variantReceivers map[viewMember]bool
}

// SetMode switches to one of workload.ByzantineModes, or to correct behavior if mode is empty. It
// returns the outcome of the previous mode.
func (c *Controller) SetMode(mode string) (Outcome, error) {
	var next *replicaActivation
	if mode != "" {
		if !slices.Contains(workload.ByzantineModes, mode) {
			return Outcome{}, fmt.Errorf("mode is %q, expected one of %q", mode, workload.ByzantineModes)
		}
		next = &replicaActivation{activation: newActivation(mode), variantReceivers: map[viewMember]bool{}}
	}
	if previous := c.current.Swap(next); previous != nil {
		return previous.getOutcome(), nil
	}
	return Outcome{}, nil
}
