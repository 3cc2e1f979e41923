package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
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
	// maxBackgroundWork bounds each kind of a block's background work, such as its timers or its discarded versions.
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
	timerDataKey   = 'd' // key of a DataKeyUseRecord
	timerExpiry    = 'e' // version, key
	timerGrant     = 'g' // scope
	timerToken     = 'n' // key of a spent token's record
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
	timer := &wire.TimerRecord{Keys: keysToDelete}
	if waitsForRunningTime(key) {
		timer.SkippedNs = e.head.SkippedNs
	}
	e.saveTimer(key, timer)
}

func (e *executor) saveTimer(key []byte, timer *wire.TimerRecord) {
	key, cursor := e.selectTimerQueue(key)
	if key[timerKindOffset] == timerTombstone && e.rules.Has(rules.TombstoneQuota) {
		if replaced := (&wire.TimerRecord{}); e.loadRecord(key, replaced) { // Another purge had the same time.
			e.addTombstoneUsage(string(key[timerKindOffset+1:]), replaced, -1)
		}
	}
	e.saveRecord(key, timer)
	lowerCursor(cursor, key)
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

// fireTimers handles the due timers, within one budget for the shared tables and one for the companies' tables.
func (e *executor) fireTimers() {
	budget := e.startBackgroundWork()
	e.visitTimers(&e.head.TimerCursor, e.getTimerClock(), budget, e.handleTimer)
	e.visitTimers(&e.head.DeferredTimerCursor, e.getRunningTime(), budget, e.handleTimer)
	e.fireCompanyTimers()
}

// timerBudget is what remains of one block's work for timers.
type timerBudget struct {
	recordCount int
	workEnd     int64
}

func (e *executor) startBackgroundWork() *timerBudget {
	return &timerBudget{recordCount: maxTimerWorkPerBlock, workEnd: e.countWork() + maxBackgroundWork}
}

func (e *executor) countWork() int64 { return e.writes.workCount + e.namespaces.workCount }

func (e *executor) isExhausted(budget *timerBudget) bool {
	return budget.recordCount <= 0 || e.countWork() >= budget.workEnd && e.rules.Has(rules.BoundedWork)
}

// visitTimers visits the timers of the cursor's table through endNs in order, and reports whether the budget sufficed. The cursor
// spares most blocks the scan, and keeps the scan from passing over the store's own tombstones of earlier timers.
func (e *executor) visitTimers(cursor *[]byte, endNs int64, budget *timerBudget, visit func(key []byte, timer *wire.TimerRecord)) (isFinished bool) {
	start := *cursor
	if len(start) == 0 || getTimerTime(start) > endNs {
		return true
	}
	*cursor, isFinished = nil, true
	e.scanRange(start, []byte{start[0] + 1}, func(key, value []byte) bool {
		isDue := getTimerTime(key) <= endNs
		if !isDue || e.isExhausted(budget) {
			lowerCursor(cursor, bytes.Clone(key))
			isFinished = !isDue
			return false
		}
		var timer wire.TimerRecord
		e.decodeRecord(key, value, &timer)
		visit(key, &timer)
		budget.recordCount -= 1 + len(timer.Keys)
		return true
	})
	return isFinished
}

// moveTimerKey returns the key of the same kind and subject in another table or at another time.
func moveTimerKey(key []byte, table byte, timeNs int64) []byte {
	moved := buildTimerKey(timeNs, key[timerKindOffset], key[timerKindOffset+1:])
	moved[0] = table
	return moved
}

// handleTimer moves a timer that removes data to the other table if it is due by only one of log time and running time.
func (e *executor) handleTimer(key []byte, timer *wire.TimerRecord) {
	e.writes.deleteKey(key)
	if key[0] == tableDeferredTimer {
		key = moveTimerKey(key, tableTimer, getTimerTime(key)+timer.SkippedNs)
	}
	switch runningNs := getTimerTime(key) - timer.SkippedNs; {
	case !e.rules.Has(rules.RunningTime) || !waitsForRunningTime(key):
		e.fireTimer(key, timer)
	case runningNs > e.getRunningTime():
		e.saveTimer(moveTimerKey(key, tableDeferredTimer, runningNs), timer)
	case getTimerTime(key) > e.head.TimeNs:
		e.saveTimer(key, timer)
	default:
		e.fireTimer(key, timer)
	}
}

// waitsForRunningTime is false for the kinds whose effect is not permanent.
func waitsForRunningTime(key []byte) bool {
	return key[timerKindOffset] != timerExpiry && key[timerKindOffset] != timerSigner && key[timerKindOffset] != timerGrant
}

// fireTimer must not cancel a timer that would still have an effect: the scan that calls it would not see that.
func (e *executor) fireTimer(timerKey []byte, timer *wire.TimerRecord) {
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
		e.expireVersion(timerKey)
	case timerPurge: // A change of the key cannot cancel a deferred timer.
		key := e.openTimerKey(string(subject))
		if !e.rules.Has(rules.RunningTime) || key.record.PurgeTimeNs == getTimerTime(timerKey) && key.record.PurgeSkippedNs == timer.SkippedNs {
			e.purgeKey(key)
		}
	case timerDataKey:
		e.endDataKeyRetention(subject, getTimerTime(timerKey), timer.SkippedNs)
	case timerGrant:
		e.saveGrantExpiries(e.loadNamespaceAccess(string(subject)))
	case timerToken:
		e.addTokenUsage(subject, -1)
	case timerSigner:
		e.removeSigner(subject)
	case timerTombstone:
		e.addTombstoneUsage(string(subject), timer, -1)
		e.removeTombstone(string(subject), getTimerTime(timerKey))
	}
}

func computeSignerRemovalTime(record *wire.SignerRecord) int64 {
	const latestSecond = (math.MaxInt64 - int64(signerRetention)) / int64(time.Second)
	return min(record.NotAfterS, latestSecond)*int64(time.Second) + int64(signerRetention)
}

// removeSigner keeps a record whose certificate was renewed; the renewal has its own timer.
func (e *executor) removeSigner(publicKey []byte) {
	if record := (&wire.SignerRecord{}); e.loadRecord(buildKey(tableSigner, publicKey), record) && computeSignerRemovalTime(record) <= e.head.TimeNs {
		e.deleteSigner(publicKey, record)
	}
}

func (e *executor) deleteSigner(publicKey []byte, record *wire.SignerRecord) {
	e.writes.deleteKey(buildKey(tableSigner, publicKey))
	e.signers.setIdentity(publicKey, nil)
	e.addSignerUsage(record.Company, -int64(computeRecordBytes(record.Id)))
}

// postponePurge precedes a put. A key that was created to expire would otherwise keep its share of the quota
// for good. Any sign that the key is meant to last, such as a put without an expiry, cancels the purge.
func (e *executor) postponePurge(key *mutableKey, expiresAtNs int64) {
	isTemporary := key.record.IsTombstone || key.record.PurgeTimeNs != 0
	if !isTemporary || expiresAtNs == 0 || expiresAtNs > math.MaxInt64-int64(expiredKeyRetention) || !e.rules.Has(rules.TemporaryKeys) {
		e.cancelPurge(key)
		return
	}
	record, timeNs := key.record, max(expiresAtNs, e.head.TimeNs)+int64(expiredKeyRetention)
	runningNs := max(record.PurgeTimeNs-record.PurgeSkippedNs, timeNs-e.head.SkippedNs)
	timeNs = max(record.PurgeTimeNs, timeNs)
	e.cancelPurge(key)
	record.PurgeTimeNs, record.PurgeSkippedNs = timeNs, timeNs-runningNs
	e.saveTimer(buildTimerKey(timeNs, timerPurge, []byte(key.name)), &wire.TimerRecord{SkippedNs: record.PurgeSkippedNs})
}

func (e *executor) cancelPurge(key *mutableKey) {
	if key.record.PurgeTimeNs != 0 {
		e.cancelTimer(buildTimerKey(key.record.PurgeTimeNs, timerPurge, []byte(key.name)))
	}
	key.record.PurgeTimeNs, key.record.PurgeSkippedNs = 0, 0
}

func (e *executor) openTimerKey(name string) *mutableKey {
	parsed, _ := operation.ParseKey(name) // The operation that set the timer validated name.
	return e.openKey(name, parsed)
}

// removeTombstone keeps what a tombstone stood for in two summaries: the last change of absent keys
// and of lists (R4), and the version numbers that must not be reused.
func (e *executor) removeTombstone(name string, timerTimeNs int64) {
	key := e.openTimerKey(name)
	dueNs := key.record.UpdatedAtNs + int64(tombstoneRetention)
	if !key.isStored || !key.record.IsTombstone || dueNs > e.head.TimeNs || dueNs != timerTimeNs && e.rules.Has(rules.RunningTime) {
		return // A later purge has its own timer.
	}
	if e.rules.Has(rules.RunningTime) { // A key without a record has no change in the log, whose timer may be in the other table.
		e.head.ChangeLogHorizon = max(e.head.ChangeLogHorizon, key.record.ChangeSequence)
	}
	e.writes.deleteKey(buildKey(tableKey, name))
	if e.rules.Has(rules.ErasureCheckpoints) {
		e.head.BytesSinceCheckpoint += checkpointBytesPerRemovedKey
	}
	namespace, bucketKey := key.parsed.Namespace, e.reservePurgeBucket(key.parsed)
	if record := e.loadNamespace(namespace); record != nil && !record.HasPurgeRecords {
		record = record.CloneVT()
		record.HasPurgeRecords = true
		e.saveNamespace(namespace, record)
	}
	highestVersion := max(e.loadPurgeBucket(key.parsed).GetHighestVersion(), key.record.BaseVersion)
	e.saveRecord(bucketKey, &wire.PurgeRecord{Sequence: e.head.Sequence, HighestVersion: highestVersion})
	e.saveRecord(buildKey(tablePurge, namespace), &wire.PurgeRecord{Sequence: e.head.Sequence})
}
