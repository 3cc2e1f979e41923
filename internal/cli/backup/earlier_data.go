package backup

import (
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
