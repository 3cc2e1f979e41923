package backup

import (
	"fmt"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *Company) getConfirmedDirectory(id wire.Digest) string {
	return filepath.Join(c.directory, provisioning.ConfirmedWithdrawalsDirectory, id.String())
}

// saveConfirmedWithdrawals records what the root has stated at sequence, so that no confirmation repeats it and a
// further restore keeps it. No issuer journals it, because the issuers of an unconfirmed company may not run.
// id is the cluster ID for a confirmation. For an approval it is the plan's digest, and sequence is 0.
func (c *Company) saveConfirmedWithdrawals(id wire.Digest, sequence uint64, changes []*wire.TrustChange) error {
	entry := &wire.JournalEntry{Changes: changes, Sequence: sequence}
	return config.SaveWithdrawals(c.getConfirmedDirectory(id), fmt.Sprint(sequence), entry)
}

// loadStatedIDs returns the hold IDs of the changes that the company's approval or confirmations of the last restore
// have stated, cleared, or found in effect in the source.
func (c *Company) loadStatedIDs() (map[string]bool, error) {
	ids := []wire.Digest{c.genesis.ClusterID}
	if c.findOwnApproval(c.genesis.Restore).GetStatement().GetIsConfirmation() {
		ids = append(ids, c.genesis.Restore.Plan.Digest)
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
