package approlestore

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// errInvalidCredentials does not tell which of the two is wrong. Its text is Vault's.
var errInvalidCredentials = fmt.Errorf("%w: invalid role or secret ID", issuerapi.ErrDenied)

// credentials are the records of a role ID and a secret ID, as of one sequence number.
type credentials struct {
	// role is nil if the role ID is unknown.
	role   *roleRecord
	secret stored[secretRecord]
}

func (e *execution) readCredentials(mount, roleID string) (result credentials, _ error) {
	roleIDHash := e.computeHash("role-id", mount, roleID)
	roleName, secretName := buildRoleIDName(roleIDHash), e.buildSecretName(roleIDHash)
	values, err := e.session.GetMany(e.ctx, e.prefix+roleName, e.prefix+secretName)
	if err != nil {
		return result, convertSessionError(err)
	}
	role, roleErr := decodeRecord[roleRecord](roleName, values[0].Secret, values[0].Err)
	if role.value != nil && !role.value.IsDeleting {
		result.role = role.value
	}
	result.secret, err = decodeRecord[secretRecord](secretName, values[1].Secret, values[1].Err)
	return result, errors.Join(roleErr, err)
}

func (c credentials) buildResponse(loginTime time.Time) approle.Response {
	role := c.role.Role
	role.RoleID = ""
	return approle.Response{Role: &role, SecretID: &c.secret.value.SecretIDInfo, Time: loginTime}
}

// logIn takes one read for a secret ID without a limit of uses, and otherwise also spends one.
func (e *execution) logIn() (approle.Response, error) {
	mount := cmp.Or(e.Mount, approle.DefaultMount)
	var found credentials
	var err error
	if cached := e.hashKey.Load(); cached != nil {
		e.key = *cached
		found, err = e.readCredentials(mount, e.RoleID)
	}
	if err == nil && found.role == nil { // An operator may have purged all records, and so replaced the key.
		if err = e.loadHashKey(); err == nil {
			found, err = e.readCredentials(mount, e.RoleID)
		}
	}
	if err != nil {
		return approle.Response{}, err
	}
	if found.role == nil {
		return approle.Response{}, errInvalidCredentials
	}
	isCurrent := true
	if secret := found.secret.value; secret != nil && secret.RemainingUseCount > 0 {
		if err := e.spendLocks.waitForLock(e.ctx, found.secret.name); err != nil {
			return approle.Response{}, err
		}
		defer e.spendLocks.unlock(found.secret.name)
		isCurrent = false
	}
	return e.commitOnce(func() (plan, error) {
		if !isCurrent {
			if found, err = e.readCredentials(mount, e.RoleID); err != nil {
				return plan{}, err
			}
		}
		isCurrent = false
		return e.planLogin(found)
	})
}

func (e *execution) planLogin(found credentials) (plan, error) {
	found, err := e.completeAdoption(found)
	if err != nil {
		return plan{}, err
	}
	if found.role == nil || !e.isValid(found.secret.value, found.role) {
		return plan{}, errInvalidCredentials
	}
	now := time.Now().UTC()
	result := plan{response: found.buildResponse(now)}
	if err := e.CheckRole(result.response.Role, now); err != nil {
		return plan{}, err
	}
	result.operations, err = e.buildSpend(found, now)
	return result, err
}

// buildSpend returns the operations that spend one use of a valid secret ID, or none if it has no limit.
func (e *execution) buildSpend(found credentials, now time.Time) ([]client.Operation, error) {
	switch secret := *found.secret.value; secret.RemainingUseCount {
	case 0:
		return nil, nil
	case 1:
		return e.buildRemoval(found.role, found.secret)
	default:
		secret.RemainingUseCount, secret.UpdatedAt = secret.RemainingUseCount-1, now
		return e.buildUpdate(found.secret, &secret), nil
	}
}

// buildUpdate returns the operations that replace current, unless it has been changed or deleted.
func (e *execution) buildUpdate(current stored[secretRecord], next *secretRecord) []client.Operation {
	return []client.Operation{
		client.NewValueCondition(e.prefix+current.name, true),
		e.buildPut(current.name, current.version, next).WithExpiry(next.ExpiresAt),
	}
}
