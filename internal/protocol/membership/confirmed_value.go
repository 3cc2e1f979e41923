package membership

import "slices"

// SelectConfirmedValue returns the highest value that f+1 of values reach, so that f members cannot
// raise it. With fewer values it returns the lowest, and with none 0.
func (l *MemberList) SelectConfirmedValue(values []uint64) uint64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[max(0, len(values)-1-l.GetFaultCount())]
}
