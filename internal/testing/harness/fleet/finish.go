package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

const (
	readBackWorkerCount = 512
	// drainTimeout is how long after the read-back a watcher may take to receive its key's last change.
	drainTimeout = time.Minute
)

// finishRun waits until no process writes any more, reads back the keys, and drains the watchers.
func (p *process) finishRun(ctx context.Context, sampleSize int) (reply Reply, err error) {
	if err := p.load.Wait(); err != nil {
		return Reply{}, err
	}
	p.requests.Wait()
	processCount := len(p.plan.Shares)
	if HasStandbys(p.plan.Workload) {
		processCount *= 2
	}
	var watchers []*watcher
	for _, running := range p.listHosts() {
		watchers = append(watchers, running.listWatchers()...)
	}
	var finalPositions map[uint32]history.Position
	err = p.passBarrier(ctx, "finished", processCount)
	if err == nil {
		finalPositions, err = p.readBackKeys(ctx, p.selectReadBackKeys(watchers, sampleSize, &reply))
	}
	stopCause := errDrained
	if err != nil {
		reply.Violations.Add(checker.IncompleteCheck, "%v", err)
		stopCause = nil
	}
	reply.UnstartedWatcherCount = drainWatchers(ctx, watchers, finalPositions)
	for _, running := range p.listHosts() {
		running.stopWatchers(stopCause)
	}
	reply.ErrorCounts = p.recorder.errorCounts
	reply.Receipts = p.recorder.receipts[:min(p.recorder.receiptCount, receiptSampleSize)]
	return reply, nil
}

// selectReadBackKeys returns the keys that this process tried to write or watches, and its part of a sample of
// the others. It sets their counts in reply.
func (p *process) selectReadBackKeys(watchers []*watcher, sampleSize int, reply *Reply) (keys []uint32) {
	random := rand.New(rand.NewPCG(^p.plan.Seed, uint64(p.ShareIndex)))
	companyKeyCount := float64(p.plan.KeyCount) * p.plan.GetCompanyShares()[p.share.Company]
	sampleFraction := float64(sampleSize) * p.share.LoadFraction / companyKeyCount
	for key := range p.isWritten {
		isOwn := !p.IsStandby && key < p.plan.KeyCount && p.plan.namespaceOwners[key%*p.plan.NamespaceCount] == p.share.Company
		switch {
		case p.isWritten[key].Load():
			reply.WrittenKeyCount++
		case isOwn && random.Float64() < sampleFraction:
			reply.SampledKeyCount++
		default:
			continue
		}
		keys = append(keys, uint32(key))
	}
	for _, next := range watchers {
		keys = append(keys, next.key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// readBackKeys returns the position of each key's last put. The reads enter the history, where a lost write makes
// them stale.
func (p *process) readBackKeys(ctx context.Context, keys []uint32) (map[uint32]history.Position, error) {
	positions := make([]history.Position, len(keys))
	err := p.log.RunTasks(ctx, "read back keys", len(keys), readBackWorkerCount, func(ctx context.Context, _, index int) error {
		return retryStep(ctx, func(ctx context.Context) error {
			read, err := p.readKey(ctx, p.loader, keys[index])
			positions[index] = read.Position
			return err
		})
	})
	positionByKey := map[uint32]history.Position{}
	for index, key := range keys {
		positionByKey[key] = positions[index]
	}
	return positionByKey, err
}

// drainWatchers waits until each watcher has reached its key's final position, or for drainTimeout. It returns the
// number of watchers that have not started by then.
func drainWatchers(ctx context.Context, watchers []*watcher, finalPositions map[uint32]history.Position) int {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for len(watchers) > 0 && SleepUntil(ctx, time.Now().Add(retryInterval)) {
		watchers = slices.DeleteFunc(watchers, func(next *watcher) bool {
			position := next.position.Load()
			return position != nil && position.Compare(finalPositions[next.key]) >= 0
		})
	}
	return len(slices.DeleteFunc(watchers, func(next *watcher) bool { return next.position.Load() != nil }))
}
