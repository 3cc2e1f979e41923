package report

import (
	"maps"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// deadlineTally accumulates one class of operation in one interval.
type deadlineTally struct {
	latencyTally
	countByFloorMs map[float64]int
}

func (t *deadlineTally) allocateIfEmpty(significantDigits int) {
	if t.answers == nil {
		t.answers, t.countByFloorMs = hdrhistogram.New(16, time.Hour.Microseconds(), significantDigits), map[float64]int{}
	}
}

func (t *deadlineTally) addTiming(timing history.Timing, floorMs float64, significantDigits int) {
	t.allocateIfEmpty(significantDigits)
	latency := timing.EndTime - timing.IntendedTime
	t.Count++
	t.countByFloorMs[floorMs]++
	if timing.Outcome == history.Answered {
		recordDuration(t.answers, latency)
	} else {
		t.ErrorCount++
	}
	if timing.Outcome != history.Answered || latency > lateThreshold {
		t.LateCount++
	}
}

func (t *deadlineTally) addTally(other *deadlineTally) {
	if other.Count == 0 {
		return
	}
	t.allocateIfEmpty(int(other.answers.SignificantFigures()))
	t.answers.Merge(other.answers)
	t.Count += other.Count
	t.ErrorCount += other.ErrorCount
	t.LateCount += other.LateCount
	for floorMs, count := range other.countByFloorMs {
		t.countByFloorMs[floorMs] += count
	}
}

func (t *deadlineTally) buildClassLatency() ClassLatency {
	built, remainingCount := ClassLatency{Latency: t.buildLatency()}, getRank(t.Count, 500)
	built.P90Ms = t.findLatencyMs(getRank(t.Count, 900))
	for _, floorMs := range slices.Sorted(maps.Keys(t.countByFloorMs)) {
		if remainingCount > 0 {
			built.FloorMs = floorMs
		}
		remainingCount -= t.countByFloorMs[floorMs]
	}
	return built
}

type deadlineTallies [history.ClassCount]deadlineTally

// timeliness is how an operation relates to its deadline.
type timeliness int

const (
	onTime timeliness = iota
	// lateByGeneratorLag would have been on time if the generator had sent the operation at its intended time.
	lateByGeneratorLag
	answeredLate
	unanswered
	timelinessCount
)

// timelinessCounts is indexed by timeliness.
type timelinessCounts [timelinessCount]int

func (c timelinessCounts) countLate() int {
	return c[lateByGeneratorLag] + c[answeredLate] + c[unanswered]
}

type shareCounts [history.ClassCount]timelinessCounts

// intervalTally accumulates the operations that were intended from start until end.
type intervalTally struct {
	start, end time.Duration
	// shares is indexed by company. So is latencies, unless it has one element for all.
	shares       []shareCounts
	latencies    []deadlineTallies
	refusalCount int
	// lateCountsBySecond is indexed by class, and filled only for a phase.
	lateCountsBySecond [history.ClassCount]map[int]int
}

func (t *intervalTally) addTiming(timing history.Timing, floorMs float64, verdict timeliness) {
	t.shares[timing.Company][timing.Class][verdict]++
	if timing.Outcome == history.Refused {
		t.refusalCount++
	}
	if len(t.latencies) == 1 {
		t.latencies[0][timing.Class].addTiming(timing, floorMs, 2)
	} else {
		t.latencies[timing.Company][timing.Class].addTiming(timing, floorMs, 3)
	}
}

// activity is what happened to the operations of one class in one millisecond.
type activity struct {
	outstandingChange int32
	hasAnswer         bool
}

// deadlineChange replaces the deadline of the writes that were intended in an interval.
type deadlineChange struct{ startMs, endMs, writeMs float64 }

// Traffic is what an emulated network carried in one second.
type Traffic struct {
	// EgressBytes holds what each company sent to the others.
	EgressBytes []int64
	PacketCount int64
}

// FleetTally builds the report of a fleet from timings in any order. Its memory does not grow with their number.
type FleetTally struct {
	definition      *workload.Workload
	deadlinesMs     [history.ClassCount]float64
	deadlineChanges []deadlineChange
	total           *intervalTally
	phases, seconds []*intervalTally
	// floorsMs is indexed by second and site, and traffic by second.
	floorsMs   [][][history.ClassCount]float64
	traffic    []Traffic
	activities [history.ClassCount][]activity
	lags       *hdrhistogram.Histogram
	lateness   latenessIndex
	machines   []machineUsage
}

// NewFleetTally takes the primary of each second, and its traffic if the network was emulated.
func NewFleetTally(definition *workload.Workload, faults []fault.Record, primaries []int, traffic []Traffic) *FleetTally {
	companyCount, duration, deadlines := definition.ReplicaCount, definition.GetDuration(), definition.GetDeadlinesMs()
	newInterval := func(start, end time.Duration, latencyCount int) *intervalTally {
		return &intervalTally{
			start: start, end: end, shares: make([]shareCounts, companyCount), latencies: make([]deadlineTallies, latencyCount),
		}
	}
	tally := &FleetTally{
		definition: definition, total: newInterval(0, duration, companyCount), traffic: traffic, lags: newHistogram(),
		deadlinesMs: [...]float64{deadlines.Read, deadlines.Write, deadlines.FirstSecret, deadlines.Watch},
	}
	var start time.Duration
	for _, phase := range definition.Phases {
		tally.phases = append(tally.phases, newInterval(start, start+phase.Duration.Duration, companyCount))
		start += phase.Duration.Duration
	}
	for second, primary := range primaries {
		start := time.Duration(second) * time.Second
		tally.seconds = append(tally.seconds, newInterval(start, min(start+time.Second, duration), 1))
		model := newFloorModel(definition, listDownReplicas(faults, convertToMs(start+time.Second/2)))
		floors := make([][history.ClassCount]float64, definition.GetSiteCount())
		for site := range floors {
			floors[site] = model.computeFloorsMs(site, definition.FindHomeSite(primary))
		}
		tally.floorsMs = append(tally.floorsMs, floors)
	}
	for _, record := range faults {
		if record.Action == workload.SiteLoss && record.EndMs != nil {
			writeMs := computeWriteDeadlineMs(definition, record.Targets)
			tally.deadlineChanges = append(tally.deadlineChanges, deadlineChange{record.AtMs, *record.EndMs, writeMs})
		}
	}
	return tally
}

func listDownReplicas(faults []fault.Record, timeMs float64) (replicas []int) {
	actions := []workload.Action{workload.SiteLoss, workload.Kill, workload.Wipe, workload.Pause, workload.Partition}
	for _, record := range faults {
		if slices.Contains(actions, record.Action) && record.EndMs != nil && record.AtMs <= timeMs && timeMs < *record.EndMs {
			replicas = append(replicas, record.Targets...)
		}
	}
	return replicas
}

func (t *FleetTally) isWithinDeadline(timing history.Timing) bool {
	deadlineMs, intendedMs := t.deadlinesMs[timing.Class], convertToMs(timing.IntendedTime)
	for _, change := range t.deadlineChanges {
		if timing.Class == history.WriteClass && change.startMs <= intendedMs && intendedMs < change.endMs {
			deadlineMs = max(deadlineMs, change.writeMs)
		}
	}
	return convertToMs(timing.EndTime-timing.IntendedTime) <= deadlineMs
}

func (t *FleetTally) classifyTiming(timing history.Timing) timeliness {
	withoutLag := timing
	withoutLag.EndTime -= max(0, timing.SendTime-timing.IntendedTime)
	switch {
	case timing.Outcome != history.Answered:
		return unanswered
	case t.isWithinDeadline(timing):
		return onTime
	case t.isWithinDeadline(withoutLag):
		return lateByGeneratorLag
	}
	return answeredLate
}

// AddDelivery counts a watched change, unless its watcher stopped before the deadline. start is that of the first phase.
func (t *FleetTally) AddDelivery(delivery checker.WatchDelivery, start time.Time) {
	timing := history.Timing{
		Origin: delivery.Origin, Class: history.WatchClass, IntendedTime: time.Duration(delivery.ReceiptNs - start.UnixNano()),
		EndTime: time.Duration(max(delivery.ReceiptNs, delivery.EndNs) - start.UnixNano()),
	}
	if !delivery.IsDelivered {
		timing.Outcome = history.Unanswered
	}
	if delivery.IsDelivered || !t.isWithinDeadline(timing) {
		t.AddTiming(timing)
	}
}

// AddTiming counts an operation, unless it is excluded or was intended outside the phases.
func (t *FleetTally) AddTiming(timing history.Timing) {
	second := int(timing.IntendedTime / time.Second)
	if timing.Outcome == history.Excluded || timing.IntendedTime < 0 || timing.IntendedTime >= t.total.end {
		return
	}
	verdict := t.classifyTiming(timing)
	isOnTime := verdict == onTime
	phase := slices.IndexFunc(t.phases, func(phase *intervalTally) bool { return timing.IntendedTime < phase.end })
	for _, interval := range [...]*intervalTally{t.total, t.phases[phase], t.seconds[second]} {
		interval.addTiming(timing, t.floorsMs[second][timing.Site][timing.Class], verdict)
	}
	if !isOnTime {
		t.phases[phase].countLateOperation(timing.Class, second)
	}
	if timing.Class != history.WatchClass {
		recordDuration(t.lags, timing.SendTime-timing.IntendedTime)
	}
	if timing.Class <= history.WriteClass {
		t.lateness.addOutcome(int(timing.Class), timing.IntendedTime, timing.EndTime, !isOnTime, timing.Outcome == history.Answered)
	}
	activities, endMs := &t.activities[timing.Class], int(timing.EndTime.Milliseconds())
	if missingCount := endMs + 1 - len(*activities); missingCount > 0 {
		*activities = append(*activities, make([]activity, missingCount)...)
	}
	(*activities)[timing.IntendedTime.Milliseconds()].outstandingChange++
	(*activities)[endMs].outstandingChange--
	if timing.Outcome == history.Answered {
		(*activities)[endMs].hasAnswer = true
	}
}

// computeStallsMs returns, for each millisecond, the length of the stall that contains it.
func computeStallsMs(activities []activity) []int32 {
	stallsMs := make([]int32, len(activities))
	outstandingCount, stallStart := int32(0), 0
	for index, next := range activities {
		wasIdle := outstandingCount == 0
		outstandingCount += next.outstandingChange
		if !wasIdle && !next.hasAnswer && outstandingCount > 0 {
			continue
		}
		for stalled := stallStart; stalled < index && !wasIdle; stalled++ {
			stallsMs[stalled] = int32(index - stallStart)
		}
		stallStart = index
	}
	return stallsMs
}
