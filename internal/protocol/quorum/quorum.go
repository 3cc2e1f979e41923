// Package quorum holds the rules by which a client accepts a receipt (Write, W3 to W5), hints and checks of watches
// (R6), and a later member list (R7). It has no I/O and no clock. The caller owns the connections and timers, passes in
// only replies that it received directly (K6), and serializes its calls.
//
// Every state machine is tied to one member list. A client that adopts another starts again (R3).
package quorum

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Reasons for which a reply counts toward no quorum.
var (
	ErrMalformedReply = errors.New("malformed reply")
	ErrWrongEpoch     = errors.New("reply names an unknown epoch or another member list")
	ErrInactiveKey    = errors.New("channel is not bound to the member's active key")
)

// MemberSet is a set of member indexes. It holds wire.MaxMemberCount members.
type MemberSet uint64

// Has reports whether member is in the set.
func (s MemberSet) Has(member int) bool { return s>>member&1 == 1 }

// Add inserts member.
func (s *MemberSet) Add(member int) { *s |= 1 << member }

// Remove deletes member.
func (s *MemberSet) Remove(member int) { *s &^= 1 << member }

// All yields the members in ascending order.
func (s MemberSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}

// GetCount returns the number of members in the set.
func (s MemberSet) GetCount() int { return bits.OnesCount64(uint64(s)) }

func checkEpoch(members *membership.MemberList, epoch *membership.Epoch, epochDigest []byte) error {
	if epoch == nil || string(epochDigest) != string(epoch.Digest[:]) || epoch.MemberList.Digest != members.Digest {
		return fmt.Errorf("%w: epoch_digest=%.32x", ErrWrongEpoch, epochDigest)
	}
	return nil
}

var _ = MemberSet(1 << (wire.MaxMemberCount - 1)) // Fails to compile if the limit outgrows the set.
