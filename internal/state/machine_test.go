package state

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestExecuteRefusesBlockThatIsNotNext(t *testing.T) {
	f := newFixture(t)
	for _, modify := range []func(header *operation.BlockHeader){
		func(header *operation.BlockHeader) { header.Sequence++ },
		func(header *operation.BlockHeader) { header.Epoch++ },
		func(header *operation.BlockHeader) { header.Parent[0]++ },
	} {
		header := f.buildBlock().BlockHeader
		modify(&header)
		_, err := f.machine.Execute(operation.NewBlock(header, nil))
		require.ErrorIs(t, err, ErrUnexpectedBlock)
	}
}

// newCheckpointingFixture makes every block a checkpoint.
func newCheckpointingFixture(t *testing.T, store mvcc.Store) *fixture {
	parameters := membership.NewParameters(15 * time.Minute)
	parameters.CheckpointIntervalBlocks = 1
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{Parameters: parameters}), store)
	f.installDataKey(f.owner, testNamespace)
	return f
}

func TestOpenRefusesStateOfAnotherCluster(t *testing.T) {
	f := newCheckpointingFixture(t, mvcc.NewMemoryStore())
	_, err := Open(f.store, pkitest.NewCluster(pkitest.Options{Seed: 1}).Genesis)
	require.ErrorIs(t, err, ErrWrongCluster)
}

// failingStore fails every Get while err is set.
type failingStore struct {
	mvcc.Store
	err error
}

type failingSnapshot struct {
	mvcc.StoreSnapshot
	store *failingStore
}

func (s *failingStore) OpenSnapshot() (mvcc.StoreSnapshot, error) {
	snapshot, err := s.Store.OpenSnapshot()
	return failingSnapshot{snapshot, s}, err
}

func (s failingSnapshot) Get(key []byte) ([]byte, error) {
	if s.store.err != nil {
		return nil, s.store.err
	}
	return s.StoreSnapshot.Get(key)
}

func (s failingSnapshot) AppendValue(_, key []byte) ([]byte, error) { return s.Get(key) }

func TestStorageErrorIsNeverAnAnswer(t *testing.T) {
	store := &failingStore{Store: mvcc.NewMemoryStore()}
	f := newCheckpointingFixture(t, store)
	f.applyOperations(buildPut(testKey, "x"))
	f.machine = newEmptyFixture(t, f.Cluster, store).machine

	store.err = errors.New("injected read error")
	request := f.signTransaction(f.owner, buildPut(testKey, "y"))
	_, err := f.machine.Read(f.owner.Identity, buildGet(testKey, 0), mvcc.Latest)
	require.ErrorIs(t, err, store.err)
	f.requireAdmission(store.err, request)
	_, err = f.machine.Execute(f.buildBlock(request))
	require.ErrorIs(t, err, store.err)

	store.err = nil
	require.Equal(t, "x", string(f.readAsOwner(buildGet(testKey, 0)).Value.Ciphertext))
}

// FuzzExecuteAndRead checks that no input fails execution or a read, and that a rejected request
// changes no answer.
func FuzzExecuteAndRead(fuzz *testing.F) {
	seed := newFixture(fuzz)
	workload, issuer, signingKey := seed.issueKey(1, pki.RoleWorkload, "app"), seed.issueKey(1, pki.RoleIssuer, ""), seed.issueSigningKey(0)
	grant := seed.buildGrant("org2", "spiffe://org2.example/", permissionAny)
	signers := []pkitest.Key{seed.owner, workload, issuer, signingKey}
	queries := []*wire.Query{
		buildGet(testKey, 1), buildMetadataQuery(testKey), wrapList(&wire.ListQuery{Prefix: testPrefix, After: testKey, Limit: 1}),
		buildChangesQuery(testPrefix, &wire.ChangeCursor{Sequence: 1}, 9), buildNamespaceQuery(testNamespace), buildWrapsQuery(workload),
		{Kind: &wire.Query_Epoch{Epoch: &wire.EpochQuery{IncludeCertificates: true}}}, {Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}},
	}
	for index, entry := range []*wire.Operation{
		buildCAS(testKey, 1), buildDelete(testKey, 1), buildUndelete(testKey), buildDestroy(testKey), buildPurge(testKey), grant,
		wrapUpdate(&wire.UpdateMetadata{Key: testKey, DeleteVersionAfterNs: new(int64(1)), SetCustomMetadata: []*wire.MetadataEntry{{Name: "a"}}}),
		buildRemoveGrant("spiffe://org2.example/"), buildSetBlock(workload.Identity.ID, true), buildRevokeID("spiffe://org1.example/a"),
		buildCreateNamespace("org1/new"), seed.buildInstall(seed.owner, testNamespace),
	} {
		fuzz.Add(uint8(0), false, wire.Encode(&wire.Transaction{Operations: []*wire.Operation{entry}}), wire.Encode(queries[index%len(queries)]))
	}
	fuzz.Add(uint8(3), true, wire.Encode(seed.buildInstallKeys(signingKey, seed.issueSigningKey(0))), []byte{})
	fuzz.Add(uint8(0), true, seed.signRevokeKey(seed.owner, 1, seed.getKeys(1).ActiveKey).Body.MembershipCommand, []byte{})
	fuzz.Add(uint8(0), true, wire.Encode(&wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{Member: 1}}}), []byte{})

	fuzz.Fuzz(func(t *testing.T, signerIndex uint8, isCommand bool, payload, encodedQuery []byte) {
		f := newEmptyFixture(t, seed.Cluster, mvcc.NewMemoryStore())
		f.applyOperations(f.buildInstall(f.owner, testNamespace), grant, buildPut(testKey, "x"))
		signer, sequence := signers[int(signerIndex)%len(signers)], f.machine.GetHead().Sequence
		body := f.buildBody(signer)
		if isCommand {
			body.MembershipCommand = payload
		} else {
			body.Transaction = payload
		}
		code := f.executeBlock(f.signBody(signer, body))[0].Code
		require.NotEqual(t, wire.Code_CODE_UNSPECIFIED, code)
		if code != wire.Code_CODE_OK && code != wire.Code_CODE_DEFERRED && code != wire.Code_CODE_APPROVAL_PENDING {
			for _, query := range queries {
				_, before := f.readAt(f.owner, query, sequence)
				_, after := f.readAt(f.owner, query, mvcc.Latest)
				require.Equal(t, before, after)
			}
		}
		f.advanceTime(time.Hour * time.Duration(signerIndex/128))
		if query := (&wire.Query{}); query.UnmarshalVT(encodedQuery) == nil {
			for _, reader := range signers {
				result, answer := f.readAt(reader, query, mvcc.Latest)
				require.NotEqual(t, wire.Code_CODE_UNSPECIFIED, result.Code)
				require.LessOrEqual(t, len(answer.Result), wire.MaxQueryResultBytes)
			}
		}
	})
}
