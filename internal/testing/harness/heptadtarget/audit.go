package heptadtarget

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/wire"
)

// receiptsPerSoakWorker leaves the other cores to the requests, which continue during a soak's audits.
// An audit that falls behind gets more workers.
const receiptsPerSoakWorker = 40_000

const overloadRetryInterval = 20 * time.Millisecond

// readEpoch returns the verified record of an epoch, or of the current one if number is nil.
func (s *system) readEpoch(ctx context.Context, number *uint64) (*membership.Epoch, error) {
	query := &wire.Query{Kind: &wire.Query_Epoch{Epoch: &wire.EpochQuery{Number: number}}}
	answer, err := s.auditor.Read(ctx, query)
	for errors.Is(err, hostapi.ErrOverloaded) && ctx.Err() == nil { // The run's own load must not fail its check.
		time.Sleep(overloadRetryInterval)
		answer, err = s.auditor.Read(ctx, query)
	}
	if err != nil {
		return nil, fmt.Errorf("read an epoch record: %w", err)
	}
	if code := answer.Result.GetCode(); code != wire.Code_CODE_OK {
		return nil, fmt.Errorf("read an epoch record: code=%v", code)
	}
	members, err := answer.Epoch.DecodeIncludedList(answer.Result.GetEpoch().GetMemberList())
	if err != nil {
		return nil, err
	}
	return membership.DecodeEpoch(answer.Result.GetEpoch().GetEpoch(), s.cluster.Genesis.ClusterID, members)
}

func (s *system) AuditReceipts(ctx context.Context) (int, checker.Violations, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	// The writes come first, so that the epochs cover them.
	s.mutex.Lock()
	chunks, revocations := s.savedWrites, slices.Clone(s.revocations)
	s.savedWrites = nil
	s.mutex.Unlock()
	current, err := s.readEpoch(ctx, nil)
	if err != nil {
		return 0, nil, err
	}
	for number := uint64(len(s.auditedEpochs)); number <= current.Number; number++ {
		epoch, err := s.readEpoch(ctx, &number)
		if err != nil {
			return 0, nil, err
		}
		s.auditedEpochs = append(s.auditedEpochs, epoch)
	}
	writes := slices.Concat(chunks...)
	workerCount := 1 + len(writes)/receiptsPerSoakWorker
	if !s.Workload.IsSoak {
		s.Log.Printf("verify %d receipts against %d epochs", len(writes), len(s.auditedEpochs))
		workerCount = runtime.GOMAXPROCS(0)
	}
	return len(writes), checker.CheckReceipts(s.cluster.Genesis, s.auditedEpochs, revocations, writes, workerCount), nil
}
