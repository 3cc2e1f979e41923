package approlestore

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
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

// logIn takes one read for a secret ID without a limit of uses, and otherwise also spends one. A check accepts only the
// former, and returns an empty response for any other.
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
	if e.Action == approle.ActionCheckLogin {
		if secret := found.secret.value; !e.isValid(secret, found.role) || secret.RemainingUseCount > 0 {
			return approle.Response{}, nil
		}
		return found.buildResponse(time.Now().UTC()), nil
	}
	isCurrent := true
	if secret := found.secret.value; secret != nil && secret.RemainingUseCount > 0 {
		lock := e.spendLocks[crc32.ChecksumIEEE([]byte(found.secret.name))%spendLockCount]
		select {
		case lock <- struct{}{}:
		case <-e.ctx.Done():
			return approle.Response{}, e.ctx.Err()
		}
		defer func() { <-lock }()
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
	secret, now := *found.secret.value, time.Now().UTC()
	result := plan{response: found.buildResponse(now)}
	if err := e.CheckRole(result.response.Role, now); err != nil {
		return plan{}, err
	}
	switch secret.RemainingUseCount {
	case 0:
	case 1:
		result.operations, err = e.buildRemoval(found.role, found.secret)
	default:
		secret.RemainingUseCount, secret.UpdatedAt = secret.RemainingUseCount-1, now
		result.operations = e.buildUpdate(found.secret, &secret)
	}
	return result, err
}

// buildUpdate returns the operations that replace current, unless it has been changed or deleted.
func (e *execution) buildUpdate(current stored[secretRecord], next *secretRecord) []client.Operation {
	return []client.Operation{
		client.NewValueCondition(e.prefix+current.name, true),
		e.buildPut(current.name, current.version, next).WithExpiry(next.ExpiresAt),
	}
}
