package state

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxInlineBytes is the largest ciphertext in a key's own record. A larger one costs its reads a
// second lookup, but lists do not scan it and the next put does not copy it.
const maxInlineBytes = 2 << 10

func (e *executor) executePut(put *wire.Put, result *wire.OperationResult) wire.Code {
	key, access := e.openAuthorizedKey(put.Key, permissionPut)
	if key == nil {
		return access.code
	}
	record := key.record
	result.Version = getCurrentVersion(record)
	dataKeyVersion := e.resolveDataKeyVersion(&access.chain, put.DataKeyVersion)
	switch {
	case len(put.Ciphertext) == 0 || put.ExpiresAtNs < 0:
		return wire.Code_CODE_INVALID
	case len(put.Ciphertext) > wire.MaxCiphertextBytes:
		return wire.Code_CODE_LIMIT_EXCEEDED
	case e.awaitsConfirmation(key.parsed.Company):
		return wire.Code_CODE_DENIED
	case !e.isDataKeyUsable(put, dataKeyVersion, &access.chain):
		return wire.Code_CODE_STALE_DATA_KEY
	case put.ExpectedVersion == nil && record.CasRequired:
		return wire.Code_CODE_CAS_REQUIRED
	case put.ExpectedVersion != nil && *put.ExpectedVersion != result.Version:
		return wire.Code_CODE_CONFLICT
	case e.exceedsTombstoneQuota(key):
		return wire.Code_CODE_QUOTA_EXCEEDED
	}
	hasDefaultExpiry := put.HasDefaultExpiry && e.rules.Has(rules.ExplicitExpiry)
	if hasDefaultExpiry {
		e.cancelPurge(key)
	} else {
		e.postponePurge(key, put.ExpiresAtNs)
	}
	e.createKeyIfAbsent(key)
	number := max(result.Version, record.BaseVersion, e.versionFloor) + 1
	if record.Current == nil && e.rules.Has(rules.BaseVersions) {
		record.BaseVersion = e.selectBaseVersion(put, number)
	}
	if record.BaseVersion > 0 && record.LastOffsetVersion == 0 && e.needsNativeNumber(put) {
		record.LastOffsetVersion = result.Version
	}
	version := e.scratch.allocateVersion()
	version.Ciphertext = put.Ciphertext
	*version.Metadata = wire.VersionMetadata{
		Version:        number,
		Sequence:       e.head.Sequence,
		Index:          e.requestIndex,
		CreatedAtNs:    e.head.TimeNs,
		DataKeyVersion: dataKeyVersion,
		ScopeLength:    access.chain.getScopeLength(),
	}
	if len(put.Ciphertext) > maxInlineBytes {
		e.writes.setValue(e.scratch.buildNumberedKey(tableBlob, key.name, number), put.Ciphertext)
		version.Ciphertext, version.HasBlob, version.BlobBytes = nil, true, uint32(len(put.Ciphertext))
	}
	e.addUsage(key.parsed.Company, computeRecordBytes(key.name)+len(put.Ciphertext), 0)
	e.setImportID(version, put.ImportId)
	if hasDefaultExpiry {
		e.setExpiry(key, version, put.ExpiresAtNs, true)
	} else {
		e.scheduleExpiry(key, version, put.ExpiresAtNs)
	}
	previous := record.Current
	if put.RepeatsValue && hasValue(previous) {
		version.Metadata.ValueCreatedAtNs = cmp.Or(previous.Metadata.ValueCreatedAtNs, previous.Metadata.CreatedAtNs)
	}
	record.Current = version
	e.countPut(key, previous)
	if previous == nil {
		record.OldestVersion = number
	} else {
		e.retireVersion(key, previous)
		recordVersionGap(record, result.Version, number)
	}
	if code := e.pruneVersions(key, put, access.permissions); code != wire.Code_CODE_OK {
		return code
	}
	e.saveKey(key)
	e.addChange(key, wire.ChangeKind_CHANGE_KIND_PUT, number)
	result.Version = number
	if e.rules.Has(rules.BaseVersions) {
		result.BaseVersion = operation.GetBaseVersion(number, record.BaseVersion, record.LastOffsetVersion)
	}
	return wire.Code_CODE_OK
}

// selectBaseVersion returns the base version of a key whose first version is number. The agent subtracts it.
func (e *executor) selectBaseVersion(put *wire.Put, number uint64) uint64 {
	if e.needsNativeNumber(put) {
		return 0
	}
	return number - 1
}

// needsNativeNumber reports whether the version of put must have the base version 0. After a restore, a client may
// hold any low number from the lost history. An import keeps its source's numbers.
func (e *executor) needsNativeNumber(put *wire.Put) bool {
	return e.versionFloor > 0 && put.ImportId == 0 && e.rules.Has(rules.UniqueVersions)
}

func (e *executor) setImportID(version *wire.VersionRecord, importID uint64) {
	if e.rules.Has(rules.ImportIDs) {
		version.Metadata.ImportId = importID
	}
}

// pruneVersions follows a put. A writer that may only put prunes nothing, because a few puts would
// otherwise destroy every earlier version.
func (e *executor) pruneVersions(key *mutableKey, put *wire.Put, permissions permission) wire.Code {
	versionCount, retainedCount := countVersions(key.record), uint64(cmp.Or(key.record.MaxVersions, wire.DefaultMaxVersions))
	if put.KeepsVersions && e.rules.Has(rules.Scopes) {
		retainedCount = wire.MaxVersionCount
	}
	switch {
	case versionCount <= retainedCount:
	case put.KeepsVersions && e.rules.Has(rules.UnprunedCopies):
		return wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS
	case permissions&permissionWrite != 0:
		e.removeOldestVersions(key, versionCount-retainedCount)
	case versionCount > wire.MaxVersionCount:
		return wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS
	}
	return wire.Code_CODE_OK
}

func (e *executor) eraseCiphertext(key *mutableKey, version *wire.VersionRecord) {
	e.cancelExpiry(key, version)
	e.countErasure(key, version)
	if version.HasBlob {
		e.writes.deleteKey(e.scratch.buildNumberedKey(tableBlob, key.name, version.Metadata.Version))
	}
	e.addUsage(key.parsed.Company, -len(version.Ciphertext)-int(version.BlobBytes), 0)
	version.Ciphertext, version.HasBlob, version.BlobBytes = nil, false, 0
}

// versionChange modifies a version, and reports whether there was anything to modify.
type versionChange func(key *mutableKey, version *wire.VersionRecord) bool

func (e *executor) changeVersions(selection *wire.VersionSelection, kind wire.ChangeKind, change versionChange, result *wire.OperationResult) wire.Code {
	key, access := e.openAuthorizedKey(selection.Key, permissionWrite)
	if key == nil {
		return access.code
	}
	numbers := selection.Versions
	if e.selectedVersionCount += len(numbers); e.selectedVersionCount > wire.MaxSelectedVersionCount {
		return e.selectLimitCode(wire.Code_CODE_TOO_MANY_SELECTED_VERSIONS)
	}
	if slices.Contains(numbers, 0) || e.rules.Has(rules.ExplicitExpiry) && selection.DefaultExpiryNs != nil && (*selection.DefaultExpiryNs < 0 || kind != wire.ChangeKind_CHANGE_KIND_UNDELETE) {
		return wire.Code_CODE_INVALID
	}
	if len(numbers) == 0 {
		numbers = []uint64{0}
	} else if e.rules.Has(rules.VersionConditions) {
		numbers = removeRepeatedNumbers(numbers)
	}
	result.Version, result.IsUnchanged = getCurrentVersion(key.record), true
	for _, number := range numbers {
		version := e.loadVersion(key.name, key.record, number)
		e.markIfExpired(version)
		wasDeleted := version.GetMetadata().GetIsDeleted()
		if version != nil && change(key, version) {
			if wasDeleted && kind == wire.ChangeKind_CHANGE_KIND_UNDELETE {
				e.recordUndeleteAccess(version.Metadata, &access)
			}
			if kind != wire.ChangeKind_CHANGE_KIND_DESTROY {
				e.setImportID(version, selection.ImportId)
			}
			e.saveVersion(key, version)
			e.addChange(key, kind, version.Metadata.Version)
			result.IsUnchanged = false
		}
	}
	if result.IsUnchanged {
		return wire.Code_CODE_OK
	}
	e.saveKey(key)
	current, scopeLength := key.record.Current, access.chain.getScopeLength()
	if kind == wire.ChangeKind_CHANGE_KIND_UNDELETE && hasValue(current) && current.Metadata.ScopeLength < scopeLength {
		result.PendingScopeLength = scopeLength
	}
	return wire.Code_CODE_OK
}

// recordUndeleteAccess lets a client decide whether to copy the version for the grantees of an inner scope.
func (e *executor) recordUndeleteAccess(version *wire.VersionMetadata, access *accessDecision) {
	if version.ScopeLength >= access.chain.getScopeLength() || !e.rules.Has(rules.UndeleteAccess) {
		return
	}
	version.UndeleteAccess = wire.UndeleteAccess_UNDELETE_ACCESS_DENIED
	if version.ScopeLength >= access.minScopeLength {
		version.UndeleteAccess = wire.UndeleteAccess_UNDELETE_ACCESS_ALLOWED
	}
}

// removeRepeatedNumbers keeps the order, and does not modify numbers.
func removeRepeatedNumbers(numbers []uint64) []uint64 {
	isSeen := make(map[uint64]bool, len(numbers))
	return slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool {
		isRepeated := isSeen[number]
		isSeen[number] = true
		return isRepeated
	})
}

func (e *executor) deleteVersion(key *mutableKey, version *wire.VersionRecord) bool {
	holdsExpiryTime := version.IsExpired || hasValue(version)
	if holdsExpiryTime && version.Metadata.HasDefaultExpiry && e.rules.Has(rules.DeletedDefaultExpiry) {
		version.DeletedDefaultExpiryNs = version.Metadata.DeletionTimeNs
	}
	if version.IsExpired {
		e.makeExpiryPermanent(key, version)
	}
	if !hasValue(version) {
		return false
	}
	e.cancelExpiry(key, version)
	if e.rules.Has(rules.DefaultExpiry) && !version.Metadata.HasDefaultExpiry {
		version.SuspendedExpiryNs = version.Metadata.DeletionTimeNs
	}
	version.Metadata.IsDeleted, version.Metadata.DeletionTimeNs = true, e.head.TimeNs
	return true
}

func (e *executor) executeUndelete(selection *wire.VersionSelection, result *wire.OperationResult) wire.Code {
	if selection.DefaultExpiryNs == nil || !e.rules.Has(rules.ExplicitExpiry) {
		undelete := func(key *mutableKey, version *wire.VersionRecord) bool {
			return e.undeleteVersion(key, version, selection.KeepsExplicitExpiry)
		}
		return e.changeVersions(selection, wire.ChangeKind_CHANGE_KIND_UNDELETE, undelete, result)
	}
	return e.changeVersions(selection, wire.ChangeKind_CHANGE_KIND_UNDELETE, func(key *mutableKey, version *wire.VersionRecord) bool {
		if version.Metadata.IsDestroyed {
			return false
		}
		e.cancelExpiry(key, version)
		e.cancelPurge(key)
		version.Metadata.IsDeleted, version.SuspendedExpiryNs, version.DeletedDefaultExpiryNs = false, 0, 0
		e.setExpiry(key, version, *selection.DefaultExpiryNs, true)
		return true
	}, result)
}

// undeleteVersion keeps an explicit expiry that lies ahead, or any if keepsExplicitExpiry. Otherwise it applies the
// key's setting anew, as Vault does also for a version that has not expired yet.
func (e *executor) undeleteVersion(key *mutableKey, version *wire.VersionRecord, keepsExplicitExpiry bool) bool {
	gainsExpiry := e.rules.Has(rules.ExplicitExpiry) && version.Metadata.DeletionTimeNs == 0 && key.record.DeleteVersionAfterNs != 0
	if !version.Metadata.IsDeleted && !version.Metadata.HasDefaultExpiry && !gainsExpiry || version.Metadata.IsDestroyed {
		return false
	}
	e.cancelExpiry(key, version)
	expiresAtNs := version.SuspendedExpiryNs
	if expiresAtNs == 0 && version.HasExplicitExpiry {
		expiresAtNs = version.Metadata.DeletionTimeNs // It has expired, but log time may have gone back since.
	}
	if expiresAtNs == 0 || (expiresAtNs <= e.head.TimeNs && !keepsExplicitExpiry) {
		expiresAtNs = 0
		e.cancelPurge(key)
	}
	version.Metadata.IsDeleted, version.SuspendedExpiryNs, version.DeletedDefaultExpiryNs = false, 0, 0
	e.scheduleExpiry(key, version, expiresAtNs)
	return true
}

func (e *executor) destroyVersion(key *mutableKey, version *wire.VersionRecord) bool {
	if version.Metadata.IsDestroyed {
		return false
	}
	e.eraseCiphertext(key, version)
	version.Metadata.IsDestroyed = true
	return true
}

func (e *executor) executePurge(purge *wire.Purge, result *wire.OperationResult) wire.Code {
	key, access := e.openAuthorizedKey(purge.Key, permissionWrite)
	if key == nil {
		return access.code
	}
	if result.IsUnchanged = key.record.IsTombstone; !result.IsUnchanged {
		e.purgeKey(key)
	}
	return wire.Code_CODE_OK
}

func (e *executor) purgeKey(key *mutableKey) {
	current := getCurrentVersion(key.record)
	if current != 0 {
		e.removeOldestVersions(key, countVersions(key.record)-1)
		e.removeVersion(key, key.record.Current)
	}
	e.cancelPurge(key)
	e.addUsage(key.parsed.Company, -computeRecordBytes(key.name)-computeMetadataBytes(key.record), -1)
	key.record = &wire.KeyRecord{
		IsTombstone: true, BaseVersion: max(current, key.record.BaseVersion),
		ChangeSequence: key.record.ChangeSequence, PreviousChangeSequence: key.record.PreviousChangeSequence,
	}
	e.saveKey(key)
	e.scheduleTombstoneRemoval(key.name)
	e.addChange(key, wire.ChangeKind_CHANGE_KIND_PURGE, current)
}

func (e *executor) executeCondition(condition *wire.Condition, result *wire.OperationResult) wire.Code {
	key, access := e.openAuthorizedKey(condition.Key, permissionAny)
	if key == nil {
		return access.code
	}
	result.Version = getCurrentVersion(key.record)
	version := key.record.Current
	if e.rules.Has(rules.VersionConditions) {
		version = e.loadVersion(key.name, key.record, condition.Version)
		applyExpiry(version, e.head.TimeNs)
		if change := condition.ExpectedChange; change != nil && (change.Sequence != key.record.ChangeSequence || change.Index != key.record.ChangeIndex || e.hasUnloggedExpiry(key)) {
			return wire.Code_CODE_CONFLICT
		}
	}
	if condition.ExpectedVersion != nil && *condition.ExpectedVersion != result.Version ||
		condition.HasValue != nil && *condition.HasValue != hasValue(version) {
		return wire.Code_CODE_CONFLICT
	}
	return wire.Code_CODE_OK
}

func (e *executor) executeUpdateMetadata(update *wire.UpdateMetadata, result *wire.OperationResult) wire.Code {
	key, access := e.openAuthorizedKey(update.Key, permissionWrite)
	if key == nil {
		return access.code
	}
	if lifetime := time.Duration(update.GetDeleteVersionAfterNs()); lifetime < 0 || lifetime > wire.MaxVersionLifetime {
		return wire.Code_CODE_INVALID
	}
	if update.GetMaxVersions() > wire.MaxVersionCount {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	if e.exceedsTombstoneQuota(key) {
		return wire.Code_CODE_QUOTA_EXCEEDED
	}
	record, previousBytes := key.record, computeMetadataBytes(key.record)
	if code := e.updateCustomMetadata(record, update); code != wire.Code_CODE_OK {
		return code
	}
	e.addUsage(key.parsed.Company, computeMetadataBytes(record)-previousBytes, 0)
	if e.rules.Has(rules.BoundedWork) && max(previousBytes, computeMetadataBytes(record)) > maxFreeMetadataBytes {
		record.PresenceSequence = e.head.Sequence // Where a page of a list ends depends on this size.
	}
	e.cancelPurge(key)
	e.createKeyIfAbsent(key)
	if e.rules.Has(rules.ImportIDs) {
		record.MetadataImportId = update.ImportId
	}
	if update.MaxVersions != nil {
		record.MaxVersions = *update.MaxVersions
	}
	if update.CasRequired != nil {
		record.CasRequired = *update.CasRequired
	}
	if update.DeleteVersionAfterNs != nil {
		record.DeleteVersionAfterNs = *update.DeleteVersionAfterNs
	}
	e.saveKey(key)
	result.Version = getCurrentVersion(record)
	e.addChange(key, wire.ChangeKind_CHANGE_KIND_METADATA, result.Version)
	return wire.Code_CODE_OK
}

func (e *executor) updateCustomMetadata(record *wire.KeyRecord, update *wire.UpdateMetadata) wire.Code {
	if max(len(update.RemoveCustomMetadata), len(update.SetCustomMetadata)) > wire.MaxMetadataEntryCount {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	entries := slices.DeleteFunc(record.CustomMetadata, func(entry *wire.MetadataEntry) bool {
		return update.ClearCustomMetadata || slices.Contains(update.RemoveCustomMetadata, entry.Name)
	})
	for _, entry := range update.SetCustomMetadata {
		if entry.Name == "" || !utf8.ValidString(entry.Name) || !utf8.ValidString(entry.Value) {
			return wire.Code_CODE_INVALID
		}
		if len(entry.Name) > wire.MaxMetadataNameBytes || len(entry.Value) > wire.MaxMetadataValueBytes {
			return wire.Code_CODE_LIMIT_EXCEEDED
		}
		index, isFound := slices.BinarySearchFunc(entries, entry.Name, func(other *wire.MetadataEntry, name string) int { return strings.Compare(other.Name, name) })
		if !isFound {
			entries = slices.Insert(entries, index, &wire.MetadataEntry{Name: entry.Name})
		}
		entries[index].Value = entry.Value
	}
	if len(entries) > wire.MaxMetadataEntryCount {
		return e.selectLimitCode(wire.Code_CODE_TOO_MANY_METADATA_ENTRIES)
	}
	record.CustomMetadata = entries
	return wire.Code_CODE_OK
}
