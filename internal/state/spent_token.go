package state

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules.
const (
	tokenIDBytes = numberSize + 16
	// spentTokenRetention is how long a token's record outlives its expiry.
	spentTokenRetention = 24 * time.Hour
	maxTokenLifetime    = 31 * 24 * time.Hour
	// removedTokenCount exceeds the one record that an operation adds, so expired records do not accumulate.
	removedTokenCount = 2
)

func buildSpentTokenKey(company string, tokenID []byte) []byte {
	return append(append(buildKey(tableSpentToken, company), 0), tokenID...)
}

// executeSpendToken makes a token single-use for every copy of an issuer's disk.
func (e *executor) executeSpendToken(spend *wire.SpendToken, result *wire.OperationResult) wire.Code {
	switch {
	case e.predatesRevision2 || len(spend.TokenId) != tokenIDBytes || len(spend.KeyDigest) != len(wire.Digest{}):
		return wire.Code_CODE_INVALID
	case e.signer.Role != pki.RoleIssuer:
		return wire.Code_CODE_DENIED
	}
	company, oldestNs := e.getCompanyName(e.signer.Member), e.head.TimeNs-int64(spentTokenRetention)
	if expiryNs := int64(binary.BigEndian.Uint64(spend.TokenId)); expiryNs < oldestNs || expiryNs > e.head.TimeNs+int64(maxTokenLifetime) {
		return wire.Code_CODE_OK
	}
	key := buildSpentTokenKey(company, spend.TokenId)
	stored := e.getBytes(key)
	if stored == nil {
		e.removeExpiredTokens(company, oldestNs)
		e.writes.setValue(key, spend.KeyDigest)
		e.addUsage(company, computeRecordBytes(string(key)), 0)
	}
	if stored == nil || bytes.Equal(stored, spend.KeyDigest) {
		result.Version = 1
	}
	return wire.Code_CODE_OK
}

func (e *executor) removeExpiredTokens(company string, oldestNs int64) {
	removedCount := 0
	e.scanRange(buildSpentTokenKey(company, nil), buildNumberedKey(tableSpentToken, company, uint64(max(oldestNs, 0))), func(key, _ []byte) bool {
		e.writes.deleteKey(key)
		e.addUsage(company, -computeRecordBytes(string(key)), 0)
		removedCount++
		return removedCount < removedTokenCount
	})
}
