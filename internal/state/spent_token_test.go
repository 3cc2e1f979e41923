package state

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/pki"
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
	require.Equal(t, 2, f.countRecords(tableSpentToken))
	require.False(t, spendToken(0, expiry, 2))
}
