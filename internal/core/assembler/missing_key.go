package assembler

import (
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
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

// selectFirstSource returns a member among candidates, or -1. A key check takes the nearest, because a write has no
// time for a late report and most such results are small.
func (r *request) selectFirstSource(candidates quorum.MemberSet) int {
	isKeyCheck := r.class == wire.RequestClass_REQUEST_CLASS_WRITE && r.kind == readRequest
	if isKeyCheck && r.tally.reads[0].asksForMissingKey {
		return r.gateway.getRanking().findNearest(candidates)
	}
	if source := r.selectSharingSource(candidates); source >= 0 {
		return source
	}
	return r.gateway.selectSource(candidates)
}

// reportMissingKey takes a result that has no quorum yet. If it needs a data key that the host lacks, the host is told
// at once, so that its issuer's read overlaps the rest of this one (D1).
func (r *request) reportMissingKey(index int, result []byte) {
	read := &r.tally.reads[index]
	if !read.asksForMissingKey {
		return
	}
	read.asksForMissingKey = false
	version, scopeLength := exchange.FindNeededKey(result)
	if version == 0 || !read.heldKeys.IsMissing(version) {
		return
	}
	missing := &wire.MissingKey{Number: r.number, Index: uint32(index), Version: version, ScopeLength: scopeLength}
	r.host.addItem(exchange.KindMissingKey, missing)
	r.host.flushAtEndOfTurn()
}
