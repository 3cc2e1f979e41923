package delivery

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testImportAndExport(t *testing.T) {
	const prefix = "org1/default/import"
	for _, invalid := range []string{"A=1\nhunter2\n", "A=1\nhunter2//x=2\n", "A=1\nB=hunter2" + strings.Repeat("x", client.MaxValueBytes)} {
		output := f.requireStatus(t, 2, "kv", "import", prefix, writeFile(t, invalid))
		require.Contains(t, output, "line 2: ")
		require.NotContains(t, output, "hunter2")
	}
	path := writeFile(t, "\uFEFFexport A=pa$$word\r\n\r\n# comment\r\nB=\"it's # é\r\n$(id)\"\r\n")
	require.Contains(t, f.requireStatus(t, 0, "kv", "import", prefix, path, "--dry-run"), "create "+prefix+"/A\ncreate "+prefix+"/B\nDry run")
	f.requireStatus(t, 3, "kv", "import", "org1/missing", path, "--dry-run")
	f.requireStatus(t, 5, "kv", "import", "org2/default", path)
	require.Empty(t, f.requireStatus(t, 0, "kv", "list", prefix))

	require.Contains(t, f.requireStatus(t, 0, "kv", "import", prefix, path, "--progress"), "(2/2")
	f.putValue(t, prefix+"2/A", "another prefix")
	require.Equal(t, "export A='pa$$word'\nexport B='it'\\''s # é\n$(id)'\n", f.requireStatus(t, 0, "kv", "export", "--trust-writers", prefix, "--format", "env"))
	require.JSONEq(t, `{"A": "pa$$word", "B": "it's # é\n$(id)"}`, f.requireStatus(t, 0, "kv", "export", prefix+"/", "--format", "json"))

	f.requireStatus(t, 0, "kv", "delete", prefix+"/A")
	f.requireStatus(t, 0, "kv", "purge", prefix+"/B")
	require.Contains(t, f.requireStatus(t, 0, "kv", "import", prefix, path), "2 created")
	f.putValue(t, prefix+"/A", "changed")
	require.Contains(t, f.requireStatus(t, 0, "kv", "import", prefix, path), "0 created, 1 updated, 1 unchanged")
}

func (f *fixture) testJSONNumbers(t *testing.T) {
	f.requireStatus(t, 0, "kv", "import", "org1/default/numbers", writeFile(t, `{"bare": 1.10, "object": {"decimal": 1.10, "large": 9007199254740993, "other": 1}}`))
	caller := agenttest.StartAgent(t, agent.Config{ClientConfigPath: f.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout})
	caller.WithHeader("Content-Type", "application/merge-patch+json").Require(t, 200, "PATCH", "org1/data/default/numbers/object", `{"data": {"other": 2}}`)
	for _, format := range []string{"env", "json"} {
		copyPrefix := "org1/default/numbers-" + format
		f.requireStatus(t, 0, "kv", "import", copyPrefix, writeFile(t, f.requireStatus(t, 0, "kv", "export", "--trust-writers", "org1/default/numbers", "--format", format)))
		endtoend.RequireValue(t, f.session, copyPrefix+"/bare", []byte("1.10"))
		endtoend.RequireValue(t, f.session, copyPrefix+"/object", []byte(`{"decimal":1.10,"large":9007199254740993,"other":2}`))
	}
}

func (f *fixture) testInterruptedImport(t *testing.T) {
	const prefix, entryCount = "org1/interrupted/", 4000
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/interrupted")
	require.NoError(t, err)
	var content strings.Builder
	var keys []string
	for index := range entryCount {
		fmt.Fprintf(&content, "export K%05d='%d'\n", index, index)
		keys = append(keys, fmt.Sprintf("%sK%05d", prefix, index))
	}
	path := writeFile(t, content.String())
	watcher, err := f.session.Watch(endtoend.NewContext(t), prefix, client.WatchOptions{})
	require.NoError(t, err)
	interrupted := f.startProcess(t, "kv", "import", prefix, path)
	_, err = watcher.Next(endtoend.NewContext(t))
	require.NoError(t, err)
	watcher.Close()
	_ = interrupted.command.Process.Signal(os.Kill) // On a fast machine, the import may have finished.

	f.requireStatus(t, 0, "kv", "import", prefix, path)
	require.Equal(t, content.String(), f.requireStatus(t, 0, "kv", "export", "--trust-writers", prefix))
	for batch := range slices.Chunk(keys, client.MaxGetManyKeys) {
		results, err := f.session.GetMany(endtoend.NewContext(t), batch...)
		require.NoError(t, err)
		for _, result := range results {
			require.EqualValues(t, 1, result.Version, result.Key)
		}
	}
}

// testLargeValues exceeds the size of one transaction and of one read.
func (f *fixture) testLargeValues(t *testing.T) {
	var content strings.Builder
	for index := range 5 {
		fmt.Fprintf(&content, "export K%d='%s'\n", index, strings.Repeat(fmt.Sprint(index), client.MaxValueBytes))
	}
	f.requireStatus(t, 0, "kv", "import", "org1/default/large", writeFile(t, content.String()))
	require.True(t, content.String() == f.requireStatus(t, 0, "kv", "export", "--trust-writers", "org1/default/large"))
}
