package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// archivePrefix and a time name the data of the previous cluster.
const archivePrefix = "before-restore-"

// ApplyOptions says how a company applies a restore.
type ApplyOptions struct {
	// SourcePath may be empty unless the company holds the keys of an approval. The replica then gets an empty disk.
	SourcePath string
	// IsDryRun builds the replica's data and discards it.
	IsDryRun bool
	DiskOptions
	// isReturn skips the checks of the plan for a company that had no part in it: it was removed, or is in an earlier
	// cluster than the plan's.
	isReturn bool
}

// Apply moves the company's stopped replica and issuer to the restored cluster of genesis.
// The previous data is renamed, never deleted. An interrupted call can be repeated.
func (c *Company) Apply(ctx context.Context, genesis *membership.Genesis, options ApplyOptions, now time.Time, progress Progress) error {
	issuer, err := c.loadIssuerSettings()
	if err != nil {
		return err
	}
	// Once the genesis file is replaced the replica may have voted, and must never get its keys again (C5).
	isGenesisReplaced := c.genesis.ClusterID == genesis.ClusterID
	if !options.isReturn && c.hasMissedRestore(genesis.Restore.Plan) {
		if err := c.checkMissedRestore(genesis); err != nil {
			return err
		}
		options.isReturn, options.SourcePath = true, "" // The company cannot verify a source of the cluster that it missed.
	}
	if !isGenesisReplaced || c.hasEarlierData(genesis) {
		if isGenesisReplaced && !options.isReturn {
			return fmt.Errorf("%w: %s is the restored cluster's, but data_directory belongs to an earlier cluster: put that cluster's genesis file back",
				membership.ErrInvalidRestore, c.replica.GenesisFile)
		}
		if err := c.replaceData(ctx, genesis, issuer, options, now, progress); err != nil {
			return err
		}
	}
	if options.IsDryRun {
		return nil
	}
	if err := provisioning.RemoveRestoreFiles(c.directory); err != nil {
		return err
	}
	if err := config.WriteFile(issuer.GenesisFile, genesis.Encoded, config.PublicFileMode); err != nil {
		return err
	}
	for _, path := range []string{cmp.Or(issuer.TrustFile, c.getTrustPath()), filepath.Join(c.directory, provisioning.TrustFile), c.getTrustPath()} {
		trust := config.NewTrust(genesis, genesis.Epoch.MemberList)
		if stored, err := config.LoadTrust(path); err == nil && stored.ClusterID == genesis.ClusterID {
			if stored.Company == c.replica.Company {
				continue
			}
			trust = stored
		}
		trust.Company = c.replica.Company // The previous file may be a copy of another member's.
		if err := config.SaveTrust(path, trust); err != nil {
			return err
		}
	}
	return nil
}

// ListSuspendedCompanies returns the companies whose suspension in the source outlasts the restore, once Apply has read
// that source.
func (c *Company) ListSuspendedCompanies(approved *membership.Restore) (companies []string) {
	outcome := restore.MergeStatements(approved.Plan.Members, c.sourceSuspensions, restore.ListStatements(approved))
	for _, change := range outcome.Applied {
		if restore.IsSuspension(change) {
			companies = append(companies, change.Company)
		}
	}
	return slices.Compact(companies)
}

// GetResetTime returns the time after which the company's root must sign its certificates for the restored cluster.
func (c *Company) GetResetTime(approved *membership.Restore) time.Time {
	statements := restore.ListStatements(approved)
	resetS := restore.ComputeRestoreTime(approved.Plan.Members, statements)
	if member := approved.Plan.Members.FindMember(c.replica.Company); member >= 0 {
		resetS = restore.ComputeResetTime(approved, member)
	}
	return time.Unix(resetS+1, 0)
}

// findOwnApproval returns nil if the company has not approved, or has joined since.
func (c *Company) findOwnApproval(approved *membership.Restore) *wire.RestoreApprovalBody {
	member := approved.Plan.Members.FindMember(c.replica.Company)
	if member < 0 {
		return nil
	}
	return approved.Approvals[member]
}

func (c *Company) loadIssuerSettings() (*config.Issuer, error) {
	return config.LoadIssuer(filepath.Join(c.directory, provisioning.IssuerConfigFile))
}

// EnterCluster is provisioning.JoinRunningCluster, also for a removed company whose directory has missed a restore.
func EnterCluster(ctx context.Context, directory string, genesis *membership.Genesis, trustPath string, now time.Time) error {
	joinErr := provisioning.JoinRunningCluster(directory, genesis, trustPath)
	if joinErr != nil && !errors.Is(joinErr, provisioning.ErrOtherCluster) || genesis.Restore == nil {
		return joinErr
	}
	company, err := LoadCompany(directory)
	if joinErr == nil && (err != nil || !company.hasEarlierData(genesis)) {
		return nil
	}
	// An interrupted call may have replaced the genesis file, but not the trust file.
	if err != nil || !slices.Contains(append(genesis.Restore.Plan.ListEarlierClusterIDs(), genesis.ClusterID), company.genesis.ClusterID) {
		return errors.Join(joinErr, err)
	}
	if err := company.Apply(ctx, genesis, ApplyOptions{isReturn: true}, now, nil); err != nil {
		return err
	}
	return provisioning.JoinRunningCluster(directory, genesis, trustPath)
}

func (c *Company) replaceData(ctx context.Context, genesis *membership.Genesis, issuer *config.Issuer, options ApplyOptions, now time.Time, progress Progress) (err error) {
	dataPath, plan := c.replica.DataDirectory, genesis.Restore.Plan
	if err := errors.Join(datadir.CheckUnlocked(vfs.Default, dataPath), datadir.CheckUnlocked(vfs.Default, issuer.DataDirectory)); err != nil {
		return fmt.Errorf("stop the replica and the issuer first: %w", err)
	}
	if err := c.checkIssuerDirectory(issuer); err != nil {
		return err
	}
	// Once the others have applied, a current trust file names the restored cluster, whose ID covers the plan's member list.
	if c.trust.ClusterID == genesis.ClusterID && plan.PreviousID == c.genesis.ClusterID {
		c.trust = config.NewTrust(c.genesis, plan.Members)
		if err := c.adoptTrustCopies(); err != nil {
			return err
		}
	}
	if plan.Members.Version > c.trust.Members.Version {
		// The disk may confirm the plan's list. Otherwise checkPlan says what to do.
		_ = c.useOwnDisk(false, func(*diskState) error { return nil })
	}
	var source *File
	if options.SourcePath != "" {
		if source, err = c.OpenSource(options.SourcePath); err != nil {
			return err
		}
		defer source.Close()
		if c.sourceSuspensions, err = state.ListSuspensions(source.GetReader()); err != nil {
			return err
		}
	}
	var keys []datadir.SigningKey
	if !options.isReturn {
		// Only that release checks that the approvals hold every withdrawal of trust on this disk.
		if !plan.ResetsAccess() && c.findOwnApproval(genesis.Restore) != nil {
			return fmt.Errorf("%w: an earlier release wrote the plan: apply it with that release, or write a new plan",
				membership.ErrInvalidRestore)
		}
		if err := c.checkPlan(plan, source); err != nil {
			return err
		}
		if keys, err = c.loadApprovedKeys(genesis.Restore, source != nil); err != nil {
			return err
		}
	}
	if options.IsDryRun && checkAbsent(dataPath) == nil {
		defer func() { err = errors.Join(err, os.Remove(dataPath)) }()
	}
	if err := diskfile.CreateDirectory(vfs.Default, dataPath); err != nil {
		return err
	}
	if !options.isReturn && !options.SkipsOwnDisk {
		if err := c.checkOwnDisk(genesis.Restore, source, options.DiscardsLaterWrites); err != nil {
			return err
		}
	}
	buildData := func(directory *datadir.Directory, store *kvstore.Store) error {
		for _, key := range keys {
			if err := directory.SaveSigningKey(key); err != nil {
				return err
			}
		}
		if source == nil {
			return nil
		}
		if err := source.copyInto(ctx, store, c.genesis, progress); err != nil {
			return err
		}
		return state.ApplyRestore(store, genesis)
	}
	return datadir.UseTemporaryDirectory(dataPath, datadir.StagingPrefix, func(stagingPath string) error {
		if err := c.useStore(stagingPath, genesis, buildData); err != nil || options.IsDryRun {
			return err
		}
		return c.switchCluster(genesis, issuer, stagingPath, archivePrefix+now.UTC().Format("20060102T150405.000Z"))
	})
}

// checkIssuerDirectory refuses a data directory with which switchCluster would archive files that the servers need.
func (c *Company) checkIssuerDirectory(issuer *config.Issuer) error {
	for _, path := range []string{c.replica.DataDirectory, c.replica.EnrollmentCredentialFile, issuer.AuthorityFile, issuer.WrappingKeyFile, issuer.EnrollmentCertificateFile} {
		if relative, err := filepath.Rel(issuer.DataDirectory, path); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("%w: the issuer's data_directory %s contains %s, and a restore empties that directory: set it to a new directory",
				config.ErrInvalid, issuer.DataDirectory, path)
		}
	}
	return nil
}

// switchCluster archives everything that belongs to the previous cluster: the replica's data, its audit
// logs, and the issuer's WAL position and tokens. Its last step replaces the genesis file.
func (c *Company) switchCluster(genesis *membership.Genesis, issuer *config.Issuer, stagingPath, archiveName string) error {
	dataPath, suffix := c.replica.DataDirectory, "."+archiveName
	err := config.SaveTrust(c.getTrustPath()+suffix, c.trust)
	if stored, loadErr := config.LoadTrust(c.getTrustPath()); loadErr != nil || stored.ClusterID != genesis.ClusterID {
		err = errors.Join(err, config.UpdateTrust(c.getTrustPath(), c.trust)) // A repetition can no longer read the member list from the disk.
	}
	if c.genesis.ClusterID != genesis.ClusterID {
		err = errors.Join(err, config.WriteFile(c.replica.GenesisFile+suffix, c.genesis.Encoded, config.PublicFileMode))
	}
	if err != nil {
		return err
	}
	if err := archiveEntries(issuer.DataDirectory, archiveName, func(name string) bool { return name != "lost+found" }); err != nil {
		return err
	}
	if err := archiveEntries(c.replica.GetAuditDirectory(), archiveName, auditlog.IsLogName); err != nil {
		return err
	}
	if err := datadir.ReplaceDirectory(vfs.Default, dataPath, stagingPath, filepath.Join(dataPath, "current"+suffix)); err != nil {
		return err
	}
	return config.WriteFile(c.replica.GenesisFile, genesis.Encoded, config.PublicFileMode)
}

// archiveEntries moves the selected entries of a directory into its subdirectory archiveName. The
// directory itself may be a mount point or a symbolic link, so it stays.
func archiveEntries(path, archiveName string, isSelected func(name string) bool) error {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), archivePrefix) || !isSelected(entry.Name())
	})
	if len(entries) == 0 {
		return nil
	}
	archivePath := filepath.Join(path, archiveName)
	if err := os.Mkdir(archivePath, config.PrivateDirectoryMode); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(path, entry.Name()), filepath.Join(archivePath, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(config.SyncDirectory(archivePath), config.SyncDirectory(path))
}

// loadApprovedKeys returns the private keys of the company's approval, or none if its replica is to install
// keys later. It fails if restore leaves out the company's latest approval.
func (c *Company) loadApprovedKeys(approved *membership.Restore, hasSource bool) (keys []datadir.SigningKey, err error) {
	company := c.replica.Company
	member := approved.Plan.Members.FindMember(company)
	if member < 0 {
		return nil, fmt.Errorf("%w: %s is not in the plan's member list", membership.ErrInvalidRestore, company)
	}
	latestPath := provisioning.BuildRestoreApprovalPath(c.directory, approved.Plan)
	if encoded, err := config.ReadBoundedFile(latestPath, membership.MaxApprovalBytes); err == nil {
		if _, latest, err := approved.Plan.VerifyApproval(encoded); err != nil || !latest.EqualVT(approved.Approvals[member]) {
			return nil, fmt.Errorf("%w: the approvals do not include the latest one of %s, which is %s: delete that file to apply without it",
				membership.ErrInvalidRestore, company, latestPath)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if approved.Approvals[member] == nil {
		return nil, nil
	}
	keys, err = provisioning.LoadRestoreSigningKeys(c.directory, approved.Keys[member])
	switch isLost := errors.Is(err, fs.ErrNotExist); {
	case isLost && !hasSource:
		return nil, nil
	case isLost:
		return nil, fmt.Errorf("%w: %w: approve again before anyone applies, or, if %d other approvers start the cluster, apply without --source",
			membership.ErrInvalidRestore, err, approved.Plan.Members.GetQuorumSize())
	case err == nil && !hasSource:
		return nil, fmt.Errorf("%w: an approver must pass --source, because the cluster starts from the approvers' disks", membership.ErrInvalidRestore)
	}
	return keys, err
}

// copyInto makes the file's state, after its locked blocks, the checkpoint of an empty store.
func (f *File) copyInto(ctx context.Context, store mvcc.Store, genesis *membership.Genesis, progress Progress) error {
	if err := f.copyChunks(ctx, store, progress); err != nil {
		return err
	}
	if err := state.AdvanceCheckpoint(store, genesis, f.history.lockedBlocks); err != nil {
		return err
	}
	// The callers have checked the member list from before those blocks.
	return useCheckpoint(store, func(snapshot *mvcc.Snapshot) error {
		summary, err := state.ReadSummary(snapshot)
		if err == nil && summary.Epoch.Number != f.history.Epoch.Number {
			return fmt.Errorf("%w: %s: its later blocks end epoch %d", ErrInvalidBackup, f.GetPath(), f.history.Epoch.Number)
		}
		return err
	})
}

func (f *File) copyChunks(ctx context.Context, store mvcc.Store, progress Progress) error {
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
	if err == nil {
		snapshot.Release()
	}
	return err
}
