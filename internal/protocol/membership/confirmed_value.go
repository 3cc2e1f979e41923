package membership

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
)

// SelectConfirmedValue returns the highest value that f+1 of values reach, so that f members cannot
// raise it. With fewer values it returns the lowest, and with none 0.
func (l *MemberList) SelectConfirmedValue(values []uint64) uint64 {
	return orderstat.SelectKthHighest(slices.Clone(values), min(l.GetFaultCount()+1, len(values)))
}
