package rotator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

func FuzzEncodeValue(f *testing.F) {
	f.Add([]byte("\ufeff" + `{"host": "a&b", "port": 1e400, "username": "a", "Password": "x"}`))
	f.Add([]byte(`{"username":"a","username":"b"}`))
	credential := &Credential{Rotation: &config.Rotation{Key: "org1/default/db"}}
	f.Fuzz(func(t *testing.T, template []byte) {
		value, err := credential.encodeValue(template, "b", "new")
		require.NoError(t, err)
		fields := vaultdata.ParseFields(value)
		require.Equal(t, "b:new", string(fields["username"])+":"+string(fields["password"]))
		if parseObject(template).Username != "" {
			for name := range vaultdata.ParseFields(template) {
				require.Contains(t, fields, name)
			}
		}
	})
}
