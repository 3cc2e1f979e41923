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

const confirmedWithdrawalsExtension = ".bin"

func (c *Company) getConfirmedDirectory(clusterID wire.Digest) string {
	return filepath.Join(c.directory, provisioning.ConfirmedWithdrawalsDirectory, clusterID.String())
}

// saveConfirmedWithdrawals keeps what a confirmation has saved at sequence for a further restore. No issuer journals
// it, because the issuers of an unconfirmed company may not run.
func (c *Company) saveConfirmedWithdrawals(sequence uint64, changes []*wire.TrustChange) error {
	directory := c.getConfirmedDirectory(c.genesis.ClusterID)
	if err := os.MkdirAll(directory, config.PrivateDirectoryMode); err != nil {
		return err
	}
	changes = slices.DeleteFunc(slices.Clone(changes), func(change *wire.TrustChange) bool { return change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED })
	path := filepath.Join(directory, fmt.Sprint(sequence, confirmedWithdrawalsExtension))
	return config.WriteFile(path, wire.Encode(&wire.JournalEntry{Changes: changes, Sequence: sequence}), config.PrivateFileMode)
}

// loadConfirmedWithdrawals returns what confirmations have saved in a cluster after sequence.
func (c *Company) loadConfirmedWithdrawals(clusterID wire.Digest, sequence uint64) (changes []*wire.TrustChange, err error) {
	files, err := os.ReadDir(c.getConfirmedDirectory(clusterID))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != confirmedWithdrawalsExtension {
			continue
		}
		path, entry := filepath.Join(c.getConfirmedDirectory(clusterID), file.Name()), &wire.JournalEntry{}
		encoded, err := config.ReadBoundedFile(path, membership.MaxGenesisBytes)
		if err := errors.Join(err, wire.DecodeBounded(encoded, entry)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if entry.Sequence > sequence {
			changes = append(changes, setBasis(entry.Changes, wire.TrustBasis_TRUST_BASIS_UNVERIFIED)...)
		}
	}
	return changes, nil
}
