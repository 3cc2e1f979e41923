package backup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testCluster is five stopped companies, whose WALs a test writes. The first four are a quorum.
type testCluster struct {
	*testing.T
	rootDirectory string
	now           time.Time
	genesis       *membership.Genesis
	signers       []signature.Signer
	requestCount  uint64
	// discardsLaterWrites applies to every command. Most tests restore a source that is earlier than a disk.
	discardsLaterWrites bool
}

var quorumMembers = []int{0, 1, 2, 3}

const lastMember = 4

func newTestCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{T: t, rootDirectory: t.TempDir(), now: time.Now(), discardsLaterWrites: true}
	var descriptions []string
	for member := range lastMember + 1 {
		name := fmt.Sprint("org", member+1)
		require.NoError(t, provisioning.CreateCompany(c.getPath(member), provisioning.CompanyOptions{
			Name: name, TrustDomain: name + ".example", ClientAddress: name + ".example:1", PeerAddress: name + ".example:2", IssuerAddress: "localhost:3",
			Parameters: membership.NewParameters(time.Hour),
		}, c.now.Add(-time.Minute)))
		descriptions = append(descriptions, c.getPath(member, provisioning.DescriptionFile))
	}
	var err error
	c.genesis, err = provisioning.AssembleGenesis(descriptions)
	require.NoError(t, err)
	for member := range descriptions {
		signed, err := provisioning.SignGenesis(c.getPath(member), c.getPath(member, provisioning.RootFile), c.genesis)
		require.NoError(t, err)
		c.genesis.Signatures = append(c.genesis.Signatures, signed)
		c.signers = append(c.signers, c.loadCredential(member, "keys/genesis-active.pem").Signer)
	}
	for member := range descriptions {
		require.NoError(t, provisioning.JoinCluster(c.getPath(member), c.genesis))
	}
	return c
}

func (c *testCluster) getPath(member int, names ...string) string {
	return filepath.Join(c.rootDirectory, fmt.Sprint("org", member+1), filepath.Join(names...))
}

func (c *testCluster) loadCredential(member int, name string) membership.Credential {
	credential, err := config.LoadCredential(c.getPath(member, name))
	require.NoError(c, err)
	return credential
}

func (c *testCluster) loadCompany(member int) *Company {
	company, err := LoadCompany(c.getPath(member))
	require.NoError(c, err)
	return company
}

func (c *testCluster) signRequest(member int, body *wire.RequestBody) *operation.Request {
	operator := c.loadCredential(member, provisioning.OperatorFile)
	c.requestCount++
	body.FormatVersion, body.ClusterId, body.SignerKey, body.SignerChain = wire.FormatVersion, c.genesis.ClusterID[:], operator.Signer.GetPublicKey(), operator.Chain
	body.SessionId, body.RequestNumber, body.DeadlineNs = make([]byte, 16), c.requestCount, c.now.Add(time.Minute).UnixNano()
	return operation.SignRequest(c.genesis.ClusterID, operator.Signer, body)
}

func (c *testCluster) signOperation(member int, entry *wire.Operation) *operation.Request {
	return c.signRequest(member, &wire.RequestBody{Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{entry}})})
}

func (c *testCluster) signCommand(member int, command *wire.MembershipCommand) *operation.Request {
	return c.signRequest(member, &wire.RequestBody{MembershipCommand: wire.Encode(command)})
}

// signGrant gives org1's operator's grant in org1/default. Without permissions it removes the grant.
func (c *testCluster) signGrant(principal string, canRead, canWrite bool) *operation.Request {
	if !canRead && !canWrite {
		return c.signOperation(0, &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: &wire.RemoveGrant{Namespace: "org1/default", Principal: principal}}})
	}
	grant := &wire.Grant{Principal: principal, CanRead: canRead, CanWrite: canWrite}
	return c.signOperation(0, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: "org1/default", Grant: grant}}})
}

// signDecision returns a quorum's approvals of the cluster's first decision.
func (c *testCluster) signDecision(change *wire.ClusterChange) (requests []*operation.Request) {
	for _, member := range quorumMembers {
		approval := c.genesis.Epoch.SignApproval(c.genesis.ClusterID, wire.Encode(change), c.loadCredential(member, provisioning.OperatorFile))
		requests = append(requests, c.signCommand(member, &wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: &wire.Approve{Change: wire.Encode(change), Approval: approval}}}))
	}
	return requests
}

// buildBlock returns a block of epoch 0. A nil parent is the genesis record.
func (c *testCluster) buildBlock(parent *operation.Block, requests ...*operation.Request) *operation.Block {
	header := operation.BlockHeader{Rules: rules.Current, Sequence: 1, Parent: c.genesis.ClusterID, Time: c.now.UnixNano()}
	if parent != nil {
		header.Sequence, header.Parent = parent.Sequence+1, parent.Digest
	}
	return operation.NewBlock(header, requests)
}

func (c *testCluster) buildCertificate(phase wire.Phase, view uint64, block *operation.Block) *wire.Certificate {
	certificate := &wire.Certificate{Ballot: &wire.Ballot{Phase: phase, View: view, Sequence: block.Sequence, Digest: block.Digest[:]}}
	for _, member := range quorumMembers {
		signed := c.signers[member].Sign(membership.BuildBallotBytes(c.genesis.ClusterID, certificate.Ballot))
		certificate.Signatures = append(certificate.Signatures, &wire.MemberSignature{Member: uint32(member), Signature: signed})
	}
	return certificate
}

func (c *testCluster) buildLockRecords(view uint64, block *operation.Block) []*wire.Record {
	return []*wire.Record{{Body: &wire.Record_Block{Block: block.Encoded}}, {Body: &wire.Record_Lock{Lock: c.buildCertificate(wire.Phase_PHASE_PREPARE, view, block)}}}
}

func (c *testCluster) buildDecisionRecords(view uint64, blocks ...*operation.Block) (records []*wire.Record) {
	for _, block := range blocks {
		records = append(append(records, c.buildLockRecords(view, block)...), &wire.Record{Body: &wire.Record_Commit{Commit: c.buildCertificate(wire.Phase_PHASE_COMMIT, view, block)}})
	}
	return records
}

// writeWAL can be called once per member.
func (c *testCluster) writeWAL(member int, groups ...[]*wire.Record) {
	records := slices.Concat(groups...)
	for index, record := range records {
		records[index] = &wire.Record{Index: uint64(index + 1), StartsSegment: index == 0, Body: record.Body}
	}
	company := c.loadCompany(member)
	directory, err := datadir.OpenDirectory(vfs.Default, company.replica.DataDirectory, datadir.Owner{ClusterID: c.genesis.ClusterID, Member: company.replica.Company})
	require.NoError(c, err)
	wal, _, err := directory.OpenWAL()
	require.NoError(c, err)
	require.NoError(c, errors.Join(wal.Append(records), wal.Close(), directory.Close()))
}

// exportDisk returns the path of the export.
func (c *testCluster) exportDisk(member int, sequence uint64) string {
	path := filepath.Join(c.TempDir(), "export")
	_, err := c.loadCompany(member).Export(c.Context(), path, sequence, nil)
	require.NoError(c, err)
	return path
}

// testRestore is a plan, and the approvals that were sent.
type testRestore struct {
	*testCluster
	plan      *membership.RestorePlan
	source    *File
	approvals [][]byte
}

func (c *testCluster) planRestore(member int, sourcePaths ...string) *testRestore {
	plan, source, err := c.loadCompany(member).WritePlan(c.getPath(member, "plan.bin"), sourcePaths, DiskOptions{DiscardsLaterWrites: c.discardsLaterWrites}, c.now)
	require.NoError(c, err)
	return &testRestore{testCluster: c, plan: plan, source: source}
}

// approvePlan sets the options that are empty, and sends the approval.
func (r *testRestore) approvePlan(member int, options ApprovalOptions) error {
	options.RootPath, options.SourcePath, options.AcceptedDigest = r.getPath(member, provisioning.RootFile), r.source.GetPath(), r.source.StateDigest
	options.DiscardsLaterWrites = options.DiscardsLaterWrites || r.discardsLaterWrites
	if options.OutputPath == "" {
		options.OutputPath = r.getPath(member, "approval")
	}
	_, err := r.loadCompany(member).Approve(r.Context(), r.plan, options, r.now, nil)
	if err == nil {
		r.approvals = append(r.approvals, readFile(r, options.OutputPath))
	}
	return err
}

func (r *testRestore) approveByMembers(members ...int) *testRestore {
	for _, member := range members {
		require.NoError(r, r.approvePlan(member, ApprovalOptions{}))
	}
	return r
}

func (r *testRestore) applyRestore(member int, options ApplyOptions) error {
	genesis, err := membership.BuildRestoredGenesis(r.plan, r.approvals)
	require.NoError(r, err)
	options.DiscardsLaterWrites = options.DiscardsLaterWrites || r.discardsLaterWrites
	return r.loadCompany(member).Apply(r.Context(), genesis, options, r.now, nil)
}

// inspectRestoredState applies the restore at org1.
func (r *testRestore) inspectRestoredState(inspect func(machine *state.Machine)) {
	require.NoError(r, r.applyRestore(0, ApplyOptions{SourcePath: r.source.GetPath()}))
	company := r.loadCompany(0)
	require.NoError(r, company.useStore(company.replica.DataDirectory, company.genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
		machine, err := state.Open(store, company.genesis)
		require.NoError(r, err)
		defer machine.GetDatabase().Close()
		inspect(machine)
		return nil
	}))
}

// readAsOperator evaluates a query of org1's operator.
func (c *testCluster) readAsOperator(machine *state.Machine, query *wire.Query) *wire.QueryResult {
	operator := &membership.Identity{Identity: pki.Identity{ID: "spiffe://org1.example/heptad/operator/admin", Role: pki.RoleOperator}}
	answer, err := machine.Read(operator, query, mvcc.Latest)
	require.NoError(c, err)
	result := &wire.QueryResult{}
	require.NoError(c, result.UnmarshalVT(answer.Result))
	require.Equal(c, wire.Code_CODE_OK, result.Code)
	return result
}

// listExportedGrants returns each grantee and permission in org1's access file.
func (r *testRestore) listExportedGrants() (grants []string) {
	content, err := r.loadCompany(0).ExportAccess(r.Context(), r.source.GetPath(), "", r.now)
	require.NoError(r, err)
	var companies accessfile.Companies
	for _, member := range r.plan.Members.Members {
		companies = append(companies, accessfile.Company{Name: member.Name, TrustDomain: member.TrustDomain, IsVoter: true})
	}
	file, err := accessfile.Parse(content, "org1", companies)
	require.NoError(r, err)
	require.Contains(r, file.Namespaces, "org1/default")
	for _, grant := range file.Grants {
		grants = append(grants, grant.Grantee+" "+grant.Permission.String())
	}
	return grants
}

// readRestoredNamespace applies the restore at org1, and returns org1/default.
func (r *testRestore) readRestoredNamespace() (namespace *wire.Namespace) {
	r.inspectRestoredState(func(machine *state.Machine) {
		query := &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: "org1/default"}}}
		namespace = r.readAsOperator(machine, query).Namespace
	})
	return namespace
}

// requireRestoredGrants requires that the restore ends all grants, and that the access file has the expected ones.
func (r *testRestore) requireRestoredGrants(expected ...string) {
	require.Equal(r, expected, r.listExportedGrants())
	require.Empty(r, r.readRestoredNamespace().Grants)
	require.Equal(r, expected, r.listExportedGrants(), "the source now belongs to the previous cluster")
}
