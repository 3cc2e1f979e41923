package consensus

import "time"

const (
	// A correct member costs three checks per block: its PREPARE, its COMMIT and the primary's signature.
	checksPerBlock = 4
	// checkRefillInterval pays for view changes and catch-up, and for votes that no commit follows.
	checkRefillInterval = time.Millisecond
	maxCheckDebt        = checksPerBlock * holdBlockCount
)

// signatureBudget bounds the signatures that one member's messages make the core verify, to little more
// than a correct member needs. It outlasts the member's connections.
type signatureBudget struct {
	debt       int
	refillTime time.Time
	sequence   uint64
}

// ChargeSignatureChecks reports whether checkCount signatures from member may be verified now. If not,
// the caller drops the message, which a correct member resends (O7).
func (c *Core) ChargeSignatureChecks(member, checkCount int) bool {
	budget := &c.peers[member].budget
	if refill := int(min(c.Clock.Now.Sub(budget.refillTime)/checkRefillInterval, maxCheckDebt)); refill > 0 {
		budget.debt, budget.refillTime = budget.debt-refill, c.Clock.Now
	}
	blockCount := int(min(c.head.Sequence-budget.sequence, maxCheckDebt))
	budget.debt, budget.sequence = max(0, budget.debt-checksPerBlock*blockCount), c.head.Sequence
	if budget.debt+checkCount > maxCheckDebt {
		return false
	}
	budget.debt += checkCount
	return true
}
