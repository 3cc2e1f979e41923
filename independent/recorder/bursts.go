package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/independent/history"
)

const (
	burstSessionCount = 6
	burstCallCount    = 32
	burstInterval     = 150 * time.Millisecond
	hotKey            = namespace + "/hot"
)

// buildPut returns a value that no other request has, and the step that puts it into a key of its own.
func (r *recorder) buildPut(markerCount int) ([]byte, history.Step) {
	requestID := fmt.Sprint(r.requestCount.Add(1))
	value := []byte(strings.Repeat(plaintextMarker, markerCount) + requestID)
	return value, history.Step{Key: oncePrefix + requestID, Value: computeValueDigest(value)}
}

// runBursts makes frames form: senders, which share a host, start their calls together. During a removal of
// access, bursts overlap.
func (r *recorder) runBursts(ctx context.Context, senders []*actor, random *rand.Rand) {
	const maxCallCount, overlapInterval = 4 * burstCallCount, 10 * time.Millisecond
	var calls sync.WaitGroup
	defer calls.Wait()
	var callCount atomic.Int32
	for lastTime := time.Now(); sleepUnlessDone(ctx, overlapInterval); {
		if callCount.Load() >= maxCallCount || r.removalCount.Load() == 0 && time.Since(lastTime) < burstInterval {
			continue
		}
		lastTime = time.Now()
		for index := range burstCallCount {
			callRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			callCount.Add(1)
			calls.Go(func() {
				defer callCount.Add(-1)
				r.sendBurstRequest(context.WithoutCancel(ctx), senders[index%len(senders)], callRandom)
			})
		}
	}
}

// sendBurstRequest avoids the groups, where so many concurrent calls would make the search too long.
func (r *recorder) sendBurstRequest(ctx context.Context, sender *actor, random *rand.Rand) {
	timeout := requestTimeout
	if random.IntN(10) == 0 { // Ends the context while the request waits for a frame, or is in one.
		timeout = time.Duration(random.Int64N(int64(50 * time.Millisecond)))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	value, put := r.buildPut(3)
	switch choice := random.IntN(100); {
	case choice < 50:
		r.readKeys(ctx, sender, "", []string{hotKey})
	case choice < 70:
		r.writeKeys(ctx, sender, "", value, put)
	case choice < 75: // A conflict must not affect the other writes of its frame.
		put.ExpectedVersion = new(uint64(1))
		r.writeKeys(ctx, sender, "", value, put)
	case choice < 90:
		put.Key = hotKey
		r.writeKeys(ctx, sender, "", value, put)
	default:
		r.writeKeys(ctx, sender, "", value, buildSnapshotSteps(put.Value, random)...)
	}
}

// sendDeletes has senders alternate in a steady stream of deletes, which their revocation then divides. A put
// would fail anyway, because a revocation makes the data key stale.
func (r *recorder) sendDeletes(ctx context.Context, senders ...*actor) {
	const callCount, keyStride = 200, snapshotKeyCount / 4
	var calls sync.WaitGroup
	for index := range callCount {
		var steps []history.Step
		for keyIndex := index; keyIndex < snapshotKeyCount; keyIndex += keyStride {
			steps = append(steps, history.Step{Key: fmt.Sprint(snapshotPrefix, keyIndex)})
		}
		calls.Go(func() { r.writeKeys(ctx, senders[index%len(senders)], "", nil, steps...) })
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
}

// overloadHosts sends puts at a rising rate, without waiting for results, until two hosts
// have each refused some. It returns the number of refusals.
func (r *recorder) overloadHosts(ctx context.Context) (int, error) {
	const minRefusalCount, maxCallCount, markerCount = 200, 40_000, 512
	var calls sync.WaitGroup
	var refusalCounts [2]atomic.Int64
	for host := range refusalCounts {
		calls.Go(func() {
			for sentCount, step := 0, 0; sentCount < maxCallCount && refusalCounts[host].Load() < minRefusalCount && sleepUnlessDone(ctx, 10*time.Millisecond); step++ {
				for range 10 + step {
					sender := r.burstSenders[host][sentCount%burstSessionCount]
					sentCount++
					calls.Go(func() {
						requestContext, cancel := context.WithTimeout(ctx, longRequestTimeout)
						defer cancel()
						value, put := r.buildPut(markerCount)
						if r.writeKeys(requestContext, sender, "", value, put).Outcome == history.OutcomeOverloaded {
							refusalCounts[host].Add(1)
						}
					})
				}
			}
		})
	}
	calls.Wait()
	return int(refusalCounts[0].Load() + refusalCounts[1].Load()), ctx.Err()
}

// findLastBlocks returns the sequence numbers of each revoked workload's last saved writes.
func (r *recorder) findLastBlocks(events []*history.Event) map[uint64]bool {
	const writeCount = 20
	isLastBlock, counts := map[uint64]bool{}, map[string]int{}
	for _, event := range slices.Backward(events) {
		isRevoked := slices.ContainsFunc(r.revokedWorkloads, func(revoked *actor) bool { return revoked.name == event.Actor })
		if isRevoked && event.Kind == history.KindWrite && event.Outcome == history.OutcomeOK && counts[event.Actor] < writeCount {
			counts[event.Actor]++
			isLastBlock[event.Position.Sequence] = true
		}
	}
	return isLastBlock
}
