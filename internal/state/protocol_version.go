package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func getProtocolVersion(head *wire.HeadRecord) uint32 { return max(head.ProtocolVersion, 1) }

// getNextRules returns the revision of the block after head, and of queries on the state at head.
func getNextRules(head *wire.HeadRecord) rules.Revision {
	return rules.SelectRevision(head.GetProtocolVersion())
}
