package client

import (
	"context"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Quota limits one company. Each rate applies to its workloads together, and separately to its
// operators and issuer.
type Quota struct {
	MaxBytes uint64 `json:"max_bytes"`
	// MaxKeys also counts namespaces.
	MaxKeys uint64 `json:"max_keys"`
	// MaxRequestsPerSecond applies at each replica.
	MaxRequestsPerSecond uint64 `json:"max_requests_per_second"`
	// MaxWorkPerSecond limits transactions that cost more to execute than their size suggests, in units
	// of about a microsecond.
	MaxWorkPerSecond uint64 `json:"max_work_per_second"`
}

// QuotaStatus is a company's quota and what its namespaces hold.
type QuotaStatus struct {
	Company   string `json:"company"`
	ByteCount int64  `json:"byte_count"`
	KeyCount  int64  `json:"key_count"`
	// Revocations have a quota of their own.
	RevocationByteCount int64 `json:"revocation_byte_count"`
	MaxRevocationBytes  int64 `json:"max_revocation_bytes"`
	Quota
}

// GetQuota returns the quota and the usage of the session's company.
func (s *Session) GetQuota(ctx context.Context) (QuotaStatus, error) {
	answer, err := s.read(ctx, s.company, &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}})
	if err != nil {
		return QuotaStatus{}, err
	}
	status := answer.Result.GetQuota()
	quota := status.GetQuota()
	return QuotaStatus{Company: s.company, ByteCount: status.GetByteCount(), KeyCount: status.GetKeyCount(), Quota: Quota{
		MaxBytes: quota.GetMaxBytes(), MaxKeys: quota.GetMaxKeys(),
		MaxRequestsPerSecond: quota.GetMaxRequestsPerSecond(), MaxWorkPerSecond: quota.GetMaxWorkPerSecond(),
	}, RevocationByteCount: status.GetRevocationByteCount(), MaxRevocationBytes: status.GetMaxRevocationBytes()}, nil
}
