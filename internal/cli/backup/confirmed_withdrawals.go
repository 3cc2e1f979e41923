package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	confirmedWithdrawalsExtension = ".bin"
	// approvalSequence stands for the sequence number of an approval, which has no block.
	approvalSequence = 1
)

func (c *Company) getConfirmedDirectory(id wire.Digest) string {
	return filepath.Join(c.directory, provisioning.ConfirmedWithdrawalsDirectory, id.String())
}

// saveConfirmedWithdrawals records what the root has stated at sequence, so that no confirmation repeats it and a
// further restore keeps it. No issuer journals it, because the issuers of an unconfirmed company may not run.
// id is the cluster ID for a confirmation, and the plan's digest for an approval.
func (c *Company) saveConfirmedWithdrawals(id wire.Digest, sequence uint64, changes []*wire.TrustChange) error {
	directory := c.getConfirmedDirectory(id)
	if err := os.MkdirAll(directory, config.PrivateDirectoryMode); err != nil {
		return err
	}
	path := filepath.Join(directory, fmt.Sprint(sequence, confirmedWithdrawalsExtension))
	return config.WriteFile(path, wire.Encode(&wire.JournalEntry{Changes: changes, Sequence: sequence}), config.PrivateFileMode)
}

// loadConfirmedWithdrawals returns, as unverified, what confirmations have saved in a cluster after sequence.
func (c *Company) loadConfirmedWithdrawals(clusterID wire.Digest, sequence uint64) ([]*wire.TrustChange, error) {
	changes, err := c.loadStatedChanges(clusterID, sequence)
	return setBasis(slices.DeleteFunc(changes, func(change *wire.TrustChange) bool {
		return change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED
	}), wire.TrustBasis_TRUST_BASIS_UNVERIFIED), err
}

// loadStatedIDs returns the hold IDs of the changes that the company's approval or confirmations of the last restore
// have stated, cleared, or found in effect in the source.
func (c *Company) loadStatedIDs() (map[string]bool, error) {
	confirmed, err := c.loadStatedChanges(c.genesis.ClusterID, 0)
	if err != nil || !c.findOwnApproval(c.genesis.Restore).GetStatement().GetIsConfirmation() {
		return buildIDSet(confirmed), err
	}
	approved, err := c.loadStatedChanges(c.genesis.Restore.Plan.Digest, 0)
	return buildIDSet(append(confirmed, approved...)), err
}

// loadStatedChanges returns what saveConfirmedWithdrawals has recorded for id after sequence.
func (c *Company) loadStatedChanges(id wire.Digest, sequence uint64) (changes []*wire.TrustChange, err error) {
	files, err := os.ReadDir(c.getConfirmedDirectory(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != confirmedWithdrawalsExtension {
			continue
		}
		path, entry := filepath.Join(c.getConfirmedDirectory(id), file.Name()), &wire.JournalEntry{}
		encoded, err := config.ReadBoundedFile(path, membership.MaxGenesisBytes)
		if err := errors.Join(err, wire.DecodeBounded(encoded, entry)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if entry.Sequence > sequence {
			changes = append(changes, entry.Changes...)
		}
	}
	return changes, nil
}
