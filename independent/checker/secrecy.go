package checker

import (
	"slices"

	"github.com/rivenmoor/heptad/independent/history"
)

// newAccessCheck checks the actors that lose their access through an event of removalKind.
func newAccessCheck(removalKind string) func(*Checker, *Verdict) {
	return func(c *Checker, verdict *Verdict) {
		for removal := range c.selectEvents(removalKind) {
			verdict.expect(isOK(removal), removal, "the removal failed: %s", removal.Error)
			c.checkRemoval(verdict, removal)
		}
		if removalKind == history.KindRemoveGrant {
			for event := range c.selectEvents(requestKinds...) {
				if event.Actor == history.ActorOutsider {
					verdict.expect(!revealsState(event), event, "answered without a grant")
				}
			}
		}
	}
}

func revealsState(event *history.Event) bool {
	return isAnswered(event) || event.Outcome == history.OutcomeNotFound
}

func (c *Checker) checkRemoval(verdict *Verdict, removal *history.Event) {
	var hadAccess, wasDenied, hasWatchEnded bool
	for event := range c.selectEvents(history.KindRead, history.KindWrite, history.KindList, history.KindSnapshot, history.KindWatch) {
		if event.Actor != removal.Target {
			continue
		}
		isDenied := event.Outcome == history.OutcomeDenied
		verdict.expect(!isDenied || event.End > removal.Start, event, "denied before the removal began at %s", removal.Start)
		if event.Kind == history.KindWatch {
			hasWatchEnded = isDenied
			verdict.expect(!slices.ContainsFunc(event.Steps, func(change history.Step) bool { return removal.Position.IsBefore(change.Position) }),
				event, "it has a change after the removal at %v", removal.Position)
			continue
		}
		hadAccess, wasDenied = hadAccess || isOK(event), wasDenied || isDenied
		if event.Start > removal.End || removal.Position.IsBefore(event.Position) {
			verdict.expect(!revealsState(event), event, "answered after the removal at %v", removal.Position)
		}
	}
	// Only the change log shows where a write of unknown outcome took effect.
	for audit := range c.selectEvents(history.KindAudit) {
		for _, entry := range audit.Steps {
			if entry.Actor == removal.Target {
				verdict.expect(entry.Position.IsBefore(removal.Position), removal, "the change %+v follows it", entry)
			}
		}
	}
	verdict.expect(hadAccess && wasDenied && hasWatchEnded, removal, "had_access=%t was_denied=%t watch_ended=%t, expected all", hadAccess, wasDenied, hasWatchEnded)
}

func (c *Checker) checkScans(verdict *Verdict) {
	for event := range c.selectEvents(history.KindScan) {
		verdict.expect(len(event.Names) == 0, event, "plaintext in %v", event.Names)
		verdict.expect(isOK(event) && event.Count > 0, event, "the search found no key name: %s", event.Error)
	}
}

// checkDataKeys requires that a put that begins after a removal uses a later data key than every put
// ordered before that removal (S4). It covers the writes that have a receipt file.
func (c *Checker) checkDataKeys(verdict *Verdict) {
	dataKeyVersions := map[*history.Event]uint64{}
	for event := range c.selectEvents(history.KindWrite) {
		if isOK(event) && event.ReceiptFile != nil {
			for _, operation := range listKeyOperations(decodeReceiptFile(event.ReceiptFile).getRequestBody()) {
				if put := operation.getMessage(1); put != nil {
					dataKeyVersions[event] = put.getNumber(3)
				}
			}
		}
	}
	for removal := range c.selectEvents(removalKinds...) {
		var exposedVersion uint64
		for event, version := range dataKeyVersions {
			if event.Position.IsBefore(removal.Position) {
				exposedVersion = max(exposedVersion, version)
			}
		}
		for event, version := range dataKeyVersions {
			if event.Start > removal.End {
				verdict.expect(version > exposedVersion, event, "data_key_version=%d predates the removal of %s", version, removal.Target)
			}
		}
	}
}
