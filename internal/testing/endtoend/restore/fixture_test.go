package restore_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

var fixtureDirectory = flag.String("fixture-directory", "", "create the current format's fixture in this `directory`")

func TestFixtureAccessAndRemovedMember(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	outputDirectory := d.getPath("fixture")
	if *fixtureDirectory != "" {
		outputDirectory = filepath.Join(*fixtureDirectory, fmt.Sprintf("format-%d", wire.FormatVersion))
	}
	d.writeFixture(outputDirectory)
	d.requireOnlyOwnOperatorFetches()
	d.requireRemovalSurvivesRestore(filepath.Join(outputDirectory, "certified.backup"))
}

// writeFixture stores a backup, and org1's data directory with later blocks in its WAL. The tests of
// package backup open them.
func (d *drill) writeFixture(outputDirectory string) {
	t, company := d.t, d.Companies[0]
	require.NoError(t, os.Mkdir(outputDirectory, 0o700), "an existing fixture is never replaced")
	require.NoError(t, os.MkdirAll(filepath.Join(outputDirectory, "keys"), 0o700))
	d.RequireCommand(0, "kv", "put", "org1/default/in-checkpoint", "first value")
	d.RequireCommand(0, "workload", "revoke", "org1/revoked")
	expected := map[string]backup.Info{"backup": runForJSON[backup.Info](d, 0, "backup", "create", filepath.Join(outputDirectory, "certified.backup"))}
	sequence := endtoend.PutValue(t, d.OpenSession(0), "org1/default/in-wal", []byte("second value")).Receipt.Sequence
	d.waitUntilExecuted(d.OpenSession(0), sequence, 0)
	d.KillReplicas(0)
	expected["disk"] = runForJSON[backup.Info](d, 0, "backup", "export", d.getPath("export.backup"), "--dir", company.Directory)
	current := filepath.Join(provisioning.ReplicaDataDirectory, "current")
	require.NoError(t, os.CopyFS(filepath.Join(outputDirectory, current), os.DirFS(filepath.Join(company.Directory, current))))
	for _, name := range []string{
		provisioning.ReplicaConfigFile, provisioning.GenesisFile, provisioning.GenesisFile + config.GenesisSignaturesSuffix,
		provisioning.TrustFile, provisioning.IssuerWrappingKeyFile,
	} {
		content, err := os.ReadFile(filepath.Join(company.Directory, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600))
	}
	encoded, err := json.MarshalIndent(expected, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, "expected.json"), append(encoded, '\n'), 0o600))
	d.StartReplicas(0)
	d.waitUntilServing()
}

func (d *drill) requireOnlyOwnOperatorFetches() {
	t, ctx := d.t, endtoend.NewContext(d.t)
	workloadConfig, err := config.LoadClient(d.enrollWorkload("reader"))
	require.NoError(t, err)
	checkpoint, err := d.OpenSession(0).RequestCheckpoint(ctx)
	require.NoError(t, err)
	pool := connpool.NewPool(connpool.Config{ClusterID: d.Genesis.ClusterID, Members: d.Genesis.Epoch.MemberList})
	defer pool.Close()
	fetchPart := func(credentialPath string, member int, part uint32) error {
		credential, err := config.LoadCredential(credentialPath)
		require.NoError(t, err)
		_, err = pool.NewSession(credential).FetchBackupPart(ctx, member, checkpoint.Sequence, &part)
		return err
	}
	require.NoError(t, fetchPart(d.Companies[0].OperatorPath, 0, 1))
	require.ErrorContains(t, fetchPart(d.Companies[0].OperatorPath, 0, 1000), "reason=invalid")
	require.ErrorContains(t, fetchPart(d.Companies[0].OperatorPath, 1, 1), "reason=not_admitted")
	require.ErrorContains(t, fetchPart(d.Companies[1].OperatorPath, 0, 1), "reason=not_admitted")
	require.ErrorContains(t, fetchPart(workloadConfig.CredentialFile, 0, 1), "reason=not_admitted")
}

// requireRemovalSurvivesRestore expels org7 after the backup, which leaves six voters and q = 5.
func (d *drill) requireRemovalSurvivesRestore(source string) {
	t, members := d.t, endtoend.AllMembers[:6]
	d.KillReplicas(6)
	d.KillIssuers(6)
	for member := range 5 {
		d.RequireCommand(member, "member", "remove", "org7")
	}
	for _, member := range members {
		d.RequireCommand(member, "member", "list") // Updates the company's trust file.
	}
	d.WipeReplicas(members...)
	d.KillIssuers(members...)

	// org7 never learned of its removal, so its plan lists it as a voter.
	d.RequireCommand(6, "restore", "plan", "--discard-later-writes",
		"--dir", d.Companies[6].Directory, "--source", source, "--output", d.getPath("plan.bin"))
	d.requireRefusal("the plan has member list version 0", 0, d.buildApproveCommand(0, source)...)
	d.RequireCommand(0, "restore", "plan", "--dir", d.Companies[0].Directory, "--source", source, "--output", d.getPath("plan.bin"))
	for member := range 5 {
		d.RequireCommand(member, d.buildApproveCommand(member, source)...)
	}
	for _, member := range members {
		d.RequireCommand(member, d.buildApplyCommand(member, source, 0, 1, 2, 3, 4)...)
	}
	d.resumeCompanies(members...)
	require.Equal(t, "first value", d.RequireCommand(0, "kv", "get", "org1/default/in-checkpoint"))
	d.distributeTrust(d.Companies[6].ClientConfigPath)
	require.Equal(t, 5, d.RunCommand(6, "kv", "put", "org7/default/key", "value").ExitStatus)
}
