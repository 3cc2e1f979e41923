package state

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testNamespace = "org1/default"
	testPrefix    = testNamespace + "/"
	testKey       = testPrefix + "a"
)

// testingT is satisfied by *testing.T, *testing.B, *testing.F and *rapid.T.
type testingT interface {
	require.TestingT
	Helper()
}

// fixture is a machine whose namespace testNamespace has data key version 1.
type fixture struct {
	testingT
	*pkitest.Cluster
	machine *Machine
	store   mvcc.Store
	// owner is the operator of org1.
	owner         pkitest.Key
	now           time.Time
	requestNumber uint64
	// rules applies to the blocks that the fixture builds.
	rules rules.Revision
	// observeBlock, if set, receives each executed block.
	observeBlock func(block *operation.Block, execution *Execution, checkpoint *mvcc.Snapshot)
}

func newFixture(t testing.TB) *fixture {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore())
	f.installDataKey(f.owner, testNamespace)
	return f
}

func newEmptyFixture(t testingT, cluster *pkitest.Cluster, store mvcc.Store) *fixture {
	machine, err := Open(store, cluster.Genesis)
	require.NoError(t, err)
	return &fixture{testingT: t, rules: rules.Current, Cluster: cluster, machine: machine, store: store, owner: cluster.Companies[0].Operator, now: cluster.Time}
}

func (f *fixture) issueKey(member int, role pki.Role, name string) pkitest.Key {
	return f.Companies[member].IssueFor(role, name, f.now, 24*time.Hour)
}

func (f *fixture) buildBody(signer pkitest.Key) *wire.RequestBody {
	f.requestNumber++
	return &wire.RequestBody{
		SignerChain:   signer.Chain,
		SessionId:     make([]byte, operation.SessionIDSize),
		RequestNumber: f.requestNumber,
		DeadlineNs:    f.now.Add(time.Minute).UnixNano(),
	}
}

func (f *fixture) signBody(signer pkitest.Key, body *wire.RequestBody) *operation.Request {
	return operation.SignRequest(f.Genesis.ClusterID, signer.Signer, body)
}

// signVariant signs a modified copy of a request.
func (f *fixture) signVariant(signer pkitest.Key, request *operation.Request, modify func(body *wire.RequestBody)) *operation.Request {
	body := request.Body.CloneVT()
	modify(body)
	return f.signBody(signer, body)
}

func (f *fixture) signTransaction(signer pkitest.Key, operations ...*wire.Operation) *operation.Request {
	body := f.buildBody(signer)
	body.Transaction = wire.Encode(&wire.Transaction{Operations: operations})
	return f.signBody(signer, body)
}

func (f *fixture) buildBlock(requests ...*operation.Request) *operation.Block {
	head := f.machine.GetHead()
	return operation.NewBlock(operation.BlockHeader{
		Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest, Time: f.now.UnixNano(),
		Rules: f.rules,
	}, requests)
}

func (f *fixture) executeBlock(requests ...*operation.Request) (results []*wire.Result) {
	f.Helper()
	block := f.buildBlock(requests...)
	execution, checkpoint := executeAndPersist(f, f.machine, block)
	if f.observeBlock != nil {
		f.observeBlock(block, execution, checkpoint)
	}
	for _, encoded := range execution.Results {
		result := &wire.Result{}
		require.NoError(f, result.UnmarshalVT(encoded))
		results = append(results, result)
	}
	return results
}

// executeAndPersist returns a released snapshot, of which only the sequence number and digest remain
// usable, if the block is a checkpoint.
func executeAndPersist(t testingT, machine *Machine, block *operation.Block) (*Execution, *mvcc.Snapshot) {
	execution, err := machine.Execute(block)
	require.NoError(t, err)
	if execution.Checkpoint == nil {
		return execution, nil
	}
	snapshot, err := execution.Checkpoint.Persist()
	require.NoError(t, err)
	snapshot.Release()
	return execution, snapshot
}

// advanceTime executes as few blocks as make all of duration running time.
func (f *fixture) advanceTime(duration time.Duration) {
	for ; duration > maxRunningGap; duration -= maxRunningGap {
		f.leapTime(maxRunningGap)
	}
	f.leapTime(duration)
}

// leapTime executes one block, as after an outage or a restart with a wrong clock.
func (f *fixture) leapTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.executeBlock()
}

func (f *fixture) requireResult(expected wire.Code, request *operation.Request) *wire.Result {
	f.Helper()
	result := f.executeBlock(request)[0]
	require.Equal(f, expected, result.Code)
	return result
}

func (f *fixture) requireWrite(expected wire.Code, signer pkitest.Key, operations ...*wire.Operation) *wire.Result {
	f.Helper()
	return f.requireResult(expected, f.signTransaction(signer, operations...))
}

// applyOperations executes a transaction of the owner, which must succeed.
func (f *fixture) applyOperations(operations ...*wire.Operation) *wire.Result {
	f.Helper()
	return f.requireWrite(wire.Code_CODE_OK, f.owner, operations...)
}

func (f *fixture) readAt(reader pkitest.Key, query *wire.Query, sequence uint64) (*wire.QueryResult, Answer) {
	f.Helper()
	answer, err := f.machine.Read(reader.Identity, query, sequence)
	require.NoError(f, err)
	require.Equal(f, operation.ComputeResultDigest(answer.Result), answer.ResultDigest)
	for range 2 { // The second answer may come from the digest cache.
		actual, err := f.machine.ReadDigest(reader.Identity, query, sequence)
		require.NoError(f, err)
		require.True(f, answer.ResultDigest == actual.ResultDigest && answer.LastChange == actual.LastChange && bytes.Equal(answer.Rejections, actual.Rejections),
			"ReadDigest differs from Read: sequence=%d", sequence)
	}
	result := &wire.QueryResult{}
	require.NoError(f, result.UnmarshalVT(answer.Result))
	return result, answer
}

func (f *fixture) requireRead(expected wire.Code, reader pkitest.Key, query *wire.Query) *wire.QueryResult {
	f.Helper()
	result, _ := f.readAt(reader, query, mvcc.Latest)
	require.Equal(f, expected, result.Code)
	return result
}

func (f *fixture) readAsOwner(query *wire.Query) *wire.QueryResult {
	f.Helper()
	return f.requireRead(wire.Code_CODE_OK, f.owner, query)
}

func (f *fixture) countRecords(table byte) (count int) {
	view, err := f.machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(f, err)
	defer view.Release()
	require.NoError(f, view.Scan([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
		if !isRestoreGuard(key) {
			count++
		}
		return true
	}))
	return count
}

func (f *fixture) buildInstall(reader pkitest.Key, name string) *wire.Operation {
	f.Helper()
	namespace := f.requireRead(wire.Code_CODE_OK, reader, buildNamespaceQuery(name)).Namespace
	install := &wire.InstallDataKey{Namespace: name, AccessVersion: namespace.AccessVersion, PreviousVersion: namespace.DataKeyStatus.Version, Commitment: []byte("commitment")}
	for _, recipient := range namespace.Recipients {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{DataKeyVersion: install.PreviousVersion + 1, Company: recipient.Company, IsRecovery: recipient.IsRecovery, Ciphertext: []byte("wrap")})
	}
	return &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}}
}

func (f *fixture) installDataKey(signer pkitest.Key, namespace string) {
	f.Helper()
	f.requireWrite(wire.Code_CODE_OK, signer, f.buildInstall(signer, namespace))
}

func (f *fixture) readDataKeyStatus() *wire.DataKeyStatus {
	return f.readAsOwner(buildStatusQuery()).DataKeyStatus
}

// buildGrant grants access to testNamespace, with the wraps that company needs for a first grant.
func (f *fixture) buildGrant(company, principal string, permissions permission) *wire.Operation {
	grant := &wire.SetGrant{Namespace: testNamespace, Grant: &wire.Grant{Principal: principal, CanRead: permissions&permissionRead != 0, CanWrite: permissions&permissionWrite != 0}}
	grant.Grant.CanPut = permissions&permissionPut != 0
	for index := range f.readDataKeyStatus().Version {
		grant.Wraps = append(grant.Wraps, &wire.KeyWrap{DataKeyVersion: index + 1, Company: company, Ciphertext: []byte("wrap")})
	}
	return &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}}
}

func wrapPut(put *wire.Put) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: put}}
}

func buildPut(key, value string) *wire.Operation {
	return wrapPut(&wire.Put{Key: key, Ciphertext: []byte(value), DataKeyVersion: 1})
}

func buildCAS(key string, expectedVersion uint64) *wire.Operation {
	return wrapPut(&wire.Put{Key: key, Ciphertext: []byte("cas"), DataKeyVersion: 1, ExpectedVersion: &expectedVersion})
}

func buildDelete(key string, versions ...uint64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.VersionSelection{Key: key, Versions: versions}}}
}

func buildUndelete(key string, versions ...uint64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Undelete{Undelete: &wire.VersionSelection{Key: key, Versions: versions}}}
}

func buildDestroy(key string, versions ...uint64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Destroy{Destroy: &wire.VersionSelection{Key: key, Versions: versions}}}
}

func buildPurge(key string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Purge{Purge: &wire.Purge{Key: key}}}
}

func wrapUpdate(update *wire.UpdateMetadata) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: update}}
}

func wrapCondition(condition *wire.Condition) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Condition{Condition: condition}}
}

func buildCreateNamespace(name string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: name}}}
}

func buildRemoveGrant(principal string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: &wire.RemoveGrant{Namespace: testNamespace, Principal: principal}}}
}

func buildSetBlock(principal string, isBlocked bool) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: &wire.SetBlock{Namespace: testNamespace, Principal: principal, IsBlocked: isBlocked}}}
}

func buildRevokeID(id string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}}
}

func buildRevokeFingerprint(fingerprint wire.Digest) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}}}}
}

func buildGet(key string, version uint64) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: key, Version: version}}}
}

func buildMetadataQuery(key string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: key}}}
}

func wrapList(list *wire.ListQuery) *wire.Query {
	return &wire.Query{Kind: &wire.Query_List{List: list}}
}

func buildChangesQuery(name string, from *wire.ChangeCursor, limit uint32) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: name, From: from, Limit: limit}}}
}

func buildStatusQuery() *wire.Query {
	return &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Namespace: testNamespace}}}
}

func buildNamespaceQuery(name string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: name}}}
}

func buildSubject(key pkitest.Key) *wire.Subject {
	subject := &wire.Subject{Id: key.Identity.ID, FirstIssuedS: key.Identity.FirstIssuedUnix, RootSigned: key.Identity.RootSigned}
	subject.Groups, subject.OmittedGroups = key.Identity.Groups, key.Identity.OmittedGroups
	for _, fingerprint := range key.Identity.Fingerprints {
		subject.Fingerprints = append(subject.Fingerprints, fingerprint[:])
	}
	return subject
}

func buildWrapsQuery(subject pkitest.Key) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Wraps{Wraps: &wire.WrapsQuery{Namespace: testNamespace, Subject: buildSubject(subject)}}}
}

// listAllPages returns the names of all pages of a list.
func (f *fixture) listAllPages(list *wire.ListQuery) (names []string) {
	for list = list.CloneVT(); ; {
		page := f.readAsOwner(wrapList(list)).List
		names = append(names, page.Names...)
		if list.After = page.NextAfter; list.After == "" {
			return names
		}
	}
}
