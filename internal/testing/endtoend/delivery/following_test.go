package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testRestartNeedsAUsableEnvironment(t *testing.T) {
	const prefix = "org1/default/unusable/"
	f.putValue(t, prefix+"TOKEN", "one")
	server := f.startProcess(t, "exec", "--trust-writers", prefix, "--restart", "--restart-jitter", "0", "--fields", "--", "sh", "-c", serverScript)
	server.waitForOutput(t, "started one.", 1)
	f.requireStatus(t, 0, "kv", "delete", prefix+"TOKEN")
	server.waitForOutput(t, "no key under the prefix has a value", 1)

	// Each field becomes a variable with the key's long name, so together they exceed the limit of any system.
	var fields []string
	for index := range 8000 {
		fields = append(fields, fmt.Sprintf(`"f%d":1`, index))
	}
	largeKey := prefix + strings.Repeat("x", 900)
	f.putValue(t, largeKey, "{"+strings.Join(fields, ",")+"}")
	server.waitForOutput(t, "the system's limit", 1)
	_, err := f.session.Commit(endtoend.NewContext(t), client.NewPurge(largeKey), client.NewPut(prefix+"TOKEN", []byte("two")))
	require.NoError(t, err)
	server.waitForOutput(t, "started two.", 1)
	require.Equal(t, 1, strings.Count(server.getOutput(), "stopped"))
}

func (f *fixture) testReaderChoosesVariableNames(t *testing.T) {
	const prefix, script = "org1/default/hook/", `echo "$TOKEN,$APP_TOKEN,$DEPLOY_HOOK"`
	f.putValue(t, prefix+"TOKEN", "token")
	f.putValue(t, prefix+"DEPLOY_HOOK", "hook")
	for flag, expected := range map[string]string{
		"--variable=TOKEN": "token,,\n", "--env-prefix=APP_": ",token,\n", "--trust-writers": "token,,hook\n",
	} {
		require.Equal(t, expected, f.requireStatus(t, 0, "exec", prefix, flag, "--", "sh", "-c", script))
	}
	for _, flag := range []string{"--fields", "--variable=", "--env-prefix=", "--allow-variable=TOKEN"} {
		require.Contains(t, f.requireStatus(t, 2, "exec", prefix, flag, "--", "sh", "-c", script), "--trust-writers")
		require.Contains(t, f.requireStatus(t, 2, "kv", "export", prefix, flag), "--trust-writers")
	}
	f.putValue(t, prefix+"PATH", "\x00") // A key that is not selected causes no error.
	require.Equal(t, "export TOKEN='token'\n", f.requireStatus(t, 0, "kv", "export", prefix, "--variable=TOKEN"))
	require.Contains(t, f.requireStatus(t, 3, "exec", prefix, "--variable=TOKEN,ABSENT", "--", "true"), "ABSENT")
}

func (f *fixture) testUnavailableDataKey(t *testing.T) {
	const prefix = "org1/default/unavailable/"
	for _, name := range []string{"purged", "removed", "changed"} {
		f.putValue(t, prefix+name, "one")
	}
	directory, onceDirectory := t.TempDir(), t.TempDir()
	f.requireStatus(t, 2, "sync", "--once", prefix, onceDirectory, "--mode", "0666")
	f.requireStatus(t, 0, "sync", "--once", prefix, onceDirectory, "--mode", "440", "--group", strconv.Itoa(os.Getegid()))
	info, statErr := os.Stat(filepath.Join(onceDirectory, "changed"))
	require.NoError(t, statErr)
	require.EqualValues(t, 0o440, info.Mode())
	f.requireStatus(t, 0, "sync", "--once", prefix, onceDirectory)
	sync := f.startProcess(t, "sync", prefix, directory, "--timeout", "2s")
	server := f.startProcess(t, "exec", "--trust-writers", prefix, "--restart", "--restart-jitter", "0", "--", "sh", "-c", `echo "started $changed $purged."; exec sleep 600`)
	sync.waitForOutput(t, "written", 3)
	server.waitForOutput(t, "started one one.", 1)

	_, err := f.session.RevokeWorkload(endtoend.NewContext(t), "spiffe://org1.example/heptad/operator/retired") // The next put installs a data key.
	require.NoError(t, err)
	f.KillIssuers(0)
	f.putValue(t, prefix+"changed", "two")
	sync.waitForOutput(t, "data key unavailable", 1)
	_, err = f.session.Purge(endtoend.NewContext(t), prefix+"purged")
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, "removed")))
	sync.waitForOutput(t, "removed purged", 1)
	sync.waitForOutput(t, "written removed", 2)
	require.Equal(t, "one", agenttest.ReadFile(t, filepath.Join(directory, "changed")))
	require.Contains(t, f.requireStatus(t, 1, "sync", "--once", prefix, onceDirectory, "--timeout", "2s"), "data key unavailable")
	require.NoFileExists(t, filepath.Join(onceDirectory, "purged"))
	require.Equal(t, "one", agenttest.ReadFile(t, filepath.Join(onceDirectory, "changed")))

	f.StartIssuers(0)
	sync.waitForOutput(t, "written changed", 2)
	server.waitForOutput(t, "started two .", 1)
	require.NotContains(t, server.getOutput(), "started one .", "the command must get the values of one point")
}
