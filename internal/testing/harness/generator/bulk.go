package generator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
)

const (
	maxLoadBatchKeys  = 256
	maxLoadBatchBytes = 1 << 20
	loadWorkerCount   = 32
	readWorkerCount   = 256
	// bulkSessionCount is small so that the frames of concurrent requests coalesce.
	bulkSessionCount = 14
	bulkTimeout      = 90 * time.Second
)

// getBulkSession spreads workers over hosts and companies.
func (g *Generator) getBulkSession(worker int) int {
	return worker % bulkSessionCount * g.definition.SessionCount / bulkSessionCount
}

func (g *Generator) sendBulkRequest(ctx context.Context, worker int, operations []history.Operation) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	return retryRefusals(ctx, func() error { return g.sendRequest(ctx, g.getBulkSession(worker), operations) })
}

// VersionLimiter is a Target that supports max_versions.
type VersionLimiter interface {
	// LimitVersions makes each of keys retain versionCount versions. It changes no value and no version number.
	LimitVersions(ctx context.Context, session int, keys []string, versionCount int) error
}

func (g *Generator) limitVersions(ctx context.Context, worker int, operations []history.Operation) error {
	if g.definition.MaxVersions == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	var keys []string
	for _, operation := range operations {
		keys = append(keys, g.dataset.BuildKey(operation.Key))
	}
	return g.target.(VersionLimiter).LimitVersions(ctx, g.getBulkSession(worker), keys, g.definition.MaxVersions)
}

// LoadKeys writes this machine's part of the keys, in transactions that each stay within one
// namespace. The machineCount machines together write every key once.
func (g *Generator) LoadKeys(ctx context.Context, log *progress.Log, machineCount int) error {
	type span struct{ start, end int }
	var batches []span
	g.operations = slices.Grow(g.operations, g.definition.KeyCount)
	namespaceCount := len(g.dataset.Namespaces)
	batchCount := 0
	for base := 0; base < g.definition.KeyCount; base += maxLoadBatchKeys * namespaceCount {
		end := min(base+maxLoadBatchKeys*namespaceCount, g.definition.KeyCount)
		for first := base; first < min(base+namespaceCount, end); first++ {
			if batchCount++; batchCount%machineCount != int(g.machine)%machineCount {
				continue
			}
			var keys []uint32
			byteCount := 0
			for key := first; key < end; key += namespaceCount {
				keys = append(keys, uint32(key))
				size, _ := g.dataset.startValue(g.getNextWriteID(len(keys)-1) * writeIDMultiplier)
				nextSize, _ := g.dataset.startValue(g.getNextWriteID(len(keys)) * writeIDMultiplier)
				byteCount += size + g.definition.KeyLength.Max
				if key+namespaceCount >= end || byteCount+nextSize+g.definition.KeyLength.Max > maxLoadBatchBytes {
					batches = append(batches, span{len(g.operations), len(g.operations) + len(keys)})
					g.addRequest(history.Put, keys...)
					keys, byteCount = keys[:0], 0
				}
			}
		}
	}
	title := fmt.Sprintf("load %d keys in transactions", len(g.operations))
	return log.RunTasks(ctx, title, len(batches), (loadWorkerCount+machineCount-1)/machineCount, func(ctx context.Context, worker, index int) error {
		operations := g.operations[batches[index].start:batches[index].end]
		if err := g.limitVersions(ctx, worker, operations); err != nil {
			return err
		}
		return g.sendBulkRequest(ctx, worker, operations)
	})
}

// ReadBack reads every key that a scheduled request wrote or tried to write, and a random sample of at
// most sampleSize other keys. The reads enter the history, where a lost write makes them stale.
func (g *Generator) ReadBack(ctx context.Context, log *progress.Log, sampleSize int) (writtenCount, sampledCount int, err error) {
	isWritten := g.isWritten
	first := len(g.operations)
	for _, key := range rand.New(rand.NewPCG(^g.definition.Seed, uint64(g.machine))).Perm(len(isWritten)) {
		switch {
		case isWritten[key]:
			writtenCount++
		case sampledCount < sampleSize:
			sampledCount++
		default:
			continue
		}
		g.addRequest(history.Get, uint32(key))
	}
	reads := g.operations[first:]
	err = log.RunTasks(ctx, "read back keys", len(reads), readWorkerCount, func(ctx context.Context, worker, index int) error {
		return g.sendBulkRequest(ctx, worker, reads[index:index+1])
	})
	return writtenCount, sampledCount, err
}
