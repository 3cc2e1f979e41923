package clientcore

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// boundKeys holds the signing keys of a connection's latest verified bindings, newest first (K3). A
// replica binds with a key before it uses it, so the active one need not be the newest.
type boundKeys [wire.RetainedBindingCount]struct {
	key        [ed25519.PublicKeySize]byte
	notAfterNs int64
}

func (b *boundKeys) add(binding *membership.Binding) {
	copy(b[1:], b[:])
	b[0].key, b[0].notAfterNs = [ed25519.PublicKeySize]byte(binding.Signing.PublicKey), binding.NotAfter.UnixNano()
}

// hasKey reports whether an unexpired binding has this signing key.
func (b *boundKeys) hasKey(key []byte, now time.Time) bool {
	for index := range b {
		if now.UnixNano() <= b[index].notAfterNs && bytes.Equal(b[index].key[:], key) {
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
