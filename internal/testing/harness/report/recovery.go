package report

import (
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
)

const (
	latenessBucketDuration = 10 * time.Millisecond
	// Service has recovered once at most maxLatePercent of each class is late for recoveredDuration.
	recoveredDuration = time.Second
	maxLatePercent    = 1
)

// latenessBucket covers the requests intended during latenessBucketDuration. The counts are of reads and of writes.
type latenessBucket struct {
	counts, lateCounts [2]int
	lastLateAnswer     time.Duration
}

type latenessIndex []latenessBucket

func (l *latenessIndex) addRequest(request *generator.Request) {
	l.addOutcome(getClassIndex(request), request.IntendedTime, request.EndTime, isLate(request), request.IsAnswered)
}

func (l *latenessIndex) addOutcome(class int, intendedTime, endTime time.Duration, isLate, isAnswered bool) {
	index := int(intendedTime / latenessBucketDuration)
	for len(*l) <= index {
		*l = append(*l, latenessBucket{})
	}
	bucket := &(*l)[index]
	bucket.counts[class]++
	if isLate {
		bucket.lateCounts[class]++
		if isAnswered {
			bucket.lastLateAnswer = max(bucket.lastLateAnswer, endTime)
		}
	}
}

func (l latenessIndex) isOnTime() bool {
	for class := range 2 {
		count, lateCount := 0, 0
		for index := range l {
			count, lateCount = count+l[index].counts[class], lateCount+l[index].lateCounts[class]
		}
		if 100*lateCount > maxLatePercent*count {
			return false
		}
	}
	return true
}

// findRecoveryMs returns the time from eventMs until service has recovered and the requests that were
// late in between have their answers, or nil if that is not within the phases.
func (l latenessIndex) findRecoveryMs(eventMs float64) *float64 {
	event := time.Duration(math.Round(eventMs * float64(time.Millisecond)))
	recovery, windowLength := event, int(recoveredDuration/latenessBucketDuration)
	for index := int(event / latenessBucketDuration); index+windowLength <= len(l); index++ {
		if l[index : index+windowLength].isOnTime() {
			return new(convertToMs(recovery - event))
		}
		recovery = max(recovery, l[index].lastLateAnswer, time.Duration(index+1)*latenessBucketDuration)
	}
	return nil
}
