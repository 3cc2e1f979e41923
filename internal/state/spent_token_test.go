package state

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildSpendToken(expiry time.Time, keyByte byte) *wire.Operation {
	id := append(binary.BigEndian.AppendUint64(nil, uint64(expiry.UnixNano())), make([]byte, 16)...)
	return &wire.Operation{Kind: &wire.Operation_SpendToken{SpendToken: &wire.SpendToken{TokenId: id, KeyDigest: bytes.Repeat([]byte{keyByte}, 32)}}}
}

func TestTokenIsBoundToOneKeyUntilItsRecordExpires(t *testing.T) {
	f := newFixture(t)
	spendToken := func(member int, expiry time.Time, keyByte byte) bool {
		return f.requireWrite(wire.Code_CODE_OK, f.issueKey(member, pki.RoleIssuer, ""), buildSpendToken(expiry, keyByte)).Operations[0].Version == 1
	}
	expiry := f.now.Add(time.Hour)
	f.requireWrite(wire.Code_CODE_DENIED, f.owner, buildSpendToken(expiry, 1))
	require.True(t, spendToken(0, expiry, 1))
	require.True(t, spendToken(0, expiry, 1))
	require.False(t, spendToken(0, expiry, 2))
	require.True(t, spendToken(1, expiry, 2))
	require.False(t, spendToken(0, f.now.Add(maxTokenLifetime+1), 1))

	f.advanceTime(time.Hour + spentTokenRetention + 1)
	require.True(t, spendToken(0, f.now, 1))
	require.Equal(t, 1, f.countRecords(tableSpentToken))
	require.False(t, spendToken(0, expiry, 2))
}

func TestSpentTokensHaveTheirOwnQuota(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org1", Quota: &wire.Quota{MaxBytes: 1}}}})
	issuer, expiry := f.issueKey(0, pki.RoleIssuer, ""), f.now
	spendTokens := func() wire.Code {
		return f.executeBlock(f.signTransaction(issuer, buildOperations(wire.MaxOperationCount, func(int) *wire.Operation {
			expiry = expiry.Add(1)
			return buildSpendToken(expiry, 1)
		})...))[0].Code
	}
	for range minTokenQuota / computeRecordBytes("Sorg1 ") / wire.MaxOperationCount {
		spendTokens()
	}
	require.Equal(t, wire.Code_CODE_QUOTA_EXCEEDED, spendTokens())
	require.Greater(t, f.countRecords(tableSpentToken), 40_000)
	f.requireWrite(wire.Code_CODE_OK, issuer, buildSpendToken(f.now, 1)) // The refused transactions have used none of the quota.
}
