package recorder

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/independent/history"
)

// recordAccusations records each increase in a host's count of a member's false answers, until ctx ends.
func (r *recorder) recordAccusations(ctx context.Context) {
	counts := map[[2]string]uint64{}
	for start := r.getTime(); sleepUnlessDone(ctx, statusInterval); {
		sampleTime := r.getTime()
		for index, host := range r.hosts {
			for _, member := range host.GetMemberCounters() {
				key, count := [2]string{fmt.Sprint("host", index), member.Name}, member.OutvotedCount+member.ForgedCount
				if count > counts[key] {
					r.record(&history.Event{
						Kind: history.KindAccusation, Actor: key[0], Target: member.Name, Start: start, Count: int(count - counts[key]),
						Names: []string{fmt.Sprintf("%+v", member)},
					}, nil, nil)
				}
				counts[key] = count
			}
		}
		start = sampleTime
	}
}

// checkMembers has one host after another compare all members' answers, until ctx ends.
func (r *recorder) checkMembers(ctx context.Context) {
	for round := 0; sleepUnlessDone(ctx, statusInterval); round++ {
		requestContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		_ = r.actors[round%r.WorkerCount].session.CheckMembers(requestContext) // Only the counters matter.
		cancel()
	}
}
