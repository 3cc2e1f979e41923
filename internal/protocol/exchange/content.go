package exchange

import (
	"encoding/binary"
	"fmt"

	"github.com/rivenmoor/heptad/internal/wire"
)

const accountDomain wire.Domain = "account"

// ClassCount is the number of values of wire.RequestClass.
const ClassCount = int(wire.RequestClass_REQUEST_CLASS_BULK) + 1

// BuildRequestNumber returns the number of a host's count-th request in the replay window of class, from 1 on.
func BuildRequestNumber(class wire.RequestClass, count uint64) uint64 {
	return count<<1 | uint64(GetWindowIndex(class))
}

// GetWindowIndex returns which of a channel's two replay windows has the requests of class. A host counts each
// separately.
func GetWindowIndex(class wire.RequestClass) int {
	if class == wire.RequestClass_REQUEST_CLASS_BULK {
		return 1
	}
	return 0
}

// DecodeContent overwrites content, which then aliases encoded. It checks the limits that need no look at the reads,
// the write or the control, and returns the number of reads.
func DecodeContent(encoded []byte, content *wire.RequestContent) (readCount int, err error) {
	*content = wire.RequestContent{}
	if len(encoded) > MaxContentBytes {
		return 0, fmt.Errorf("%w: content of %d bytes, limit %d", ErrMalformed, len(encoded), MaxContentBytes)
	}
	if err := content.UnmarshalVTUnsafe(encoded); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	isBulk := content.Class == wire.RequestClass_REQUEST_CLASS_BULK
	switch {
	case content.Class < 0 || int(content.Class) >= ClassCount:
		return 0, fmt.Errorf("%w: class=%d", ErrMalformed, content.Class)
	case content.Number < 2 || int(content.Number%2) != GetWindowIndex(content.Class):
		return 0, fmt.Errorf("%w: number=%d does not fit %s", ErrMalformed, content.Number, content.Class)
	case !isBulk && len(encoded) > MaxSmallContentBytes:
		return 0, fmt.Errorf("%w: %d bytes in %s, limit %d", ErrMalformed, len(encoded), content.Class, MaxSmallContentBytes)
	case len(content.Reads) > 0 && len(content.Write) > 0:
		return 0, fmt.Errorf("%w: both reads and write are set", ErrMalformed)
	case len(content.Reads) > wire.MaxReadFrameBytes, len(content.Write) > wire.MaxRequestBytes,
		len(content.Control) > MaxControlBytes:
		return 0, fmt.Errorf("%w: reads, write and control have %d, %d and %d bytes, limits %d, %d and %d", ErrMalformed,
			len(content.Reads), len(content.Write), len(content.Control),
			wire.MaxReadFrameBytes, wire.MaxRequestBytes, MaxControlBytes)
	}
	return CountReads(content.Reads)
}

// Account names the identity of a channel's first session, as in wire.AnswerRow. Zero is none.
type Account uint64

// ComputeAccount takes the member index of the identity's company, and its SPIFFE ID.
func ComputeAccount(company int, id string) Account {
	digest := wire.ComputeDigest(accountDomain, []byte(id))
	return Account(binary.BigEndian.Uint64(digest[:])<<8 | uint64(company+1))
}

// IssuerAccountFlag is set in the account of an issuer.
const IssuerAccountFlag Account = 0x80

// GetCompany returns a member index, or -1 for no account.
func (a Account) GetCompany() int { return int(uint8(a&^IssuerAccountFlag)) - 1 }
