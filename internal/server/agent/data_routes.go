package agent

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

// Vault numbers a key's versions from 1, also after a purge. Heptad never reuses a number, so the
// agent subtracts the key's base version from every number that it sends, and adds it to every one
// that it receives.

// versionState is one entry of a key's version list.
type versionState struct {
	CreatedTime  string `json:"created_time"`
	DeletionTime string `json:"deletion_time"`
	IsDestroyed  bool   `json:"destroyed"`
}

// versionMetadata accompanies a value.
type versionMetadata struct {
	versionState
	CustomMetadata map[string]string `json:"custom_metadata"`
	Version        uint64            `json:"version"`
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Format(time.RFC3339Nano)
}

func buildVersionState(info client.VersionInfo) versionState {
	return versionState{CreatedTime: formatTime(info.CreatedAt), DeletionTime: formatTime(info.DeletionTime), IsDestroyed: info.IsDestroyed}
}

func buildVersionMetadata(info client.VersionInfo, baseVersion uint64, customMetadata map[string]string) *versionMetadata {
	return &versionMetadata{versionState: buildVersionState(info), CustomMetadata: customMetadata, Version: info.Version - baseVersion}
}

// readSecret reads one version in Vault's numbering, or the current one for a version below 1.
// hasValue is false for a deleted, expired or destroyed version.
func (c *call) readSecret(version int64) (secret client.Secret, hasValue bool, err error) {
	secret, err = c.session.GetVersion(c.ctx, c.key, uint64(max(version, 0)))
	// The first read assumed base version 0. Each answer holds the base version of its own instant.
	for baseVersion := uint64(0); version > 0 && secret.BaseVersion != baseVersion; {
		baseVersion = secret.BaseVersion
		secret, err = c.session.GetVersion(c.ctx, c.key, baseVersion+uint64(version))
		if secret.Version != 0 && secret.BaseVersion == 0 { // Callers know that version by its native number.
			return client.Secret{}, false, convertNotFound(client.ErrNotFound)
		}
	}
	c.token.workload.budget.recordValueSize(len(secret.Value))
	if errors.Is(err, client.ErrNotFound) && secret.Version != 0 {
		return secret, false, nil
	}
	return secret, err == nil, convertNotFound(err)
}

func readData(c *call) error { return c.sendSecret("data", vaultdata.AppendObject) }

func readSubkeys(c *call) error {
	depth := getOrZero(c.parameters.takeInteger("depth"))
	if depth < 0 {
		c.parameters.rejectField("depth", "at least 0")
	}
	return c.sendSecret("subkeys", func(body, value []byte) []byte {
		return appendSubkeys(body, vaultdata.AppendObject(nil, value), depth)
	})
}

// sendSecret answers with the requested version's metadata, and with what appendValue makes of its value.
func (c *call) sendSecret(field string, appendValue func(body, value []byte) []byte) error {
	version := getOrZero(c.parameters.takeInteger("version"))
	if c.parameters.err != nil {
		return c.parameters.err
	}
	return c.sendValue(version, func(secret client.Secret, hasValue bool) (status int, body []byte, _ error) {
		status, body = http.StatusOK, startEnvelope(len(secret.Value)*4/3, c.agent.getPollSeconds(secret))
		body = append(append(append(body, `{"`...), field...), `":`...)
		if hasValue {
			body = appendValue(body, secret.Value)
		} else {
			status, body = http.StatusNotFound, append(body, jsonNull...)
		}
		metadata := buildVersionMetadata(secret.VersionInfo, secret.BaseVersion, secret.CustomMetadata)
		return status, append(appendJSON(append(body, `,"metadata":`...), metadata), '}'), nil
	})
}

// responseBuilder returns a response up to the end of its data, for a result of readSecret.
type responseBuilder func(secret client.Secret, hasValue bool) (status int, body []byte, err error)

// sendValue reads version, and sends the response to it once the workload's budget has room for that.
func (c *call) sendValue(version int64, buildResponse responseBuilder) error {
	for {
		secret, hasValue, err := c.readSecret(version)
		if err != nil {
			return err
		}
		status, body, err := buildResponse(secret, hasValue)
		if err != nil {
			return err
		}
		if c.tryReserveBytes(len(body)) {
			return c.sendEnvelope(status, body)
		}
		// The value is larger than expected. Reading it again is cheaper than holding it during the wait.
		if err := c.reserveBytes(int64(len(body))); err != nil {
			return err
		}
		c.restartTimeout()
	}
}

// takeWriteParameters returns the data object and options.cas.
func (c *call) takeWriteParameters() (data []byte, expectedVersion *int64, err error) {
	var options parameters
	data = c.parameters.takeRawValue("data")
	c.parameters.takeValue("options", &options.fields, "an object")
	if options.isBlank("cas") { // An unset shell variable yields this, where its caller expects a condition.
		options.rejectField("cas", "an integer")
	}
	expectedVersion = options.takeInteger("cas")
	switch {
	case c.parameters.err != nil || options.err != nil:
		return nil, nil, errors.Join(c.parameters.err, options.err)
	case data == nil:
		return nil, nil, newBadRequestError("no data provided")
	case data[0] != '{':
		return nil, nil, newBadRequestError("%v", vaultdata.ErrInvalidObject)
	case getOrZero(expectedVersion) < 0:
		return nil, nil, errCASMismatch
	}
	return data, expectedVersion, nil
}

func (c *call) buildPut(object []byte) (client.Operation, error) {
	value, err := vaultdata.ConvertToValue(object)
	if err != nil {
		return client.Operation{}, newBadRequestError("%v", err)
	}
	return client.NewPut(c.key, value), nil
}

func writeData(c *call) error {
	data, expectedVersion, err := c.takeWriteParameters()
	if err != nil {
		return err
	}
	put, err := c.buildPut(data)
	if err != nil {
		return err
	}
	if expectedVersion != nil {
		nativeVersion, err := c.resolveExpectedVersion(uint64(*expectedVersion))
		if err != nil {
			return err
		}
		put = put.WithExpectedVersion(nativeVersion)
	}
	result, err := c.session.Commit(c.ctx, put)
	if err != nil {
		return err
	}
	return c.sendWrittenVersion(result.Version, result.BaseVersion)
}

// sendWrittenVersion reports a saved write. It never answers with an error, which would cause a retry.
func (c *call) sendWrittenVersion(nativeVersion, baseVersion uint64) error {
	c.restartTimeout() // The write may have outlasted c.ctx.
	metadata, err := c.session.GetMetadata(c.ctx, c.key)
	if err != nil || metadata.BaseVersion >= nativeVersion {
		c.warnings = append(c.warnings, "The write is saved, but its metadata could not be read. Its created_time is the agent's, and its deletion_time and custom_metadata are unknown.")
		metadata = client.KeyMetadata{}
	}
	info := client.VersionInfo{Version: nativeVersion, CreatedAt: time.Now().UTC()}
	if index := slices.IndexFunc(metadata.Versions, func(other client.VersionInfo) bool { return other.Version == nativeVersion }); index >= 0 {
		info = metadata.Versions[index]
	}
	return c.sendData(buildVersionMetadata(info, baseVersion, metadata.CustomMetadata))
}

func patchData(c *call) error {
	patch, expectedVersion, err := c.takeWriteParameters()
	if err != nil {
		return err
	}
	if err := c.checkPatchAllowed(expectedVersion); err != nil {
		return err
	}
	if permissions, err := c.session.GetPermissions(c.ctx, c.key); err != nil {
		return err
	} else if permissions&client.PermissionPut == 0 {
		return fmt.Errorf("%s: %w", c.key, client.ErrDenied)
	}
	// Of n concurrent patches of one key only one would succeed per round, at a cost of n² writes, so they
	// take turns. Only a caller that may read and put the key can wait for its lock. The response is sent
	// outside the lock, so a caller that does not read it delays nobody.
	var secret client.Secret
	var written client.WriteResult
	commit := func() error {
		return c.runInKeyedQueue(c.agent.keyLocks, c.key, func() error {
			return c.repeatAfterConflict(func() (err error) {
				secret, written, err = c.commitPatch(patch, expectedVersion)
				return err
			})
		})
	}
	if err = commit(); errors.Is(err, errReservationTooSmall) {
		// This wait is outside the lock, whose waiters hold reservations.
		if err = c.reserveBytes(computePatchBytes(int64(len(patch)), client.MaxValueBytes)); err == nil {
			err = commit()
		}
	}
	if err != nil {
		return err
	}
	if len(written.Versions) == 0 {
		return c.sendEnvelope(http.StatusNotFound, appendJSON(startEnvelope(0, 0), buildVersionMetadata(secret.VersionInfo, secret.BaseVersion, secret.CustomMetadata)))
	}
	return c.sendWrittenVersion(written.Versions[len(written.Versions)-1], written.BaseVersion)
}

// computePatchBytes is the reservation for a patch and the value that it changes.
func computePatchBytes(patchBytes int64, valueBytes int) int64 { return patchBytes + int64(valueBytes) }

// commitPatch reads, merges and writes, since replicas cannot merge ciphertext. It returns the version that
// it has read, and a zero result if that has no value.
func (c *call) commitPatch(patch []byte, expectedVersion *int64) (client.Secret, client.WriteResult, error) {
	var none client.WriteResult
	secret, hasValue, err := c.readSecret(0)
	if err == nil && (expectedVersion == nil || secret.BaseVersion >= minRestoredVersion) {
		// The put below has an expected version, so the replicas do not apply cas_required to it.
		err = c.checkPatchAllowed(expectedVersion)
	}
	switch {
	case err != nil:
		return client.Secret{}, none, err
	case expectedVersion != nil && uint64(*expectedVersion) != secret.Version-secret.BaseVersion:
		return client.Secret{}, none, errCASMismatch
	case !hasValue:
		return secret, none, nil
	case !c.tryReserveBytes(int(computePatchBytes(int64(len(patch)), len(secret.Value)))):
		return client.Secret{}, none, errReservationTooSmall
	}
	merged, err := applyMergePatch(vaultdata.AppendObject(nil, secret.Value), patch)
	if err != nil {
		return client.Secret{}, none, err
	}
	put, err := c.buildPut(merged)
	if err != nil {
		return client.Secret{}, none, err
	}
	put = put.WithExpectedVersion(secret.Version).WithExpiry(secret.ExplicitExpiry)
	// A version can expire before the cluster records that as a change.
	result, err := c.session.Commit(c.ctx, c.buildChangeCondition(secret), client.NewValueCondition(c.key, true), put)
	if err != nil {
		return client.Secret{}, none, err
	}
	return secret, result, nil
}

// checkPatchAllowed reads the key's metadata, and returns the error that it implies for a patch.
func (c *call) checkPatchAllowed(expectedVersion *int64) error {
	switch metadata, err := c.session.GetMetadata(c.ctx, c.key); {
	case err != nil:
		return convertNotFound(err)
	case metadata.CASRequired && expectedVersion == nil:
		return errCASRequired
	case metadata.CurrentVersion == 0 && getOrZero(expectedVersion) != 0:
		return errCASMismatch
	case getOrZero(expectedVersion) != 0:
		return c.checkUnambiguousVersion(&metadata, uint64(*expectedVersion))
	}
	return nil
}

// newDeleteHandler returns the handler of a DELETE. It refuses a version number, since
// ignoring it would delete other versions than the caller named.
func newDeleteHandler(newOperation func(key string) client.Operation) func(*call) error {
	return func(c *call) error {
		hasQueryVersion := c.parameters.fields["version"] != nil || c.parameters.fields["versions"] != nil
		if err := c.parseBody(maxAnonymousBodyBytes); err != nil {
			return err
		}
		if hasQueryVersion || c.parameters.takeRawValue("version") != nil || c.parameters.takeRawValue("versions") != nil {
			return newBadRequestError("DELETE takes no version: send versions to the delete/ or destroy/ path with PUT")
		}
		return c.commitAfterRead(newOperation(c.key))
	}
}

func newCurrentVersionDelete(key string) client.Operation { return client.NewDelete(key) }

// commitAfterRead commits an operation that needs no read. It reads anyway, so that without a quorum,
// or with a revoked certificate, the request fails before it is sent and has a known outcome.
func (c *call) commitAfterRead(step client.Operation) error {
	if err := c.session.CheckAdmission(c.ctx); err != nil {
		return err
	}
	if _, err := c.session.Commit(c.ctx, step); err != nil {
		return err
	}
	return c.sendNoContent()
}

// newVersionsHandler returns the handler of delete, undelete or destroy.
func newVersionsHandler(newOperation func(key string, versions ...uint64) client.Operation) func(*call) error {
	return func(c *call) error {
		versions := c.parameters.takeVersions("versions")
		if c.parameters.err != nil {
			return c.parameters.err
		}
		if len(versions) == 0 {
			return newBadRequestError("no version number provided")
		}
		err := c.repeatAfterConflict(func() error {
			nativeVersions, conditions, err := c.resolveVersions(versions)
			if err == nil {
				_, err = c.session.Commit(c.ctx, append(conditions, newOperation(c.key, nativeVersions...))...)
			}
			return err
		})
		if err != nil {
			return err
		}
		return c.sendNoContent()
	}
}
