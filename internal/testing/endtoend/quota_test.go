package endtoend

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestQuotas(t *testing.T) {
	cluster := StartCluster(t, Options{})
	operator, neighbor := cluster.OpenSession(0), cluster.OpenSession(1)
	workload := cluster.enrollWorkload(operator, "batch")
	_, err := operator.Grant(NewContext(t), "org1/default", client.Grant{Grantee: workload.GetID(), Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	for member := range cluster.Genesis.Epoch.GetQuorumSize() {
		require.Contains(t, cluster.RequireCommand(0, "quota", "show"), "1 of 10000000")
		cluster.RequireCommand(member, "proposal", "quota", "org1", "--max-keys", "3", "--max-bytes", "65536", "--max-requests-per-second", "2000")
	}
	require.Contains(t, cluster.RequireCommand(0, "quota", "show", "--json"), `"max_keys": 3,`)
	require.Contains(t, cluster.RequireCommand(1, "audit"), `"action":"set_quota","target":"org1"`)

	t.Log("bytes and keys")
	PutValue(t, operator, "org1/default/first", make([]byte, 40_000))
	_, err = operator.Put(NewContext(t), "org1/default/first", make([]byte, 40_000))
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	PutValue(t, operator, "org1/default/second", []byte("value"))
	result := cluster.RunCommand(0, "kv", "put", "org1/default/third", "value")
	require.Equal(t, 1, result.ExitStatus)
	require.Contains(t, result.Stderr, "heptad quota show")
	path := filepath.Join(t.TempDir(), "input.env")
	require.NoError(t, os.WriteFile(path, []byte("A=1\n"), 0o600))
	result = cluster.RunCommand(0, "kv", "import", "org1/default", path)
	require.Contains(t, result.Stderr, "The keys written so far stay saved")
	require.NotContains(t, result.Stderr, "Nothing was changed")
	PutValue(t, neighbor, "org2/default/large", make([]byte, 100_000))
	RequireValue(t, operator, "org1/default/second", []byte("value"))
	cluster.RequireCommand(0, "kv", "delete", "org1/default/second")
	_, err = operator.Purge(NewContext(t), "org1/default/first")
	require.NoError(t, err)
	PutValue(t, operator, "org1/default/third", make([]byte, 40_000))

	t.Log("request rate")
	keys := generateKeys(256, 4)
	WaitUntil(t, func() (err error) {
		for count := 0; count < 100 && err == nil; count++ {
			_, err = workload.GetMany(NewContext(t), keys...)
		}
		if !errors.Is(err, client.ErrRateLimited) {
			return fmt.Errorf("expected ErrRateLimited, got %w", err)
		}
		return nil
	})
	RequireValue(t, operator, "org1/default/third", make([]byte, 40_000))
	RequireValue(t, neighbor, "org2/default/large", make([]byte, 100_000))
	WaitUntil(t, func() error {
		_, err := workload.Get(NewContext(t), "org1/default/third")
		return err
	})
}
