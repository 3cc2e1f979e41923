// Package restore_test runs the documented backup and restore commands against real processes.
package restore_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestMain(m *testing.M) { endtoend.RunTests(m) }

const versionedKey = "org1/default/versioned"

type drill struct {
	*endtoend.Cluster
	t         *testing.T
	directory string
}

type restoreResult struct {
	Sequence    uint64 `json:"sequence"`
	NumberFloor uint64 `json:"number_floor"`
	ClusterID   string `json:"cluster_id"`
	Source      string `json:"source"`
}

func (d *drill) getPath(format string, arguments ...any) string {
	return filepath.Join(d.directory, fmt.Sprintf(format, arguments...))
}

func runForJSON[T any](d *drill, member int, arguments ...string) (result T) {
	d.t.Helper()
	require.NoError(d.t, json.Unmarshal([]byte(d.RequireCommand(member, append(arguments, "--json")...)), &result))
	return result
}

func (d *drill) requireRefusal(expectedText string, member int, arguments ...string) {
	d.t.Helper()
	result := d.RunCommand(member, arguments...)
	require.NotZero(d.t, result.ExitStatus, result.Stdout)
	require.Contains(d.t, result.Stderr, expectedText)
}

// enrollWorkload returns the configuration of a new workload of org1 that may read org1/default.
func (d *drill) enrollWorkload(name string) string {
	path := d.enrollInDirectory(0, name, d.getPath("%s", name))
	d.RequireCommand(0, "namespace", "grant", "org1/default", "org1/"+name)
	return path
}

// enrollInDirectory returns the configuration of the member's workload.
func (d *drill) enrollInDirectory(member int, name, directory string) string {
	company, tokenPath := d.Companies[member], d.getPath("token")
	require.NoError(d.t, os.WriteFile(tokenPath, []byte(d.RequireCommand(member, "workload", "token", name)), 0o600))
	d.RequireCommand(member, "workload", "enroll", "--trust", company.TrustPath, "--issuer", company.IssuerAddress,
		"--token-file", tokenPath, "--dir", directory)
	return filepath.Join(directory, provisioning.ClientConfigFile)
}

func (d *drill) getCompanyPath(member int, name string) string {
	return filepath.Join(d.Companies[member].Directory, name)
}

func (d *drill) copyFile(sourcePath, destinationPath string) {
	content, err := os.ReadFile(sourcePath)
	require.NoError(d.t, err)
	require.NoError(d.t, config.WriteFile(destinationPath, content, config.PrivateFileMode))
}

// reissueCredentials follows `restore apply`.
func (d *drill) reissueCredentials(members ...int) {
	for _, member := range members {
		d.RequireCommand(member, "company", "reissue", "--dir", d.Companies[member].Directory,
			"--root", d.getCompanyPath(member, provisioning.RootFile))
	}
}

func (d *drill) publishKeys(members ...int) {
	for _, member := range members {
		d.RequireCommand(member, "company", "publish-keys", d.getCompanyPath(member, provisioning.DescriptionFile))
	}
}

// resumeCompanies takes members from `restore apply` to a cluster that serves them, without any grant.
func (d *drill) resumeCompanies(members ...int) {
	d.reissueCredentials(members...)
	d.StartIssuers(members...)
	d.StartReplicas(members...)
	d.publishKeys(members...)
	d.waitUntilServing()
}

// exportAccess has member export the owner's grants in source.
func (d *drill) exportAccess(member, owner int, source string) string {
	return d.RequireCommand(member, "restore", "export-access", "--dir", d.Companies[member].Directory, "--source", source,
		"--company", d.Companies[owner].Name)
}

func (d *drill) applySourceAccess(member int, source string, omittedGrantees ...string) {
	d.applyAccess(member, d.exportAccess(member, member, source), omittedGrantees...)
}

// applyAccess applies the member's access file without the grants to omittedGrantees.
func (d *drill) applyAccess(member int, content string, omittedGrantees ...string) {
	entries := slices.DeleteFunc(strings.Split(content, "[[grant]]"), func(entry string) bool {
		return slices.ContainsFunc(omittedGrantees, func(grantee string) bool {
			return strings.Contains(entry, "'"+grantee+"'") || strings.Contains(entry, "'"+grantee+"/'")
		})
	})
	require.NoError(d.t, os.WriteFile(d.getPath("access.toml"), []byte(strings.Join(entries, "[[grant]]")), 0o600))
	d.RequireCommand(member, "access", "apply", d.getPath("access.toml"))
}

func (d *drill) distributeTrust(configPaths ...string) {
	trust, err := config.LoadTrust(d.Companies[0].TrustPath)
	require.NoError(d.t, err)
	for _, path := range configPaths {
		require.NoError(d.t, config.SaveTrust(filepath.Join(filepath.Dir(path), provisioning.TrustFile), trust))
	}
}

// destroyDisks stops every process, and leaves only the disks of org6 and org7.
func (d *drill) destroyDisks() {
	d.KillReplicas(endtoend.AllMembers...)
	d.KillIssuers(endtoend.AllMembers...)
	d.WipeReplicas(0, 1, 2, 3, 4)
}

func (d *drill) buildApproveCommand(member int, source string, flags ...string) []string {
	directory := d.Companies[member].Directory
	return append([]string{"restore", "approve", "--dir", directory, "--root", filepath.Join(directory, provisioning.RootFile),
		"--plan", d.getPath("plan.bin"), "--source", source, "--output", d.getPath("%d.approval", member)}, flags...)
}

func (d *drill) buildApplyCommand(member int, source string, approvers ...int) []string {
	arguments := []string{"restore", "apply", "--dir", d.Companies[member].Directory, "--plan", d.getPath("plan.bin"), "--source", source}
	arguments = append(arguments, "--discard-later-writes")
	for _, approver := range approvers {
		arguments = append(arguments, d.getPath("%d.approval", approver))
	}
	return arguments
}

// applyAndStart gives the source to all but emptyMember, and waits until all seven replicas serve.
func (d *drill) applyAndStart(source string, emptyMember int, approvers ...int) restoreResult {
	expected := runForJSON[restoreResult](d, emptyMember, d.buildApplyCommand(emptyMember, "", approvers...)...)
	for _, member := range endtoend.AllMembers {
		if member != emptyMember {
			require.Equal(d.t, expected, runForJSON[restoreResult](d, member, d.buildApplyCommand(member, source, approvers...)...))
		}
	}
	d.resumeCompanies(endtoend.AllMembers...)
	return expected
}

func (d *drill) waitUntilServing() {
	require.NoError(d.t, d.WaitUntilReady(endtoend.NewContext(d.t)))
}

func TestRestoreAfterFiveDisksAreDestroyed(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	session := d.OpenSession(0)
	admitted, revoked, earlier := d.enrollWorkload("admitted"), d.enrollWorkload("on-disk"), d.enrollWorkload("earlier")
	d.RequireCommand(0, "kv", "metadata", "put", versionedKey, "--max-versions", "3")
	endtoend.PutValue(t, session, versionedKey, []byte("first"))
	saved := []endtoend.SavedWrite{endtoend.PutValue(t, session, versionedKey, []byte("second"))}

	load := endtoend.StartLoad(t, 4, session)
	load.WaitForProgress(5)
	source := d.getPath("certified.backup")
	info := runForJSON[backup.Info](d, 1, "backup", "create", source)
	load.WaitForProgress(2)
	var lost []endtoend.SavedWrite
	for _, write := range load.Stop() {
		if write.Receipt.RecordedSequence <= info.Sequence {
			saved = append(saved, write)
		} else {
			lost = append(lost, write)
		}
	}
	require.GreaterOrEqual(t, len(info.Signers), 5)
	d.requireRefusal("denied", 0, "backup", "create", d.getPath("workload.backup"), "--config", admitted)
	d.requireRefusal("already exists", 1, "backup", "create", source)
	endtoend.PutValue(t, session, versionedKey, []byte("lost"))
	d.RequireCommand(0, "workload", "revoke", "org1/on-disk")
	d.waitForSurvivors(session)
	d.requireRefusal("in use", 5, "backup", "export", d.getPath("running.backup"), "--dir", d.Companies[5].Directory)
	followers := d.startFollowers(admitted, "lost")
	d.destroyDisks()

	// From a backup. Of the approvers, only org6 has a disk that holds later writes.
	require.Equal(t, info, runForJSON[backup.Info](d, 3, "backup", "verify", source))
	d.RequireCommand(0, "restore", "plan", "--dir", d.Companies[0].Directory, "--source", source, "--output", d.getPath("plan.bin"))
	for _, member := range []int{0, 1, 2} {
		d.RequireCommand(member, d.buildApproveCommand(member, source)...)
	}
	d.requireRefusal("--discard-later-writes", 5, d.buildApproveCommand(5, source)...)
	d.RequireCommand(5, d.buildApproveCommand(5, source, "--discard-later-writes")...)
	d.requireRefusal("approval_count=4 quorum=5", 0, d.buildApplyCommand(0, source, 0, 1, 2, 5)...)
	d.requireRefusal("signed twice", 0, d.buildApplyCommand(0, source, 0, 1, 2, 5, 5)...)
	d.RequireCommand(3, d.buildApproveCommand(3, source)...)
	first := d.applyAndStart(source, 4, 0, 1, 2, 3, 5)
	require.Equal(t, info.Sequence, first.Sequence)
	require.NotEqual(t, info.ClusterID, first.ClusterID)

	_, err := session.Get(endtoend.NewContext(t), versionedKey)
	require.ErrorIs(t, err, client.ErrHistoryChanged)
	d.requireRefusal(fmt.Sprintf("restored to sequence %d", info.Sequence), 0, "kv", "get", versionedKey, "--config", admitted)
	followers.waitForAgentHealth(http.StatusServiceUnavailable)
	enrolled := d.enrollInDirectory(0, "admitted", d.getPath("enrolled"))
	d.requireRefusal("denied", 0, "kv", "get", versionedKey, "--config", enrolled)
	d.applySourceAccess(0, source)
	d.copyFile(d.getPath("enrolled/credential.pem"), d.getPath("admitted/credential.pem"))
	d.distributeTrust(admitted, revoked, earlier)
	require.Equal(t, "second", d.RequireCommand(0, "kv", "get", versionedKey, "--config", admitted))
	followers.waitForRestore("second")
	for _, path := range []string{revoked, earlier} { // Their IDs have their grants again.
		d.requireRefusal("revoked", 0, "kv", "get", versionedKey, "--config", path)
		d.requireRefusedRenewal(path)
	}
	session = d.OpenSession(0)
	endtoend.RequireSavedWrites(t, session, saved)
	_, err = session.Get(endtoend.NewContext(t), lost[0].Key)
	require.ErrorIs(t, err, client.ErrNotFound)
	d.requireRefusal("cursor", 0, "kv", "watch", versionedKey, "--from", fmt.Sprintf("%d.0", info.Sequence+1))
	d.requireVersionsAboveFloor(session, lost[0].Key, first.NumberFloor)
	d.requireOnlyImportedVersionsAreLow(session, first.NumberFloor)
	followers.requireChangeAndStop("after")
	require.Contains(t, d.RequireCommand(0, "audit"), versionedKey)

	// An approver that loses its new disk gets no keys from a repeated apply, and joins by snapshot.
	d.WipeReplicas(0)
	d.RequireCommand(0, d.buildApplyCommand(0, source, 0, 1, 2, 3, 5)...)
	require.NoDirExists(t, filepath.Join(d.Companies[0].Replica.DataDirectory, "current"))
	d.StartReplicas(0)
	d.waitUntilServing()

	// From a surviving disk of the restored cluster.
	saved = append(saved[1:], endtoend.PutValue(t, session, "org1/default/last", []byte("only in the WAL")))
	sequence := d.waitForSurvivors(session)
	d.destroyDisks()
	exports, planCommand := map[string]backup.Info{}, []string{"restore", "plan", "--dir", d.Companies[5].Directory, "--output", d.getPath("plan.bin")}
	for _, member := range []int{5, 6} {
		path := d.getPath("%d.backup", member)
		exports[path], planCommand = runForJSON[backup.Info](d, member, "backup", "export", path, "--dir", d.Companies[member].Directory), append(planCommand, "--source", path)
	}
	decidedSequence := fmt.Sprint(min(exports[d.getPath("5.backup")].Sequence, exports[d.getPath("6.backup")].Sequence))
	require.Equal(t,
		runForJSON[backup.Info](d, 5, "backup", "export", d.getPath("check.backup"), "--dir", d.Companies[5].Directory, "--sequence", decidedSequence),
		runForJSON[backup.Info](d, 6, "backup", "export", d.getPath("other.backup"), "--dir", d.Companies[6].Directory, "--sequence", decidedSequence))
	source = runForJSON[restoreResult](d, 5, planCommand...).Source
	export := exports[source]
	d.requireRefusal("no certificate", 0, "backup", "verify", source)
	d.requireRefusal("--accept-uncertified", 1, d.buildApproveCommand(1, source)...)
	for member := 1; member <= 6; member++ {
		d.RequireCommand(member, d.buildApproveCommand(member, source, "--accept-uncertified", export.StateDigest)...)
	}
	d.requireRefusal("has not signed this approval", 1, d.buildApplyCommand(1, source, 0, 1, 2, 3, 4)...)
	d.requireRefusal("do not include the latest one of org7", 6, d.buildApplyCommand(6, source, 1, 2, 3, 4, 5)...)
	second := d.applyAndStart(source, 0, 1, 2, 3, 4, 5, 6)
	require.Equal(t, max(export.Sequence, export.LockedSequence), second.Sequence)
	require.GreaterOrEqual(t, second.Sequence, sequence)
	require.Greater(t, second.NumberFloor, first.NumberFloor+1000)
	endtoend.RequireSavedWrites(t, d.OpenSession(0), saved)
	d.distributeTrust(revoked)
	d.requireRefusal("revoked", 0, "kv", "get", versionedKey, "--config", revoked)
	d.RequireCommand(0, "backup", "create", d.getPath("restored.backup"))
}

// requireRefusedRenewal requires that the issuer's new CA does not certify the holder of an earlier credential.
func (d *drill) requireRefusedRenewal(configPath string) {
	settings, err := config.LoadClient(configPath)
	require.NoError(d.t, err)
	credential, err := config.LoadCredential(settings.CredentialFile)
	require.NoError(d.t, err)
	trust, err := config.LoadTrust(d.Companies[0].TrustPath)
	require.NoError(d.t, err)
	issuer := issuerapi.NewCaller(issuerapi.Config{
		Address: d.Companies[0].IssuerAddress, ClusterID: trust.ClusterID, Members: trust.Members, Company: "org1",
	})
	defer issuer.Close()
	_, err = issuer.Renew(endtoend.NewContext(d.t), credential, credential.Signer)
	require.ErrorIs(d.t, err, issuerapi.ErrDenied)
}

// waitForSurvivors returns a sequence number after all earlier writes that org6 and org7 have executed.
func (d *drill) waitForSurvivors(session *client.Session) uint64 {
	sequence := endtoend.PutValue(d.t, session, "org1/default/marker", nil).Receipt.Sequence
	d.waitUntilExecuted(session, sequence, 5)
	d.waitUntilExecuted(session, sequence, 6)
	return sequence
}

func (d *drill) waitUntilExecuted(session *client.Session, sequence uint64, member int) {
	endtoend.WaitUntil(d.t, func() error {
		status, err := session.GetStatus(endtoend.NewContext(d.t))
		if err == nil && status.Members[member].ExecutedSequence < sequence {
			return fmt.Errorf("member %d has not executed sequence %d", member, sequence)
		}
		return err
	})
}

// requireVersionsAboveFloor expects versions 1 and 2 of versionedKey, which retains three.
func (d *drill) requireVersionsAboveFloor(session *client.Session, lostKey string, floor uint64) {
	t, ctx := d.t, endtoend.NewContext(d.t)
	result, err := session.Put(ctx, lostKey, []byte("again"))
	require.NoError(t, err)
	require.Equal(t, floor+1, result.Version)
	require.Greater(t, result.Sequence, floor)
	_, err = session.Commit(ctx, client.NewPut(versionedKey, nil).WithExpectedVersion(3))
	require.ErrorIs(t, err, client.ErrConflict)
	for _, expected := range [][]uint64{{1, 2, floor + 1}, {2, floor + 1, floor + 2}, {floor + 1, floor + 2, floor + 3}} {
		endtoend.PutValue(t, session, versionedKey, []byte("after"))
		metadata, err := session.GetMetadata(ctx, versionedKey)
		require.NoError(t, err)
		var actual []uint64
		for _, version := range metadata.Versions {
			actual = append(actual, version.Version)
		}
		require.Equal(t, expected, actual)
		d.requireRefusal("not found", 0, "kv", "get", versionedKey, "--version", "3")
	}
}
