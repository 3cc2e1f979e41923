package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// restoreGuardName names an undecodable record in tableSigner of every state from rules.Revision4 on. v0.4.0 can back
// up such a state, but must not restore it under its own rules. Its restore decodes that table, and prints this name.
const restoreGuardName = ": the source uses protocol version 2 or later; install a newer heptad"

// getNextRules returns the revision of the block after head, and of queries on the state at head.
func getNextRules(head *wire.HeadRecord) rules.Revision {
	return max(rules.SelectRevision(head.GetProtocolVersion()), rules.Revision(head.GetRulesRevision()))
}

func getProtocolVersion(head *wire.HeadRecord) uint32 { return getNextRules(head).GetProtocolVersion() }

func (e *executor) saveRestoreGuard() {
	e.writes.setValue(buildKey(tableSigner, restoreGuardName), []byte{0}) // No field has the number 0.
}

func isRestoreGuard(key []byte) bool {
	return key[0] == tableSigner && string(key[1:]) == restoreGuardName
}
