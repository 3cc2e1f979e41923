package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) testVaultHeaders(t *testing.T) {
	const path = dataPath + "headers"
	for name, value := range map[string]string{"X-Vault-Namespace": "a", "X-Vault-Mfa": "m:1", "X-Vault-Wrap-Ttl": "1m"} {
		require.Contains(t, string(f.WithHeader(name, value).Require(t, 400, "PUT", path, smallWrite).Body), "not supported")
	}
	f.Require(t, 404, "GET", path, "")
	for _, namespace := range []string{"", "/", "root", "root/"} {
		f.WithHeader("X-Vault-Namespace", namespace).Require(t, 200, "PUT", path, smallWrite)
	}
}
