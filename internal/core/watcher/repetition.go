package watcher

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// repetitionGrowthFactor lets a hundred failed watches recover in five round trips.
const repetitionGrowthFactor = 4

// repetitionState limits the reads of values whose last read had no quorum (H4). In an overload nearly every watch
// fails once, and each would then be read once per ReadTimeout, however rarely it changes.
type repetitionState struct {
	// waiting is ordered by the time of the failure.
	waiting []*Watch
	// request is the one that is open, or nil.
	request *Request
	// answeredCount is the number of reads of the previous request if all had a quorum, and otherwise zero.
	answeredCount int
}

func (s *Set) startRepetition() {
	repetitions := &s.reads.repetitions
	if repetitions.request != nil {
		return
	}
	if len(repetitions.waiting) == 0 {
		repetitions.answeredCount = 0
		return
	}
	request := &Request{}
	maxReadCount := min(max(1, repetitionGrowthFactor*repetitions.answeredCount), wire.MaxFrameLength)
	repetitions.waiting = s.addValueReads(request, repetitions.waiting, maxReadCount)
	if s.sendRequest(request) {
		repetitions.request = request
	}
}

// endRepetition follows the results of the open request. The waiting owners share its failure, as if they had read.
func (s *Set) endRepetition() {
	repetitions := &s.reads.repetitions
	reads := repetitions.request.Reads
	repetitions.request, repetitions.answeredCount = nil, len(reads)
	failedIndex := slices.IndexFunc(reads, (*Read).lacksQuorum)
	if failedIndex < 0 {
		return
	}
	repetitions.answeredCount = 0
	s.startRepetition() // An owner that gets an error stops waiting, so the next watch would lose its turn.
	failure := &Value{Outcome: Outcome{Err: reads[failedIndex].Err}}
	for _, watch := range repetitions.waiting {
		if s.needsValueRead(watch) {
			s.endWait(watch, failure)
		}
	}
}
