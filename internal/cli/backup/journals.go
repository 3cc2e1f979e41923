package backup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/wire"
)

// readJournals returns, as unverified, the recorded withdrawals that may be later than the decided block of source,
// which may be nil. isComplete reports whether one issuer's journal covers the whole time since that block.
func (c *Company) readJournals(
	plan *membership.RestorePlan, source *File, addedDirectories []string,
) (changes []*wire.TrustChange, isComplete bool, err error) {
	settings, err := c.loadIssuerSettings()
	if err != nil {
		return nil, false, err
	}
	sequence, sourceTime := plan.Sequence, time.Unix(0, 0)
	if source != nil {
		sequence, sourceTime = source.Sequence, source.Time
	}
	// A write whose outcome is unknown can be saved until its deadline.
	earliestNs := sourceTime.Add(-operation.MaxDeadlineDistance).UnixNano() - 2*plan.Parameters.GetMaxClockSkewNs()
	for index, directory := range append([]string{settings.DataDirectory}, addedDirectories...) {
		entryCount := 0
		for _, clusterID := range plan.ListEarlierClusterIDs() {
			// The company has missed the restore of any earlier cluster, whose source is unknown.
			isMissed := clusterID != plan.PreviousID
			entries, coversSource, err := issuer.NewJournal(directory, clusterID).ReadEntries(sourceTime)
			local, localErr := c.loadLocalEntries(plan, clusterID, directory, index == 0)
			if err := errors.Join(err, localErr); err != nil {
				return nil, false, err
			}
			entries = append(entries, local...)
			isComplete, entryCount = isComplete || (coversSource && !isMissed), entryCount+len(entries)
			for _, entry := range entries {
				if isMissed || entry.Sequence > sequence || (entry.Sequence == 0 && entry.TimeNs >= earliestNs) {
					changes = append(changes, entry.Changes...)
				}
			}
		}
		if index > 0 && entryCount == 0 {
			return nil, false, fmt.Errorf("%w: %s holds no journal of cluster %s",
				membership.ErrInvalidRestore, directory, plan.PreviousID)
		}
	}
	return slices.DeleteFunc(changes, func(change *wire.TrustChange) bool {
		isCleared := change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED
		change.Basis = wire.TrustBasis_TRUST_BASIS_UNVERIFIED
		isOwn := change.Company == c.replica.Company && (restore.IsRevocation(change) || restore.IsAccessWithdrawal(change))
		return isCleared || !plan.Members.IsValidChange(change) || (!isOwn && !restore.IsSuspension(change))
	}), isComplete, nil
}

// loadLocalEntries returns the entries that no issuer has stored: those of a client in directory, or if isOwnIssuer,
// those of the client and the confirmations in the company's directory.
func (c *Company) loadLocalEntries(
	plan *membership.RestorePlan, clusterID wire.Digest, directory string, isOwnIssuer bool,
) ([]*wire.JournalEntry, error) {
	// Unlike a journal, these stay after their use. Each switch of the cluster uses those in the company's directory,
	// but only a confirmation is certain to have had another client's.
	isUsed := clusterID != plan.PreviousID && clusterID != c.genesis.ClusterID
	if isUsed && (isOwnIssuer || c.hasConfirmedSince(plan, clusterID)) {
		return nil, nil
	}
	var confirmed []*wire.JournalEntry
	var confirmedErr error
	if isOwnIssuer {
		directory = c.directory
		confirmed, confirmedErr = config.LoadWithdrawals(c.getConfirmedDirectory(clusterID))
	}
	unjournaled, err := config.LoadWithdrawals(config.BuildUnjournaledPath(directory, clusterID))
	return append(confirmed, unjournaled...), errors.Join(confirmedErr, err)
}
