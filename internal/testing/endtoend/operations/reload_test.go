package operations_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestHangupReloadsEachServerAndKeepsItRunningAfterAnError(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 1})
	company := cluster.Companies[0]
	for _, process := range []*devcluster.Process{company.Replica, company.Issuer, company.Gateways[0]} {
		configPath := process.Command[len(process.Command)-1]
		original, err := os.ReadFile(configPath)
		require.NoError(t, err)
		reloadAndWait := func(content string, expectedMessages ...string) {
			previousLog, err := os.ReadFile(process.LogPath)
			require.NoError(t, err)
			require.NoError(t, config.WriteFile(configPath, []byte(content), config.PublicFileMode))
			require.NoError(t, syscall.Kill(process.GetPID(), syscall.SIGHUP))
			pattern := regexp.MustCompile("(?s)" + strings.Join(expectedMessages, ".*"))
			endtoend.WaitUntil(t, func() error {
				log, err := os.ReadFile(process.LogPath)
				if err == nil && !pattern.Match(log[len(previousLog):]) {
					return fmt.Errorf("the log of %s lacks %q: %s", process.Name, expectedMessages, log[len(previousLog):])
				}
				return err
			})
		}
		reloadAndWait("unknown_field = 1", "cannot reload", "unknown field")
		reloadAndWait(string(original)+"\n[dial_addresses]\nabsent = '127.0.0.1:1'\n", "restarting", "not in the member list", "is listening")
		reloadAndWait(string(original), "reloaded the configuration")
		cluster.WaitUntilServing(0)
		cluster.RequireCommand(0, "kv", "put", "org1/default/reloaded", process.Name)
	}
}
