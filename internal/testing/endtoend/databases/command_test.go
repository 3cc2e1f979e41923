package databases

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// providerScript keeps each user's fencing token and key in the directory $1, and fails while $1/outage exists.
const providerScript = `set -eu; cd "$1"; request=$(cat)
get_field() { printf %s "$request" | jq -r ".$1"; }
user=$(get_field username) token=$(get_field fencing_token)
if [ -e outage ]; then
	echo "$request" >&2; printf %s "$request" | jq '{error: "outage for \(.password) at \(.connection)"}'; exit 1
elif [ "$(get_field action)" = test ]; then
	[ "$(get_field password)" = "$(cat "$user.key")" ]
else
	[ "$(get_field connection)" = provider-secret ]
	[ "$token" -gt "$(cat "$user.token" || echo 0)" ]
	echo "$token" >"$user.token"; echo "generated-$token" >"$user.key"
	jq -R '{password: .}' "$user.key"
fi`

func TestCommandEngine(t *testing.T) {
	f := startFixture(t)
	endtoend.PutValue(t, f.session, "org1/admin/provider", []byte("provider-secret"))
	runSubtests(t, map[string]func(*testing.T){
		"FencingToken": f.testFencingToken, "Outage": f.testOutage, "Schedule": f.testSchedule,
		"FailedLogin": f.testFailedLogin, "WrongConfiguration": f.testWrongStoreConfiguration, "OrdinaryWorkload": f.testOrdinaryWorkload,
		"NewStatePrefix": f.testNewStatePrefix, "OtherFieldsAreKept": f.testOtherFieldsAreKept,
		"UnknownValueIsRefused": f.testUnknownValueIsRefused, "PublishedValueNeverExpires": f.testPublishedValueNeverExpires,
		"GrantKeepsPeriod":          f.testGrantKeepsPeriod,
		"RolledBackPendingPassword": f.testRolledBackPendingPassword, "OutageEndsNoPassword": f.testOutageEndsNoPassword,
		"DeleteKeepsEditedFields": f.testDeleteKeepsEditedFields, "DestroyedValueIsRotated": f.testDestroyedValueIsRotated,
		"DeletedRecordIsRecovered":         f.testDeletedRecordIsRecovered,
		"ChangedRecordKeepsRevocation":     f.testChangedRecordKeepsRevocation,
		"DiscardedRecordRepeatsNoRotation": f.testDiscardedRecordRepeatsNoRotation,
		"RolledBackRecordIsRotated":        f.testRolledBackRecordIsRotated,
		"EarlierReleasesLockAfterDelete":   f.testEarlierReleasesLockAfterDelete,
		"RollbackToFirstLock":              f.testRollbackToEarlierReleasesFirstLock,
		"EarlierReleasesRecord":            f.testDeleteWithEarlierReleasesRecord,
		"DeletedValueStaysUnreadable":      f.testDeletedValueStaysUnreadable,
		"RevocationIsSavedDuringLock":      f.testRevocationIsSavedDuringLock,
		"FailedTestIsReported":             func(t *testing.T) { f.testProgramLosesPassword(t, "exit 1", "failing", 1) },
		"RefusedPasswordIsReplaced": func(t *testing.T) {
			f.testProgramLosesPassword(t, `echo '{"is_refused": true}'; exit 1`, "current", 2)
		},
	})
}

func buildCommandRotation(name, script, directory string) config.Rotation {
	return config.Rotation{
		Key: "org1/default/" + name, Engine: config.EngineCommand, ConnectionKey: "org1/admin/provider",
		Usernames: []string{"a", "b"}, Period: config.Duration{Duration: time.Hour}, Command: []string{"sh", "-c", script, "provider", directory},
	}
}

func (f *fixture) testFencingToken(t *testing.T) {
	directory := t.TempDir()
	rotation := buildCommandRotation("token", providerScript, directory)
	stopped := f.runUntilStep(t, rotation, credrotation.StepConfirm)
	published := f.rotateOnce(t, rotation)
	require.ErrorContains(t, finishAttempt(t, stopped), "action set: exit status 1")
	require.Equal(t, published.Password+"\n", readFile(t, filepath.Join(directory, "a.key")))
}

// testNewStatePrefix relies on providerScript, which refuses a fencing token that has not increased.
func (f *fixture) testNewStatePrefix(t *testing.T) {
	configPath := f.writeConfig(t, "", buildCommandRotation("moved", providerScript, t.TempDir()))
	f.requireRotation(t, configPath, "--all", "--revoke-previous")
	settings, err := config.LoadRotator(configPath)
	require.NoError(t, err)
	settings.StatePrefix = "org1/admin/moved-state/"
	require.NoError(t, config.Save(configPath, settings))
	f.requireRotation(t, configPath, "--all", "--revoke-previous")
}

func (f *fixture) testFailedLogin(t *testing.T) {
	for name, test := range map[string]struct{ script, expectedError string }{
		"refused":   {`[ "$(jq -r .action)" = set ]`, "step login: sh, action test: exit status 1"},
		"text":      {`echo generated-secret`, "neither empty nor a JSON object"},
		"unbounded": {`yes`, "step apply"},
	} {
		rotation := buildCommandRotation(name, test.script, "")
		result := f.runRotator("rotate", f.writeConfig(t, "", rotation), "--all")
		require.Equal(t, 1, result.ExitStatus)
		require.Contains(t, result.Stderr, test.expectedError)
		require.NotContains(t, result.Stderr, "-secret")
		_, err := f.session.Get(endtoend.NewContext(t), rotation.Key)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
}

func (f *fixture) testSchedule(t *testing.T) {
	rotation := buildCommandRotation("schedule", "", "")
	rotation.Period.Duration = time.Second
	configPath := f.writeConfig(t, "", rotation)
	startProcess(t, "heptad", "rotator", "--config", configPath)
	startProcess(t, "heptad", "rotator", "--config", configPath)
	var metadata client.KeyMetadata
	endtoend.WaitUntil(t, func() (err error) {
		if metadata, err = f.session.GetMetadata(endtoend.NewContext(t), rotation.Key); len(metadata.Versions) < 4 {
			return fmt.Errorf("%d versions: %v", len(metadata.Versions), err)
		}
		return nil
	})
	for index, version := range metadata.Versions[1:] {
		require.GreaterOrEqual(t, version.CreatedAt.Sub(metadata.Versions[index].CreatedAt), rotation.Period.Duration)
	}
	require.Equal(t, map[string]string{"rotation_period": "1s"}, metadata.CustomMetadata)
}

func (f *fixture) testOutage(t *testing.T) {
	directory, metricsAddress := t.TempDir(), porttest.ReserveAddress(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "outage"), nil, 0o600))
	configPath := f.writeConfig(t, metricsAddress, buildCommandRotation("outage", providerScript, directory))
	process := startProcess(t, "heptad", "rotator", "--config", configPath)
	readStatus := func() rotator.Status {
		var statuses []rotator.Status
		require.NoError(t, json.Unmarshal([]byte(f.runRotator("status", configPath, "--json").Stdout), &statuses))
		return statuses[0]
	}
	waitForPage(t, metricsAddress+"/metrics", `heptad_rotator_failures_total{engine="command",step="apply"} [1-9]`)
	waitForPage(t, metricsAddress+"/metrics", `_step_duration_seconds_count{engine="command",step="apply"} [1-9]`)
	waitForPage(t, metricsAddress+"/metrics", `heptad_rotator_overdue_seconds{engine="command"} [1-9]`)
	alertMetrics := regexp.MustCompile(`heptad_rotator_\w+`).FindAllString(readFile(t, "../../../../deploy/alerts.yml"), -1)
	require.NotEmpty(t, alertMetrics)
	for _, name := range alertMetrics {
		waitForPage(t, metricsAddress+"/metrics", "\n"+name+"[ {]")
	}
	require.Equal(t, "sh, action set: outage for (redacted) at (redacted)", readStatus().LastError)
	require.Regexp(t, `org1/default/outage +failing +- +never +now +sh, action set`, f.runRotator("status", configPath).Stdout)

	require.NoError(t, os.Remove(filepath.Join(directory, "outage")))
	waitForPage(t, metricsAddress+"/metrics", `heptad_rotator_rotations_total{engine="command"} 1\n`)
	waitForPage(t, metricsAddress+"/metrics", `heptad_rotator_overdue_seconds{engine="command"} 0\n`)
	waitForPage(t, metricsAddress+"/readyz", `^ok`)
	status := readStatus()
	expected := rotator.Status{Key: "org1/default/outage", Engine: "command", State: "current", Username: "a", Generation: 1}
	expected.RotatedAt, expected.DueAt = status.RotatedAt, status.RotatedAt.Add(time.Hour)
	require.Equal(t, expected, status)
	require.NotRegexp(t, generatedPasswordSuffix+"|provider-secret|generated-", readFile(t, process.LogPath))
}

func (f *fixture) testWrongStoreConfiguration(t *testing.T) {
	for expectedError, change := range map[string]func(*config.Rotation){
		"rotation[0].command: exec:":                                             func(r *config.Rotation) { r.Command = []string{"./missing"} },
		"rotation[0].connection_key: org1/admin/provider-missing: not found":     func(r *config.Rotation) { r.ConnectionKey += "-missing" },
		"rotation[0].key: the rotator needs read-write access to org2/default/a": func(r *config.Rotation) { r.Key = "org2/default/a" },
		"rotation[0].key: the rotator needs read-write access to org1/missing/a": func(r *config.Rotation) { r.Key = "org1/missing/a" },
		"rotation[0].connection_key: the value of org1/admin/provider: expected a URL like redis://": func(r *config.Rotation) {
			r.Engine, r.Command = config.EngineRedis, nil
		},
	} {
		rotation := buildCommandRotation("wrong", "", "")
		change(&rotation)
		f.requireConfigError(t, rotation, expectedError)
	}
	configPath := f.writeConfig(t, "", buildCommandRotation("wrong", "", ""))
	for _, arguments := range [][]string{nil, {"org1/default/unknown"}, {"--all", "org1/default/wrong"}} {
		require.Equal(t, 2, f.runRotator("rotate", configPath, arguments...).ExitStatus, "%v", arguments)
	}
}

// testOrdinaryWorkload gives the rotator only the grants that it needs, and reads as another company.
func (f *fixture) testOrdinaryWorkload(t *testing.T) {
	ctx, directory := endtoend.NewContext(t), t.TempDir()
	settings, err := config.LoadClient(f.Companies[0].ClientConfigPath)
	require.NoError(t, err)
	token, err := f.session.CreateEnrollmentToken(ctx, "rotator", time.Hour)
	require.NoError(t, err)
	credential, err := client.Enroll(ctx, f.session.GetClient().GetTrust(), settings.IssuerAddress[0], token)
	require.NoError(t, err)
	settings.CredentialFile = filepath.Join(directory, "credential.pem")
	configPath, rotation := filepath.Join(directory, "rotator.toml"), buildCommandRotation("shared/api", "", "")
	require.NoError(t, credential.Save(settings.CredentialFile))
	require.NoError(t, config.Save(filepath.Join(directory, "client.toml"), settings))
	require.NoError(t, config.Save(configPath, config.Rotator{ClientConfig: "client.toml", Rotations: []config.Rotation{rotation}}))
	grantAccess := func(scope, grantee string, permission client.Permission) {
		_, err := f.session.Grant(endtoend.NewContext(t), scope, client.Grant{Grantee: grantee, Permission: permission})
		require.NoError(t, err)
	}
	const rotatorID = "spiffe://org1.example/rotator"
	consumer := f.OpenSession(1)
	grantAccess(rotation.Key, consumer.GetID(), client.PermissionRead)
	grantAccess("org1/default/shared/", rotatorID, client.PermissionReadWrite)
	grantAccess(rotation.ConnectionKey, rotatorID, client.PermissionRead)
	requireStartError(t, configPath, "state_prefix: the rotator needs read-write access to org1/admin/rotator-state/")
	grantAccess("org1/admin/rotator-state/org1/default/shared/", rotatorID, client.PermissionReadWrite)

	keyGrantsPath := filepath.Join(directory, "key-grants.toml")
	writable, readOnly := buildCommandRotation("single/a", "", ""), buildCommandRotation("single/b", "", "")
	readOnly.Usernames = []string{"c", "d"}
	require.NoError(t, config.Save(keyGrantsPath, config.Rotator{
		ClientConfig: "client.toml", StatePrefix: "org1/admin/rotator-state/org1/default/shared/",
		Rotations: []config.Rotation{writable, readOnly},
	}))
	grantAccess("org1/default/single/a", rotatorID, client.PermissionReadWrite)
	grantAccess("org1/default/single/b", rotatorID, client.PermissionRead)
	requireStartError(t, keyGrantsPath, "rotation[1].key: the rotator needs read-write access to org1/default/single/b")

	startProcess(t, "heptad", "rotator", "--config", configPath)
	endtoend.WaitUntil(t, func() error { _, err := consumer.Get(endtoend.NewContext(t), rotation.Key); return err })
}

func (f *fixture) requireConfigError(t *testing.T, rotation config.Rotation, expectedError string) {
	t.Helper()
	requireStartError(t, f.writeConfig(t, "", rotation), expectedError)
}

func requireStartError(t *testing.T, configPath, expectedError string) {
	t.Helper()
	command := exec.CommandContext(endtoend.NewContext(t), "heptad", "rotator", "--config", configPath)
	output, _ := command.CombinedOutput() // The exit status is checked below.
	require.Contains(t, string(output), expectedError)
	require.NotContains(t, string(output), "-secret")
	require.Equal(t, 2, command.ProcessState.ExitCode())
}

// fetchPage returns the body at HOST:PORT/PATH, and an error unless its status is 200.
func fetchPage(ctx context.Context, location, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+location, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Vault-Token", token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: status %d: %s", location, response.StatusCode, body)
	}
	return body, err
}

func waitForPage(t *testing.T, location, pattern string) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		body, err := fetchPage(t.Context(), location, "")
		if err == nil && !regexp.MustCompile(pattern).Match(body) {
			return fmt.Errorf("%s does not match %s", location, pattern)
		}
		return err
	})
}
