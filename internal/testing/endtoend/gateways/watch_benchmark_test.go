package gateways

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var skipsChanges = flag.Bool("idle-only", false, "end BenchmarkFleetWatches before its changes")

var watchesPerHost = flag.Int("watches", 100, "number of watches of each host in BenchmarkFleetWatches")

// BenchmarkFleetWatches measures what idle watches cost, and the time from the receipt of a change until each host
// has its value. The times are the medians over the changes.
func BenchmarkFleetWatches(b *testing.B) {
	f := startFleet(b)
	f.prepareHosts(actionLogIn, 0)
	f.measureIdleCores("unwatched-cores")
	f.prepareHosts(actionWatch, *watchesPerHost)
	f.measureIdleCores("watched-cores")
	if *skipsChanges {
		return
	}
	f.measureChanges("Watch")
	f.prepareHosts(actionWatchSecret, 0)
	f.measureChanges("WatchSecret")
}

func (f *fleet) measureIdleCores(unit string) {
	const duration = 10 * time.Second
	time.Sleep(5 * time.Second) // The first check of a host authorizes its watches.
	initialSeconds := f.sampleCPUSeconds()
	time.Sleep(duration)
	f.reportCPUTime(initialSeconds, 1/duration.Seconds(), unit)
}

// measureChanges leaves fleetKey with its initial value.
func (f *fleet) measureChanges(method string) {
	const changeCount = 7
	b := f.b
	writer, changeSeconds := f.OpenSession(0), map[string]float64{}
	var medianDelays, lastDelays []time.Duration
	for index := range changeCount {
		value := fmt.Sprintf("%0620d", index)
		if index == changeCount-1 {
			value = fleetKey
		}
		f.startStep(fleetStep{Action: actionAwaitChange, Concurrency: hostsPerProcess, Key: fleetKey, ExpectedValue: value})
		time.Sleep(2 * time.Second)
		initialSeconds := f.sampleCPUSeconds()
		_, err := writer.Put(b.Context(), fleetKey, []byte(value))
		require.NoError(b, err)
		receiptTime, endTimes := time.Now(), f.waitForStep()
		require.Equal(b, *fleetHostCount, len(endTimes))
		medianDelays = append(medianDelays, endTimes[len(endTimes)/2].Sub(receiptTime))
		lastDelays = append(lastDelays, endTimes[len(endTimes)-1].Sub(receiptTime))
		for role, seconds := range f.sampleCPUSeconds() {
			changeSeconds[role] += seconds - initialSeconds[role]
		}
	}
	b.Logf("%s: delays of the last host: %v", method, lastDelays)
	slices.Sort(medianDelays)
	slices.Sort(lastDelays)
	b.ReportMetric(medianDelays[changeCount/2].Seconds()*1e3, method+"-median-ms")
	b.ReportMetric(lastDelays[changeCount/2].Seconds()*1e3, method+"-last-ms")
	for role, seconds := range changeSeconds {
		b.ReportMetric(seconds*1e6/changeCount/float64(*fleetHostCount), method+"-"+role+"-µs/host")
	}
}
