package client

import (
	"fmt"
	"strconv"

	"github.com/rivenmoor/heptad/internal/wire"
)

// QuotaUpdate changes the limits of a Quota that are not nil. Zero selects a limit's default.
type QuotaUpdate struct {
	MaxBytes, MaxKeys, MaxRequestsPerSecond, MaxWorkPerSecond *uint64
}

// NewQuotaUpdate returns the change that sets the limits in update, and keeps the company's other limits.
func NewQuotaUpdate(company string, update QuotaUpdate) ClusterChange {
	convertLimit := func(limit *uint64) (value uint64, isKept bool) {
		if limit == nil {
			return 0, true
		}
		return *limit, false
	}
	set := &wire.SetQuota{Company: company, Quota: &wire.Quota{}}
	set.Quota.MaxBytes, set.KeepsMaxBytes = convertLimit(update.MaxBytes)
	set.Quota.MaxKeys, set.KeepsMaxKeys = convertLimit(update.MaxKeys)
	set.Quota.MaxRequestsPerSecond, set.KeepsMaxRequestsPerSecond = convertLimit(update.MaxRequestsPerSecond)
	set.Quota.MaxWorkPerSecond, set.KeepsMaxWorkPerSecond = convertLimit(update.MaxWorkPerSecond)
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: set}})
}

func describeQuotaChange(set *wire.SetQuota) string {
	formatLimit := func(value uint64, isKept bool) string {
		if isKept {
			return "unchanged"
		}
		return strconv.FormatUint(value, 10)
	}
	quota := set.GetQuota()
	return fmt.Sprintf("set the quota of %s: max_bytes=%s max_keys=%s max_requests_per_second=%s max_work_per_second=%s",
		set.GetCompany(),
		formatLimit(quota.GetMaxBytes(), set.GetKeepsMaxBytes()),
		formatLimit(quota.GetMaxKeys(), set.GetKeepsMaxKeys()),
		formatLimit(quota.GetMaxRequestsPerSecond(), set.GetKeepsMaxRequestsPerSecond()),
		formatLimit(quota.GetMaxWorkPerSecond(), set.GetKeepsMaxWorkPerSecond()))
}
