package upgrade

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	deliveredPrefix = "org1/default/delivered"
	deliveredKey    = deliveredPrefix + "/PASSWORD"
)

// deliveries is a `sync` and an `exec --restart` of one release.
type deliveries struct {
	*releasedFixture
	processes []*devcluster.Process
	// syncedPath is the file of deliveredKey. The command of exec appends its value to startLogPath at each start, and
	// "stopped" at SIGTERM.
	syncedPath, startLogPath string
}

func (f *releasedFixture) startDeliveries(binaryPath string) *deliveries {
	directory := f.t.TempDir()
	d := &deliveries{releasedFixture: f, startLogPath: filepath.Join(directory, "starts")}
	d.syncedPath = filepath.Join(directory, "synced", "PASSWORD")
	const script = `trap 'echo stopped >>"$0"; exit' TERM; echo "$PASSWORD" >>"$0"; sleep 3600 & wait`
	// Unlike sync, exec gives up at its timeout if it has never had an answer.
	d.processes = []*devcluster.Process{
		f.startClient(binaryPath, "sync", deliveredPrefix, filepath.Dir(d.syncedPath)),
		f.startClient(binaryPath, "exec", deliveredPrefix, "--restart", "--restart-jitter", "0s", "--variable", "PASSWORD",
			"--timeout", "1h", "--", "sh", "-c", script, d.startLogPath),
	}
	return d
}

// checkValue returns an error unless both processes run, the file has value, and the command's log is startLog.
func (d *deliveries) checkValue(value, startLog string) error {
	for _, process := range d.processes {
		require.True(d.t, process.IsRunning(), "%s has exited: %s", process.Name, process.ReadLogTail())
	}
	for path, expected := range map[string]string{d.syncedPath: value, d.startLogPath: startLog} {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if string(content) != expected {
			return fmt.Errorf("path=%s content=%q, expected %q", path, content, expected)
		}
	}
	return nil
}

func (d *deliveries) waitForValue(value, startLog string) {
	d.t.Helper()
	endtoend.WaitUntil(d.t, func() error { return d.checkValue(value, startLog) })
}
