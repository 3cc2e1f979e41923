package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestM9ClusterRefusesPutsUntilDevSwitchesIt(t *testing.T) {
	const key, workload = "org1/default/key", "org1/billing"
	c := endtoend.StartCluster(t, endtoend.Options{HasBaseRules: true})
	session := c.OpenSession(0)
	_, err := session.Put(endtoend.NewContext(t), key, []byte("value"))
	require.ErrorContains(t, err, "`heptad proposal protocol 2`")
	_, err = session.Get(endtoend.NewContext(t), key)
	require.ErrorIs(t, err, client.ErrNotFound)

	// A company needs no switch to enroll a workload, withdraw access, replace keys or take a backup.
	directory := t.TempDir()
	tokenPath := filepath.Join(directory, "token")
	token := c.RequireCommand(0, "workload", "token", "billing")
	require.NoError(t, os.WriteFile(tokenPath, []byte(strings.TrimSpace(token)), 0o600))
	company := c.Companies[0]
	c.RequireCommand(0, "workload", "enroll", "--trust", company.TrustPath, "--issuer", company.IssuerAddress,
		"--token-file", tokenPath, "--dir", filepath.Join(directory, "billing"))
	c.RequireCommand(0, "namespace", "block", "org1/default", workload)
	c.RequireCommand(0, "workload", "revoke", workload)
	c.RequireCommand(0, "member", "rotate")
	c.RequireCommand(0, "backup", "create", filepath.Join(directory, "backup"))
	require.Contains(t, c.RequireCommand(0, "member", "list"), "protocol version 1")
	require.NoError(t, c.Close())

	dev := exec.Command("heptad", "dev", "--dir", c.Directory)
	dev.Stderr = t.Output()
	require.NoError(t, dev.Start())
	defer func() {
		require.NoError(t, dev.Process.Signal(os.Interrupt))
		require.NoError(t, dev.Wait())
	}()
	require.Eventually(t, func() bool { // dev creates the file after its first put.
		_, err := os.Stat(filepath.Join(c.Directory, "ready"))
		return err == nil
	}, 3*time.Minute, 50*time.Millisecond)
	governance, err := session.GetGovernance(endtoend.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, rules.MaxProtocolVersion, governance.ProtocolVersion)
}
