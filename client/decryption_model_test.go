package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	// modelScopes has each scope before those inside it.
	modelScopes = []string{scopeNamespace, testScope, testScope + "eu/", testScope + "eu/a"}
	modelKeys   = []string{testKey, testScope + "a", testScope + "eu/a", testScope + "eu/b"}
)

type modelReader struct {
	member     int
	principal  string
	credential client.Credential
	isBlocked  bool
	hasGrant   map[string]bool
	// shared uses the one Client of all readers and of the owner.
	shared *client.Session
}

type modelValue struct {
	content string
	// scope is that of the value's data key.
	scope  string
	isLive bool
	// isUndeleted reports an undelete without a copy, and isDeniedToUndeleter that its signer could not decrypt.
	isUndeleted, isDeniedToUndeleter bool
}

// decryptionModel predicts who can decrypt from the grants, the blocks and each value's scope.
type decryptionModel struct {
	*testCluster
	revision   rules.Revision
	random     *rand.Rand
	owner      *client.Session
	readers    []*modelReader
	values     map[string]*modelValue
	hasScope   map[string]bool
	hasLostKey map[int]bool

	hasHadGrant map[string]bool
}

func containsKey(scope, key string) bool {
	return operation.CoversPrincipal(operation.ConvertToKeyOrPrefix(scope), key)
}

func selectRandom[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// findOutermostGrant returns "" if the reader has no access to key.
func (r *modelReader) findOutermostGrant(key string) string {
	for _, scope := range modelScopes {
		if r.hasGrant[scope] && containsKey(scope, key) && !r.isBlocked {
			return scope
		}
	}
	return ""
}

func newDecryptionModel(c *testCluster, revision rules.Revision, seed uint64) *decryptionModel {
	c.selectRules(revision)
	m := &decryptionModel{
		testCluster: c, revision: revision, random: rand.New(rand.NewPCG(seed, 0)), values: map[string]*modelValue{},
		hasScope: map[string]bool{scopeNamespace: true}, hasLostKey: map[int]bool{}, hasHadGrant: map[string]bool{},
	}
	for index, member := range []int{0, 1, 1, 2} {
		name, domain := fmt.Sprint("reader", index), c.Companies[member].Name+".example"
		reader := &modelReader{member: member, principal: "spiffe://" + domain + "/" + name, hasGrant: map[string]bool{}}
		reader.credential = convertKey(c.Companies[member].Issue(pki.RoleWorkload, name, time.Now()))
		if member == 2 {
			reader.principal, reader.credential = pki.BuildGroupID(domain, "sre"), c.issueGroupMember(member, name, "sre")
		}
		m.readers = append(m.readers, reader)
	}
	m.openSessions()
	for _, key := range modelKeys { // Only values from before the inner scopes can stay under an outer data key.
		m.values[key] = &modelValue{content: key, scope: scopeNamespace, isLive: m.random.IntN(4) == 0}
		if m.putNames(m.owner, key); !m.values[key].isLive {
			m.requireWritten(m.owner.Delete(m.ctx, key))
		}
	}
	return m
}

// openSessions starts with an empty cache, and uses each company's present issuer.
func (m *decryptionModel) openSessions() {
	m.owner = m.openOperator(0)
	for _, reader := range m.readers {
		var err error
		settings := client.SessionConfig{Credential: reader.credential, IssuerAddress: m.getIssuerAddress(reader.member)}
		reader.shared, err = m.owner.GetClient().NewSession(settings)
		require.NoError(m.t, err)
	}
}

// moveToInnermostScope follows a put or a copy of key.
func (m *decryptionModel) moveToInnermostScope(key string) {
	m.values[key].isUndeleted, m.values[key].isDeniedToUndeleter = false, false
	for _, scope := range modelScopes {
		if m.hasScope[scope] && containsKey(scope, key) {
			m.values[key].scope = scope
		}
	}
}

// isWithheld reports whether no grant or repair copies the value of key.
func (m *decryptionModel) isWithheld(key string) bool {
	value := m.values[key]
	if m.revision.Has(rules.UndeleteAccess) || !value.isUndeleted {
		return value.isDeniedToUndeleter
	}
	return slices.ContainsFunc(modelScopes, func(scope string) bool {
		return containsKey(scope, key) && len(scope) > len(value.scope) && m.hasHadGrant[scope]
	})
}

// copyOuterValues follows the pass of a grant over the values in scope.
func (m *decryptionModel) copyOuterValues(scope string) {
	for key, value := range m.values {
		if value.isLive && containsKey(scope, key) && len(value.scope) < len(scope) && !m.isWithheld(key) {
			m.moveToInnermostScope(key)
		}
	}
}

func (m *decryptionModel) putValue(writer *client.Session, key string) {
	m.t.Logf("%s puts %s", writer.GetID(), key)
	m.values[key] = &modelValue{content: fmt.Sprint(m.random.Uint64()), isLive: true}
	m.requireWritten(writer.Put(m.ctx, key, []byte(m.values[key].content)))
	m.moveToInnermostScope(key)
}

func (m *decryptionModel) changeValue(reader *modelReader) {
	key, writer, writerScope := selectRandom(m.random, modelKeys), m.owner, scopeNamespace
	value, grantScope := m.values[key], reader.findOutermostGrant(key)
	isUndelete := !value.isLive && m.random.IntN(4) > 0
	// A company that lacks wraps would make its writes wait, so it only undeletes what it may not copy.
	if grantScope != "" && (reader.member == 0 || (isUndelete && len(grantScope) > len(value.scope))) {
		writer, writerScope = reader.shared, grantScope
	}
	switch {
	case isUndelete && writer == m.owner && reader.member == 1:
		m.t.Logf("the owner undeletes %s, and is interrupted before the copy", key)
		undelete := &wire.Operation_Undelete{Undelete: &wire.VersionSelection{Key: key}}
		m.executeOperation(m.Companies[0].Operator, &wire.Operation{Kind: undelete})
		value.isLive, value.isUndeleted, value.isDeniedToUndeleter = true, true, false
	case isUndelete:
		m.t.Logf("%s undeletes %s", writer.GetID(), key)
		m.requireWritten(writer.Undelete(m.ctx, key))
		value.isLive, value.isUndeleted, value.isDeniedToUndeleter = true, true, len(writerScope) > len(value.scope)
		if !value.isDeniedToUndeleter {
			m.moveToInnermostScope(key)
		}
	case value.isLive && m.random.IntN(3) > 0:
		m.t.Logf("%s deletes %s", writer.GetID(), key)
		m.requireWritten(writer.Delete(m.ctx, key))
		value.isLive = false
	default:
		m.putValue(writer, key)
	}
}

// selectInterruption is false after the loss of a key under protocol version 1, when only a repeated command replaces
// the wraps to that key.
func (m *decryptionModel) selectInterruption(reader *modelReader) bool {
	return m.random.IntN(2) == 0 && (!m.hasLostKey[reader.member] || m.revision.Has(rules.IncompleteUnblocks))
}

func (m *decryptionModel) changeGrant(reader *modelReader) {
	scope, isInterrupted := selectRandom(m.random, modelScopes), m.selectInterruption(reader)
	m.t.Logf("grant of %s to %s: is_removed=%t is_interrupted=%t",
		scope, reader.principal, reader.hasGrant[scope], isInterrupted)
	if reader.hasGrant[scope] {
		reader.hasGrant[scope] = false
		m.requireWritten(m.owner.RevokeGrant(m.ctx, scope, reader.principal))
		return
	}
	grant := client.Grant{Grantee: reader.principal, Permission: client.PermissionReadWrite}
	if isInterrupted { // Another grant creates the scope and copies its values.
		grant.Grantee = "spiffe://org1.example/unused"
	}
	m.requireWritten(m.owner.Grant(m.ctx, scope, grant))
	if isInterrupted {
		m.requireWritten(m.owner.RevokeGrant(m.ctx, scope, grant.Grantee))
		saved := &wire.Grant{Principal: reader.principal, CanRead: true, CanWrite: true}
		set := &wire.SetGrant{Namespace: scope, Grant: saved}
		m.executeOperation(m.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: set}})
	}
	m.hasScope[scope] = true
	m.copyOuterValues(scope)
	reader.hasGrant[scope], m.hasHadGrant[scope] = true, true
}

func (m *decryptionModel) changeBlock(reader *modelReader) {
	isInterrupted := m.selectInterruption(reader)
	m.t.Logf("block of %s: is_removed=%t is_interrupted=%t", reader.principal, reader.isBlocked, isInterrupted)
	switch reader.isBlocked = !reader.isBlocked; {
	case reader.isBlocked:
		m.requireWritten(m.owner.BlockIdentity(m.ctx, scopeNamespace, reader.principal))
		m.putValue(m.owner, modelScopes[len(modelScopes)-1]) // Its new data key may have no wrap to the reader.
	case isInterrupted:
		m.setBlockWithoutWraps(reader.principal, false)
	default:
		m.requireWritten(m.owner.UnblockIdentity(m.ctx, scopeNamespace, reader.principal))
	}
}

// recoverFromLostKey follows the runbook for a lost issuer.
func (m *decryptionModel) recoverFromLostKey(member int) {
	m.t.Logf("member %d loses its wrapping key", member)
	m.loseWrappingKey(member)
	m.hasLostKey[member] = true
	m.openSessions()
	var recoveryKey []byte
	if member == 0 {
		recoveryKey = m.Companies[0].RecoveryWrappingKey.Encode()
	}
	for scope, err := range m.owner.ListScopes(m.ctx, scopeNamespace) {
		require.NoError(m.t, err)
		_, err = m.owner.RewrapDataKeys(m.ctx, scope, recoveryKey)
		require.NoError(m.t, err)
	}
}

// checkReads requires each read's predicted result with a cold and a shared cache, unless one of gaps reports it.
func (m *decryptionModel) checkReads(gaps []client.ScopedGrant) {
	for _, reader := range m.readers {
		cold := m.openSession(reader.member, reader.credential)
		for _, key := range modelKeys {
			value, scope := m.values[key], reader.findOutermostGrant(key)
			if !value.isLive {
				continue
			}
			isReported := slices.ContainsFunc(gaps, func(gap client.ScopedGrant) bool {
				return gap.Grantee == reader.principal && gap.Scope == scope
			})
			isDenied := scope == "" || len(scope) > len(value.scope)
			isExplained := isReported || m.isWithheld(key)
			require.True(m.t, scope == "" || !isDenied || isExplained, "no gap for %s and %s", reader.principal, key)
			if isReported && !isDenied {
				continue
			}
			for _, session := range []*client.Session{cold, reader.shared} {
				secret, err := session.Get(m.ctx, key)
				if isDenied {
					require.ErrorIs(m.t, err, client.ErrDenied, "%s reads %s", reader.principal, key)
				} else {
					require.NoError(m.t, err, reader.principal)
					require.Equal(m.t, value.content, string(secret.Value))
				}
			}
		}
		require.NoError(m.t, cold.GetClient().Close())
	}
}

func (m *decryptionModel) checkAndRepair() {
	plan := m.buildOwnPlan(m.owner)
	m.t.Logf("gaps: %v", plan.IncompleteGrants)
	m.checkReads(plan.IncompleteGrants)
	if len(plan.IncompleteGrants) == 0 {
		return
	}
	require.NoError(m.t, m.owner.ChangeAccess(m.ctx, plan.BuildChange(0)))
	for _, grant := range plan.IncompleteGrants {
		m.copyOuterValues(grant.Scope)
	}
	require.Empty(m.t, m.buildOwnPlan(m.owner).IncompleteGrants)
	m.checkReads(nil)
}

func TestReadersDecryptExactlyWhatModelPredicts(t *testing.T) {
	t.Parallel()
	const seedCount, stepCount, checkInterval = 20, 32, 4
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startCluster(t)
			m := newDecryptionModel(c, []rules.Revision{rules.Base, rules.Current}[seed/4%2], seed)
			for step, reader := 1, m.readers[seed%4]; step <= stepCount; step++ {
				if m.random.IntN(6) == 0 { // Most gaps take several steps that concern one reader.
					reader = selectRandom(m.random, m.readers)
				}
				switch draw := m.random.IntN(100); {
				case reader.isBlocked && draw%2 == 0:
					m.changeBlock(reader)
				case draw < 35:
					m.changeValue(reader)
				case draw < 68:
					m.changeGrant(reader)
				case draw < 92:
					m.changeBlock(reader)
				default:
					m.recoverFromLostKey(reader.member)
				}
				if step%checkInterval == 0 {
					m.checkAndRepair()
				}
			}
		})
	}
}
