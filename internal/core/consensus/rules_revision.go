package consensus

import (
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RaiseRules takes the revision that an executed state requires of the next block, or that a committed block has.
func (c *Core) RaiseRules(revision rules.Revision) { c.minRules = max(c.minRules, revision) }

// getChildRules returns the revision of the block after window (O3). Only a membership command switches it, and such
// a block has no child before it is executed. Every other block passes its own revision on to its child.
func (c *Core) getChildRules(window []*operation.Block) rules.Revision {
	revision := max(rules.Base, c.minRules)
	if len(window) > 0 {
		revision = max(revision, window[len(window)-1].Rules)
	} else if c.head.Sequence == 0 {
		revision = max(revision, c.FirstBlockRules)
	}
	return revision
}

// CheckRulesSupport returns rules.ErrUnsupported once this replica, or f+1 members, have executed a switch to rules
// that this build lacks (M9). A lagging replica needs their reports, because it cannot decode their log.
func (c *Core) CheckRulesSupport() error {
	getRevision := func(status *wire.Status) uint64 { return uint64(status.RulesRevision) }
	reported := rules.Revision(c.FindKthHighest(c.GetConfirmationSize(), 0, getRevision))
	return max(c.minRules, reported).CheckSupport()
}
