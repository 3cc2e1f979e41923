package heptadtarget

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/harness/checker"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// readEpoch returns the verified record of an epoch, or of the current one if number is nil.
func (s *system) readEpoch(ctx context.Context, number *uint64) (*membership.Epoch, error) {
	answer, err := s.auditor.Read(ctx, &wire.Query{Kind: &wire.Query_Epoch{Epoch: &wire.EpochQuery{Number: number}}})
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
	current, err := s.readEpoch(ctx, nil)
	if err != nil {
		return 0, nil, err
	}
	epochs := make([]*membership.Epoch, current.Number+1)
	for number := range current.Number + 1 {
		if epochs[number], err = s.readEpoch(ctx, &number); err != nil {
			return 0, nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writes := slices.Concat(s.savedWrites...)
	s.Log.Printf("verify %d receipts against %d epochs", len(writes), len(epochs))
	return len(writes), checker.CheckReceipts(s.cluster.Genesis, epochs, s.revocations, writes), nil
}
