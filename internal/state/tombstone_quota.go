package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The quota of tombstones is that of the company's data, within these bounds. They are part of the replicated rules.
const (
	minTombstoneQuota = 16 << 20
	maxTombstoneQuota = 4 << 30
)

// scheduleTombstoneRemoval charges the tombstone and its timer until the timer fires, even if a put replaces the
// tombstone earlier.
func (e *executor) scheduleTombstoneRemoval(name string) {
	timer := &wire.TimerRecord{SkippedNs: e.head.SkippedNs, IsCharged: e.rules.Has(rules.TombstoneQuota)}
	timerKey := buildTimerKey(e.head.TimeNs+int64(tombstoneRetention), timerTombstone, []byte(name))
	e.saveTimer(timerKey, timer)
	e.addTombstoneUsage(name, timer, 1)
}

func (e *executor) addTombstoneUsage(name string, timer *wire.TimerRecord, purgeCount int) {
	if timer.IsCharged {
		usage := e.openAccount(audit.GetOwner(name)).record
		usage.TombstoneByteCount += int64(purgeCount * 2 * computeRecordBytes(name))
		usage.ChangeSequence = e.head.Sequence
	}
}

// exceedsTombstoneQuota reports whether key is absent, and its company must wait before it creates one. A purge is
// never refused, because it frees the quota of data, which bounds the purges that remain possible.
func (e *executor) exceedsTombstoneQuota(key *mutableKey) bool {
	if !key.record.IsTombstone || !e.rules.Has(rules.TombstoneQuota) {
		return false
	}
	usage := e.openAccount(key.parsed.Company).record
	return usage.TombstoneByteCount > int64(min(max(getMaxBytes(usage.Quota), minTombstoneQuota), maxTombstoneQuota))
}
