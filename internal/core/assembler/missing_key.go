package assembler

import (
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// recordHeldKeys takes wire.HostRequest.HeldKeys, after the tally's reset.
func (r *request) recordHeldKeys(packed []byte) {
	for index, held := range exchange.IterateHeldKeys(packed) {
		if index < len(r.tally.reads) {
			r.tally.reads[index].asksForMissingKey, r.tally.reads[index].heldKeys = true, held
		}
	}
}

// reportMissingKey takes a result that has no quorum yet. If it needs a data key that the host lacks, the host is told
// at once, so that its issuer's read overlaps the rest of this one (D1).
func (r *request) reportMissingKey(result *memberResult) {
	read := &r.tally.reads[result.index]
	if !read.asksForMissingKey {
		return
	}
	read.asksForMissingKey = false
	version, scopeLength := exchange.FindNeededKey(result.encoded)
	if version == 0 || !read.heldKeys.IsMissing(version) {
		return
	}
	missing := &wire.MissingKey{Number: r.number, Index: uint32(result.index), Version: version, ScopeLength: scopeLength}
	r.host.addItem(exchange.KindMissingKey, missing)
	r.host.flushAtEndOfTurn()
}
