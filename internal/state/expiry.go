package state

import (
	"encoding/binary"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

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
	version.Metadata.HasDefaultExpiry = expiresAtNs != 0 && isDefault && e.rules.Has(rules.DefaultExpiry)
	version.IsExpired = false
	version.HasExplicitExpiry = expiresAtNs != 0 && !isDefault && e.rules.Has(rules.ExplicitExpiry)
	if version.Metadata.DeletionTimeNs = expiresAtNs; expiresAtNs != 0 {
		e.scheduleTimer(buildExpiryKey(key, version), nil)
	}
}

func (e *executor) cancelExpiry(key *mutableKey, version *wire.VersionRecord) {
	if version.Metadata.DeletionTimeNs != 0 {
		e.cancelTimer(buildExpiryKey(key, version))
	}
	e.clearExpiredMark(key, version)
}

// markIfExpired is applyExpiry for a version that may be saved.
func (e *executor) markIfExpired(version *wire.VersionRecord) bool {
	hasExpired := applyExpiry(version, e.head.TimeNs)
	if hasExpired && e.rules.Has(rules.ExplicitExpiry) {
		version.IsExpired = true
	}
	return hasExpired
}

// clearExpiredMark keeps a later correction of log time from bringing the version back.
func (e *executor) clearExpiredMark(key *mutableKey, version *wire.VersionRecord) {
	if version.IsExpired {
		version.IsExpired = false
		e.writes.deleteKey(moveTimerKey(buildExpiryKey(key, version), tableExpired, version.Metadata.DeletionTimeNs))
	}
}

// makeExpiryPermanent follows the delete of an expired version, which must outlast a correction of log time. It changes the
// key only in place of a timer that has not fired yet.
func (e *executor) makeExpiryPermanent(key *mutableKey, version *wire.VersionRecord) {
	hasPendingTimer := e.hasTimer(buildExpiryKey(key, version))
	if e.cancelExpiry(key, version); hasPendingTimer {
		e.saveVersion(key, version)
		e.saveKey(key)
		e.addChange(key, wire.ChangeKind_CHANGE_KIND_EXPIRE, version.Metadata.Version)
	}
}

// hasUnloggedExpiry reports that reads show a version of key as expired, although its timer has not changed the key yet.
func (e *executor) hasUnloggedExpiry(key *mutableKey) bool {
	if getFirstTimerTime(e.head, e.members.FindMember(key.parsed.Company)) > e.head.TimeNs || key.record.Current == nil {
		return false
	}
	for number := key.record.OldestVersion; number <= getCurrentVersion(key.record); number = getNextVersion(key.record, number) {
		if version := e.loadVersion(key.name, key.record, number); version != nil && version.Metadata.DeletionTimeNs != 0 &&
			version.Metadata.DeletionTimeNs <= e.head.TimeNs && e.hasTimer(buildExpiryKey(key, version)) {
			return true
		}
	}
	return false
}

// openExpiryTimer returns a nil version if the key no longer retains it.
func (e *executor) openExpiryTimer(timerKey []byte) (*mutableKey, *wire.VersionRecord) {
	subject := timerKey[timerKindOffset+1:]
	key := e.openTimerKey(string(subject[numberSize:]))
	return key, e.loadVersion(key.name, key.record, binary.BigEndian.Uint64(subject))
}

func (e *executor) expireVersion(timerKey []byte) {
	key, version := e.openExpiryTimer(timerKey)
	if version == nil {
		return
	}
	if e.markIfExpired(version); version.IsExpired {
		e.saveRecord(moveTimerKey(timerKey, tableExpired, getTimerTime(timerKey)), &wire.TimerRecord{})
	}
	e.saveVersion(key, version)
	e.saveKey(key)
	e.addChange(key, wire.ChangeKind_CHANGE_KIND_EXPIRE, version.Metadata.Version)
}

// startExpiryReversal precedes the move of log time back to timeNs.
func (e *executor) startExpiryReversal(timeNs int64) {
	e.head.ReversalCursor, e.head.ReversalEndNs = buildTimerKey(timeNs+1, 0, nil), max(e.head.ReversalEndNs, e.head.TimeNs)
}

// reverseExpiries does one block's share of bringing back the values that a wrong log time has expired (O8). It first
// visits the timers that had not fired yet, because reads have shown those values as expired too.
func (e *executor) reverseExpiries() {
	head, budget := e.head, e.startBackgroundWork()
	for len(head.ReversalCursor) > 0 {
		table := head.ReversalCursor[0]
		if !e.visitTimers(&head.ReversalCursor, head.ReversalEndNs, budget, e.reverseExpiry) {
			return
		}
		if table != tableExpired {
			head.ReversalCursor = moveTimerKey(buildTimerKey(0, 0, nil), e.getNextReversalTable(table), head.TimeNs+1)
		} else {
			head.ReversalCursor, head.ReversalEndNs = nil, 0
		}
	}
}

func (e *executor) reverseExpiry(timerKey []byte, _ *wire.TimerRecord) {
	if timerKey[timerKindOffset] != timerExpiry || getTimerTime(timerKey) <= e.head.TimeNs {
		return
	}
	key, version := e.openExpiryTimer(timerKey)
	if version == nil || !version.IsExpired && (!hasValue(version) || version.Metadata.Sequence >= e.head.RewindSequence) {
		return
	}
	if version.IsExpired {
		e.clearExpiredMark(key, version)
		version.Metadata.IsDeleted = false
		e.scheduleTimer(buildExpiryKey(key, version), nil)
	}
	e.saveVersion(key, version)
	e.saveKey(key)
	e.addChange(key, wire.ChangeKind_CHANGE_KIND_UNDELETE, version.Metadata.Version)
}
