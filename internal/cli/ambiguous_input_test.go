package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	for name, flag := range map[string]string{"put": "cas", "get": "version", "rollback": "version", "list": "limit"} {
		command, _, err := newRootCommand().Find([]string{"kv", name})
		require.NoError(t, err)
		for _, text := range []string{"010", "0x10", "1_0"} {
			require.ErrorContains(t, command.Flags().Set(flag, text), "expected a decimal integer", "%s --%s %s", name, flag, text)
		}
		require.NoError(t, command.Flags().Set(flag, "0"))
		require.NoError(t, command.Flags().Set(flag, "10"))
	}
}

func TestTransactionRefusesAPastExpiry(t *testing.T) {
	for _, text := range []string{"2020-01-01T00:00:00Z", "0001-01-01T00:00:00Z"} {
		_, err := parseOperations([]byte(`[{"op": "put", "key": "org1/default/key", "value": "x", "expires_at": "` + text + `"}]`))
		require.ErrorContains(t, err, "expected a future time")
	}
}
