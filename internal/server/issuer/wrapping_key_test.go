package issuer

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildWrappingKeysResult(key *envelope.PrivateWrappingKey) *wire.QueryResult {
	return &wire.QueryResult{Code: wire.Code_CODE_OK, WrappingKeys: []*wire.Recipient{{Key: &wire.WrappingKey{PublicKey: key.GetPublicKey()}}}}
}

func (f *fixture) unwrapOneKey() error {
	results, err := f.caller.UnwrapDataKeys(f.Context(), f.operator, []issuerapi.DataKeyName{{Namespace: "org1/default", Version: 1}})
	require.NoError(f, err)
	return results[0].Err
}

func TestNoChangedCharacterChangesTheWrappingKeys(t *testing.T) {
	var expected [][]byte
	for range 2 {
		key, err := envelope.NewPrivateWrappingKey(rand.Reader)
		require.NoError(t, err)
		expected = append(expected, key.Encode())
	}
	for offset := range 2 * len(expected[0]) {
		content := bytes.Join(expected, nil)
		content[offset] ^= 1
		if keys, err := envelope.DecodePrivateWrappingKeys(content); err == nil {
			require.Len(t, keys, len(expected), "offset=%d", offset)
			require.Equal(t, expected, [][]byte{keys[0].Encode(), keys[1].Encode()}, "offset=%d", offset)
		}
	}
}

func TestWrappingKeyWithoutChecksumNeedsConfirmation(t *testing.T) {
	f := newFixture(t)
	checkReadiness := func() error { return f.service.buildMonitoredProcess().CheckReadiness(t.Context()) }
	publishKey := func(key *envelope.PrivateWrappingKey) {
		f.setCluster(func(*wire.Query) (*wire.QueryResult, error) { return buildWrappingKeysResult(key), nil })
	}
	block, _ := pem.Decode(f.company.IssuerWrappingKey.Encode())
	block.Headers = nil
	restartWithBlock := func() {
		require.NoError(t, config.WriteFile(f.settings.WrappingKeyFile, pem.EncodeToMemory(block), config.PrivateFileMode))
		f.crashAndRestart()
	}
	restartWithBlock()
	require.NoError(t, checkReadiness(), "the genesis record confirms the key")

	block.Bytes[9] ^= 1
	restartWithBlock()
	require.ErrorIs(t, checkReadiness(), errUnconfirmedWrappingKey)
	publishKey(f.company.IssuerWrappingKey)
	require.ErrorIs(t, f.unwrapOneKey(), issuerapi.ErrUnavailable, "callers must turn to another issuer")
	require.ErrorIs(t, checkReadiness(), errWrongWrappingKey)

	publishKey(f.service.wrappingKeys[0])
	require.NoError(t, f.service.checkWrappingKey(t.Context()))
	require.NoError(t, checkReadiness(), "the key is a replacement, which the company has now published")
}

func TestUnwrapWithoutQuorumCountsAsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.setCluster(func(*wire.Query) (*wire.QueryResult, error) { return nil, connpool.ErrNoQuorum })
	require.ErrorIs(t, f.unwrapOneKey(), issuerapi.ErrUnavailable)
	require.EqualValues(t, 1, testutil.ToFloat64(f.service.metrics.counts.WithLabelValues("unwrap", "unavailable")))
	require.Zero(t, testutil.ToFloat64(f.service.metrics.counts.WithLabelValues("unwrap", "ok")))
}
