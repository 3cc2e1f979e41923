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
		hasMore, err := s.readEscrowPage(ctx, &holder.Catalog)
		// Writes follow each page, because other companies' changes can keep the issuer from reaching the last one.
		hasWritten := err == nil && s.sendEscrowWrites(ctx, holder)
		summary := holder.Summarize(s.getLatestMembers(), time.Now())
		if hasWritten || hasMore { // A decision is followed by the share at once.
			summary.PollInterval = 0
		}
		s.escrowSummary.Store(&summary)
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

// readEscrowPage adds the result of one verified read to catalog.
func (s *service) readEscrowPage(ctx context.Context, catalog *escrow.Catalog) (hasMore bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	result, err := s.readCluster(ctx, catalog.BuildQuery())
	if err != nil {
		return false, err
	}
	if result.GetCode() != wire.Code_CODE_OK {
		return false, fmt.Errorf("the cluster answered %s", result.GetCode())
	}
	err = catalog.ApplyPage(result.Escrow)
	return err == nil && result.Escrow.GetHasMore(), err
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
