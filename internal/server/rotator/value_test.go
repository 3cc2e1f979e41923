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
		if parseObject(template).hasPasswordCopy() {
			require.NotEmpty(t, parseObject(template).OtherMembers)
		}
		fields := vaultdata.ParseFields(value)
		require.Equal(t, "b:new", string(fields["username"])+":"+string(fields["password"]))
		if parseObject(template).Username != "" {
			for name := range vaultdata.ParseFields(template) {
				require.Contains(t, fields, name)
			}
		}
	})
}

func TestHasPasswordCopy(t *testing.T) {
	for _, test := range []struct {
		password, members string
		expected          bool
	}{
		{"k3Jx/Q9+Zt7w==", `"url": "postgresql://a:k3Jx%2FQ9%2bZt7w%3D%3D@db?load=100%"`, true},
		{"k3Jx/Q9+Zt7w==", `"replicas": [{"auth": "k3Jx\/Q9\u002bZt7w=="}]`, true},
		{"a/b", `"url": "postgresql://a:a%2Fb@db"`, true},
		{"a b", `"url": "jdbc:mysql://db?password=a+b"`, true},
		{"short", `"odbc": "Server=db;PWD={short}"`, true},
		{"short", `"dsn": "host=db password = 'short'"`, true},
		{"short", `"PGPASSWORD": "short"`, true},
		{"postgres", `"database": "postgres", "url": "postgresql://db/postgres"`, false},
		{"k3Jx/Q9+Zt7w==", `"host": "db"`, false},
	} {
		value := `{"username": "a", "password": "` + test.password + `", ` + test.members + "}"
		require.Equal(t, test.expected, parseObject([]byte(value)).hasPasswordCopy(), value)
	}
}
