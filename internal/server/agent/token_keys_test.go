package agent

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

const testTokenKey = "0123456789abcdef0123456789abcdef"

func TestTokenKeysBelongToOneCluster(t *testing.T) {
	parseKeys := func(content, clusterID string) tokenKeys {
		keys, err := parseTokenKeys([]byte(content), clusterID)
		require.NoError(t, err)
		return keys
	}
	sealed := parseKeys(testTokenKey, "first").encryptPayload([]byte("payload"))
	require.Equal(t, "payload", string(parseKeys("\ufeff# comment\r\n "+testTokenKey+"\r\n\r\n", "first").decryptPayload(sealed)))
	require.Nil(t, parseKeys(testTokenKey, "second").decryptPayload(sealed))
}

func TestInvalidTokenKeysAreRefusedWithoutBeingQuoted(t *testing.T) {
	for _, content := range []string{"", testTokenKey[:31], testTokenKey + "\x80", testTokenKey + " a", strings.Repeat(testTokenKey+"\n", 5)} {
		_, err := parseTokenKeys([]byte(content), "cluster")
		require.Error(t, err)
		require.NotContains(t, err.Error(), testTokenKey[:8])
	}
}

func TestLoginsWithDifferentGroupsShareNoSession(t *testing.T) {
	keys := map[string]bool{}
	for _, groups := range [][]string{nil, {"a"}, {"a", "b"}, {"ab"}} {
		keys[buildPrincipalKey(pki.Identity{ID: "spiffe://org1.example/api", Groups: groups})] = true
	}
	require.Len(t, keys, 4)
}

func FuzzBatchToken(f *testing.F) {
	f.Add([]byte(testTokenKey), batchTokenPrefix+strings.Repeat("A", 80))
	f.Fuzz(func(t *testing.T, content []byte, secret string) {
		if keys, err := parseTokenKeys(content, "cluster"); err == nil {
			var tokens batchTokens
			tokens.keys.Store(&keys)
			_, err := tokens.openToken(secret)
			require.ErrorIs(t, err, errInvalidToken)
		}
	})
}
