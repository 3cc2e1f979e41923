package databases

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// generatedPasswordSuffix ends every password that a rotator generates.
const generatedPasswordSuffix = "-aZ9"

// stepTimeout is the rotation's timeout in runUntilStep.
const stepTimeout = 2 * time.Second

// runSubtests runs tests concurrently whatever -parallel is, since they mostly wait for timeouts.
func runSubtests(t *testing.T, tests map[string]func(*testing.T)) {
	var group sync.WaitGroup
	for name, test := range tests {
		group.Go(func() { t.Run(name, test) })
	}
	group.Wait()
}

type engineFixture struct {
	*fixture
	server *server
}

func TestEngines(t *testing.T) {
	names, tests := listServerNames(t), map[string]func(*testing.T){}
	f := startFixture(t)
	for _, name := range names {
		tests[name] = func(t *testing.T) { engineFixture{f, startServer(t, name, true)}.testEngine(t) }
	}
	runSubtests(t, tests)
}

func (f engineFixture) testEngine(t *testing.T) {
	f.saveConnection(t, f.server, f.server.address)
	tests := map[string]func(*testing.T){
		"NamesStayData": f.testNamesStayData, "RevokePrevious": f.testRevokePrevious, "WrongConfiguration": f.testWrongConfiguration,
		"TwoAdministrators": f.testTwoAdministrators, "RefusedPasswordIsReplaced": f.testRefusedPasswordIsReplaced,
		"AdministratorRotatesFirst": f.testAdministratorRotatesFirst, "RollbackEndsNoPassword": f.testRollbackEndsNoPassword,
		"RestoredRecordRevivesNoPassword": f.testRestoredRecordRevivesNoPassword,
		"DeletedURLKeepsPendingPassword":  f.testDeletedURLKeepsPendingPassword,
		"AdministratorIsNotPublished":     f.testAdministratorIsNotPublished,
		"RolledBackAdministrators":        f.testRolledBackAdministrators,
		"RolledBackNamespace":             f.testRolledBackNamespace,
		"SharedUserIsRefused":             f.testSharedUserIsRefused,
		"RefusedAdministratorIsReported":  f.testRefusedAdministratorIsReported,
		"WrongDatabaseKeepsURL":           f.testWrongDatabaseKeepsURL,
	}
	for step := credrotation.StepLock; step <= credrotation.StepPublish; step++ {
		tests["StopAfter/"+step.String()] = func(t *testing.T) { f.testStopAfterStep(t, step) }
		tests["StopAdministratorAfter/"+step.String()] = func(t *testing.T) { f.testStopAdministratorAfterStep(t, step) }
	}
	runSubtests(t, tests)
	t.Run("ServerCrash", f.testServerCrash)
	logs := f.server.readLogs(t)
	require.True(t, f.server.engine == config.EngineRedis || strings.Contains(logs, "ALTER "), "the server logs no statement")
	require.False(t, strings.Contains(logs, generatedPasswordSuffix), "the server's log has a password")
}

// runUntilStep starts an attempt of a new rotator, and returns it after lastStep. The database ends its fence
// after 2 s, so an attempt that a busy machine delays that long is repeated.
func (f *fixture) runUntilStep(t *testing.T, rotation config.Rotation, lastStep credrotation.Step) (attempt *rotator.Attempt) {
	rotation.Timeout = &config.Duration{Duration: stepTimeout}
	if rotation.Engine == config.EngineCommand && lastStep == credrotation.StepPublish {
		// It has no fence, and the repetition of an attempt that has published would rotate twice.
		rotation.Timeout.Duration = endtoend.OperationTimeout
	}
	credential := f.openCredential(t, rotation)
	endtoend.WaitUntil(t, func() (err error) {
		attempt, err = credential.StartAttempt(t.Context())
		if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError { // Its test login also has only 2 s.
			return err
		}
		require.NoError(t, err)
		for attempt.Step <= lastStep {
			attempt.RunStep(endtoend.NewContext(t))
		}
		return attempt.Err
	})
	return attempt
}

func finishAttempt(t *testing.T, attempt *rotator.Attempt) error {
	for attempt.Step != credrotation.StepDone {
		attempt.RunStep(endtoend.NewContext(t))
	}
	return attempt.Err
}

// rotateOnce completes a rotation without regard to the lock, like a rotator whose clock is far ahead.
func (f *fixture) rotateOnce(t *testing.T, rotation config.Rotation) credrotation.Value {
	f.runUntilStep(t, rotation, credrotation.StepPublish)
	return f.readPublished(t, rotation.Key)
}

// testStopAfterStep resumes a rotator when its user has been published again, with another password.
func (f engineFixture) testStopAfterStep(t *testing.T, step credrotation.Step) {
	rotation := f.server.createRotation(t, "stop_"+step.String())
	published := []credrotation.Value{f.rotateOnce(t, rotation)}
	stopped := f.runUntilStep(t, rotation, step)
	if step == credrotation.StepPublish {
		published = append(published, f.readPublished(t, rotation.Key))
	}
	requireValidPasswords := func() {
		require.Equal(t, published[len(published)-1], f.readPublished(t, rotation.Key))
		for index, value := range published {
			require.Equal(t, rotation.Usernames[index%2], value.Username)
			err := f.server.logIn(t.Context(), value)
			require.Equal(t, index >= len(published)-2, err == nil, "password %d of %d: %v", index+1, len(published), err)
		}
	}
	for requireValidPasswords(); len(published) < 4; requireValidPasswords() {
		published = append(published, f.rotateOnce(t, rotation))
	}
	// A successor must not set that password again, because a restored record may hold a revoked one.
	require.Equal(t, step == credrotation.StepPublish, stopped.LockedRecord.PendingPassword == published[1].Password)
	require.Equal(t, step == credrotation.StepPublish, finishAttempt(t, stopped) == nil)
	requireValidPasswords()
}

func (f engineFixture) createAdministratorRotation(t *testing.T, name string) config.Rotation {
	user := credrotation.Value{Username: name, Password: "initial"}
	f.server.createAdministrator(t, user)
	rotation := f.server.buildRotation(name)
	rotation.ConnectionKey += "-" + name
	rotation.Key, rotation.Usernames = rotation.ConnectionKey, nil
	endtoend.PutValue(t, f.session, rotation.Key, []byte(f.server.buildURL(f.server.address, user)))
	return rotation
}

func (f engineFixture) testStopAdministratorAfterStep(t *testing.T, step credrotation.Step) {
	rotation := f.createAdministratorRotation(t, "admin_"+step.String())
	initial := f.readPublished(t, rotation.Key)
	stopped := f.runUntilStep(t, rotation, step)
	previous, current := f.rotateOnce(t, rotation), f.rotateOnce(t, rotation)
	require.Equal(t, step == credrotation.StepPublish, finishAttempt(t, stopped) == nil)
	require.Equal(t, initial.Username, current.Username)
	require.NoError(t, f.server.logIn(t.Context(), current))
	require.Error(t, f.server.logIn(t.Context(), previous))
	require.Error(t, f.server.logIn(t.Context(), initial))
}

func (f engineFixture) testTwoAdministrators(t *testing.T) {
	rotation := f.createAdministratorRotation(t, "pair_a")
	f.server.createAdministrator(t, credrotation.Value{Username: "pair_b", Password: "unused"})
	rotation.Usernames = []string{"pair_a", "pair_b"}
	dependent := f.server.createRotation(t, "dependent")
	dependent.ConnectionKey = rotation.Key
	credential := f.openCredential(t, dependent)
	for _, expectedUsername := range []string{"pair_b", "pair_a", "pair_b"} {
		require.Equal(t, expectedUsername, f.rotateOnce(t, rotation).Username)
		rotator.RotateNow(t.Context(), []*rotator.Credential{credential}, false, func(result rotator.Result) { require.NoError(t, result.Err) })
		require.NoError(t, f.server.logIn(t.Context(), f.readPublished(t, dependent.Key)))
	}
}

func (f engineFixture) testAdministratorRotatesFirst(t *testing.T) {
	rotation, dependent := f.createAdministratorRotation(t, "first"), f.server.createRotation(t, "second")
	dependent.ConnectionKey = rotation.Key
	f.requireRotation(t, f.writeConfig(t, "", dependent, rotation), "--all")
	connection, err := f.session.Get(endtoend.NewContext(t), rotation.Key)
	require.NoError(t, err)
	lock, err := f.session.GetMetadata(endtoend.NewContext(t), "org1/admin/rotator-state/"+dependent.Key)
	require.NoError(t, err)
	require.False(t, lock.Versions[0].CreatedAt.Before(connection.CreatedAt), "the lock precedes the new URL")
}

func (f engineFixture) testNamesStayData(t *testing.T) {
	rotation := f.server.buildRotation("names")
	rotation.Usernames = []string{"a'b\"c`;--\\", "É?$1@%s/*"}
	f.server.createUsers(t, rotation.Usernames...)
	for _, expectedUsername := range rotation.Usernames {
		value := f.rotateOnce(t, rotation)
		require.Equal(t, expectedUsername, value.Username)
		require.NoError(t, f.server.logIn(t.Context(), value))
	}
}

func (f engineFixture) testRevokePrevious(t *testing.T) {
	rotation, other := f.server.createRotation(t, "revoke"), f.server.createRotation(t, "unselected")
	configPath := f.writeConfig(t, "", rotation, other)
	f.requireRotation(t, configPath, "--all")
	previous, unselected := f.readPublished(t, rotation.Key), f.readPublished(t, other.Key)
	f.requireRotation(t, configPath, rotation.Key)
	current := f.readPublished(t, rotation.Key)
	require.NoError(t, f.server.logIn(t.Context(), previous))
	require.NoError(t, f.server.logIn(t.Context(), current))

	f.requireRotation(t, configPath, rotation.Key, "--revoke-previous")
	require.Error(t, f.server.logIn(t.Context(), previous))
	require.Error(t, f.server.logIn(t.Context(), current))
	require.NoError(t, f.server.logIn(t.Context(), f.readPublished(t, rotation.Key)))
	require.Equal(t, unselected, f.readPublished(t, other.Key))
}

func (f engineFixture) testWrongConfiguration(t *testing.T) {
	rotation := f.server.buildRotation("missing")
	f.requireConfigError(t, rotation, `rotation[0].usernames: "missing_a": the user does not exist`)
	rotation.Usernames[0] = administrator.Username
	f.requireConfigError(t, rotation, `rotation[0].usernames: "rotator" is the administrator`)

	rotation = f.server.createRotation(t, "refused")
	rotation.ConnectionKey += "-refused"
	wrongUser := credrotation.Value{Username: administrator.Username, Password: "wrong-secret"}
	endtoend.PutValue(t, f.session, rotation.ConnectionKey, []byte(f.server.buildURL(f.server.address, wrongUser)))
	f.requireConfigError(t, rotation, "rotation[0].connection_key: login refused")
	rotation.Key = rotation.ConnectionKey
	f.requireConfigError(t, rotation, "rotation[0].connection_key: login refused")
	if f.server.engine == config.EnginePostgreSQL {
		connection := strings.Replace(f.server.buildURL(f.server.address, administrator), "/postgres?", "/missing?", 1)
		endtoend.PutValue(t, f.session, rotation.ConnectionKey, []byte(connection))
		f.requireConfigError(t, rotation, `database "missing" does not exist`)
	}
}

// testRefusedPasswordIsReplaced changes the published password in the database only, as a restore would.
func (f engineFixture) testRefusedPasswordIsReplaced(t *testing.T) {
	rotation := f.server.createRotation(t, "restored")
	refused, overwriting := f.rotateOnce(t, rotation), rotation
	overwriting.Key += "-copy"
	f.rotateOnce(t, overwriting)
	require.Error(t, f.server.logIn(t.Context(), refused))
	startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
	endtoend.WaitUntil(t, func() error {
		if f.readPublished(t, rotation.Key) == refused {
			return fmt.Errorf("%s is unchanged", rotation.Key)
		}
		return nil
	})
	require.NoError(t, f.server.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}

func (f engineFixture) testServerCrash(t *testing.T) {
	rotation := f.server.createRotation(t, "crash")
	previous, current := f.rotateOnce(t, rotation), f.rotateOnce(t, rotation)
	stopped := f.runUntilStep(t, rotation, credrotation.StepConfirm)
	f.server.crashProcess(t)
	require.NoError(t, f.server.process.Start())
	endtoend.WaitUntil(t, func() error { return f.server.logIn(t.Context(), superuser) })
	require.Error(t, finishAttempt(t, stopped), "a fence must not reconnect")
	require.NoError(t, f.server.logIn(t.Context(), previous))
	require.NoError(t, f.server.logIn(t.Context(), current))
}
