package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// maxVersionCount is the product's limit on the versions of a key.
const maxVersionCount = 1000

// RandomFaults draws faults from the seed, one at a time.
type RandomFaults struct {
	// MeanGap is the mean time from the end of one fault to the start of the next. Each gap is 0.5 to 1.5 times as long.
	MeanGap Duration `json:"mean_gap"`
	// Choices have no At. They are drawn without replacement, in rounds.
	Choices []Fault `json:"choices"`
}

// SetSeed replaces the seed, and the faults that were drawn from it.
func (w *Workload) SetSeed(seed uint64) {
	w.Seed = seed
	w.drawFaults()
}

// drawFaults leaves a gap after the last fault, in which the cluster recovers.
func (w *Workload) drawFaults() {
	if w.RandomFaults == nil {
		return
	}
	w.Faults = w.Faults[:len(w.Faults)-w.drawnFaultCount]
	w.drawnFaultCount = 0
	random, meanGap := rand.New(rand.NewPCG(w.Seed, 1<<32)), w.RandomFaults.MeanGap.Duration
	for offset := time.Duration(0); ; {
		for _, index := range random.Perm(len(w.RandomFaults.Choices)) {
			fault := w.RandomFaults.Choices[index]
			offset += meanGap/2 + time.Duration(random.Int64N(int64(meanGap)))
			if fault.At = (&Duration{offset}); fault.Duration != nil {
				offset += fault.Duration.Duration
			}
			if offset+meanGap/2 >= w.GetDuration() {
				return
			}
			w.Faults, w.drawnFaultCount = append(w.Faults, fault), w.drawnFaultCount+1
		}
	}
}

func (w *Workload) validateSoakFields() error {
	if w.IsSoak && slices.ContainsFunc(w.Phases, func(phase Phase) bool {
		return phase.Mix.List > 0 || phase.WatcherCount > 0 || phase.ReconnectFraction > 0
	}) {
		return errors.New("is_soak excludes mix.list, watcher_count and reconnect_fraction")
	}
	if err := checkRange("max_versions", w.MaxVersions, 0, maxVersionCount); err != nil || w.RandomFaults == nil {
		return err
	}
	for index, choice := range w.RandomFaults.Choices {
		if choice.At != nil {
			return fmt.Errorf("random_faults.choices[%d] takes no at", index)
		}
		choice.At = &Duration{}
		if err := choice.validate(w.ReplicaCount, w.GetDuration()); err != nil {
			return fmt.Errorf("random_faults.choices[%d]: %w", index, err)
		}
	}
	return getFirstError(
		checkRange("random_faults.mean_gap", w.RandomFaults.MeanGap.Duration, max(time.Second, w.GetDuration()/10_000), 24*time.Hour),
		checkRange("the length of random_faults.choices", len(w.RandomFaults.Choices), 1, 1000),
	)
}
