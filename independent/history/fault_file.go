package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// KindUnreachable, in a fault file, is an interval during which the replica of Target was certainly
// stopped, or cut off from the clients and from a quorum.
const KindUnreachable = "unreachable"

// maxFaultCount is f for the recorder's seven members.
const maxFaultCount = 2

// externalFault is one JSON value of a fault file. Its fields are those of Event, in wall-clock time.
type externalFault struct {
	Kind, Target, Error string
	Start, End          time.Time
	Names               []string
	Count               int
}

// AddFaultFile appends the faults that were applied from outside the recorder, and the outages that follow
// from them. By clockError at both ends, it shortens each interval without a quorum and extends each Byzantine one.
func (h *History) AddFaultFile(path string, clockError time.Duration) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var faults []Event
	for decoder := json.NewDecoder(file); decoder.More(); {
		var fault externalFault
		if err := decoder.Decode(&fault); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		event := Event{
			Kind: fault.Kind, Target: fault.Target, Error: fault.Error, Names: fault.Names, Count: fault.Count,
			Outcome: OutcomeOK, Start: fault.Start.Sub(h.StartTime), End: fault.End.Sub(h.StartTime),
		}
		if fault.Error != "" {
			event.Outcome = OutcomeFailed
		}
		switch fault.Kind {
		case KindUnreachable, KindSplit:
			event.Start, event.End = event.Start+clockError, event.End-clockError
		case KindByzantine:
			event.Start, event.End = event.Start-clockError, event.End+clockError
		case KindFault, KindScan, KindEquivocation:
		default:
			return fmt.Errorf("%s: unknown Kind %q", path, fault.Kind)
		}
		faults = append(faults, event)
	}
	faults = append(faults, findOutages(faults)...)
	slices.SortFunc(faults, func(a, b Event) int { return cmp.Compare(a.End, b.End) })
	h.Events = append(h.Events, faults...)
	return nil
}

// findOutages returns the intervals during which more than f distinct members were unreachable.
func findOutages(faults []Event) (outages []Event) {
	var times []time.Duration
	for _, fault := range faults {
		times = append(times, fault.Start, fault.End)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for index := 1; index < len(times); index++ {
		start, end, members := times[index-1], times[index], map[string]bool{}
		for _, fault := range faults {
			if fault.Kind == KindUnreachable && fault.Start <= start && end <= fault.End {
				members[fault.Target] = true
			}
		}
		if len(members) <= maxFaultCount {
			continue
		}
		if len(outages) == 0 || outages[len(outages)-1].End != start {
			outages = append(outages, Event{Kind: KindOutage, Outcome: OutcomeOK, Start: start})
		}
		last := &outages[len(outages)-1]
		last.End, last.Count = end, max(last.Count, len(members))
	}
	return outages
}
