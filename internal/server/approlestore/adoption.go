package approlestore

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

const (
	adoptionName = "adoption"
	// maxUnadoptedNameCount bounds the accessors in one response.
	maxUnadoptedNameCount = 1000
)

var errNoAdoption = &approle.Failure{Kind: approle.FailureNotFound, Message: "no adoption from Vault is running"}

// adoptionRecord is a running adoption, or is empty after its stop. A restore ends it, because it may have lost
// destructions.
type adoptionRecord struct {
	approle.VaultServer
	ClusterID string `json:"cluster_id"`
}

// loadVault returns nil unless an adoption is running.
func (e *execution) loadVault() (*vaultClient, error) {
	record, err := readRecord[adoptionRecord](e, adoptionName)
	if record.value == nil || record.value.ClusterID != e.clusterID {
		return nil, err
	}
	return &vaultClient{server: &record.value.VaultServer, permits: e.vaultPermits}, nil
}

func (e *execution) planAdoptionStart() (plan, error) {
	vault := &vaultClient{server: e.Vault, permits: e.vaultPermits}
	expiryTime, err := vault.fetchTokenExpiry(e.ctx)
	if err != nil {
		return plan{}, newInvalidError("the issuer cannot use Vault: %v", err)
	}
	return plan{approle.Response{Time: expiryTime}, e.buildAdoptionWrite(adoptionRecord{*e.Vault, e.clusterID})}, nil
}

// buildAdoptionWrite returns the operations that save record, and purge any earlier token.
func (e *execution) buildAdoptionWrite(record adoptionRecord) []client.Operation {
	return []client.Operation{client.NewPurge(e.prefix + adoptionName), e.buildPut(adoptionName, 0, record)}
}

func (e *execution) planAdoptionStop() (plan, error) {
	if vault, err := e.loadVault(); vault == nil {
		return plan{}, cmp.Or[error](err, errNoAdoption)
	}
	return plan{operations: e.buildAdoptionWrite(adoptionRecord{})}, nil
}

func buildCutoffName(roleIDHash string) string { return "adoption-cutoffs/" + roleIDHash }

// saveAdoptionCutoff prevents the adoption of role's present secret IDs by a new role with its role ID, if condition
// holds. It precedes the purge of the keys that show which of them have ended. It saves nothing before the company's
// first adoption, or if the role has no such key.
func (e *execution) saveAdoptionCutoff(role *roleRecord, condition client.Operation) error {
	adoption, err := readRecord[adoptionRecord](e, adoptionName)
	if err != nil || adoption.version == 0 {
		return err
	}
	options := client.ListOptions{IsRecursive: true, IncludesDeleted: true, Limit: 1}
	for _, err := range e.session.List(e.ctx, e.prefix+role.buildGenerationPrefix(), options) {
		if err != nil {
			return convertSessionError(err)
		}
		encoded, _ := json.Marshal(time.Now().UTC()) // Only a year above 9999 fails.
		return e.commitIgnoringConflict(condition, client.NewPut(e.prefix+buildCutoffName(e.hashRoleID(role)), encoded))
	}
	return nil
}

// findUnadopted returns the record for a secret ID that is valid in Vault and has never had one here, or nil.
func (e *execution) findUnadopted(role *roleRecord, isByAccessor bool) (*secretRecord, error) {
	route, field, value := "/secret-id/lookup", "secret_id", e.SecretID
	if isByAccessor {
		route, field, value = "/secret-id-accessor/lookup", "secret_id_accessor", e.Accessor
	} else if approle.IsGenerated(e.SecretID) {
		return nil, nil
	}
	vault, err := e.loadVault()
	if vault == nil {
		return nil, err
	}
	if hasRole, err := vault.hasRole(e.ctx, &role.Role); !hasRole {
		return nil, err
	}
	found, err := vault.lookUpSecretID(e.ctx, parseName(role.Name).BuildPath()+route, field, value)
	if found == nil {
		return nil, err
	}
	cutoff, err := readRecord[time.Time](e, buildCutoffName(e.hashRoleID(role)))
	if err != nil || (cutoff.value != nil && !found.CreatedAt.After(*cutoff.value)) {
		return nil, err
	}
	isBound := len(found.CIDRs)+len(found.TokenCIDRs) > 0
	if isBound && (e.Action == approle.ActionLogIn || e.Action == approle.ActionAdoptSecretID) {
		return nil, fmt.Errorf("%w: the secret ID has cidr_list or token_bound_cidrs in Vault, which are not supported",
			issuerapi.ErrDenied)
	}
	secret := &secretRecord{Generation: role.Generation, Origin: originAdopted, ClusterID: e.clusterID}
	secret.SecretIDInfo = approle.SecretIDInfo{
		Accessor: found.Accessor, Metadata: found.Metadata, RemainingUseCount: found.UseCount,
		CreatedAt: found.CreatedAt.UTC(), UpdatedAt: time.Now().UTC(), ExpiresAt: found.ExpiresAt.UTC(),
	}
	if found.UseCount > 0 {
		secret.Origin = originAdopting
	}
	index, err := readRecord[string](e, e.buildAccessorPrefix(role)+found.Accessor)
	if err != nil || index.version != 0 || !e.isValid(secret, role) { // Vault reports an expired one until its next tidy.
		return nil, err
	}
	return secret, nil
}

// completeAdoption copies e.SecretID from Vault if it has no record, and returns the records afterwards. It saves a
// limited secret ID, then destroys it in Vault, and only then allows its uses. So a failure between those steps loses
// no credential, and the two systems do not both accept it afterwards.
func (e *execution) completeAdoption(found credentials) (credentials, error) {
	for hasAskedVault := false; found.role != nil; hasAskedVault = true {
		var err error
		switch secret := found.secret.value; {
		case found.secret.version == 0 && !hasAskedVault && !approle.IsGenerated(e.SecretID):
			// The records are read again even if Vault lacks it, because a concurrent login may have moved it here.
			if secret, err = e.findUnadopted(found.role, false); secret != nil {
				err = e.commitIgnoringConflict(e.buildCreation(found.role, found.secret, secret)...)
			}
		case e.isValid(secret, found.role) && secret.Origin == originAdopting:
			err = e.removeFromVault(found)
		default:
			return found, nil
		}
		if err == nil {
			found, err = e.readCredentials(parseName(found.role.Name).Mount, found.role.RoleID)
		}
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

func (e *execution) removeFromVault(found credentials) error {
	vault, err := e.loadVault()
	if vault != nil {
		err = vault.destroySecretID(e.ctx, parseName(found.role.Name), e.SecretID)
	}
	if err != nil {
		return err
	}
	adopted := *found.secret.value
	adopted.Origin = originAdopted
	return e.commitIgnoringConflict(e.buildUpdate(found.secret, &adopted)...)
}

func (e *execution) adoptForOperator() (plan, error) {
	role, err := e.loadRole()
	if err != nil {
		return plan{}, err
	}
	if vault, err := e.loadVault(); vault == nil {
		return plan{}, cmp.Or[error](err, errNoAdoption)
	}
	found, err := e.readCredentials(parseName(role.Name).Mount, role.RoleID)
	if err == nil {
		found, err = e.completeAdoption(found)
	}
	if err != nil {
		return plan{}, err
	}
	if !e.isValid(found.secret.value, role) {
		return plan{}, newFailure(approle.FailureNotFound, "role %q has no such secret ID in Vault", e.RoleName)
	}
	return plan{response: approle.Response{SecretID: &found.secret.value.SecretIDInfo}}, nil
}

// listUnadopted returns the accessors that Vault has for the role, and that have never had a record here.
func (e *execution) listUnadopted() (plan, error) {
	role, err := e.loadRole()
	if err != nil {
		return plan{}, err
	}
	vault, err := e.loadVault()
	if vault == nil {
		return plan{}, cmp.Or[error](err, errNoAdoption)
	}
	accessors, err := vault.listAccessors(e.ctx, &role.Role)
	if err != nil {
		return plan{}, newInvalidError("the issuer cannot use Vault: %v", err)
	}
	prefix, isKnown := e.prefix+e.buildAccessorPrefix(role), map[string]bool{}
	for name, err := range e.session.List(e.ctx, prefix, client.ListOptions{IncludesDeleted: true}) {
		if err != nil {
			return plan{}, convertSessionError(err)
		}
		isKnown[name[len(prefix):]] = true
	}
	accessors = slices.DeleteFunc(accessors, func(accessor string) bool { return isKnown[accessor] })
	slices.Sort(accessors)
	names := accessors[:min(len(accessors), maxUnadoptedNameCount)]
	return plan{response: approle.Response{Names: names, TotalCount: len(accessors)}}, nil
}
