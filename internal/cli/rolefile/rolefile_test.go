package rolefile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/rolefile"
)

const role = "[[role]]\nname = 'web'\nworkload = 'web'\n"

func TestInvalidFilesNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		role + role: "an earlier role", role + "cidrs = []": "cidrs", role + "secret_id_uses = -1": "num_uses",
		role + "token_ttl = '2h'\ntoken_max_ttl = '1h'": "token_max_ttl", "[[role]]\nname = 'web'": "workload",
	} {
		_, err := rolefile.Decode([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

// FuzzDecode checks that an accepted file's encoding decodes to the same encoding.
func FuzzDecode(f *testing.F) {
	f.Add([]byte("\ufeff" + role + "role_id = 'id'\r\ngroups = ['a']\nsecret_id_ttl = '1h'\nsecret_id_uses = 2\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		roles, err := rolefile.Decode(content)
		if err != nil {
			return
		}
		encoded, err := rolefile.Encode(roles)
		require.NoError(t, err)
		decoded, err := rolefile.Decode(encoded)
		require.NoError(t, err)
		repeated, err := rolefile.Encode(decoded)
		require.NoError(t, err)
		require.Equal(t, string(encoded), string(repeated))
	})
}
