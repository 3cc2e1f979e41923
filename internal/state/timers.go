package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules: changing one changes the state digest.
const (
	// outcomeRetention is how long an outcome outlives its request's deadline (W2).
	outcomeRetention   = 2 * time.Minute
	changeLogRetention = 10 * time.Minute
	tombstoneRetention = 10 * time.Minute
	// signerRetention, counted from expiry, outlasts the deadline of any request that the signer sent.
	signerRetention = 2 * operation.MaxDeadlineDistance

	// maxTimerWorkPerBlock counts timers and the records that they list. It exceeds the records of
	// a full block, so that a backlog shrinks under any load.
	maxTimerWorkPerBlock = 4 * wire.MaxBlockRequestCount
	// maxBackgroundWork bounds the work of one block's timers, and separately of its discarded versions.
	maxBackgroundWork = 12_000

	// Until the next checkpoint a list passes over each removed key, outside its scanBudget. So removals
	// bring that checkpoint forward.
	checkpointBytesPerRemovedKey = 1 << 10

	// expiredKeyRetention is how long a key whose puts all had an explicit expiry can still be undeleted.
	expiredKeyRetention = 24 * time.Hour
)

// Kinds of timer, each with its subject.
const (
	timerChangeLog = 'c' // sequence number
	timerExpiry    = 'e' // version, key
	timerOutcomes  = 'o' // sequence number
	timerPurge     = 'p' // key
	timerSigner    = 's' // public key
	timerTombstone = 't' // key
)

const timerKindOffset = 1 + numberSize

func buildTimerKey(timeNs int64, kind byte, subject []byte) []byte {
	key := append(make([]byte, 0, timerKindOffset+1+len(subject)), tableTimer)
	return append(append(binary.BigEndian.AppendUint64(key, uint64(max(timeNs, 0))), kind), subject...)
}

func getTimerTime(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) }

func (e *executor) scheduleTimer(key []byte, keysToDelete [][]byte) {
	e.saveRecord(key, &wire.TimerRecord{Keys: keysToDelete})
	lowerCursor(&e.head.TimerCursor, key)
}

// lowerCursor retains key. An empty cursor is above every key.
func lowerCursor(cursor *[]byte, key []byte) {
	if len(*cursor) == 0 || bytes.Compare(key, *cursor) < 0 {
		*cursor = key
	}
}

// scheduleBlockTimer deletes records of the current block together, with one timer.
func (e *executor) scheduleBlockTimer(timeNs int64, kind byte, keysToDelete [][]byte) {
	if len(keysToDelete) > 0 {
		e.scheduleTimer(buildTimerKey(timeNs, kind, binary.BigEndian.AppendUint64(nil, e.head.Sequence)), keysToDelete)
	}
}

// fireTimers handles due timers in order. The cursor spares most blocks the scan, and keeps the scan
// from passing over the store's own tombstones of earlier timers.
func (e *executor) fireTimers() {
	cursor := e.head.TimerCursor
	if len(cursor) == 0 || getTimerTime(cursor) > e.getTimerClock() {
		return
	}
	workCount, workEnd := 0, e.writes.workCount+e.namespaces.workCount+maxBackgroundWork
	e.head.TimerCursor = nil
	e.scanRange(cursor, []byte{tableTimer + 1}, func(key, value []byte) bool {
		if workCount >= maxTimerWorkPerBlock || e.writes.workCount+e.namespaces.workCount >= workEnd && !e.hasOriginalRules || getTimerTime(key) > e.getTimerClock() {
			lowerCursor(&e.head.TimerCursor, bytes.Clone(key))
			return false
		}
		var timer wire.TimerRecord
		e.decodeRecord(key, value, &timer)
		e.fireTimer(key, &timer)
		workCount += 1 + len(timer.Keys)
		return true
	})
}

// fireTimer must not cancel a timer that would still have an effect: the scan that calls it would not see that.
func (e *executor) fireTimer(timerKey []byte, timer *wire.TimerRecord) {
	e.writes.deleteKey(timerKey)
	for _, key := range timer.Keys {
		e.writes.deleteKey(key)
	}
	switch subject := timerKey[timerKindOffset+1:]; timerKey[timerKindOffset] {
	case timerChangeLog:
		e.head.ChangeLogHorizon = max(e.head.ChangeLogHorizon, binary.BigEndian.Uint64(subject)) // A restore raises it too.
	case timerOutcomes:
		e.removedOutcomeKeys = append(e.removedOutcomeKeys, timer.Keys...)
		e.recordOutcomeRemoval(getTimerTime(timerKey))
	case timerExpiry:
		e.expireVersion(string(subject[numberSize:]), binary.BigEndian.Uint64(subject))
	case timerPurge:
		e.purgeKey(e.openTimerKey(string(subject)))
	case timerSigner:
		e.removeSigner(subject)
	case timerTombstone:
		e.removeTombstone(string(subject))
	}
}

func computeSignerRemovalTime(record *wire.SignerRecord) int64 {
	const latestSecond = (math.MaxInt64 - int64(signerRetention)) / int64(time.Second)
	return min(record.NotAfterS, latestSecond)*int64(time.Second) + int64(signerRetention)
}

// removeSigner keeps a record whose certificate was renewed; the renewal has its own timer.
func (e *executor) removeSigner(publicKey []byte) {
	key, record := buildKey(tableSigner, publicKey), &wire.SignerRecord{}
	if e.loadRecord(key, record) && computeSignerRemovalTime(record) <= e.head.TimeNs {
		e.writes.deleteKey(key)
		e.signers.setIdentity(publicKey, nil)
		e.addSignerUsage(record.Company, -int64(computeRecordBytes(record.Id)))
	}
}

func buildExpiryKey(key *mutableKey, version *wire.VersionRecord) []byte {
	subject := append(binary.BigEndian.AppendUint64(nil, version.Metadata.Version), key.name...)
	return buildTimerKey(version.Metadata.DeletionTimeNs, timerExpiry, subject)
}

// scheduleExpiry sets a version's expiry time. An expiresAtNs of 0 applies the key's setting.
func (e *executor) scheduleExpiry(key *mutableKey, version *wire.VersionRecord, expiresAtNs int64) {
	isDefault := expiresAtNs == 0 && key.record.DeleteVersionAfterNs != 0
	if isDefault {
		expiresAtNs = e.head.TimeNs + key.record.DeleteVersionAfterNs
	}
	e.setExpiry(key, version, expiresAtNs, isDefault)
}

// setExpiry is scheduleExpiry without the key's setting: an expiresAtNs of 0 means never.
func (e *executor) setExpiry(key *mutableKey, version *wire.VersionRecord, expiresAtNs int64, isDefault bool) {
	version.Metadata.HasDefaultExpiry = expiresAtNs != 0 && isDefault && !e.hasOriginalRules
	version.HasExplicitExpiry = expiresAtNs != 0 && !isDefault && !e.predatesRevision2
	if version.Metadata.DeletionTimeNs = expiresAtNs; expiresAtNs != 0 {
		e.scheduleTimer(buildExpiryKey(key, version), nil)
	}
}

func (e *executor) cancelExpiry(key *mutableKey, version *wire.VersionRecord) {
	if version.Metadata.DeletionTimeNs != 0 {
		e.writes.deleteKey(buildExpiryKey(key, version))
	}
}

// postponePurge precedes a put. A key that was created to expire would otherwise keep its share of the quota
// for good. Any sign that the key is meant to last, such as a put without an expiry, cancels the purge.
func (e *executor) postponePurge(key *mutableKey, expiresAtNs int64) {
	isTemporary := key.record.IsTombstone || key.record.PurgeTimeNs != 0
	if !isTemporary || expiresAtNs == 0 || expiresAtNs > math.MaxInt64-int64(expiredKeyRetention) || e.hasOriginalRules {
		e.setPurgeTime(key, 0)
		return
	}
	e.setPurgeTime(key, max(key.record.PurgeTimeNs, max(expiresAtNs, e.head.TimeNs)+int64(expiredKeyRetention)))
}

// setPurgeTime cancels the purge if timeNs is 0.
func (e *executor) setPurgeTime(key *mutableKey, timeNs int64) {
	if previous := key.record.PurgeTimeNs; previous != 0 {
		e.writes.deleteKey(buildTimerKey(previous, timerPurge, []byte(key.name)))
	}
	if key.record.PurgeTimeNs = timeNs; timeNs != 0 {
		e.scheduleTimer(buildTimerKey(timeNs, timerPurge, []byte(key.name)), nil)
	}
}

func (e *executor) openTimerKey(name string) *mutableKey {
	parsed, _ := operation.ParseKey(name) // The operation that set the timer validated name.
	return e.openKey(name, parsed)
}

func (e *executor) expireVersion(name string, number uint64) {
	key := e.openTimerKey(name)
	if version := e.loadVersion(name, key.record, number); version != nil {
		applyExpiry(version, e.head.TimeNs)
		e.saveVersion(key, version)
		e.saveKey(key)
		e.addChange(key, wire.ChangeKind_CHANGE_KIND_EXPIRE, number)
	}
}

// removeTombstone keeps what a tombstone stood for in two summaries: the last change of absent keys
// and of lists (R4), and the version numbers that must not be reused.
func (e *executor) removeTombstone(name string) {
	key := e.openTimerKey(name)
	if !key.isStored || !key.record.IsTombstone || key.record.UpdatedAtNs+int64(tombstoneRetention) > e.head.TimeNs {
		return
	}
	e.writes.deleteKey(buildKey(tableKey, name))
	if !e.hasOriginalRules {
		e.head.BytesSinceCheckpoint += checkpointBytesPerRemovedKey
	}
	namespace, bucketKey := key.parsed.Namespace, buildPurgeBucketKey(key.parsed)
	if record := e.loadNamespace(namespace); record != nil && !record.HasPurgeRecords {
		record = record.CloneVT()
		record.HasPurgeRecords = true
		e.saveNamespace(namespace, record)
	}
	highestVersion := max(e.loadPurgeRecord(namespace, bucketKey).GetHighestVersion(), key.record.BaseVersion)
	e.saveRecord(bucketKey, &wire.PurgeRecord{Sequence: e.head.Sequence, HighestVersion: highestVersion})
	e.saveRecord(buildKey(tablePurge, namespace), &wire.PurgeRecord{Sequence: e.head.Sequence})
}
