package replica

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// issuerPosition is what a start compares the disk with (C3).
type issuerPosition struct {
	node.Position
	// isIncomplete reports that an issuer which has not answered may hold a higher position.
	isIncomplete bool
}

// inheritFrom takes what belongs to the process from the stopped replica that had the disk before its reopening (C7).
// So the reopening needs no issuer, and resets no counter that an alert on damage or loss reads.
func (r *replica) inheritFrom(previous *replica) {
	r.issuerPosition.Store(previous.issuerPosition.Load())
	// A node has a position only outside a recovery, and no issuer holds a later one.
	if position := previous.position.Load(); position != nil {
		r.issuerPosition.Store(&issuerPosition{Position: *position})
	}
	if credentials := previous.credentials.Load(); time.Now().Before(credentials.NotAfter) {
		r.credentials.Store(credentials)
	}
	r.isIssuerReachable.Store(previous.isIssuerReachable.Load())
	r.monitor.counters = previous.monitor.copyCounters()
	r.inheritedIndexRepairCount = previous.countIndexRepairs()
	r.inheritedAuditLossBytes = previous.countAuditLossBytes()
}

func (r *replica) countIndexRepairs() uint64 {
	return r.inheritedIndexRepairCount + r.store.Load().GetIndexRepairCount()
}

func (r *replica) countAuditLossBytes() uint64 {
	return r.inheritedAuditLossBytes + r.audit.GetUnexportedLossBytes()
}
