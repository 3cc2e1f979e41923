package backup

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *Company) getConfirmedDirectory(id wire.Digest) string {
	return filepath.Join(c.directory, provisioning.ConfirmedWithdrawalsDirectory, id.String())
}

// computeApprovalID distinguishes a company's approvals of one plan, of which the restore uses at most one.
func computeApprovalID(body *wire.RestoreApprovalBody) wire.Digest {
	return sha256.Sum256(wire.Encode(body))
}

// saveConfirmedWithdrawals records what the root has stated at sequence, so that no confirmation repeats it and a
// further restore keeps it. No issuer journals it, because the issuers of an unconfirmed company may not run.
// id is the cluster ID for a confirmation. For an approval it is from computeApprovalID, and sequence is 0.
func (c *Company) saveConfirmedWithdrawals(id wire.Digest, sequence uint64, changes []*wire.TrustChange) error {
	entry := &wire.JournalEntry{Changes: changes, Sequence: sequence}
	return config.SaveWithdrawals(c.getConfirmedDirectory(id), fmt.Sprint(sequence), entry)
}

// hasConfirmedSince reports whether the company has confirmed a restore between clusterID and the one of plan.
func (c *Company) hasConfirmedSince(plan *membership.RestorePlan, clusterID wire.Digest) bool {
	ids := plan.ListEarlierClusterIDs()
	return slices.ContainsFunc(ids[slices.Index(ids, clusterID)+1:], func(laterID wire.Digest) bool {
		_, err := os.Stat(c.getConfirmedDirectory(laterID))
		return err == nil
	})
}

// loadStatedIDs returns the hold IDs of the changes that the company's approval or confirmations of the last restore
// have stated, cleared, or found in effect in the source.
func (c *Company) loadStatedIDs() (map[string]bool, error) {
	ids := []wire.Digest{c.genesis.ClusterID}
	if approval := c.findOwnApproval(c.genesis.Restore); approval.GetStatement().GetIsConfirmation() {
		ids = append(ids, computeApprovalID(approval))
	}
	var changes []*wire.TrustChange
	for _, id := range ids {
		entries, err := config.LoadWithdrawals(c.getConfirmedDirectory(id))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			changes = append(changes, entry.Changes...)
		}
	}
	return buildIDSet(changes), nil
}
