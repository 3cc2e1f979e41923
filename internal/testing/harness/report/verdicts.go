package report

import (
	"fmt"
	"strconv"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Verdict compares one measurement with a bound.
type Verdict struct {
	Measure string `json:"measure"`
	// Value is nil if the measurement is infinite or unknown, which meets no bound.
	Value *float64 `json:"value"`
	// Relation is AtLeast or AtMost.
	Relation string  `json:"relation"`
	Bound    float64 `json:"bound"`
	IsMet    bool    `json:"is_met"`
}

// The values of Verdict.Relation.
const (
	AtLeast = ">="
	AtMost  = "<="
)

func (v Verdict) String() string {
	result, value := "FAIL", "none"
	if v.IsMet {
		result = "PASS"
	}
	if v.Value != nil {
		value = strconv.FormatFloat(*v.Value, 'g', 6, 64)
	}
	return fmt.Sprintf("%s %s: %s, expected %s %.6g", result, v.Measure, value, v.Relation, v.Bound)
}

// Rewrite describes the workload's rewrite of every key.
type Rewrite struct {
	SavedKeyCount int     `json:"saved_key_count"`
	Seconds       float64 `json:"seconds"`
	// OnTimeShare covers the scheduled requests that were intended during the rewrite.
	OnTimeShare float64 `json:"on_time_share"`
}

// AddRewrite follows AddMeasurements.
func (r *Report) AddRewrite(rewrite generator.Rewrite) {
	count, lateCount := 0, 0
	for _, bucket := range r.lateness[:min(len(r.lateness), int(rewrite.Duration/latenessBucketDuration)+1)] {
		count, lateCount = count+bucket.counts[0]+bucket.counts[1], lateCount+bucket.lateCounts[0]+bucket.lateCounts[1]
	}
	r.Rewrite = &Rewrite{SavedKeyCount: rewrite.SavedKeyCount, Seconds: rewrite.Duration.Seconds(), OnTimeShare: float64(count-lateCount) / float64(max(1, count))}
}

// AddVerdict does nothing if bound is nil.
func (r *Report) AddVerdict(measure string, value *float64, relation string, bound *float64) {
	if bound != nil {
		isMet := value != nil && (relation == AtLeast && *value >= *bound || relation == AtMost && *value <= *bound)
		r.Verdicts = append(r.Verdicts, Verdict{Measure: measure, Value: value, Relation: relation, Bound: *bound, IsMet: isMet})
	}
}

// AddVerdicts evaluates the expectations of definition, after all measurements. hasCounters is false if
// the counters could not be read.
func (r *Report) AddVerdicts(definition *workload.Workload, hasCounters bool) {
	for index := range definition.Phases {
		r.addPhaseVerdicts(&r.Phases[index], definition.Phases[index].Expect, definition.Phases[0].Mix.GetReadShare())
		phase := &r.Phases[index]
		r.addFleetVerdicts(phase.Name+" ", phase.CompanyFigures, definition.Phases[index].Expect.FleetExpectations)
	}
	expect := definition.Expect
	r.addFleetVerdicts("", r.CompanyFigures, expect.FleetExpectations)
	var viewChangeCount *float64
	if hasCounters {
		viewChangeCount = new(float64(r.ViewChangeCount))
	}
	r.AddVerdict("view changes", viewChangeCount, AtLeast, expect.MinViewChangeCount)
	r.AddVerdict("view changes", viewChangeCount, AtMost, expect.MaxViewChangeCount)
	for index, scheduled := range definition.Faults {
		if scheduled.Action != workload.ClientFlood {
			continue
		}
		var revocationMs *float64
		if milliseconds, isRevoked := r.Faults[index].Details[fault.RevocationMsDetail]; isRevoked {
			revocationMs = new(float64(milliseconds))
		}
		r.AddVerdict("revocation ms", revocationMs, AtMost, expect.MaxRevocationMs)
	}
	if r.Rewrite != nil {
		r.AddVerdict("rewritten keys", new(float64(r.Rewrite.SavedKeyCount)), AtLeast, new(float64(definition.KeyCount)))
		r.AddVerdict("rewrite seconds", &r.Rewrite.Seconds, AtMost, expect.MaxRewriteSeconds)
		r.AddVerdict("on time during the rewrite", &r.Rewrite.OnTimeShare, AtLeast, expect.MinRewriteOnTimeShare)
	}
}

// addPhaseVerdicts takes the fraction of reads in the closed loops that measured the saturation.
func (r *Report) addPhaseVerdicts(phase *Phase, expect workload.PhaseExpectations, readShare float64) {
	for _, class := range []struct {
		name              string
		latency           Latency
		usefulRate, share float64
		maxP99Ms          *float64
	}{
		{" reads", phase.Read, phase.UsefulReadRate, readShare, expect.MaxReadP99Ms},
		{" writes", phase.Write, phase.UsefulWriteRate, 1 - readShare, expect.MaxWriteP99Ms},
	} {
		name, latency := phase.Name+class.name, class.latency
		if latency.Count == 0 {
			continue
		}
		if r.Capacity != nil && class.share > 0 {
			r.AddVerdict(name+" within 500 ms / saturation", new(class.usefulRate/(class.share*r.Capacity.SaturationRate)), AtLeast, expect.MinSaturationShare)
		}
		r.AddVerdict(name+" on time", new(1-float64(latency.LateCount)/float64(latency.Count)), AtLeast, expect.MinOnTimeShare)
		r.AddVerdict(name+" p99 ms", latency.P99Ms, AtMost, class.maxP99Ms)
	}
	r.AddVerdict(phase.Name+" errors", new(float64(phase.Read.ErrorCount+phase.Write.ErrorCount)), AtMost, expect.MaxErrorCount)
}
