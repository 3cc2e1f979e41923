package report

import (
	"fmt"
	"io"
)

// Watches summarizes deliveries, from the sending of a write to its arrival at each watcher. Latencies
// are rounded up to a millisecond.
type Watches struct {
	WatcherCount  int `json:"watcher_count"`
	DeliveryCount int `json:"delivery_count"`
	P50Ms         int `json:"p50_ms"`
	P99Ms         int `json:"p99_ms"`
	P999Ms        int `json:"p999_ms"`
}

// SummarizeWatches takes the number of deliveries in each millisecond of latency.
func SummarizeWatches(watcherCount int, histogram []int) Watches {
	summary := Watches{WatcherCount: watcherCount}
	for _, count := range histogram {
		summary.DeliveryCount += count
	}
	for permille, percentileMs := range map[int]*int{500: &summary.P50Ms, 990: &summary.P99Ms, 999: &summary.P999Ms} {
		for remainingCount := (summary.DeliveryCount*permille + 999) / 1000; remainingCount > 0; *percentileMs++ {
			remainingCount -= histogram[*percentileMs]
		}
	}
	return summary
}

// WriteSummary writes one line, or nothing if there was no watcher.
func (w Watches) WriteSummary(output io.Writer) {
	if w.WatcherCount > 0 {
		fmt.Fprintf(output, "%d watchers received %d changes: p50 %d ms, p99 %d ms, p99.9 %d ms\n", w.WatcherCount, w.DeliveryCount, w.P50Ms, w.P99Ms, w.P999Ms)
	}
}
