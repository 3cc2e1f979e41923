package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/datadir"
	"github.com/rivenmoor/heptad/internal/kvstore"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/provisioning"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// Apply moves the company's stopped replica and issuer to the restored cluster of genesis. Without
// sourcePath, which only a company that has not approved may omit, the replica gets an empty disk.
// The previous data is renamed, never deleted. An interrupted call can be repeated.
func (c *Company) Apply(ctx context.Context, genesis *membership.Genesis, sourcePath string, now time.Time, progress Progress) error {
	// Once the genesis file is replaced the replica may have voted, and must never get its keys again (C5).
	if c.genesis.ClusterID != genesis.ClusterID {
		if err := c.replaceData(ctx, genesis, sourcePath, now, progress); err != nil {
			return err
		}
	}
	for _, name := range provisioning.RestoreSigningKeyFiles {
		if err := os.Remove(filepath.Join(c.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	issuer, err := config.LoadIssuer(filepath.Join(c.directory, provisioning.IssuerConfigFile))
	if err != nil {
		return err
	}
	if err := config.WriteFile(issuer.GenesisFile, genesis.Encoded, config.PublicFileMode); err != nil {
		return err
	}
	for _, path := range []string{cmp.Or(issuer.TrustFile, c.getTrustPath()), c.getTrustPath()} {
		if stored, err := config.LoadTrust(path); err == nil && stored.ClusterID == genesis.ClusterID {
			continue
		}
		if err := config.SaveTrust(path, config.NewTrust(genesis, genesis.Epoch.MemberList)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Company) replaceData(ctx context.Context, genesis *membership.Genesis, sourcePath string, now time.Time, progress Progress) (err error) {
	var source *File
	if sourcePath != "" {
		if source, err = c.OpenSource(sourcePath); err != nil {
			return err
		}
		defer source.Close()
	}
	if err := c.checkPlan(genesis.Restore.Plan, source); err != nil {
		return err
	}
	keys, err := c.loadApprovedKeys(genesis.Restore)
	if err != nil {
		return err
	}
	if len(keys) > 0 && source == nil {
		return fmt.Errorf("%w: an approver must pass --source, because the cluster starts from the approvers' disks", membership.ErrInvalidRestore)
	}
	issuer, err := config.LoadIssuer(filepath.Join(c.directory, provisioning.IssuerConfigFile))
	if err != nil {
		return err
	}
	dataPath := c.replica.DataDirectory
	if err := errors.Join(datadir.CheckUnlocked(vfs.Default, dataPath), datadir.CheckUnlocked(vfs.Default, issuer.DataDirectory)); err != nil {
		return fmt.Errorf("stop the replica and the issuer first: %w", err)
	}
	stagingPath := filepath.Join(dataPath, "restore-staging")
	if err := os.RemoveAll(stagingPath); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(stagingPath)) }()
	err = c.useStore(stagingPath, genesis, func(directory *datadir.Directory, store *kvstore.Store) error {
		for _, key := range keys {
			if err := directory.SaveSigningKey(key); err != nil {
				return err
			}
		}
		if source == nil {
			return nil
		}
		return source.restoreInto(ctx, store, genesis, progress)
	})
	if err != nil {
		return err
	}
	return c.switchCluster(genesis, issuer, stagingPath, ".before-restore-"+now.UTC().Format("20060102T150405.000Z"))
}

// switchCluster archives everything that belongs to the previous cluster: the replica's data, its audit
// logs, and the issuer's WAL position and tokens. Its last step replaces the genesis file.
func (c *Company) switchCluster(genesis *membership.Genesis, issuer *config.Issuer, stagingPath, suffix string) error {
	dataPath := c.replica.DataDirectory
	if err := errors.Join(config.WriteFile(c.replica.GenesisFile+suffix, c.genesis.Encoded, config.PublicFileMode), config.SaveTrust(c.getTrustPath()+suffix, c.trust)); err != nil {
		return err
	}
	for _, path := range []string{issuer.DataDirectory, c.replica.GetAuditDirectory()} {
		err := os.Rename(path, path+suffix)
		if err == nil {
			err = errors.Join(os.Mkdir(path, config.PrivateDirectoryMode), config.SyncDirectory(filepath.Dir(path)))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := datadir.ReplaceDirectory(vfs.Default, dataPath, stagingPath, filepath.Join(dataPath, "current"+suffix)); err != nil {
		return err
	}
	return config.WriteFile(c.replica.GenesisFile, genesis.Encoded, config.PublicFileMode)
}

// loadApprovedKeys returns the private keys of the company's approval, or none if it has not approved.
// It fails if restore leaves out that approval, and with it the revocations that the company knows.
func (c *Company) loadApprovedKeys(restore *membership.Restore) (keys []datadir.SigningKey, err error) {
	member := restore.Plan.Members.FindMember(c.replica.Company)
	if member < 0 {
		return nil, fmt.Errorf("%w: %s is not in the plan's member list", membership.ErrInvalidRestore, c.replica.Company)
	}
	publicKeys := [2][]byte{restore.Keys[member].GetActiveKey(), restore.Keys[member].GetStandbyKey()}
	for index, name := range provisioning.RestoreSigningKeyFiles {
		path := filepath.Join(c.directory, name)
		pair, err := config.LoadKeyPair(path)
		if errors.Is(err, fs.ErrNotExist) && publicKeys[index] == nil {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("load a signing key of the approval of %s: %w", c.replica.Company, err)
		}
		privateKey, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
		if !isEd25519 || !bytes.Equal(privateKey[ed25519.SeedSize:], publicKeys[index]) {
			return nil, fmt.Errorf("%w: the approvals do not include the latest one of %s, whose key is in %s", membership.ErrInvalidRestore, c.replica.Company, path)
		}
		keys = append(keys, datadir.SigningKey{PrivateKey: privateKey, Chain: pair.Chain})
	}
	return keys, nil
}

func (f *File) restoreInto(ctx context.Context, store mvcc.Store, genesis *membership.Genesis, progress Progress) error {
	database, err := mvcc.Open(store)
	if err != nil {
		return err
	}
	defer database.Close()
	restore, err := database.BeginRestore(f.manifest.Digest, f.manifest.Encoded)
	if err != nil {
		return err
	}
	defer restore.Abort()
	if err := f.processChunks(ctx, progress, f.readChunk, restore.AddChunk); err != nil {
		return err
	}
	snapshot, err := restore.Finish()
	if err != nil {
		return err
	}
	snapshot.Release()
	return state.ApplyRestore(database, genesis)
}
