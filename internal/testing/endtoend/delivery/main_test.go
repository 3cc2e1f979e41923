// Package delivery tests the commands that import, export and deliver secrets, on a running cluster.
package delivery

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestMain(m *testing.M) { endtoend.RunTests(m) }

type fixture struct {
	*endtoend.Cluster
	session *client.Session
	// backupMutex serializes the backups, because a replica retains one checkpoint per company for them.
	backupMutex sync.Mutex
}

func TestCommands(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	f := &fixture{Cluster: cluster, session: cluster.OpenSession(0)}
	t.Run("with a quorum", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T){
			"ImportAndExport": f.testImportAndExport, "JSONNumbers": f.testJSONNumbers, "InterruptedImport": f.testInterruptedImport,
			"LargeValues": f.testLargeValues, "VaultImport": f.testVaultImport, "Exec": f.testExec, "ExecRestart": f.testExecRestart,
			"OneKey": f.testGranteeOfOneKeyFollowsIt, "RollbackUnderPrefixGrant": f.testRollbackSkipsVersionsBeforeGrant,
			"OnePoint": f.testOnePoint, "Fields": f.testFields, "TerminalOutput": f.testTerminalOutput,
			"Completion": f.testCompletion, "CertificateReplacement": f.testCertificateReplacement,
			"ReimportKeepsOtherVersions": f.testReimportKeepsOtherVersions, "ImportedExpiry": f.testImportedExpiry, "VaultImportAtLimits": f.testVaultImportAtLimits,
			"RestartNeedsAUsableEnvironment": f.testRestartNeedsAUsableEnvironment, "ReaderChoosesVariableNames": f.testReaderChoosesVariableNames,
			"QuotaKeepsOmittedLimits":       f.testQuotaKeepsOmittedLimits,
			"SyncRemovesFilesAfterDenial":   f.testSyncRemovesFilesAfterDenial,
			"ImportReplacesAnExpiringValue": f.testImportReplacesAnExpiringValue, "ImportOverLargeMetadata": f.testImportOverLargeMetadata,
			"ReimportKeepsAConcurrentDelete": f.testReimportKeepsAConcurrentDelete, "IdleSyncRestoresFile": f.testIdleSyncRestoresFile,
			"RestoreFromBackup": f.testRestoreFromBackup, "RollbackToTime": f.testRollbackToTime, "PurgeAsksOnTerminal": f.testPurgeAsksOnTerminal,
			"RollbackAtVersionLimit": f.testRollbackAtVersionLimit, "UndoKeepsExpiry": f.testUndoKeepsExpiry,
			"ReimportAfterGrant": f.testReimportAfterGrant, "ReimportLeavesAValue": f.testReimportAlwaysLeavesAValue,
			"ImportDestroysItsInterimValue": f.testImportDestroysItsInterimValue,
			"ReimportAfterEarlierGrant":     f.testReimportAfterEarlierReleasesGrant,
			"GrantKeepsImportedNumbers":     f.testGrantKeepsImportedNumbers,
			"RollbackAcrossRewrite":         f.testRollbackSkipsRewrittenKeys,
			"RenumberingKeepsDeletedValue":  f.testRenumberingKeepsDeletedValue,
			"ApplyShowsProgress":            f.testApplyShowsProgress,
			"GrantSharesTransactions":       f.testGrantSharesTransactions,
			"ImportOverTLS":                 f.testImportVerifiesVaultCertificate,
			"GrantShiftsLongHistory":        f.testGrantShiftsLongHistory,
			"GrantKeepsNativeNumbers":       f.testGrantKeepsNativeNumbers,
			"GranteeCannotForgeImport":      f.testGranteeCannotForgeImport,
			"VaultVersion1Import":           f.testVaultVersion1Import,
			"ListShowsPathsToGrants":        f.testListShowsPathsToGrants,
			"RollbackToPrintedTime":         f.testRollbackToPrintedTime,
			"ExitStatus":                    f.testExitStatusMatchesSavedWrites,
			"RecreatedKey":                  f.testRestoreOfRecreatedKeyKeepsMetadata,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t)
			})
		}
	})
	t.Run("UnavailableDataKey", f.testUnavailableDataKey)
	t.Run("Outage", f.testOutage)
}

// addTimeout gives a command the same timeout as the tests' sessions, unless it sets its own.
func addTimeout(arguments []string) []string {
	if arguments[0] == "__complete" {
		return arguments
	}
	return slices.Concat(arguments[:1], []string{"--timeout=" + endtoend.OperationTimeout.String()}, arguments[1:])
}

// requireStatus runs heptad, and returns its standard output followed by its standard error.
func (f *fixture) requireStatus(t *testing.T, expected int, arguments ...string) string {
	t.Helper()
	result := f.RunCommand(0, addTimeout(arguments)...)
	require.Equal(t, expected, result.ExitStatus, "%v: %s", arguments, result.Stderr)
	return result.Stdout + result.Stderr
}

func (f *fixture) createBackup(t *testing.T, path string) {
	t.Helper()
	f.backupMutex.Lock()
	defer f.backupMutex.Unlock()
	f.requireStatus(t, 0, "backup", "create", path)
}

func (f *fixture) putValue(t *testing.T, key, value string) {
	t.Helper()
	endtoend.PutValue(t, f.session, key, []byte(value))
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// process is a running heptad command with its combined output.
type process struct {
	command *exec.Cmd
	mutex   sync.Mutex
	output  bytes.Buffer
}

func (p *process) Write(content []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(content)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (f *fixture) startProcess(t *testing.T, arguments ...string) *process {
	return f.startCommand(t, addTimeout(arguments)...)
}

// startCommand is startProcess for a command without --timeout.
func (f *fixture) startCommand(t *testing.T, arguments ...string) *process {
	p := &process{command: exec.CommandContext(t.Context(), "heptad", arguments...)}
	p.command.Env = append(os.Environ(), "HEPTAD_CONFIG="+f.Companies[0].ClientConfigPath)
	p.command.Stdout, p.command.Stderr, p.command.WaitDelay = p, p, endtoend.OperationTimeout
	p.command.Cancel = func() error { return p.command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, p.command.Start())
	t.Cleanup(func() { _ = p.command.Wait() }) // The end of the test's context has terminated it.
	return p
}

func (p *process) waitForOutput(t *testing.T, text string, count int) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		if output := p.getOutput(); strings.Count(output, text) < count {
			return fmt.Errorf("expected %q %d times in %q", text, count, output)
		}
		return nil
	})
}

func (p *process) requireExitAfterSignal(t *testing.T, signal os.Signal, expectedStatus int) {
	t.Helper()
	require.NoError(t, p.command.Process.Signal(signal))
	_ = p.command.Wait() // The status is checked below.
	require.Equal(t, expectedStatus, p.command.ProcessState.ExitCode(), p.getOutput())
}

func (f *fixture) testCompletion(t *testing.T) {
	require.Contains(t, f.requireStatus(t, 0, "__complete", "member", "revoke", "org2"), "org2\n:4")
	require.Contains(t, f.requireStatus(t, 0, "__complete", "namespace", "show", "org1/def"), "org1/default\n:4")
	require.Contains(t, f.requireStatus(t, 0, "__complete", "exec", "org1/def"), "org1/default/\n:6")
}
