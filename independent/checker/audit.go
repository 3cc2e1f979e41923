package checker

import (
	"slices"

	"github.com/rivenmoor/heptad/independent/history"
)

func (c *Checker) checkProofs(verdict *Verdict) {
	isByzantine := map[string]bool{}
	for event := range c.selectEvents(history.KindEquivocation) {
		isByzantine[event.Target] = true
	}
	for event := range c.selectEvents(history.KindProofs) {
		verdict.expect(isOK(event), event, "no status: %s", event.Error)
		for _, member := range c.verifier.members {
			if !isByzantine[member.Name] {
				verdict.expect(!slices.Contains(event.Names, member.Name), event, "%s is correct, but signed conflicting proposals", member.Name)
			}
		}
	}
}

// checkAudit compares the change log with the watches, which checkWatches and checkSingleExecution tie to
// the writes, and with the actors of the saved writes and the positions of the saved commands.
func (c *Checker) checkAudit(verdict *Verdict) {
	_, changes := c.collectChanges()
	actors := map[history.Position]string{}
	for event := range c.selectEvents(history.KindWrite) {
		if isOK(event) {
			actors[event.Position] = event.Actor
		}
	}
	for audit := range c.selectEvents(history.KindAudit) {
		verdict.expect(isOK(audit) && len(audit.Steps) == audit.Count, audit, "it has %d of %d entries; gaps=%v error=%q", len(audit.Steps), audit.Count, audit.Names, audit.Error)
		var keyEntries []history.Step
		hasEntry := map[history.Step]bool{}
		for _, entry := range audit.Steps {
			if entry.Change != changePut && entry.Change != changeDelete {
				hasEntry[history.Step{Position: entry.Position, Change: entry.Change}] = true
				continue
			}
			if actor, isSaved := actors[entry.Position]; isSaved {
				verdict.expect(entry.Actor == actor, audit, "entry %+v names another actor than %s", entry, actor)
			}
			entry.Actor = ""
			keyEntries = append(keyEntries, entry)
		}
		verdict.expect(slices.Equal(keyEntries, changes), audit, "its %d puts and deletes differ from the %d changes of the watch", len(keyEntries), len(changes))
		// These two kinds have the names of their audit actions.
		for event := range c.selectEvents(history.KindRevokeKey, history.KindRemoveGrant) {
			if isOK(event) {
				verdict.expect(hasEntry[history.Step{Position: event.Position, Change: event.Kind}], event, "it has no audit entry")
			}
		}
	}
}

func (c *Checker) checkAuditedReads(verdict *Verdict) {
	minCount := c.verifier.getQuorumSize() - c.verifier.getFaultCount()
	for event := range c.selectEvents(history.KindAuditedRead) {
		verdict.expect(len(event.Names) >= minCount, event, "only %v recorded it, expected at least %d replicas", event.Names, minCount)
	}
}
