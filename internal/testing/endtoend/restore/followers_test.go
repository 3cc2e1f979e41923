package restore_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// followers are the commands that run throughout a restore, and must load the new trust file.
type followers struct {
	*drill
	stopProcesses        context.CancelFunc
	agentAddress, secret string
}

func (d *drill) startFollowers(configPath, value string) *followers {
	ctx, cancel := context.WithCancel(d.t.Context())
	f := &followers{drill: d, stopProcesses: cancel}
	for name, arguments := range map[string][]string{
		"sync":  {"sync", "org1/default", d.getPath("files")},
		"audit": {"audit", "--follow", "--config", d.Companies[0].ClientConfigPath},
		"watch": {"kv", "watch", versionedKey},
		"exec":  {"exec", "--trust-writers", "org1/default", "--restart", "--restart-jitter", "0", "--", "sh", "-c", `echo "started $versioned"; exec sleep 600`},
		"agent": {"agent", "--listen", "127.0.0.1:0", "--token-file", d.getPath("agent.token")},
	} {
		output, err := os.Create(d.getPath("%s.log", name))
		require.NoError(d.t, err)
		command := exec.CommandContext(ctx, "heptad", arguments...)
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), "HEPTAD_CONFIG="+configPath), output, output
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		require.NoError(d.t, command.Start())
		d.t.Cleanup(func() { _, _ = command.Wait(), output.Close() }) // The end of the test's context has terminated it.
	}
	f.waitForMatch("watch.log", "Watching")
	f.waitForMatch("audit.log", versionedKey)
	f.agentAddress, f.secret = f.waitForMatch("agent.log", `127\.0\.0\.1:\d+`), f.waitForMatch("agent.token", `\S+`)
	f.waitForValue(value)
	return f
}

func (f *followers) waitForMatch(name, pattern string) (match string) {
	f.t.Helper()
	endtoend.WaitUntil(f.t, func() error {
		content, _ := os.ReadFile(f.getPath("%s", name)) // A missing file does not match.
		if match = regexp.MustCompile(pattern).FindString(string(content)); match == "" {
			return fmt.Errorf("expected %q in %s, which ends with %q", pattern, name, content[max(0, len(content)-4096):])
		}
		return nil
	})
	return match
}

// waitForValue reads through the agent with the token in its file.
func (f *followers) waitForValue(value string) {
	f.waitForMatch("files/versioned", "^"+value+"$")
	f.waitForMatch("exec.log", "started "+value)
	endtoend.WaitUntil(f.t, func() error {
		request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.agentAddress+"/v1/org1/data/default/versioned", nil)
		require.NoError(f.t, err)
		request.Header.Set("X-Vault-Token", f.waitForMatch("agent.token", `\S+`))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), `"value":"`+value+`"`) {
			return fmt.Errorf("the agent answered %s, expected the value %q", body, value)
		}
		return nil
	})
}

func (f *followers) waitForAgentHealth(expectedStatus int) {
	caller := agenttest.Caller{URL: "http://" + f.agentAddress, Transport: &http.Transport{DisableKeepAlives: true}}
	endtoend.WaitUntil(f.t, func() error {
		response, err := caller.Send(f.t.Context(), http.MethodGet, "sys/health", "")
		if err == nil && response.Status != expectedStatus {
			err = fmt.Errorf("sys/health has status=%d, expected %d", response.Status, expectedStatus)
		}
		return err
	})
}

func (f *followers) waitForRestore(value string) {
	f.waitForAgentHealth(http.StatusOK)
	f.waitForValue(value)
	require.NotEqual(f.t, f.secret, f.waitForMatch("agent.token", `\S+`), "a token from before the restore has access")
	f.waitForMatch("watch.log", "The cluster was restored.*\nWatching")
	f.waitForMatch("audit.log", `(?s)new cluster ID.*"action":"get"[^\n]*`+versionedKey)
}

func (f *followers) requireChangeAndStop(value string) {
	f.waitForValue(value)
	f.waitForMatch("watch.log", ` put \d+ `+versionedKey)
	f.stopProcesses()
}
