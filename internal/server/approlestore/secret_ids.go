package approlestore

import (
	"crypto/rand"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// origin is where a secret ID comes from.
type origin string

const (
	originGenerated origin = "generated"
	originCustom    origin = "custom"
	// originAdopting is a limited secret ID that Vault may still accept. It becomes originAdopted before its first use.
	originAdopting origin = "adopting"
	originAdopted  origin = "adopted"
)

// secretRecord is a stored secret ID.
type secretRecord struct {
	approle.SecretIDInfo
	Generation string `json:"generation"`
	Origin     origin `json:"origin"`
	// ClusterID changes with a restore, which may have lost a secret ID's spends or destruction, and so ends it.
	ClusterID string `json:"cluster_id"`
}

// wrappingRecord is the response that a wrapping token obtains. A restore ends it too.
type wrappingRecord struct {
	approle.Response
	ClusterID string `json:"cluster_id"`
}

// isValid accepts a nil secret. The cluster hides an expired record by log time, which can lag behind the clock.
func (e *execution) isValid(secret *secretRecord, role *roleRecord) bool {
	if secret == nil || secret.Generation != role.Generation {
		return false
	}
	isExpired := !secret.ExpiresAt.IsZero() && !time.Now().Before(secret.ExpiresAt)
	return !isExpired && secret.ClusterID == e.clusterID
}

func (e *execution) buildSecretName(roleIDHash string) string {
	return buildSecretPrefix(roleIDHash) + e.computeHash("secret-id", roleIDHash, e.SecretID)
}

// buildCreation returns the operations that store secret in place of current. They fail if its accessor was ever used.
func (e *execution) buildCreation(
	role *roleRecord, current stored[secretRecord], secret *secretRecord,
) []client.Operation {
	return []client.Operation{
		e.buildPut(current.name, current.version, secret).WithExpiry(secret.ExpiresAt),
		e.buildPut(e.buildAccessorPrefix(role)+secret.Accessor, 0, current.name).WithExpiry(secret.ExpiresAt),
	}
}

// buildRemoval returns the operations that end a secret ID. If Vault may also have it, they leave deleted keys, whose
// versions prevent its adoption.
func (e *execution) buildRemoval(role *roleRecord, secret stored[secretRecord]) ([]client.Operation, error) {
	mayBeInVault := secret.value.Origin != originGenerated
	if secret.value.Origin == originCustom {
		vault, err := e.loadVault()
		if mayBeInVault = vault != nil; err != nil {
			return nil, err
		}
	}
	secretKey, accessorKey := e.prefix+secret.name, e.prefix+e.buildAccessorPrefix(role)+secret.value.Accessor
	isUnchanged := client.NewVersionCondition(secretKey, secret.version)
	if mayBeInVault {
		// A delete leaves the version as it is, so a concurrent spend must also find that the record has no value.
		return []client.Operation{
			isUnchanged, client.NewValueCondition(secretKey, true), client.NewDelete(secretKey), client.NewDelete(accessorKey),
		}, nil
	}
	return []client.Operation{isUnchanged, client.NewPurge(secretKey), client.NewPurge(accessorKey)}, nil
}

// selectLimit returns the requested limit, or by default the role's. Zero means no limit.
func selectLimit[Limit int64 | time.Duration](requested *Limit, roleLimit Limit) (limit Limit, isAllowed bool) {
	if requested == nil {
		return roleLimit, true
	}
	return *requested, roleLimit == 0 || (*requested != 0 && *requested <= roleLimit)
}

func (e *execution) planSecretID() (plan, error) {
	role, err := e.loadRole()
	if err != nil {
		return plan{}, err
	}
	ttl, isAllowed := selectLimit(e.TTL, role.SecretIDTTL)
	if !isAllowed {
		return plan{}, newInvalidError("ttl cannot be longer than the role's secret_id_ttl, %s", role.SecretIDTTL)
	}
	useCount, isAllowed := selectLimit(e.UseCount, role.SecretIDUseCount)
	if !isAllowed {
		return plan{}, newInvalidError("num_uses cannot be higher than the role's secret_id_num_uses, %d",
			role.SecretIDUseCount)
	}
	current, err := readRecord[secretRecord](e, e.buildSecretName(e.hashRoleID(role)))
	if err != nil {
		return plan{}, err
	}
	if e.isValid(current.value, role) {
		return plan{}, newFailure(approle.FailureConflict, "the secret ID is already registered")
	}
	now := time.Now().UTC()
	secret := &secretRecord{Generation: role.Generation, Origin: originCustom, ClusterID: e.clusterID}
	secret.SecretIDInfo = approle.SecretIDInfo{
		Accessor: rand.Text(), Metadata: e.Metadata, RemainingUseCount: useCount, CreatedAt: now, UpdatedAt: now,
		CreatedBy: e.CallerID,
	}
	if approle.IsGenerated(e.SecretID) {
		secret.Origin = originGenerated
	}
	if ttl != 0 {
		secret.ExpiresAt = now.Add(ttl)
	}
	result := plan{approle.Response{SecretID: &secret.SecretIDInfo}, e.buildCreation(role, current, secret)}
	if e.WrapTTL != 0 {
		result.response.Wrapping = &approle.Wrapping{CreationPath: "auth/" + e.BuildRoute(), CreatedAt: now, TTL: e.WrapTTL}
		wrapped := wrappingRecord{Response: result.response, ClusterID: e.clusterID}
		wrapped.SealedSecretID = e.SealedSecretID
		earlier, err := readRecord[wrappingRecord](e, e.buildWrappingName())
		if err != nil {
			return plan{}, err
		}
		if earlier.version != 0 {
			return plan{}, newFailure(approle.FailureConflict, "the wrapping token is already in use")
		}
		result.operations = append(result.operations, e.buildPut(earlier.name, 0, wrapped).WithExpiry(now.Add(e.WrapTTL)))
	}
	return result, nil
}

func (e *execution) buildWrappingName() string {
	return "wrapped/" + e.computeHash("wrapping-id", string(e.WrappingID))
}

// planUnwrap also answers a lookup, which changes nothing.
func (e *execution) planUnwrap() (plan, error) {
	record, err := readRecord[wrappingRecord](e, e.buildWrappingName())
	if err != nil {
		return plan{}, err
	}
	wrapped := record.value
	if wrapped == nil || wrapped.ClusterID != e.clusterID ||
		time.Since(wrapped.Wrapping.CreatedAt) >= wrapped.Wrapping.TTL {
		return plan{}, newFailure(approle.FailureNotFound, "wrapping token is not valid or does not exist")
	}
	if e.Action == approle.ActionLookUpWrapping {
		return plan{response: approle.Response{Wrapping: wrapped.Wrapping}}, nil
	}
	purge := client.NewPurge(e.prefix + record.name).WithExpectedVersion(record.version)
	return plan{wrapped.Response, []client.Operation{purge}}, nil
}

// maxDisclosedAccessorBytes bounds the start of an unknown accessor that replicas see.
const maxDisclosedAccessorBytes = 4

// readAccessor returns the record of e.Accessor. It names that key only after a list has shown it, because the caller
// may have passed a secret ID: in Vault both are UUIDs.
func (e *execution) readAccessor(role *roleRecord) (stored[string], error) {
	prefix := e.prefix + e.buildAccessorPrefix(role)
	start := e.Accessor[:min(len(e.Accessor)/2, maxDisclosedAccessorBytes)]
	options := client.ListOptions{IncludesDeleted: true, After: prefix + start, Limit: purgeBatchSize}
	for name, err := range e.session.List(e.ctx, prefix, options) {
		switch {
		case err != nil || name > prefix+e.Accessor:
			return stored[string]{}, convertSessionError(err)
		case name == prefix+e.Accessor:
			return readRecord[string](e, name[len(e.prefix):])
		}
	}
	return stored[string]{}, nil
}

// findSecretID returns the valid record of e.Accessor or e.SecretID. Its version is 0 if only Vault has the secret ID.
func (e *execution) findSecretID() (role *roleRecord, secret stored[secretRecord], err error) {
	if role, err = e.loadRole(); err != nil {
		return nil, secret, err
	}
	isByAccessor := e.Action == approle.ActionLookUpAccessor || e.Action == approle.ActionDestroyAccessor
	if !isByAccessor {
		secret, err = readRecord[secretRecord](e, e.buildSecretName(e.hashRoleID(role)))
	} else if index, readErr := e.readAccessor(role); index.value != nil {
		secret, err = readRecord[secretRecord](e, *index.value)
	} else {
		secret.version, err = index.version, readErr
	}
	if err == nil && secret.version == 0 {
		secret.value, err = e.findUnadopted(role, isByAccessor)
	}
	if err == nil && (!e.isValid(secret.value, role) || (isByAccessor && secret.value.Accessor != e.Accessor)) {
		err = newFailure(approle.FailureNotFound, "role %q has no such secret ID", e.RoleName)
	}
	return role, secret, err
}

func (e *execution) lookUpSecretID() (plan, error) {
	_, secret, err := e.findSecretID()
	if err != nil {
		return plan{}, err
	}
	return plan{response: approle.Response{SecretID: &secret.value.SecretIDInfo}}, nil
}

func (e *execution) planDestruction() (plan, error) {
	role, secret, err := e.findSecretID()
	if err != nil {
		return plan{}, err
	}
	result := plan{response: approle.Response{SecretID: &secret.value.SecretIDInfo}}
	if secret.version != 0 {
		result.operations, err = e.buildRemoval(role, secret)
		return result, err
	}
	accessorName := e.buildAccessorPrefix(role) + secret.value.Accessor // Its version prevents the adoption.
	result.operations = []client.Operation{
		e.buildPut(accessorName, 0, "").WithExpiry(secret.value.ExpiresAt), client.NewDelete(e.prefix + accessorName),
	}
	return result, nil
}

func (e *execution) listAccessors() (plan, error) {
	role, err := e.loadRole()
	if err != nil {
		return plan{}, err
	}
	response, err := e.listPage(e.buildAccessorPrefix(role), false)
	return plan{response: response}, err
}
