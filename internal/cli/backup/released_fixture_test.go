package backup

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// releasedFixture is a private copy of the files that a release wrote, with the values that it
// computed. No later build can regenerate them.
type releasedFixture struct {
	*Company
	rootDirectory string
	expected      struct {
		Backup, Disk Info
		// Results has the sequence number, code and encoding of each result after the checkpoint.
		Results          []string
		AuditChangeCount uint64 `json:"audit_change_count"`
		AuditReadCount   int    `json:"audit_read_count"`
		HasNoLockedBlock bool   `json:"has_no_locked_block"`
		HasEpochClaims   bool   `json:"has_epoch_claims"`
	}
}

// forEachRelease runs check with the files of v0.1.0 to v0.5.0.
func forEachRelease(t *testing.T, check func(t *testing.T, f releasedFixture)) {
	for _, name := range []string{"released-1", "released-2", "released-3", "released-4", "released-5"} {
		t.Run(name, func(t *testing.T) { check(t, loadReleasedFixture(t, name)) })
	}
}

func loadReleasedFixture(t *testing.T, name string) (f releasedFixture) {
	f.rootDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(f.rootDirectory, os.DirFS("testdata/"+name)))
	require.NoError(t, json.Unmarshal(readFile(t, f.buildPath("expected.json")), &f.expected))
	var err error
	f.Company, err = LoadCompany(f.buildPath("org1"))
	require.NoError(t, err)
	return f
}

func (f releasedFixture) buildPath(elements ...string) string {
	return filepath.Join(f.rootDirectory, filepath.Join(elements...))
}

// The first WAL includes a wrapping key and approvals under certificates with a zero NotBefore that have since expired.
// The second has the operations whose rules revision 2 has changed, and the third those of revision 3.
func TestReleasedWALReplaysToItsResultsAndDigest(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f releasedFixture) {
		info, err := f.Export(t.Context(), f.buildPath("export"), mvcc.Latest, nil)
		require.NoError(t, err)

		var actual []string
		require.NoError(t, f.useStore(f.replica.DataDirectory, f.genesis, func(directory *datadir.Directory, store *kvstore.Store) error {
			wal, records, err := directory.OpenWAL()
			require.NoError(t, err)
			machine, err := state.Open(store, f.genesis)
			require.NoError(t, err)
			defer machine.GetDatabase().Close()
			var pending []*mvcc.PendingCheckpoint
			for _, record := range records {
				if record.GetBlock() == nil {
					continue
				}
				block, err := operation.DecodeCommittedBlock(record.GetBlock(), f.genesis.ClusterID)
				require.NoError(t, err)
				if block.Parent != machine.GetHead().Digest {
					continue
				}
				execution, err := machine.Execute(block)
				require.NoError(t, err)
				if execution.Checkpoint != nil {
					pending = append(pending, execution.Checkpoint)
				}
				for _, encoded := range execution.Results {
					result := &wire.Result{}
					require.NoError(t, result.UnmarshalVT(encoded))
					actual = append(actual, fmt.Sprintf("%d %s %x", block.Sequence, result.Code, encoded))
				}
			}
			require.NoError(t, machine.PersistHead(pending))
			snapshot := machine.GetDatabase().OpenDurableSnapshot()
			defer snapshot.Release()
			require.Equal(t, f.expected.Disk.StateDigest, snapshot.Digest.String())
			return wal.Close()
		}))
		require.Equal(t, f.expected.Results, actual)

		// Most WALs end with one locked block, which expected.Disk includes.
		expectedSequences := []uint64{f.expected.Disk.Sequence - 1, f.expected.Disk.Sequence}
		if f.expected.HasNoLockedBlock {
			expectedSequences = []uint64{f.expected.Disk.Sequence, 0}
		}
		require.Equal(t, expectedSequences, []uint64{info.Sequence, info.LockedSequence})
		export, err := f.OpenSource(f.buildPath("export"))
		require.NoError(t, err)
		defer export.Close()
		require.Equal(t, info.StateDigest, export.StateDigest)
		require.NoError(t, f.useStore(f.buildPath("copy"), f.genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
			require.NoError(t, export.copyInto(t.Context(), store, f.genesis, nil))
			return useCheckpoint(store, func(snapshot *mvcc.Snapshot) error {
				require.Equal(t, f.expected.Disk.StateDigest, snapshot.Digest.String())
				return nil
			})
		}))
	})
}

func TestReleasedBackupAndReceiptVerify(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f releasedFixture) {
		file, err := f.OpenSource(f.buildPath("certified.backup"))
		require.NoError(t, err)
		require.NoError(t, file.VerifyChunks(t.Context(), nil))
		expected := f.expected.Backup
		if !f.expected.HasEpochClaims {
			expected.UndatedSigners = expected.Signers
		}
		require.Equal(t, expected, file.Info)
		require.NoError(t, file.Close())

		trust, err := client.LoadTrust(f.getTrustPath())
		require.NoError(t, err)
		receipt, err := client.VerifyReceiptFile(trust, readFile(t, f.buildPath("receipt.json")))
		require.NoError(t, err)
		require.Equal(t, []string{"org1/default/in-wal"}, receipt.Keys)
		if f.expected.HasEpochClaims {
			require.Empty(t, receipt.UndatedSigners)
		} else {
			require.Len(t, receipt.UndatedSigners, len(receipt.Signers))
		}
	})
}

func TestReleasedConfigurationAndCredentialsLoad(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f releasedFixture) {
		_, err := config.LoadSignedGenesis(f.replica.GenesisFile)
		require.NoError(t, err)
		_, err = config.LoadFile(f.buildPath("org1", provisioning.DescriptionFile), config.ParseDescription)
		require.NoError(t, err)
		_, err = provisioning.GetKeyDecrypter().LoadAuthority(f.buildPath("org1", provisioning.RootFile))
		require.NoError(t, err)
		requireCredential := func(path string, role pki.Role) {
			credential, err := config.LoadCredential(path)
			require.NoError(t, err)
			_, err = f.trust.Members.VerifyChain(credential.Chain, f.expected.Disk.Time, role)
			require.NoError(t, err)
		}
		requireCredential(f.replica.EnrollmentCredentialFile, pki.RoleReplicaEnrollment)
		for directory, role := range map[string]pki.Role{"org1": pki.RoleOperator, "reader": pki.RoleWorkload} {
			settings, err := config.LoadClient(f.buildPath(directory, "client.toml"))
			require.NoError(t, err)
			_, err = client.LoadTrust(settings.TrustFile)
			require.NoError(t, err)
			requireCredential(settings.CredentialFile, role)
		}
	})
}

func TestReleasedAuditLogsOpenWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f releasedFixture) {
		recorder := auditlog.NewRecorder(auditlog.Options{
			FileSystem: vfs.Default, Directory: f.replica.GetAuditDirectory(), ClusterID: f.genesis.ClusterID,
			GetCompanies: func() []string { return []string{"org1"} },
		})
		defer recorder.Start()()
		visitFrames := func(request *wire.AuditFetch, visit func(content []byte)) {
			page, err := recorder.Fetch(t.Context(), "org1", request)
			require.NoError(t, err)
			for _, frame := range page.Frames {
				content, err := audit.DecompressFrame(frame)
				require.NoError(t, err)
				visit(content)
			}
		}
		changeCount, readCount, digest := uint64(0), 0, audit.ComputeInitialDigest(f.genesis.ClusterID[:], "org1")
		visitFrames(&wire.AuditFetch{FirstIndex: 1, LastIndex: f.expected.AuditChangeCount}, func(content []byte) {
			run := &wire.AuditRun{}
			require.NoError(t, run.UnmarshalVT(content))
			require.Equal(t, digest[:], run.PreviousDigest)
			for _, entry := range run.Entries {
				changeCount, digest = changeCount+1, audit.ComputeNextDigest(digest, entry)
			}
		})
		visitFrames(&wire.AuditFetch{IsReadLog: true}, func(content []byte) {
			require.NoError(t, audit.DecodeReads(content, func(*audit.Read) { readCount++ }))
		})
		require.Equal(t, f.expected.AuditChangeCount, changeCount)
		require.Equal(t, f.expected.AuditReadCount, readCount)
	})
}

func TestReleasedBlocksKeepTheirRulesRevision(t *testing.T) {
	revisions := map[string]rules.Revision{
		"released-1": 0, "released-2": 1, "released-3": 2, "released-4": 3, "released-5": 4,
	}
	for name, expected := range revisions {
		f, blockCount := loadReleasedFixture(t, name), 0
		checkBlocks := func(directory *datadir.Directory, _ *kvstore.Store) error {
			wal, records, err := directory.OpenWAL()
			require.NoError(t, err)
			for _, record := range records {
				if record.GetBlock() == nil {
					continue
				}
				block, err := operation.DecodeCommittedBlock(record.GetBlock(), f.genesis.ClusterID)
				require.NoError(t, err)
				require.Equal(t, expected, block.Rules, name)
				require.Equal(t, block.Digest, operation.NewBlock(block.BlockHeader, block.Requests).Digest, name)
				blockCount++
			}
			return wal.Close()
		}
		require.NoError(t, f.useStore(f.replica.DataDirectory, f.genesis, checkBlocks))
		require.NotZero(t, blockCount, name)
	}
}

// In the restore of v0.2.0, the lost history removed one company and replaced another's root. In that of v0.3.0,
// the approvals list revocations, a removed grant, a block and a suspension.
func TestReleasedRestoreYieldsItsDigest(t *testing.T) {
	for _, name := range []string{"released-2-restore", "released-3-restore", "released-4-restore", "released-5-restore"} {
		t.Run(name, func(t *testing.T) { requireSameRestore(t, "testdata/"+name+"/") })
	}
}

func requireSameRestore(t *testing.T, directory string) {
	trust, err := config.LoadTrust(directory + "previous-trust.toml")
	require.NoError(t, err)
	source, err := Open(directory+"source.backup", trust)
	require.NoError(t, err)
	defer source.Close()
	genesis, err := config.LoadSignedGenesis(directory + "genesis.bin")
	require.NoError(t, err)
	restored, err := Open(directory+"restored.backup", config.NewTrust(genesis, genesis.Epoch.MemberList))
	require.NoError(t, err)
	defer restored.Close()
	company := &Company{replica: &config.Replica{Company: "org1"}, storeFileSystem: vfs.Default}
	require.NoError(t, company.useStore(t.TempDir(), genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
		require.NoError(t, source.copyChunks(t.Context(), store, nil))
		require.NoError(t, state.ApplyRestore(store, genesis))
		return useCheckpoint(store, func(snapshot *mvcc.Snapshot) error {
			require.Equal(t, restored.StateDigest, snapshot.Digest.String())
			return nil
		})
	}))
}
