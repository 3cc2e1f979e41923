package issuer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runEscrow drives the company's escrow.Holder until ctx ends.
func (s *service) runEscrow(ctx context.Context) {
	holder := &escrow.Holder{Company: s.settings.Company, ClusterID: s.clusterID, Keys: s.wrappingKeys}
	for {
		// The read fails in an outage, and under an earlier protocol version. The wrapping key's check logs outages.
		hasWritten := s.readEscrowChanges(ctx, &holder.Catalog) == nil && s.sendEscrowWrites(ctx, holder)
		summary := holder.Summarize(s.getLatestMembers(), time.Now())
		s.escrowSummary.Store(&summary)
		if hasWritten { // A decision is followed by the share at once.
			summary.PollInterval = 0
		}
		select {
		case <-time.After(summary.PollInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (s *service) getEscrowSummary() escrow.Summary {
	if summary := s.escrowSummary.Load(); summary != nil {
		return *summary
	}
	return escrow.Summary{}
}

// readEscrowChanges brings catalog up to date by verified reads.
func (s *service) readEscrowChanges(ctx context.Context, catalog *escrow.Catalog) error {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	for {
		result, err := s.readCluster(ctx, catalog.BuildQuery())
		if err != nil {
			return err
		}
		if result.GetCode() != wire.Code_CODE_OK {
			return fmt.Errorf("the cluster answered %s", result.GetCode())
		}
		if err := catalog.ApplyPage(result.Escrow); err != nil || !result.Escrow.GetHasMore() {
			return err
		}
	}
}

// sendEscrowWrites reports whether any write was due. The holder repeats those that have failed.
func (s *service) sendEscrowWrites(ctx context.Context, holder *escrow.Holder) bool {
	writes, err := holder.ListWrites(s.getLatestMembers(), time.Now())
	if err != nil {
		s.logger.Error("an escrowed share is withheld", "error", err)
	}
	var group sync.WaitGroup
	for _, write := range writes {
		group.Go(func() {
			_, err := s.writeCluster(ctx, []*wire.Operation{{Kind: &wire.Operation_Escrow{Escrow: write}}})
			if err != nil && ctx.Err() == nil {
				s.logger.Warn("an escrow operation has failed", "request", fmt.Sprintf("%x", write.RequestId), "error", err)
			} else if err == nil && write.GetShare() != nil {
				s.logger.Info("released an escrowed share", "request", fmt.Sprintf("%x", write.RequestId))
			}
		})
	}
	group.Wait()
	return len(writes) > 0
}
