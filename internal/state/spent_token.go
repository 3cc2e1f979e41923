package state

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules.
const (
	tokenIDBytes = numberSize + 16
	// spentTokenRetention is how long a token's record outlives its expiry.
	spentTokenRetention = 24 * time.Hour
	maxTokenLifetime    = 31 * 24 * time.Hour
	// minTokenQuota lets a company with a small storage quota enroll about 20,000 workloads a month. Each
	// takes two records.
	minTokenQuota = 16 << 20
)

// executeSpendToken makes a token single-use for every copy of an issuer's disk.
func (e *executor) executeSpendToken(spend *wire.SpendToken, result *wire.OperationResult) wire.Code {
	switch {
	case !e.rules.Has(rules.SpentTokens) || len(spend.TokenId) != tokenIDBytes || len(spend.KeyDigest) != len(wire.Digest{}):
		return wire.Code_CODE_INVALID
	case e.signer.Role != pki.RoleIssuer:
		return wire.Code_CODE_DENIED
	}
	expiryNs := int64(binary.BigEndian.Uint64(spend.TokenId))
	if expiryNs < e.head.TimeNs-int64(spentTokenRetention) || expiryNs > e.head.TimeNs+int64(maxTokenLifetime) {
		return wire.Code_CODE_OK
	}
	key := append(append(buildKey(tableSpentToken, e.getCompanyName(e.signer.Member)), 0), spend.TokenId...)
	stored := e.getBytes(key)
	if stored == nil {
		if usage := e.addTokenUsage(key, 1); usage.TokenByteCount > max(int64(getMaxBytes(usage.Quota)), minTokenQuota) {
			return wire.Code_CODE_QUOTA_EXCEEDED
		}
		e.writes.setValue(key, spend.KeyDigest)
		e.scheduleTimer(buildTimerKey(expiryNs+int64(spentTokenRetention)+1, timerToken, key), [][]byte{key})
	}
	if stored == nil || bytes.Equal(stored, spend.KeyDigest) {
		result.Version = 1
	}
	return wire.Code_CODE_OK
}

// addTokenUsage takes the key of a token's record, and 1 or -1.
func (e *executor) addTokenUsage(key []byte, recordCount int) *wire.UsageRecord {
	company, _, _ := bytes.Cut(key[1:], []byte{0})
	usage := e.openAccount(string(company)).record
	usage.TokenByteCount, usage.ChangeSequence = usage.TokenByteCount+int64(recordCount*computeRecordBytes(string(key))), e.head.Sequence
	return usage
}
