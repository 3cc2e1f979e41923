package agent

import (
	"errors"
	"math"
	"slices"

	"github.com/rivenmoor/heptad/client"
)

// A request that reads a key and then writes it must take effect at one point of the log. So its transaction has a
// condition for all that the write depends on, and the request starts over if that fails.

const (
	// maxConflictCount is the number of conflicts after which a request's timeout no longer restarts.
	maxConflictCount = 1000
	// absentVersion is a native version number that no key has.
	absentVersion = math.MaxUint64
	// minRestoredVersion is below the floor of every restore, which is a time in Unix microseconds, and above any
	// number of puts.
	minRestoredVersion = 1 << 50
)

var errAmbiguousCAS = newBadRequestError("check-and-set refused: that version was imported after a restore, " +
	"which may have lost another version with the same number; write the key once without cas or with `heptad kv put`, " +
	"or start the agent with --allow-imported-cas")

// repeatAfterConflict calls readAndCommit until none of its conditions fails.
func (c *call) repeatAfterConflict(readAndCommit func() error) error {
	for conflictCount := 0; ; conflictCount++ {
		if err := readAndCommit(); !errors.Is(err, client.ErrConflict) {
			return err
		}
		if conflictCount < maxConflictCount {
			c.restartTimeout() // Another write was saved, so the cluster makes progress.
		}
	}
}

// buildChangeCondition returns the condition that the key has not changed in any way since the read of secret.
func (c *call) buildChangeCondition(secret client.Secret) client.Operation {
	return client.NewChangeCondition(c.key, secret.ChangeSequence, secret.ChangeIndex)
}

// resolveExpectedVersion converts options.cas to a native number. It returns absentVersion unless that version is
// current, because after a purge a later native number belongs to another version in Vault's numbering.
func (c *call) resolveExpectedVersion(version uint64) (uint64, error) {
	if version == 0 {
		return 0, nil
	}
	switch metadata, err := c.session.GetMetadata(c.ctx, c.key); {
	case errors.Is(err, client.ErrNotFound):
		return 0, errCASMismatch
	case err != nil:
		return 0, err
	case metadata.GetVaultVersion(metadata.CurrentVersion) != version:
		return absentVersion, nil // The replicas still check write access first.
	default:
		return metadata.CurrentVersion, c.checkUnambiguousVersion(&metadata, version)
	}
}

// checkUnambiguousVersion refuses a cas that equals the current version if an import has given that Vault's number
// after a restore. The caller may know the number from the lost history.
func (c *call) checkUnambiguousVersion(metadata *client.KeyMetadata, version uint64) error {
	hasLowNumber := metadata.BaseVersion >= minRestoredVersion && version < minRestoredVersion
	if c.agent.config.AllowsImportedCAS || !hasLowNumber || metadata.GetVaultVersion(metadata.CurrentVersion) != version {
		return nil
	}
	isImported := func(info client.VersionInfo) bool { return info.ImportID != 0 }
	if metadata.ImportID != 0 || slices.ContainsFunc(metadata.Versions, isImported) {
		return errAmbiguousCAS
	}
	return nil
}

// resolveVersions returns the native numbers of those versions that the key retains, and the conditions under which
// it has none of the others. versions is not empty.
func (c *call) resolveVersions(versions []int64) (nativeVersions []uint64, conditions []client.Operation, err error) {
	metadata, err := c.session.GetMetadata(c.ctx, c.key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, nil, err
	}
	var lastVersion int64
	for _, info := range metadata.Versions {
		lastVersion = int64(metadata.GetVaultVersion(info.Version))
		if slices.Contains(versions, lastVersion) {
			nativeVersions = append(nativeVersions, info.Version)
		}
	}
	if slices.Max(versions) > lastVersion {
		conditions = append(conditions, client.NewVersionCondition(c.key, metadata.CurrentVersion))
	}
	if nativeVersions == nil {
		// An empty selection means the current version. This one changes nothing, and still has
		// the replicas check write access.
		nativeVersions = []uint64{absentVersion}
	}
	return nativeVersions, conditions, nil
}

// readExistenceCondition returns a condition that fails once the key is purged, or an error if the key is absent.
func (c *call) readExistenceCondition() (client.Operation, error) {
	// This read returns the key's last change without a value. It comes first, so that it covers the next one.
	secret, err := c.session.GetVersion(c.ctx, c.key, absentVersion)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return client.Operation{}, err
	}
	switch metadata, err := c.session.GetMetadata(c.ctx, c.key); {
	case err != nil:
		return client.Operation{}, convertNotFound(err)
	case metadata.CurrentVersion == 0: // A purged key has this version too.
		return c.buildChangeCondition(secret), nil
	default: // Concurrent metadata updates do not fail this condition.
		return client.NewVersionCondition(c.key, metadata.CurrentVersion), nil
	}
}
