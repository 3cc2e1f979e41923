package state

import (
	"iter"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// accessDecision is the verdict on one identity for one name.
type accessDecision struct {
	code wire.Code
	// chain and permissions, which are all that the identity has there, are set only with CODE_OK.
	chain       scopeChain
	permissions permission
	// minScopeLength is the lowest wire.VersionMetadata.ScopeLength whose data keys the identity can obtain.
	minScopeLength uint32
	// hasExpiringGrants reports that a correction of log time can change the verdict.
	hasExpiringGrants bool
	// expiryNs, unless it is 0, is the earliest time at which an expiry can end CODE_OK.
	expiryNs int64
	// lastChange is a sequence number since which the verdict has held (R4).
	lastChange uint64
}

// authorizeAccess decides for an identity that is known not to be revoked. name is the parsed form of path.
func (r *recordReader) authorizeAccess(
	identity *membership.Identity, name operation.Key, path string, required permission,
) (decision accessDecision) {
	decision.code = wire.Code_CODE_OK
	r.loadScopeChain(&decision.chain, name, path)
	namespace := decision.chain.scopes[0]
	isOwner := r.isOwnerOperator(identity, name)
	switch {
	case namespace == nil && isOwner:
		return accessDecision{code: wire.Code_CODE_NAMESPACE_NOT_FOUND, lastChange: r.loadDeletion(name.Namespace).Sequence}
	case namespace == nil:
		return accessDecision{code: wire.Code_CODE_DENIED, lastChange: r.loadDeletion(name.Namespace).Sequence}
	case isOwner:
		decision.permissions, decision.lastChange = permissionAll, namespace.record.CreatedSequence
		return decision
	case isUnconfirmed(namespace.ownerTrust) && !namespace.ownerTrust.IsReset:
		// An earlier release's restore kept the grants, and may have lost the removal of any.
		return accessDecision{code: wire.Code_CODE_DENIED, lastChange: namespace.ownerTrust.ChangeSequence}
	}
	// An expiry has no sequence number of its own, so a denial's last change also covers what can have allowed access.
	openingSequence := max(namespace.ownerTrust.GetChangeSequence(), namespace.record.UnblockSequence)
	match, withdrawalSequence := grantMatch{required: required, sequence: math.MaxUint64}, openingSequence
	for index, scope := range decision.chain.listScopes() {
		if index > 0 && match.permissions&^permissionList == 0 {
			decision.minScopeLength = uint32(len(scope.name))
		}
		match.addScope(scope, &identity.Identity)
		match.isBlocked = match.isBlocked || r.blocksOmittedGroup(scope, identity)
		withdrawalSequence = max(withdrawalSequence, scope.record.WithdrawalSequence)
		decision.hasExpiringGrants = decision.hasExpiringGrants || scope.nextExpiryNs != 0 || scope.hasUnsavedExpiry
	}
	if match.isBlocked || match.permissions&required == 0 || !canHoldGrant(identity.Role) {
		return accessDecision{
			code: wire.Code_CODE_DENIED, lastChange: withdrawalSequence, hasExpiringGrants: decision.hasExpiringGrants,
		}
	}
	if !match.isPermanent {
		decision.expiryNs = match.expiryNs
	}
	decision.permissions = match.permissions
	decision.lastChange = max(match.sequence, openingSequence)
	return decision
}

func (r *recordReader) blocksOmittedGroup(scope *namespaceAccess, identity *membership.Identity) bool {
	return scope.blockedGroups != nil && r.rules.Has(rules.OmittedGroups) &&
		slices.ContainsFunc(identity.OmittedGroups, func(digest uint32) bool { return scope.blockedGroups[digest] })
}

func (r *recordReader) isOwnerOperator(identity *membership.Identity, name operation.Key) bool {
	return identity.Role == pki.RoleOperator && r.getCompanyName(identity.Member) == name.Company
}

// grantMatch accumulates the grants and blocks that cover one identity.
type grantMatch struct {
	required, permissions permission
	isBlocked             bool
	// These describe the grants that give a required permission: whether one never expires, the oldest one's sequence
	// number, and the latest expiry time.
	isPermanent bool
	sequence    uint64
	expiryNs    int64
}

// addScope tries the identity's ID, each prefix of it that ends with a slash, and each of its groups.
func (m *grantMatch) addScope(scope *namespaceAccess, identity *pki.Identity) {
	if scope.principals.lengths == 0 {
		return
	}
	var domainPrefix string
	for principal := range iterateCoveringPrincipals(identity.ID) {
		if scope.principals.mayContain(len(principal)) {
			m.addPrincipal(scope.principals.getAccess(principal))
		}
		domainPrefix = principal
	}
	if len(identity.Groups) > 0 {
		m.addGroups(scope, strings.TrimSuffix(domainPrefix, "/"), identity.Groups)
	}
}

// iterateCoveringPrincipals yields id and then each prefix of it that ends with a slash, down to its trust domain's.
func iterateCoveringPrincipals(id string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for len(id) > len(spiffeScheme) && yield(id) {
			id = id[:strings.LastIndexByte(id[:len(id)-1], '/')+1]
		}
	}
}

// addGroups does not allocate. domainID is the SPIFFE ID of the groups' trust domain.
func (m *grantMatch) addGroups(scope *namespaceAccess, domainID string, groups []string) {
	var buffer [wire.MaxPrincipalBytes]byte
	prefix := append(append(buffer[:0], domainID...), pki.GroupPath...)
	for _, group := range groups {
		if scope.principals.mayContain(len(prefix) + len(group)) {
			principal := append(prefix, group...) // A conversion to a string would allocate.
			m.addPrincipal(scope.principals.getAccess(unsafe.String(&principal[0], len(principal))))
		}
	}
}

func (m *grantMatch) addPrincipal(access principalAccess) {
	m.isBlocked = m.isBlocked || access.isBlocked
	m.permissions |= access.permissions
	if access.permissions&m.required != 0 {
		m.isPermanent = m.isPermanent || access.expiryNs == 0
		m.sequence, m.expiryNs = min(m.sequence, access.grantSequence), max(m.expiryNs, access.expiryNs)
	}
}

// nameParser is one of the Parse functions of package operation.
type nameParser func(name string) (operation.Key, error)

func (r *recordReader) authorizeName(
	identity *membership.Identity, parse nameParser, name string, required permission,
) (parsed operation.Key, access accessDecision) {
	parsed, err := parse(name)
	if err != nil {
		return parsed, accessDecision{code: wire.Code_CODE_INVALID}
	}
	return parsed, r.authorizeAccess(identity, parsed, name, required)
}

// requireScope turns CODE_OK into CODE_NAMESPACE_NOT_FOUND unless the name that was authorized is a scope.
func (d *accessDecision) requireScope(name string) {
	if d.code == wire.Code_CODE_OK && d.chain.getInnermost().name != name {
		*d = accessDecision{code: wire.Code_CODE_NAMESPACE_NOT_FOUND, lastChange: d.chain.getChangeSequence()}
	}
}

// authorizeSigner decides for the signer of the current request.
func (e *executor) authorizeSigner(parse nameParser, name string, required permission) (operation.Key, accessDecision) {
	return e.authorizeName(e.signer, parse, name, required)
}

// getCompanyScope returns the name of the scope that holds the grants of audit and backup for identity.
func (r *recordReader) getCompanyScope(identity *membership.Identity) string {
	return r.getCompanyName(identity.Member) + "/"
}
