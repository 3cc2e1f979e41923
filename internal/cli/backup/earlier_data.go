package backup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

// hasEarlierData reports whether the servers' data belongs to a cluster that precedes the restored genesis.
// The genesis file does not show that, because an operator may have replaced it.
// The issuer's data counts only if the replica's names no cluster, so a replica that may have voted keeps its data.
func (c *Company) hasEarlierData(genesis *membership.Genesis) bool {
	clusterID, err := datadir.ReadClusterID(vfs.Default, c.replica.DataDirectory)
	if err != nil {
		var settings *config.Issuer
		if settings, err = config.LoadIssuer(filepath.Join(c.directory, provisioning.IssuerConfigFile)); err == nil {
			clusterID, err = issuer.ReadClusterID(settings.DataDirectory)
		}
	}
	return err == nil && slices.Contains(genesis.Restore.Plan.ListEarlierClusterIDs(), clusterID)
}

// checkNoEarlierHistory fails if the replica's data, which is not of the company's genesis file, has WAL records of a
// cluster that precedes plan. Only that cluster's genesis can replay them. It accepts the new cluster's directory,
// which an interrupted switch leaves after it has saved the withdrawals.
func (c *Company) checkNoEarlierHistory(plan *membership.RestorePlan) error {
	path := c.replica.DataDirectory
	clusterID, err := datadir.ReadClusterID(vfs.Default, path)
	if err != nil || clusterID == c.genesis.ClusterID || !slices.Contains(plan.ListEarlierClusterIDs(), clusterID) {
		return err
	}
	return datadir.UseTemporaryDirectory(path, datadir.ReplayPrefix, func(clonePath string) error {
		owner := datadir.Owner{ClusterID: clusterID, Member: c.replica.Company}
		if err := datadir.CloneDirectory(vfs.Default, path, "", clonePath, owner); err != nil {
			return err
		}
		directory, err := datadir.OpenDirectory(vfs.Default, clonePath, owner)
		if err != nil {
			return err
		}
		wal, records, err := directory.OpenWAL()
		if err == nil {
			err = wal.Close()
		}
		if err := errors.Join(err, directory.Close()); err != nil || len(records) == 0 {
			return err
		}
		return fmt.Errorf("%w: the data belongs to cluster %s, but %s does not: put that cluster's genesis file back, "+
			"such as the copy that the replica was installed with, and pass the new one from another path",
			membership.ErrInvalidRestore, clusterID, c.replica.GenesisFile)
	})
}
