// Package escrow_test runs `heptad escrow` and its Go API on one cluster of seven companies.
package escrow_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestMain(m *testing.M) { endtoend.RunTests(m) }

const (
	guideName = "org1/default/settlement-key"
	// guideValue is the value of guideName at the end of the guide.
	guideValue = "hunter3"
)

type fixture struct {
	*endtoend.Cluster
	// directory has the cluster in .heptad, as `heptad dev` does.
	directory string
	sessions  []*client.Session
}

func TestEscrow(t *testing.T) {
	f := &fixture{directory: t.TempDir()}
	f.Cluster = endtoend.StartCluster(t, endtoend.Options{Directory: filepath.Join(f.directory, ".heptad")})
	for _, member := range endtoend.AllMembers {
		f.sessions = append(f.sessions, f.OpenSession(member))
	}
	_ = t.Run("Guide", f.testGuide) && t.Run("ClosedRequests", f.testClosedRequests) &&
		t.Run("DelayAndDestruction", f.testDelayAndDestruction) && t.Run("IssuerOutage", f.testIssuerOutage) &&
		t.Run("NewKeyAndRemoval", f.testNewKeyAndRemoval) && t.Run("NoPlaintextOnDisk", f.testNoPlaintextOnDisk)
}

// requireStatus runs heptad as the member's operator.
func (f *fixture) requireStatus(t *testing.T, expected, member int, arguments ...string) endtoend.CommandResult {
	t.Helper()
	result := f.RunCommand(member, append(arguments, "--timeout="+endtoend.OperationTimeout.String())...)
	require.Equal(t, expected, result.ExitStatus, "%v: %s", arguments, result.Stderr)
	return result
}

func (f *fixture) fileRequest(t *testing.T, member int, arguments ...string) string {
	t.Helper()
	arguments = append([]string{"escrow", "request", guideName, "--reason", "a test"}, arguments...)
	return strings.TrimSuffix(f.requireStatus(t, 0, member, arguments...).Stdout, "\n")
}

func (f *fixture) approveRequest(t *testing.T, id string, members ...int) {
	t.Helper()
	for _, member := range members {
		_, err := f.sessions[member].ApproveEscrowRequest(endtoend.NewContext(t), id)
		require.NoError(t, err)
	}
}

// testGuide runs the page's sh blocks in one shell, and expects the text of each "# prints:" comment, in order.
func (f *fixture) testGuide(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/guide/escrow.md")
	require.NoError(t, err)
	script := fmt.Sprintf("heptad() { command heptad \"$@\" --timeout %s; }\n", endtoend.OperationTimeout)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(match[1])
	}
	shell := exec.Command("sh", "-euc", script)
	shell.Dir = f.directory
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	expectedOutputs, remainingOutput := regexp.MustCompile(
		`# prints: (.*)`,
	).FindAllStringSubmatch(
		script,
		-1,
	), string(
		output,
	)
	require.NotEmpty(t, expectedOutputs)
	for _, expected := range expectedOutputs {
		require.Contains(t, remainingOutput, expected[1])
		_, remainingOutput, _ = strings.Cut(remainingOutput, expected[1])
	}
}

func (f *fixture) testClosedRequests(t *testing.T) {
	f.requireStatus(t, 4, 0, "escrow", "put", guideName, "other", "--approvals", "2")
	f.requireStatus(t, 5, 1, "escrow", "put", "org1/default/other", "other", "--approvals", "2")
	f.requireStatus(t, 2, 0, "escrow", "put", "org1/default/other", "other", "--approvals", "1")
	f.requireStatus(t, 2, 0, "escrow", "request", guideName, "--reason", "two\nlines")
	f.requireStatus(t, 2, 0, "escrow", "approve", "../id")
	require.Contains(t, f.requireStatus(t, 3, 0, "escrow", "approve", strings.Repeat("0", 32)).Stderr, "another cluster")

	keyDirectory := filepath.Join(t.TempDir(), "keys")
	id := f.fileRequest(t, 2, "--key-dir", keyDirectory)
	require.Contains(t, f.requireStatus(t, 0, 4, "status").Stdout, "Escrow request "+id)
	paths, err := filepath.Glob(filepath.Join(keyDirectory, id+"*"))
	require.NoError(t, err)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	f.requireStatus(t, 5, 3, "escrow", "cancel", id)
	f.requireStatus(t, 0, 2, "escrow", "cancel", id)
	require.Contains(t, f.requireStatus(t, 5, 3, "escrow", "approve", id).Stderr, "it is canceled")
	f.requireStatus(t, 5, 2, "escrow", "get", id, "--key-dir", keyDirectory)
	require.NoFileExists(t, paths[0])
}

func (f *fixture) testDelayAndDestruction(t *testing.T) {
	const name, delay = "org3/default/large", time.Second
	owner, value := f.sessions[2], bytes.Repeat([]byte{0, 0xff}, client.MaxEscrowValueBytes/2)
	policy := client.EscrowPolicy{ApprovalCount: 2, Delay: delay, Approvers: []string{"org2", "org1"}}
	_, err := owner.PutEscrow(endtoend.NewContext(t), name, append(value, 0), policy)
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = owner.PutEscrow(endtoend.NewContext(t), name, value, policy)
	require.NoError(t, err)
	options := client.EscrowRequestOptions{Reason: "a test"}
	request, key, err := owner.RequestEscrowRelease(endtoend.NewContext(t), name, options)
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprintf("%+v %#v", key, *key), "seed")
	_, err = owner.ApproveEscrowRequest(endtoend.NewContext(t), request.ID)
	require.ErrorIs(t, err, client.ErrDenied)
	f.approveRequest(t, request.ID, 0)
	_, err = owner.GetEscrowValue(endtoend.NewContext(t), request.ID, key)
	require.ErrorIs(t, err, client.ErrEscrowPending)

	approvalTime := time.Now()
	f.approveRequest(t, request.ID, 1)
	var actual []byte
	endtoend.WaitUntil(t, func() (err error) {
		actual, err = owner.GetEscrowValue(endtoend.NewContext(t), request.ID, key)
		return err
	})
	require.GreaterOrEqual(t, time.Since(approvalTime), delay)
	require.Equal(t, value, actual)

	destruction := f.requireStatus(t, 0, 5, "escrow", "destroy", name, "--reason", "a test").Stdout
	f.approveRequest(t, strings.TrimSpace(destruction), 0, 1)
	endtoend.WaitUntil(t, func() error {
		if _, err := owner.GetEscrowSecret(endtoend.NewContext(t), name); err == nil {
			return fmt.Errorf("%s exists", name)
		}
		return nil
	})
	_, err = owner.GetEscrowValue(endtoend.NewContext(t), request.ID, key)
	require.ErrorIs(t, err, client.ErrEscrowClosed)
}

func (f *fixture) testIssuerOutage(t *testing.T) {
	f.KillIssuers(0, 1, 2, 3)
	options := client.EscrowRequestOptions{Reason: "a test"}
	request, key, err := f.sessions[6].RequestEscrowRelease(endtoend.NewContext(t), guideName, options)
	require.NoError(t, err)
	f.approveRequest(t, request.ID, 0, 1, 2, 3, 4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = f.sessions[6].GetEscrowValue(ctx, request.ID, key)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	f.requireStatus(t, 5, 5, "escrow", "get", request.ID)
	_, cancelErr := f.sessions[6].CancelEscrowRequest(endtoend.NewContext(t), request.ID)
	_, refuseErr := f.sessions[0].RefuseEscrowRequest(endtoend.NewContext(t), request.ID)
	for _, err := range []error{cancelErr, refuseErr} {
		require.NotErrorIs(t, err, client.ErrEscrowClosed, "the request still releases the value")
		require.ErrorIs(t, err, client.ErrEscrowDecided)
	}

	f.StartIssuers(3)
	value, err := f.sessions[6].GetEscrowValue(endtoend.NewContext(t), request.ID, key)
	require.NoError(t, err)
	require.Equal(t, guideValue, string(value))
}

// testNewKeyAndRemoval needs the share of org4, since the issuers of org1 and org2 are down.
func (f *fixture) testNewKeyAndRemoval(t *testing.T) {
	f.StartIssuers(2)
	directory := f.Companies[3].Directory
	f.RequireCommand(3, "company", "replace-wrapping-key", "--dir", directory,
		"--root", filepath.Join(directory, provisioning.RootFile))
	f.KillIssuers(3)
	f.StartIssuers(3)
	f.requireStatus(t, 0, 3, "company", "publish-keys", filepath.Join(directory, "company.json"))
	for member := range 5 {
		f.requireStatus(t, 0, member, "member", "remove", "org7")
	}
	var list client.EscrowList
	require.NoError(t, json.Unmarshal([]byte(f.requireStatus(t, 0, 4, "escrow", "list", "--json").Stdout), &list))
	require.Len(t, list.Secrets, 1)
	require.True(t, list.Secrets[0].IsWeakened)
	require.Equal(t, []string{"org7"}, list.Secrets[0].RemovedHolders)
	require.Equal(t, []string{"org4"}, list.Secrets[0].RekeyedHolders)
	require.Equal(t, []string{"org7"}, list.Secrets[0].ReleasedTo)

	id := f.fileRequest(t, 4)
	f.approveRequest(t, id, 0, 1, 2, 3, 5)
	require.Equal(t, guideValue, f.requireStatus(t, 0, 4, "escrow", "get", id).Stdout)
}

func (f *fixture) testNoPlaintextOnDisk(t *testing.T) {
	var byteCount int
	require.NoError(t, filepath.WalkDir(f.directory, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // A running replica deletes files.
			byteCount += len(content)
			require.False(t, bytes.Contains(content, []byte(guideValue)), path)
		}
		return nil
	}))
	require.Greater(t, byteCount, 7*client.MaxEscrowValueBytes)
}
