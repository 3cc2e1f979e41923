package clientcore

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestK3EachOfTheLastTwoBindingsCountsUntilItExpires(t *testing.T) {
	var keys boundKeys
	now := time.Unix(1000, 0)
	buildKey := func(index byte) []byte { return bytes.Repeat([]byte{index}, 32) }
	hasKey := func(key []byte, now time.Time) bool {
		return keys.hasKey(&membership.Epoch{Keys: []*wire.MemberKeys{{ActiveKey: key}}}, 0, now)
	}
	require.False(t, keys.hasAnyKey(now))
	require.False(t, hasKey(buildKey(0), now))
	for index, lifetime := range []time.Duration{time.Hour, time.Minute, time.Hour} {
		keys.add(&membership.Binding{Signing: &membership.Identity{Identity: pki.Identity{PublicKey: buildKey(byte(index))}}, NotAfter: now.Add(lifetime)})
	}
	for index, isExpected := range []bool{false, true, true, false} {
		require.Equal(t, isExpected, hasKey(buildKey(byte(index)), now), "index=%d", index)
	}
	require.False(t, hasKey(nil, now))
	require.False(t, hasKey(buildKey(1), now.Add(2*time.Minute)))
	require.True(t, keys.hasAnyKey(now.Add(2*time.Minute)))
	require.False(t, keys.hasAnyKey(now.Add(2*time.Hour)))
}
