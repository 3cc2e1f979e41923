package clientcore

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

func TestK3EachOfTheLastTwoBindingsCountsUntilItExpires(t *testing.T) {
	var keys boundKeys
	now := time.Unix(1000, 0)
	buildKey := func(index byte) []byte { return bytes.Repeat([]byte{index}, 32) }
	require.False(t, keys.hasAnyKey(now))
	require.False(t, keys.hasKey(buildKey(0), now))
	for index, lifetime := range []time.Duration{time.Hour, time.Minute, time.Hour} {
		keys.add(&membership.Binding{Signing: &membership.Identity{Identity: pki.Identity{PublicKey: buildKey(byte(index))}}, NotAfter: now.Add(lifetime)})
	}
	for index, isExpected := range []bool{false, true, true, false} {
		require.Equal(t, isExpected, keys.hasKey(buildKey(byte(index)), now), "index=%d", index)
	}
	require.False(t, keys.hasKey(nil, now))
	require.False(t, keys.hasKey(buildKey(1), now.Add(2*time.Minute)))
	require.True(t, keys.hasAnyKey(now.Add(2*time.Minute)))
	require.False(t, keys.hasAnyKey(now.Add(2*time.Hour)))
}
