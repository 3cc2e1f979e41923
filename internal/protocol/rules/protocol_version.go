package rules

import (
	"errors"
	"fmt"
	"math"
)

// MaxProtocolVersion is the highest protocol version that this build executes. A protocol version is the operators'
// name of a revision: 1 is Base. A cluster starts at its genesis record's, and q companies switch on a later one (M9).
const MaxProtocolVersion = uint32(Current-Base) + 1

// MinServingProtocolVersion is the lowest version under which this build accepts all writes from clients. It still
// executes every block of an earlier one.
const MinServingProtocolVersion uint32 = 2

// NewSwitchError returns the end of the error for a request that needs protocolVersion.
func NewSwitchError(protocolVersion uint32) error {
	return fmt.Errorf("needs protocol version %d; have q companies run `heptad proposal protocol %[1]d`", protocolVersion)
}

// ErrUnsupported reports that the cluster has switched to rules that this build lacks.
var ErrUnsupported = errors.New("unsupported protocol version")

// SelectRevision returns the revision of a protocol version. 0 means 1.
func SelectRevision(protocolVersion uint32) Revision {
	return Revision(min(uint64(max(protocolVersion, 1))-1+uint64(Base), math.MaxUint32))
}

// GetProtocolVersion is the inverse of SelectRevision.
func (r Revision) GetProtocolVersion() uint32 { return uint32(max(r, Base)-Base) + 1 }

// CheckSupport returns ErrUnsupported if r is later than Current.
func (r Revision) CheckSupport() error {
	if r > Current {
		return fmt.Errorf("%w: the cluster uses version %d and this build supports up to %d; install a newer heptad",
			ErrUnsupported, r.GetProtocolVersion(), MaxProtocolVersion)
	}
	return nil
}
