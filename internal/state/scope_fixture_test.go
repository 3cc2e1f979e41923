package state

import (
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildCreateScope(scope string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: scope}}}
}

func buildDeleteScope(scope string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_DeleteScope{DeleteScope: &wire.DeleteScope{Scope: scope}}}
}

// buildScopeGrant returns a grant that expires after lifetime, or never if that is 0.
func (f *fixture) buildScopeGrant(scope, principal string, permissions permission, lifetime time.Duration) *wire.Operation {
	grant := &wire.Grant{Principal: principal, Permissions: uint32(permissions)}
	if lifetime != 0 {
		grant.ExpiresAtNs = f.now.Add(lifetime).UnixNano()
	}
	return &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: scope, Grant: grant}}}
}

func buildScopeRemoval(scope, principal string) *wire.Operation {
	removal := buildRemoveGrant(principal)
	removal.GetRemoveGrant().Namespace = scope
	return removal
}

func buildKeyStatusQuery(key string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Key: key}}}
}

func buildPermissionsQuery(name string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Permissions{Permissions: &wire.PermissionsQuery{Name: name}}}
}

func buildGrantListQuery(scope, principal string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_GrantList{GrantList: &wire.GrantListQuery{Scope: scope, Principal: principal}}}
}

// putInScope writes key as a client does (S4), and returns the scope and the version of its data key.
func (f *fixture) putInScope(writer pkitest.Key, key string) (scope string, version uint64) {
	f.Helper()
	result := f.requireRead(wire.Code_CODE_OK, writer, buildKeyStatusQuery(key))
	parsed, _ := operation.ParseKey(key)
	scope, version = operation.GetDataKeyScope(key, parsed.Namespace, result.ScopeLength), result.DataKeyStatus.Version
	var operations []*wire.Operation
	if result.DataKeyStatus.IsStale {
		operations, version = append(operations, f.buildInstall(writer, scope)), version+1
	}
	put := &wire.Put{Key: key, Ciphertext: []byte("value"), DataKeyVersion: version, ScopeLength: result.ScopeLength}
	f.requireWrite(wire.Code_CODE_OK, writer, append(operations, wrapPut(put))...)
	return scope, version
}
