package approle_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/approle"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

func TestRoleNamesHaveOneCanonicalForm(t *testing.T) {
	for text, expected := range map[string]string{
		"Web": "web", "approle/Web": "web", "CI/eu/Web.1": "CI/eu/web.1",
		"": "", "/web": "", "ci//web": "", "../web": "", "web/": "", "-web": "", strings.Repeat("a", 256): "",
		"role/role": "role/role", "approle/role/web": "", "approle/role/web/admin": "",
	} {
		name, err := approle.ParseName(text)
		if require.Equal(t, expected == "", err != nil, text); err == nil {
			require.Equal(t, expected, name.String())
		}
	}
}

// FuzzParseRequest checks that the route of an accepted request is a valid key.
func FuzzParseRequest(f *testing.F) {
	f.Add([]byte(`{"action":"create_secret_id","role_name":"ci/web","secret_id":"hps1.a","ttl_ns":1000000000}`))
	f.Add([]byte(`{"action":"put_role","role":{"name":"web","workload":"web","groups":["a"]}}`))
	f.Add([]byte(`{"action":"list_roles","mount":"a/b"}`))
	f.Add([]byte(`{"action":"put_role"}`))
	f.Add([]byte(`{"action":"spend_uses","logins":[{"role_id":"a","secret_id":"b","public_key":"YQ=="}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := approle.ParseRequest(encoded)
		if err != nil || approle.Rules[request.Action].Access <= approle.AccessAnonymous || request.BuildRoute() == "" {
			return
		}
		_, err = operation.ParseKey("org1/" + approle.GrantNamespace + "/" + request.BuildRoute())
		require.NoError(t, err)
	})
}
