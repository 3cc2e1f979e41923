package clientcore

import (
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of operations, which package hostapi documents.
var (
	ErrNotAdmitted    = hostapi.ErrNotAdmitted
	ErrOverloaded     = hostapi.ErrOverloaded
	ErrRateLimited    = hostapi.ErrRateLimited
	ErrHistoryChanged = hostapi.ErrHistoryChanged
	ErrPinUnavailable = hostapi.ErrPinUnavailable
	ErrProbeUnsettled = hostapi.ErrProbeUnsettled
	ErrClosed         = hostapi.ErrClosed
)

type refusalError = hostapi.RefusalError

func getRefusal(err error) *wire.Refusal { return hostapi.GetRefusal(err) }

// GetRefusalReason returns zero unless err is a replica's refusal.
func GetRefusalReason(err error) wire.RefusalReason { return hostapi.GetRefusalReason(err) }
