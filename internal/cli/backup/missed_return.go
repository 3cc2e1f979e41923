package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A restore asks for no confirmation from a company that is removed in its source and its plan. If that company had
// returned in the lost history, only its own disks show the withdrawals that the restored cluster lacks.

// returnEvidence is what a company's disk shows about a return after the removal that a plan lists.
type returnEvidence int

const (
	returnUnknown returnEvidence = iota // No state was read.
	returnExcluded
	returnPossible
)

// findRemoval returns the company's entry in the member list of plan, or nil unless it is removed there.
func (c *Company) findRemoval(plan *membership.RestorePlan) *wire.Member {
	if member := plan.Members.FindMember(c.replica.Company); plan.Members.IsRemoved(member) {
		return plan.Members.Members[member]
	}
	return nil
}

// readReturnEvidence excludes a return if known has the removal of plan, or precedes it in the same cluster.
func (c *Company) readReturnEvidence(known mvcc.Reader, plan *membership.RestorePlan) (returnEvidence, error) {
	removal := c.findRemoval(plan)
	if removal == nil {
		return returnExcluded, nil
	}
	summary, err := state.ReadSummary(known)
	if err != nil || summary.Sequence == 0 {
		return returnUnknown, err
	}
	// A later cluster's sequence numbers start above the time of its plan in microseconds.
	isSameCluster := !c.hasMissedRestore(plan) || removal.RemovalSequence < uint64(summary.Time.UnixMicro())
	if slices.ContainsFunc(summary.Members.Members, func(entry *wire.Member) bool { return entry.EqualVT(removal) }) ||
		(isSameCluster && summary.Sequence <= removal.RemovalSequence) {
		return returnExcluded, nil
	}
	return returnPossible, nil
}

// hasEntryAfterRemoval reports whether the journal of the company's cluster has a withdrawal that is later than the
// removal that plan lists. The journal can be ahead of the replica's disk.
func (c *Company) hasEntryAfterRemoval(plan *membership.RestorePlan) (bool, error) {
	removal := c.findRemoval(plan)
	if removal == nil {
		return false, nil
	}
	settings, err := c.loadIssuerSettings()
	if err != nil {
		return false, err
	}
	entries, _, err := issuer.NewJournal(settings.DataDirectory, c.genesis.ClusterID).ReadEntries(time.Unix(0, 0))
	local, localErr := c.loadLocalEntries(plan, c.genesis.ClusterID, settings.DataDirectory, true)
	return slices.ContainsFunc(append(entries, local...), func(entry *wire.JournalEntry) bool {
		return entry.Sequence > removal.RemovalSequence
	}), errors.Join(err, localErr)
}

// ListUnsentWithdrawals returns the saved withdrawals that cluster may lack although list has the company as confirmed.
func (c *Company) ListUnsentWithdrawals(
	ctx context.Context, cluster Cluster, list *wire.HoldList,
) ([]*wire.TrustChange, error) {
	pending, err := c.loadPendingStatement()
	if err != nil || !list.IsConfirmed || !pending.followsRemoval {
		return nil, err
	}
	removals, removalErr := c.listGrantsRemovedFromCluster(ctx, cluster, list.Holds)
	isStated, statedErr := c.loadStatedIDs()
	changes := restore.CompactChanges(append(pending.changes, removals...))
	return slices.DeleteFunc(changes, func(change *wire.TrustChange) bool {
		return isStated[restore.ComputeHoldID(change)]
	}), errors.Join(removalErr, statedErr)
}

// NewUnsentError names the result of ListUnsentWithdrawals, and its remedy.
func (c *Company) NewUnsentError(unsent []*wire.TrustChange) error {
	var lines strings.Builder
	for _, change := range unsent {
		fmt.Fprintf(&lines, "\n%s  %s", restore.ComputeHoldID(change), restore.FormatChange(change))
	}
	return fmt.Errorf("the restore may have missed a return of %s, and undone these withdrawals of trust. "+
		"`heptad restore confirm` sends them. If it reports an invalid request, repeat them with the ordinary commands, "+
		"and then delete %s:%s", c.replica.Company, c.getPendingPath(), lines.String())
}
