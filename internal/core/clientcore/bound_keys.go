package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// boundKeys holds the signing keys of a connection's latest verified bindings, newest first (K3). A
// replica binds with a key before it uses it, so the active one need not be the newest.
type boundKeys [wire.RetainedBindingCount]struct {
	key        *membership.Identity
	notAfterNs int64
}

func (b *boundKeys) add(binding *membership.Binding) {
	copy(b[1:], b[:])
	b[0].key, b[0].notAfterNs = binding.Signing, binding.NotAfter.UnixNano()
}

// hasKey reports whether an unexpired binding has the member's voting key in epoch.
func (b *boundKeys) hasKey(epoch *membership.Epoch, member int, now time.Time) bool {
	for index := range b {
		if now.UnixNano() <= b[index].notAfterNs && b[index].key != nil && epoch.IsVotingKey(member, b[index].key) {
			return true
		}
	}
	return false
}

// hasAnyKey reports whether any binding is unexpired.
func (b *boundKeys) hasAnyKey(now time.Time) bool {
	for index := range b {
		if now.UnixNano() <= b[index].notAfterNs {
			return true
		}
	}
	return false
}
