package state

import (
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Under rules.CompanyTimers, the timers of a company's keys and scopes are in a table of its own, so its backlog delays
// no other company's. The rules name each timer by its key in tableTimer, where those of earlier revisions stay.

func getCompanyTimerTable(member int) byte { return byte(firstCompanyTimerTable + member) }

// findTimerMember returns the member that owns the timer's subject, or -1 for a kind that stays in tableTimer.
func (e *executor) findTimerMember(key []byte) int {
	name := key[timerKindOffset+1:]
	switch key[timerKindOffset] {
	case timerExpiry:
		name = name[numberSize:]
	case timerDataKey:
		name = name[1:]
	case timerGrant, timerPurge, timerTombstone:
	default:
		return -1
	}
	return e.members.FindMember(audit.GetOwner(string(name)))
}

// selectTimerQueue returns the key under which a new timer is stored, and the cursor of that table.
func (e *executor) selectTimerQueue(key []byte) (storedKey []byte, cursor *[]byte) {
	if key[0] == tableDeferredTimer {
		return key, &e.head.DeferredTimerCursor
	}
	member := e.findTimerMember(key)
	if member < 0 || !e.rules.Has(rules.CompanyTimers) {
		return key, &e.head.TimerCursor
	}
	for len(e.head.CompanyTimerCursors) <= member {
		e.head.CompanyTimerCursors = append(e.head.CompanyTimerCursors, nil)
	}
	return moveTimerKey(key, getCompanyTimerTable(member), getTimerTime(key)), &e.head.CompanyTimerCursors[member]
}

// findCompanyTimerKey returns the key that a timer of tableTimer has in its company's table, or nil without that table.
func (e *executor) findCompanyTimerKey(key []byte) []byte {
	member := e.findTimerMember(key)
	if member < 0 || member >= len(e.head.CompanyTimerCursors) {
		return nil
	}
	return moveTimerKey(key, getCompanyTimerTable(member), getTimerTime(key))
}

// cancelTimer costs the work of one deletion, because only one of the two keys can be present.
func (e *executor) cancelTimer(key []byte) {
	e.writes.deleteKey(key)
	if companyKey := e.findCompanyTimerKey(key); companyKey != nil {
		e.writes.batch.Delete(companyKey)
	}
}

func (e *executor) hasTimer(key []byte) bool {
	companyKey := e.findCompanyTimerKey(key)
	return companyKey != nil && e.getBytes(companyKey) != nil || e.getBytes(key) != nil
}

func getCursorTime(cursor []byte) int64 {
	if len(cursor) == 0 {
		return math.MaxInt64
	}
	return getTimerTime(cursor)
}

// getFirstTimerTime returns a log time before which the keys of member, which may be -1, have no timer.
func getFirstTimerTime(head *wire.HeadRecord, member int) int64 {
	timeNs := getCursorTime(head.TimerCursor)
	if 0 <= member && member < len(head.CompanyTimerCursors) {
		return min(timeNs, getCursorTime(head.CompanyTimerCursors[member]))
	}
	return timeNs
}

// fireCompanyTimers divides one budget equally among the companies with due timers. One timer can exceed a share, so
// they also take turns to be first.
func (e *executor) fireCompanyTimers() {
	var members []int
	for member, cursor := range e.head.CompanyTimerCursors {
		if getCursorTime(cursor) <= e.getTimerClock() {
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return
	}
	firstIndex, total := e.head.Sequence%uint64(len(members)), e.startBackgroundWork()
	members = slices.Concat(members[firstIndex:], members[:firstIndex])
	for len(members) > 0 && !e.isExhausted(total) && e.err == nil {
		recordShare := max(1, total.recordCount/len(members))
		workShare := max(1, (total.workEnd-e.countWork())/int64(len(members)))
		members = slices.DeleteFunc(members, func(member int) (isFinished bool) {
			share := timerBudget{recordCount: recordShare, workEnd: min(e.countWork()+workShare, total.workEnd)}
			// A timer schedules others only for its own company, so the slice of cursors stays in place.
			isFinished = e.visitTimers(&e.head.CompanyTimerCursors[member], e.getTimerClock(), &share, e.handleTimer)
			total.recordCount -= recordShare - share.recordCount
			return isFinished
		})
	}
}

// getNextReversalTable returns the table that reverseExpiries visits after one with pending timers.
func (e *executor) getNextReversalTable(table byte) byte {
	if next := max(table+1, firstCompanyTimerTable); next < getCompanyTimerTable(len(e.head.CompanyTimerCursors)) {
		return next
	}
	return tableExpired
}
