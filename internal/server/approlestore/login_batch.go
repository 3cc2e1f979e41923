package approlestore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// maxBatchRecordBytes bounds the records that one batch accepts, and so its response and its transaction.
const maxBatchRecordBytes = 128 << 10

// batchEntry is a login of a batch whose secret ID is valid.
type batchEntry struct {
	// execution is that of the ordinary login with the same credentials and key.
	*execution
	credentials
	response *approle.Response
}

// logInBatch reads the records of all e.Logins at once, and for ActionSpendUses spends their uses in one transaction.
// It leaves the response of a login empty if anything about it is irregular, since logIn decides every case.
func (e *execution) logInBatch() (approle.Response, error) {
	if cached := e.hashKey.Load(); cached != nil {
		e.key = *cached
	} else if err := e.loadHashKey(); err != nil {
		return approle.Response{}, err
	}
	result := approle.Response{Logins: make([]approle.Response, len(e.Logins))}
	entries, err := e.readBatch(result.Logins)
	if err != nil {
		return approle.Response{}, err
	}
	if e.Action == approle.ActionSpendUses {
		return result, e.spendUses(entries)
	}
	now := time.Now().UTC()
	for _, entry := range entries {
		*entry.response = entry.buildResponse(now)
	}
	return result, nil
}

// readBatch returns the logins whose secret IDs are valid and adopted. Each entry points to its element of responses.
func (e *execution) readBatch(responses []approle.Response) (valid []batchEntry, _ error) {
	type roleKey struct{ mount, roleID string }
	type roleRead struct {
		hash       string
		valueIndex int
		record     *roleRecord
	}
	roles, loginRoles := map[roleKey]*roleRead{}, make([]*roleRead, len(e.Logins))
	entries, secretKeys := make([]batchEntry, len(e.Logins)), make([]string, len(e.Logins))
	var roleKeys []string
	for index, login := range e.Logins {
		key := roleKey{cmp.Or(login.Mount, approle.DefaultMount), login.RoleID}
		if roles[key] == nil {
			hash := e.computeHash("role-id", key.mount, key.roleID)
			roles[key] = &roleRead{hash: hash, valueIndex: len(secretKeys) + len(roleKeys)}
			roleKeys = append(roleKeys, e.prefix+buildRoleIDName(roles[key].hash))
		}
		call := Call{Request: login.BuildRequest(), Identity: login.PublicKey}
		entries[index] = batchEntry{
			execution: &execution{Store: e.Store, Call: call, ctx: e.ctx, key: e.key}, response: &responses[index],
		}
		loginRoles[index], secretKeys[index] = roles[key], e.prefix+entries[index].buildSecretName(roles[key].hash)
	}
	values, err := e.session.GetMany(e.ctx, slices.Concat(secretKeys, roleKeys)...)
	if err != nil {
		return nil, convertSessionError(err)
	}
	for _, role := range roles {
		value := values[role.valueIndex]
		if decoded, err := decodeRecord[roleRecord](buildRoleIDName(role.hash), value.Secret, value.Err); err == nil {
			role.record = decoded.value
		}
	}
	byteCount := 0
	for index, entry := range entries {
		role, value := loginRoles[index], values[index]
		entry.role = role.record
		entry.secret, err = decodeRecord[secretRecord](secretKeys[index][len(e.prefix):], value.Secret, value.Err)
		hasRecords := err == nil && entry.role != nil && !entry.role.IsDeleting
		if !hasRecords || !e.isValid(entry.secret.value, entry.role) || entry.secret.value.Origin == originAdopting {
			continue
		}
		if byteCount += len(value.Value) + len(values[role.valueIndex].Value); byteCount <= maxBatchRecordBytes {
			valid = append(valid, entry)
		}
	}
	return valid, nil
}

// spendUses saves each spend with its response, under the name that logIn uses for the same key. So a login spends one
// use, whichever of the two paths and issuers its attempts take.
func (e *execution) spendUses(entries []batchEntry) error {
	var operations []client.Operation
	var spent []batchEntry
	now := time.Now().UTC()
	for _, entry := range entries {
		if entry.secret.value.RemainingUseCount == 0 || e.spendLocks.tryLock(entry.secret.name) != nil {
			continue
		}
		defer e.spendLocks.unlock(entry.secret.name)
		spend, err := entry.buildSpend(entry.credentials, now)
		if err != nil {
			return err
		}
		operations = append(append(operations, spend...), entry.buildResponsePut(entry.buildResponse(now)))
		spent = append(spent, entry)
	}
	if len(spent) == 0 {
		return nil
	}
	switch _, err := e.session.Commit(e.ctx, operations...); {
	case errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrQuotaExceeded):
		return nil
	case err != nil:
		return convertSessionError(err)
	}
	for _, entry := range spent {
		*entry.response = entry.buildResponse(now)
	}
	return nil
}
