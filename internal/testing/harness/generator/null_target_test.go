package generator

import (
	"context"
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
)

// nullTarget answers at once, with a value that the generator verifies.
type nullTarget struct{ value []byte }

func (n *nullTarget) Get(context.Context, int, string) (Answer, error) {
	return Answer{Outcome: history.OK, Value: n.value}, nil
}

func (*nullTarget) Write(context.Context, int, []Write) (Answer, error) {
	return Answer{Outcome: history.OK}, nil
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNullTarget reports the generator's own lag and CPU time. Run it with -benchtime 1x.
func BenchmarkNullTarget(b *testing.B) {
	for _, rate := range []int{33_000, 400_000, 1_000_000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			var lags []time.Duration
			var cpuTime time.Duration
			for b.Loop() {
				target := &nullTarget{}
				generator := buildGenerator(b, target, fmt.Sprintf(`{"name": "mixed", "duration": "1s", "rate": %d, "mix": {"get": 10, "put": 1},
					"read_keys": {"distribution": "uniform"}, "write_keys": {"distribution": "uniform"}}`, rate))
				for writeID := uint64(0); len(target.value) != 1024; writeID++ {
					target.value = generator.dataset.BuildValue(writeID)
				}
				requests := generator.BuildSchedule()
				runtimeconfig.Reserve(256 << 20)
				startCPUTime := readCPUTime(b)
				require.NoError(b, generator.RunSchedule(b.Context(), progress.NewLog(io.Discard), requests, time.Now()))
				cpuTime += readCPUTime(b) - startCPUTime
				for _, request := range requests {
					lags = append(lags, request.SendTime-request.IntendedTime)
				}
			}
			slices.Sort(lags)
			b.ReportMetric(cpuTime.Seconds()*1e6/float64(len(lags)), "cpu-µs/request")
			b.ReportMetric(lags[len(lags)/2].Seconds()*1e6, "lag-p50-µs")
			b.ReportMetric(lags[len(lags)*99/100].Seconds()*1e6, "lag-p99-µs")
		})
	}
}
