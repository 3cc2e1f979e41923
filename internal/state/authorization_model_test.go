package state

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const modelNamespace = "org1/team"

var (
	modelScopes = []string{modelNamespace, "org1/team/a/", "org1/team/a/b/", "org1/team/a/b/k", "org1/team/a", "org1/team/a2/"}
	// modelScopedKeys includes keys whose names only resemble a scope.
	modelScopedKeys = []string{"org1/team/a", "org1/team/a/k", "org1/team/a/b/k", "org1/team/a/b/k2", "org1/team/a2/k"}
	modelPrefixes   = []string{"org1/team/", "org1/team/a/", "org1/team/a/b/k/"}
)

type modelGrantName struct{ scope, principal string }

type modelGrant struct {
	permissions permission
	expiryNs    int64
}

// accessModel is the specification of authorization.
type accessModel struct {
	grants               map[modelGrantName]modelGrant
	isBlocked, isRevoked map[string]bool
}

func isInModelScope(name, scope string) bool {
	return name == scope || scope == modelNamespace || (strings.HasSuffix(scope, "/") && strings.HasPrefix(name, scope))
}

func isModelPrincipalOf(principal string, identity pkitest.Key) bool {
	domainID, group, isGroup := strings.Cut(principal, "/heptad/group/")
	if isGroup {
		return strings.HasPrefix(identity.Identity.ID, domainID+"/") && slices.Contains(identity.Identity.Groups, group)
	}
	return principal == identity.Identity.ID || (strings.HasSuffix(principal, "/") && strings.HasPrefix(identity.Identity.ID, principal))
}

func (m *accessModel) getPermissions(identity pkitest.Key, name string) (permissions permission) {
	for principal, isBlocked := range m.isBlocked {
		if isBlocked && isModelPrincipalOf(principal, identity) {
			return 0
		}
	}
	for granted, grant := range m.grants {
		if isInModelScope(name, granted.scope) && isModelPrincipalOf(granted.principal, identity) && !m.isRevoked[identity.Identity.ID] {
			permissions |= grant.permissions
		}
	}
	return permissions
}

// isRecipient reports whether a grant that no block covers gives the company access to name.
func (m *accessModel) isRecipient(company, name string) bool {
	domainPrefix := "spiffe://" + company + ".example/"
	for granted := range m.grants {
		isBlocked := m.isBlocked[granted.principal] || m.isBlocked[domainPrefix]
		if !isBlocked && isInModelScope(name, granted.scope) && strings.HasPrefix(granted.principal, domainPrefix) {
			return true
		}
	}
	return company == "org1"
}

type accessModelRun struct {
	*fixture
	accessModel
	identities []pkitest.Key
	issuers    map[int]pkitest.Key
	principals []string
	isScope    map[string]bool
	// hasObtained names each identity or company together with each data key that it could have obtained so far.
	hasObtained map[string]bool
	// answers holds the distinct consecutive answers to each reader and query.
	answers map[string][]string
}

func TestAuthorizationMatchesModel(t *testing.T) {
	t.Parallel()
	cluster := pkitest.NewCluster(pkitest.Options{})
	template := newEmptyFixture(t, cluster, mvcc.NewMemoryStore())
	identities := []pkitest.Key{
		template.issueKey(0, pki.RoleWorkload, "app"), template.issueKey(1, pki.RoleWorkload, "app"),
		template.issueKey(1, pki.RoleWorkload, "app2"), template.issueKey(2, pki.RoleWorkload, "ann"),
	}
	identities[3].Identity.Groups = []string{"sre"}
	principals := []string{"spiffe://org2.example/", pki.BuildGroupID("org2.example", "sre"), pki.BuildGroupID("org3.example", "sre")}
	issuers := map[int]pkitest.Key{}
	for _, identity := range identities {
		principals = append(principals, identity.Identity.ID)
		issuers[identity.Identity.Member] = template.issueKey(identity.Identity.Member, pki.RoleIssuer, "")
	}
	rapid.Check(t, func(t *rapid.T) {
		r := &accessModelRun{
			fixture:     newEmptyFixture(t, cluster, mvcc.NewMemoryStore()),
			accessModel: accessModel{map[modelGrantName]modelGrant{}, map[string]bool{}, map[string]bool{}},
			identities:  identities, issuers: issuers, principals: principals,
			isScope: map[string]bool{modelNamespace: true}, hasObtained: map[string]bool{}, answers: map[string][]string{},
		}
		r.followWithoutReads()
		r.applyOperations(buildCreateNamespace(modelNamespace))
		if rapid.Bool().Draw(t, "is_memoized") {
			r.blockUnusedPrincipals()
		}
		t.Repeat(map[string]func(*rapid.T){
			"": r.compareWithModel, "grant": r.addGrant, "grant and put": func(t *rapid.T) { r.addGrant(t); r.putAllKeys(t) },
			"remove": r.removeGrant, "block": r.toggleBlock, "revoke": r.revokeIdentity, "put": r.putAllKeys,
			"write": r.writeAsGrantee, "advance time": r.expireGrants, "delete": r.deleteScope, "restore": r.restoreCluster,
		})
	})
}

// followWithoutReads compares each block's results with those of a machine whose caches no read has filled.
func (r *accessModelRun) followWithoutReads() {
	follower := newEmptyFixture(r, r.Cluster, mvcc.NewMemoryStore()).machine
	r.observeBlock = func(block *operation.Block, expected *Execution, expectedCheckpoint *mvcc.Snapshot) {
		actual, checkpoint := executeAndPersist(r, follower, block)
		require.Equal(r, expected.Results, actual.Results)
		if checkpoint != nil {
			require.Equal(r, expectedCheckpoint.Digest, checkpoint.Digest)
		}
	}
}

func (r *accessModelRun) blockUnusedPrincipals() {
	var operations []*wire.Operation
	for index := range 2 * minMemoizedWork {
		block := buildSetBlock(fmt.Sprintf("spiffe://org4.example/%d", index), true)
		block.GetSetBlock().Namespace = modelNamespace
		operations = append(operations, block)
	}
	r.applyOperations(operations...)
}

func (r *accessModelRun) addGrant(t *rapid.T) {
	name := modelGrantName{rapid.SampledFrom(modelScopes).Draw(t, "scope"), rapid.SampledFrom(r.principals).Draw(t, "principal")}
	if r.isRevoked[name.principal] {
		return
	}
	permissions := rapid.SampledFrom([]permission{permissionRead, permissionPut, permissionWrite | permissionPut, permissionAny}).Draw(t, "permissions")
	grant := r.buildScopeGrant(name.scope, name.principal, permissions, time.Duration(rapid.IntRange(0, 2).Draw(t, "minutes"))*time.Minute)
	r.applyOperations(buildCreateScope(name.scope), grant)
	r.isScope[name.scope], r.grants[name] = true, modelGrant{permissions, grant.GetSetGrant().Grant.ExpiresAtNs}
}

func (r *accessModelRun) listGrantNames() []modelGrantName {
	return slices.SortedFunc(maps.Keys(r.grants), func(first, second modelGrantName) int {
		return strings.Compare(first.scope+"\x00"+first.principal, second.scope+"\x00"+second.principal)
	})
}

func (r *accessModelRun) removeGrant(t *rapid.T) {
	if len(r.grants) > 0 {
		name := rapid.SampledFrom(r.listGrantNames()).Draw(t, "grant")
		r.applyOperations(buildScopeRemoval(name.scope, name.principal))
		delete(r.grants, name)
	}
}

func (r *accessModelRun) toggleBlock(t *rapid.T) {
	principal := rapid.SampledFrom(r.principals).Draw(t, "principal")
	r.isBlocked[principal] = !r.isBlocked[principal]
	block := buildSetBlock(principal, r.isBlocked[principal])
	block.GetSetBlock().Namespace = modelNamespace
	r.applyOperations(block)
}

func (r *accessModelRun) revokeIdentity(t *rapid.T) {
	if identity := r.identities[rapid.IntRange(2, 3).Draw(t, "identity")].Identity; len(r.grants) > 1 {
		r.requireWrite(wire.Code_CODE_OK, r.Companies[identity.Member].Operator, buildRevokeID(identity.ID))
		r.isRevoked[identity.ID] = true
	}
}

func (r *accessModelRun) expireGrants(*rapid.T) {
	r.advanceTime(time.Minute)
	r.removeExpiredModelGrants()
}

func (r *accessModelRun) removeExpiredModelGrants() {
	maps.DeleteFunc(r.grants, func(_ modelGrantName, grant modelGrant) bool {
		return grant.expiryNs != 0 && grant.expiryNs <= r.now.UnixNano()
	})
}

// putAllKeys checks secrecy: whoever could ever obtain the data key of a new value has access to that value now.
func (r *accessModelRun) putAllKeys(*rapid.T) {
	for _, key := range modelScopedKeys {
		scope, version := r.putInScope(r.owner, key)
		r.obtainDataKeys(scope)
		for _, identity := range r.identities {
			hasKey := r.hasObtained[fmt.Sprint(identity.Identity.ID, scope, version)]
			require.False(r, hasKey && r.getPermissions(identity, key) == 0, "id=%s key=%s", identity.Identity.ID, key)
		}
		for _, company := range []string{"org2", "org3"} {
			hasKey := r.hasObtained[fmt.Sprint(company, scope, version)]
			require.False(r, hasKey && !r.isRecipient(company, key), "company=%s key=%s", company, key)
		}
	}
}

// obtainDataKeys assumes that each recipient gets its wrap at once.
func (r *accessModelRun) obtainDataKeys(scope string) {
	record := r.readAsOwner(buildNamespaceQuery(scope)).Namespace
	for _, company := range []string{"org1", "org2", "org3"} {
		isRecipient := slices.ContainsFunc(record.Recipients, func(recipient *wire.Recipient) bool { return recipient.Company == company })
		require.Equal(r, r.isRecipient(company, scope), isRecipient, "company=%s scope=%s", company, scope)
		if isRecipient {
			r.hasObtained[fmt.Sprint(company, scope, record.DataKeyStatus.Version)] = true
		}
	}
	for _, identity := range r.identities {
		query := &wire.WrapsQuery{Namespace: scope, Subject: buildSubject(identity), SelectsStoredVersions: true}
		isAllowed := r.readAndRecord(r.issuers[identity.Identity.Member], &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}}).Code == wire.Code_CODE_OK
		require.Equal(r, r.getPermissions(identity, scope) != 0, isAllowed, "id=%s scope=%s", identity.Identity.ID, scope)
		if isAllowed {
			r.hasObtained[fmt.Sprint(identity.Identity.ID, scope, record.DataKeyStatus.Version)] = true
		}
	}
}

func (r *accessModelRun) writeAsGrantee(t *rapid.T) {
	writer, key := r.identities[rapid.IntRange(0, 1).Draw(t, "writer")], rapid.SampledFrom(modelScopedKeys).Draw(t, "key")
	permissions := r.getPermissions(writer, key)
	if permissions&permissionPut != 0 {
		r.putInScope(writer, key)
	} else {
		r.requireWrite(wire.Code_CODE_DENIED, writer, buildPut(key, "value"))
	}
	expected := wire.Code_CODE_DENIED
	if permissions&permissionWrite != 0 {
		expected = wire.Code_CODE_OK
	}
	r.requireWrite(expected, writer, buildDelete(key))
}

func (r *accessModelRun) deleteScope(t *rapid.T) {
	scope := rapid.SampledFrom(slices.Sorted(maps.Keys(r.isScope))).Draw(t, "scope")
	var operations []*wire.Operation
	for _, name := range r.listGrantNames() {
		if isInModelScope(name.scope, scope) {
			operations = append(operations, buildScopeRemoval(name.scope, name.principal))
			delete(r.grants, name)
		}
	}
	for _, key := range modelScopedKeys {
		if isInModelScope(key, scope) {
			operations = append(operations, buildPurge(key))
		}
	}
	r.applyOperations(append(operations, buildDeleteScope(scope))...)
	maps.DeleteFunc(r.isScope, func(name string, _ bool) bool { return isInModelScope(name, scope) })
	if scope == modelNamespace {
		clear(r.isBlocked)
		r.compareWithModel(t)
		r.applyOperations(buildCreateNamespace(scope))
		r.isScope[scope] = true
	}
}

// restoreCluster restores the cluster once, which ends all grants. Each identity then gets a new certificate.
func (r *accessModelRun) restoreCluster(*rapid.T) {
	if r.observeBlock == nil || len(r.grants) < 3 {
		return
	}
	r.observeBlock, r.Cluster = nil, pkitest.NewCluster(pkitest.Options{}) // The other runs keep their CAs.
	r.restoreAfter(time.Minute)
	r.resumeCompanies(0, 1, 2)
	clear(r.grants)
	r.identities, r.issuers = slices.Clone(r.identities), map[int]pkitest.Key{}
	for index, earlier := range r.identities {
		member := earlier.Identity.Member
		r.identities[index] = r.issueKey(member, pki.RoleWorkload, path.Base(earlier.Identity.ID))
		r.identities[index].Identity.Groups = earlier.Identity.Groups
		r.issuers[member] = r.issueKey(member, pki.RoleIssuer, "")
	}
}

// readAndRecord checks R4: a result never recurs with the same last change after another.
func (r *accessModelRun) readAndRecord(reader pkitest.Key, query *wire.Query) *wire.QueryResult {
	answer, err := r.machine.Read(reader.Identity, query, mvcc.Latest)
	result := &wire.QueryResult{}
	if err != nil || result.UnmarshalVT(answer.Result) != nil {
		require.FailNow(r, "the read has failed", "error=%v", err)
	}
	name, actual := reader.Identity.ID+string(wire.Encode(query)), fmt.Sprint(string(answer.ResultDigest[:]), answer.LastChange)
	switch index := slices.Index(r.answers[name], actual); {
	case index < 0:
		r.answers[name] = append(r.answers[name], actual)
	case index != len(r.answers[name])-1:
		require.FailNow(r, "an answer has recurred", "id=%s query=%v result=%v last_change=%d", reader.Identity.ID, query, result, answer.LastChange)
	}
	return result
}

func (r *accessModelRun) requireVerdict(reader pkitest.Key, query *wire.Query, expected bool) {
	code := r.readAndRecord(reader, query).Code
	if isAllowed := code != wire.Code_CODE_DENIED && code != wire.Code_CODE_NOT_ADMITTED; isAllowed != expected {
		require.FailNow(r, "the verdict differs from the model", "id=%s query=%v code=%s", reader.Identity.ID, query, code)
	}
}

func (r *accessModelRun) compareWithModel(*rapid.T) {
	for _, reader := range r.identities {
		for _, name := range slices.Concat(modelScopedKeys, modelPrefixes) {
			permissions := r.getPermissions(reader, name)
			if actual := r.readAndRecord(reader, buildPermissionsQuery(name)).Permissions; actual != uint32(permissions) {
				require.FailNow(r, "the permissions differ from the model", "id=%s name=%s actual=%d", reader.Identity.ID, name, actual)
			}
			queries := []*wire.Query{wrapList(&wire.ListQuery{Prefix: name})}
			if !strings.HasSuffix(name, "/") {
				queries = []*wire.Query{buildGet(name, 0), buildMetadataQuery(name)}
				r.requireVerdict(reader, buildKeyStatusQuery(name), permissions != 0)
				r.readAndRecord(reader, buildGet(name, 1))
			}
			for _, query := range append(queries, buildChangesQuery(name, nil, 1)) {
				r.requireVerdict(reader, query, permissions&permissionRead != 0)
			}
		}
	}
	for _, scope := range modelScopes {
		r.readAndRecord(r.owner, buildNamespaceQuery(scope))
		if r.isScope[scope] {
			r.obtainDataKeys(scope)
		}
	}
	var listed []modelGrantName
	for _, entry := range r.readAndRecord(r.owner, buildGrantListQuery("org1/", "")).ScopeGrants {
		for _, grant := range entry.Grants {
			listed = append(listed, modelGrantName{entry.Scope, grant.Principal})
		}
	}
	require.Equal(r, r.listGrantNames(), listed)
	query := &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{Company: "org1", IncludesScopes: true}}}
	require.Equal(r, slices.Sorted(maps.Keys(r.isScope)), slices.Concat(r.readAndRecord(r.owner, query).List.Names[1:]))
}
