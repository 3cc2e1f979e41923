package state

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	escrowName  = testPrefix + "settlement"
	escrowValue = "first value"

	actionRelease = wire.EscrowAction_ESCROW_ACTION_RELEASE
	actionReplace = wire.EscrowAction_ESCROW_ACTION_REPLACE
	actionDestroy = wire.EscrowAction_ESCROW_ACTION_DESTROY

	statusPending = wire.EscrowStatus_ESCROW_STATUS_PENDING
	statusDecided = wire.EscrowStatus_ESCROW_STATUS_DECIDED
	statusVoid    = wire.EscrowStatus_ESCROW_STATUS_VOID
)

// escrowFixture has seven companies, and the secret escrowName.
type escrowFixture struct {
	*fixture
	holders []*escrow.Holder
	// requestKey is the key of every release.
	requestKey   *envelope.PrivateWrappingKey
	firstVersion *wire.EscrowVersion
}

func newEscrowFixture(t *testing.T, policy *wire.EscrowPolicy) *escrowFixture {
	f := &escrowFixture{fixture: newGovernanceFixture(t, 7)}
	for _, company := range f.Companies {
		keys := envelope.PrivateWrappingKeys{company.IssuerWrappingKey}
		f.holders = append(f.holders, &escrow.Holder{Company: company.Name, ClusterID: f.Genesis.ClusterID, Keys: keys})
	}
	var err error
	f.requestKey, err = envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	f.firstVersion = f.buildVersion(escrowName, escrowValue, policy)
	f.applyOperations(wrapEscrow(buildEscrowCreate(f.firstVersion)))
	return f
}

func wrapEscrow(step *wire.EscrowOperation) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Escrow{Escrow: step}}
}

func wrapEscrowQuery(query *wire.EscrowQuery) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Escrow{Escrow: query}}
}

func buildEscrowCreate(version *wire.EscrowVersion) *wire.EscrowOperation {
	return &wire.EscrowOperation{Kind: &wire.EscrowOperation_Create{Create: version}}
}

func buildEscrowNameQuery(name string) *wire.Query {
	return wrapEscrowQuery(&wire.EscrowQuery{Selector: &wire.EscrowQuery_Name{Name: name}, IncludesWrappingKeys: true})
}

func buildEscrowIDQuery(body escrow.Body) *wire.Query {
	id := body.GetID()
	return wrapEscrowQuery(&wire.EscrowQuery{Selector: &wire.EscrowQuery_RequestId{RequestId: id[:]}})
}

func (f *escrowFixture) buildVersion(name, value string, policy *wire.EscrowPolicy, edits ...func(*wire.EscrowHeader),
) *wire.EscrowVersion {
	result := f.readAsOwner(buildEscrowNameQuery(name))
	header := &wire.EscrowHeader{
		OriginClusterId: result.Escrow.OriginClusterId, Name: name, Version: result.Escrow.NextVersion, Policy: policy,
		Threshold: uint32(escrow.ComputeThreshold(f.getMembers())),
	}
	for _, recipient := range result.WrappingKeys {
		holder := &wire.EscrowHolder{Company: recipient.Company, PublicKey: recipient.Key.PublicKey}
		header.Holders = append(header.Holders, holder)
	}
	for _, edit := range edits {
		edit(header)
	}
	version, err := escrow.EncryptValue(rand.Reader, header, []byte(value))
	require.NoError(f, err)
	return version
}

func (f *escrowFixture) readSecret() escrow.Secret {
	secrets := f.readAsOwner(buildEscrowNameQuery(escrowName)).Escrow.Secrets
	require.Len(f, secrets, 1)
	secret, err := escrow.DecodeSecret(secrets[0])
	require.NoError(f, err)
	return secret
}

// buildRequest returns a request that lasts an hour, and its operation.
func (f *escrowFixture) buildRequest(requester pkitest.Key, action wire.EscrowAction, edits ...func(*escrow.Terms),
) (escrow.Body, *wire.Operation) {
	terms := escrow.Terms{
		ClusterID: f.Genesis.ClusterID, Action: action, Requester: requester.Identity.ID, Reason: "an outage",
		ExpiresAt: f.now.Add(time.Hour),
	}
	if action == actionRelease {
		terms.PublicKey = f.requestKey.GetPublicKey()
	}
	for _, edit := range edits {
		edit(&terms)
	}
	request, step, err := escrow.BuildRequest(rand.Reader, f.readSecret(), terms, requester.Credential)
	require.NoError(f, err)
	return request.Body, wrapEscrow(step)
}

// fileRequest saves a request of org1.
func (f *escrowFixture) fileRequest(action wire.EscrowAction, edits ...func(*escrow.Terms)) escrow.Body {
	f.Helper()
	body, step := f.buildRequest(f.owner, action, edits...)
	f.applyOperations(step)
	return body
}

func (f *escrowFixture) fileReplacement(value string, policy *wire.EscrowPolicy) escrow.Body {
	f.Helper()
	return f.fileRequest(actionReplace, func(terms *escrow.Terms) {
		terms.Replacement = f.buildVersion(escrowName, value, policy)
	})
}

func (f *escrowFixture) requireStep(
	expected wire.Code,
	signer pkitest.Key,
	body escrow.Body,
	step *wire.EscrowOperation,
) {
	f.Helper()
	id := body.GetID()
	step.RequestId = id[:]
	f.requireWrite(expected, signer, wrapEscrow(step))
}

func (f *escrowFixture) requireVote(expected wire.Code, operator pkitest.Key, body escrow.Body) {
	f.Helper()
	approval := body.SignApproval(operator.Credential, f.now)
	f.requireStep(expected, operator, body, &wire.EscrowOperation{Kind: &wire.EscrowOperation_Approve{Approve: approval}})
}

func (f *escrowFixture) approveRequest(body escrow.Body, members ...int) {
	f.Helper()
	for _, member := range members {
		f.requireVote(wire.Code_CODE_OK, f.Companies[member].Operator, body)
	}
}

func (f *escrowFixture) requireRefusal(expected wire.Code, member int, body escrow.Body) {
	f.Helper()
	step := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Refuse{Refuse: true}}
	f.requireStep(expected, f.Companies[member].Operator, body, step)
}

func (f *escrowFixture) requireShare(expected wire.Code, member int, body escrow.Body) {
	f.Helper()
	step := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Share{Share: make([]byte, envelope.WrapSize)}}
	f.requireStep(expected, f.issueKey(member, pki.RoleIssuer, ""), body, step)
}

func (f *escrowFixture) requireStatus(expected wire.EscrowStatus, body escrow.Body) {
	f.Helper()
	require.Equal(f, expected, f.readAsOwner(buildEscrowIDQuery(body)).Escrow.Requests[0].Status)
}

func (f *escrowFixture) updateCatalog(catalog *escrow.Catalog) (pageCount int) {
	for hasMore := true; hasMore; pageCount++ {
		page := f.readAsOwner(catalog.BuildQuery()).Escrow
		require.NoError(f, catalog.ApplyPage(page))
		hasMore = page.HasMore
	}
	return pageCount
}

// runIssuers lets the members' issuers, or those of all voters, write until nothing is due.
func (f *escrowFixture) runIssuers(members ...int) {
	f.Helper()
	if len(members) == 0 {
		members = f.getMembers().GetVoters()
	}
	for _, member := range members {
		for holder, hasWritten := f.holders[member], true; hasWritten; {
			f.updateCatalog(&holder.Catalog)
			writes, _ := holder.ListWrites(f.getMembers(), f.now)
			for _, write := range writes {
				f.requireWrite(wire.Code_CODE_OK, f.issueKey(member, pki.RoleIssuer, ""), wrapEscrow(write))
			}
			hasWritten = len(writes) > 0
		}
	}
}

func (f *escrowFixture) recoverValue(body escrow.Body) (string, error) {
	result := f.readAsOwner(buildEscrowIDQuery(body)).Escrow
	request, err := escrow.DecodeRequest(result.Requests[0])
	require.NoError(f, err)
	value, err := request.RecoverValue(f.requestKey, result.Ciphertext)
	return string(value), err
}

func (f *escrowFixture) requireReleased(expected string, body escrow.Body, members ...int) {
	f.Helper()
	f.runIssuers(members...)
	value, err := f.recoverValue(body)
	require.NoError(f, err)
	require.Equal(f, expected, value)
}

func (f *escrowFixture) requireNoShare(body escrow.Body) {
	f.Helper()
	f.runIssuers()
	require.Empty(f, f.readAsOwner(buildEscrowIDQuery(body)).Escrow.Requests[0].Shares)
	f.requireShare(wire.Code_CODE_CONFLICT, 0, body)
}
