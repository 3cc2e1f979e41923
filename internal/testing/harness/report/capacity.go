package report

import (
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

const (
	maxReadP99Ms  = 10
	maxWriteP99Ms = 25
)

// Capacity is the result of a capacity search, or of a workload's saturation, which has no steps.
type Capacity struct {
	// Best is the step with the highest rate within limits, or nil if every step exceeded them.
	Best  *CapacityStep  `json:"best"`
	Steps []CapacityStep `json:"steps"`
	// SaturationRate is the highest rate of answers in a closed loop, at any latency, and
	// SaturationOutstandingCount the number of outstanding requests that gave it.
	SaturationRate             float64 `json:"saturation_rate"`
	SaturationOutstandingCount int     `json:"saturation_outstanding_count"`
	SaturationCost             Cost    `json:"saturation_cost_per_operation"`
}

// AddSaturation takes the requests of a closed loop that was to last for duration, and the usage in that time.
func (c *Capacity) AddSaturation(outstandingCount int, requests []generator.Request, duration time.Duration, usage monitor.Interval) {
	answeredCount, lastAnswerTime := 0, time.Microsecond
	for _, request := range requests {
		if request.IsAnswered {
			lastAnswerTime = max(lastAnswerTime, request.EndTime)
			// A few late answers must not lengthen the interval, which would lower the rate.
			if request.EndTime <= duration {
				answeredCount++
			}
		}
	}
	if rate := float64(answeredCount) / min(lastAnswerTime, duration).Seconds(); rate > c.SaturationRate {
		c.SaturationRate, c.SaturationOutstandingCount, c.SaturationCost = rate, outstandingCount, computeCost(usage, duration, answeredCount)
	}
}

// CapacityStep is the measurement at one rate.
type CapacityStep struct {
	Rate float64 `json:"rate"`
	Classes
	ReplicaCPUCoresMax float64 `json:"replica_cpu_cores_max"`
	GeneratorLagP99Ms  float64 `json:"generator_lag_p99_ms"`
}

// IsWithinLimits reports whether no request failed, read p99 <= 10 ms and write p99 <= 25 ms.
func (c Classes) IsWithinLimits() bool {
	return c.Read.ErrorCount+c.Write.ErrorCount == 0 && *c.Read.P99Ms <= maxReadP99Ms && *c.Write.P99Ms <= maxWriteP99Ms
}

func (c *Capacity) writeSummary(output io.Writer) {
	if c == nil {
		return
	}
	for _, step := range c.Steps {
		fmt.Fprintf(output, "rate %.0f: within limits: %t; generator lag p99 %.2f ms\n", step.Rate, step.IsWithinLimits(), step.GeneratorLagP99Ms)
		step.Read.writeRow(output, "read")
		step.Write.writeRow(output, "write")
	}
	if c.SaturationRate > 0 {
		fmt.Fprintf(output, "saturation: %.0f op/s with %d outstanding\n  %v\n", c.SaturationRate, c.SaturationOutstandingCount, c.SaturationCost)
	}
	if len(c.Steps) == 0 {
		return
	}
	if c.Best == nil {
		fmt.Fprintln(output, "capacity: no rate was within limits")
	} else {
		fmt.Fprintf(output, "capacity: %.0f op/s\n", c.Best.Rate)
	}
}
