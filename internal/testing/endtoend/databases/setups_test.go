package databases

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// TestServerSetups covers settings that apply to a whole server, so each subtest starts its own.
func TestServerSetups(t *testing.T) {
	names, tests := listServerNames(t), map[string]func(*testing.T){}
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T){
		"postgresql/PgBouncer": f.testPgBouncer, "postgresql/AdminOption": f.testAdminOption,
		"postgresql/LaggingStandby": f.testLaggingStandby, "postgresql/DisabledUser": f.testDisabledUser,
		"postgresql/WaitsForStandby": f.testPublicationWaitsForStandby, "postgresql/MultipleHosts": f.testMultipleHosts,
		"postgresql/HungHost": f.testHungHost, "postgresql/InterruptedWait": f.testInterruptedWaitForStandby,
		"postgresql/UnavailablePrimary":        f.testUnavailablePrimary,
		"postgresql/MissingSynchronousStandby": f.testMissingSynchronousStandby,
		"mariadb/Lockout":                      f.testLockout, "mysql/PasswordPolicies": f.testMySQLPasswordPolicies,
		"redis/NoACLFile": f.testRedisWithoutACLFile, "redis/ReadOnly": f.testReadOnlyRedis,
		"mariadb/RepairedAdministrator": f.testRepairedMariaDBAdministratorIsCurrent,
		"redis/RepairedAdministrator":   f.testRepairedAdministratorIsCurrent,
		"redis/DestroyedRecord":         f.testDestroyedRecordRepeatsNoRotation,
		"redis/FullQuota":               f.testFullQuota, "redis/Queue": f.testQueuedAttemptTakesNoLock,

		"postgresql/MovedAddress": f.testMovedAddress, "postgresql/Archiver": f.testArchiverDelaysNoPublication,
		"mysql/StaleLoginCache": f.testStaleLoginCache, "mysql/Subnet": f.testSubnetAccountIsRepaired,
		"mysql/OtherHost": f.newOtherRefusalTest("mysql", "covers this rotator's host",
			"RENAME USER app_b@'127.%' TO app_b@'10.0.0.0/8'"),
		"mysql/Locked": f.newOtherRefusalTest("mysql", "locked", "ALTER USER app_b@'127.%' ACCOUNT LOCK"),
		"mariadb/Anonymous": f.newOtherRefusalTest("mariadb", "anonymous account",
			"RENAME USER rotator TO rotator@'127.0.0.1'", "CREATE USER ''@'127.0.0.1'", "FLUSH PRIVILEGES"),
		"postgresql/Expired": f.newOtherRefusalTest("postgresql", "VALID UNTIL", "ALTER ROLE app_b VALID UNTIL '2020-01-01'"),
		"redis/Disabled":     f.newOtherRefusalTest("redis", "is disabled", "ACL\tSETUSER\tapp_b\toff"),
	} {
		if serverName, _, _ := strings.Cut(name, "/"); slices.Contains(names, serverName) {
			tests[name] = test
		}
	}
	runSubtests(t, tests)
}

func (f *fixture) testRepairedAdministratorIsCurrent(t *testing.T) {
	require.Equal(t, "current", f.repairAdministrator(t, "redis").State)
}

func (f *fixture) testRepairedMariaDBAdministratorIsCurrent(t *testing.T) {
	status := f.repairAdministrator(t, "mariadb")
	require.Contains(t, status.LastError, "it is not tested again")
	knownbugtest.ExpectFailure(t, `expected: "current" actual : "failing"`, func(t require.TestingT) {
		require.Equal(t, "current", status.State)
	})
}

// repairAdministrator sets a refused password again, and returns the status after the time of another login test.
func (f *fixture) repairAdministrator(t *testing.T, serverName string) rotator.Status {
	database := f.attachServer(t, startServer(t, serverName, false), "repaired-"+serverName)
	rotation, published := database.startRefusedAdministrator(t)
	if serverName == "redis" {
		database.server.createAdministrator(t, published)
	} else {
		database.server.runStatements(t,
			fmt.Sprintf("ALTER USER '%s' IDENTIFIED BY '%s'", published.Username, published.Password))
	}
	require.NoError(t, database.server.logIn(t.Context(), published))
	time.Sleep(12 * time.Second) // The rotator tests one login every 10 s.
	return f.readStatus(t, rotation)
}

// attachServer saves the URL of s under keys with name, which no other server may have.
func (f *fixture) attachServer(t *testing.T, s *server, name string) engineFixture {
	s.name = name
	f.saveConnection(t, s, s.address)
	return engineFixture{f, s}
}

func (s *server) runStatements(t *testing.T, statements ...string) {
	t.Helper()
	require.NoError(t, s.logIn(t.Context(), superuser, statements...))
}

func (s *server) restartProcess(t *testing.T, command ...string) {
	t.Helper()
	s.crashProcess(t)
	s.process.Command = command
	require.NoError(t, s.process.Start())
	endtoend.WaitUntil(t, func() error { return s.logIn(t.Context(), superuser) })
}

func (f *fixture) testPgBouncer(t *testing.T) {
	if *pgBouncerPath == "" {
		t.Skip("needs -pgbouncer")
	}
	s := startServer(t, "postgresql", false)
	pooler := &server{engine: s.engine, address: porttest.ReserveAddress(t)}
	_, serverPort, _ := net.SplitHostPort(s.address)
	host, port, _ := net.SplitHostPort(pooler.address)
	usersPath := s.writeFile(t, "users.txt", fmt.Sprintf("%q %q\n", superuser.Username, superuser.Password))
	configPath := s.writeFile(t, "pgbouncer.ini", fmt.Sprintf(`[databases]
* = host=%s port=%s
[pgbouncer]
listen_addr = %[1]s
listen_port = %[3]s
unix_socket_dir =
auth_type = scram-sha-256
auth_file = %s
auth_user = %s
`, host, serverPort, port, usersPath, superuser.Username))
	startProcess(t, append(buildUnprivilegedPrefix(), *pgBouncerPath, configPath)...)
	endtoend.WaitUntil(t, func() error { return pooler.logIn(t.Context(), superuser) })
	f.attachServer(t, pooler, "pgbouncer").testStopAdministratorAfterStep(t, credrotation.StepApply)
}

// testDisabledUser causes SQLSTATE 28000, as pg_hba.conf does for the plaintext retry of a broken TLS connection.
func (f *fixture) testDisabledUser(t *testing.T) {
	s := f.attachServer(t, startServer(t, "postgresql", false), "disabled").server
	rotation := s.createRotation(t, "app")
	previous, current := f.rotateOnce(t, rotation), f.rotateOnce(t, rotation)
	s.runStatements(t, "ALTER ROLE "+current.Username+" NOLOGIN")
	startProcess(t, "heptad", "rotator", "--config", f.writeConfig(t, "", rotation))
	f.waitForStatus(t, rotation, "failing", 2)
	require.NoError(t, s.logIn(t.Context(), previous))
}

func (f *fixture) testAdminOption(t *testing.T) {
	if *currentPostgreSQLDirectory == "" {
		t.Skip("needs -current-postgresql")
	}
	e := f.attachServer(t, startServer(t, currentPostgreSQLName, false), "admin-option")
	rotation := e.createAdministratorRotation(t, "pair_a")
	e.server.createAdministrator(t, credrotation.Value{Username: "pair_b", Password: "unused"})
	e.server.runStatements(t, "GRANT pair_b TO pair_a WITH ADMIN OPTION")
	require.NoError(t, e.server.logIn(t.Context(), f.rotateOnce(t, rotation)))
	rotation.Usernames = []string{"pair_a", "pair_b"}
	f.requireRefusal(t, rotation, 1, `rotation[0].usernames: "pair_b" lacks ADMIN OPTION on "pair_a"`)
	f.requireConfigError(t, rotation, `rotation[0].usernames: "pair_b" lacks ADMIN OPTION on "pair_a"`)
	e.server.runStatements(t, "ALTER ROLE pair_a SUPERUSER", "ALTER ROLE pair_b SUPERUSER")
	for _, expectedUsername := range []string{"pair_b", "pair_a"} {
		require.Equal(t, expectedUsername, f.rotateOnce(t, rotation).Username)
	}
}

// startStandby returns a PostgreSQL standby of s that replays each commit after applyDelay, once it is connected.
func (s *server) startStandby(t *testing.T, applyDelay string) *server {
	standby := &server{engine: s.engine, address: porttest.ReserveAddress(t)}
	host, port, _ := net.SplitHostPort(standby.address)
	dataDirectory := filepath.Join(s.directory, "standby")
	runProgram(t, append(buildUnprivilegedPrefix(), "pg_basebackup", "--dbname", s.buildURL(s.address, superuser),
		"--pgdata", dataDirectory, "--write-recovery-conf", "--checkpoint=fast", "--no-sync")...)
	standby.process = startProcess(t, append(buildUnprivilegedPrefix(), "postgres", "-D", dataDirectory,
		"-h", host, "-p", port, "-k", "", "-N", "200", "-F", "-c", "recovery_min_apply_delay="+applyDelay)...)
	t.Cleanup(func() { standby.crashProcess(t) })
	endtoend.WaitUntil(t, func() error { return standby.logIn(t.Context(), superuser) })
	endtoend.WaitUntil(t, func() error {
		return s.logIn(t.Context(), superuser, "SELECT 1 / count(*) FROM pg_stat_replication WHERE state = 'streaming'")
	})
	return standby
}

func (f *fixture) testLaggingStandby(t *testing.T) {
	s := f.attachServer(t, startServer(t, "postgresql", false), "standby").server
	rotation := s.createRotation(t, "app")
	previous := f.rotateOnce(t, rotation)
	standby := s.startStandby(t, "1h")
	require.NoError(t, standby.logIn(t.Context(), previous))
	published := f.rotateOnce(t, rotation)
	err := standby.logIn(t.Context(), published)
	knownbugtest.ExpectFailure(t, `password authentication failed`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}

func (f *fixture) testPublicationWaitsForStandby(t *testing.T) {
	s := f.attachServer(t, startServer(t, "postgresql", false), "waiting").server
	rotation := s.createRotation(t, "app")
	standby := s.startStandby(t, "1s")
	attempt := f.runUntilStep(t, rotation, credrotation.StepApply)
	startTime := time.Now()
	attempt.RunStep(endtoend.NewContext(t))
	require.GreaterOrEqual(t, time.Since(startTime), stepTimeout/3, "the standby's position is not visible")

	s.runStatements(t, "GRANT pg_read_all_stats TO "+administrator.Username)
	rotation.Timeout = &config.Duration{Duration: time.Hour}
	attempt, err := f.openCredential(t, rotation).StartAttempt(t.Context())
	require.NoError(t, err)
	require.NoError(t, finishAttempt(t, attempt))
	require.NoError(t, standby.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}

// testMultipleHosts lists a standby first, which refuses each new password.
func (f *fixture) testMultipleHosts(t *testing.T) {
	e := f.attachServer(t, startServer(t, "postgresql", false), "hosts")
	s := e.server
	rotation, dependent := e.createAdministratorRotation(t, "owner"), s.createRotation(t, "app")
	dependent.ConnectionKey = rotation.Key
	addresses := s.startStandby(t, "1h").address + "," + s.address
	connection := s.buildURL(addresses, f.readPublished(t, rotation.Key)) + "&target_session_attrs=read-write"
	endtoend.PutValue(t, f.session, rotation.Key, []byte(connection))
	f.runUntilStep(t, rotation, credrotation.StepApply)
	require.NoError(t, s.logIn(t.Context(), f.rotateOnce(t, rotation)))
	current := f.rotateOnce(t, dependent)
	require.NoError(t, s.logIn(t.Context(), current))
	f.commitOperations(t, client.NewDelete(dependent.Key))
	require.Equal(t, current, f.rotateOnce(t, dependent))
	f.requireRotation(t, f.writeConfig(t, "", rotation), "--all") // Unlike rotateOnce, it repeats no failed attempt.
}

// testHungHost lists a host first that accepts connections and never answers.
func (f *fixture) testHungHost(t *testing.T) {
	e := f.attachServer(t, startServer(t, "postgresql", false), "hung")
	s, proxy := e.server, startProxy(t, e.server.address)
	proxy.isPaused.Store(true)
	rotation, dependent := e.createAdministratorRotation(t, "owner"), s.createRotation(t, "app")
	dependent.ConnectionKey = rotation.Key
	connection := s.buildURL(proxy.address+","+s.address, f.readPublished(t, rotation.Key))
	for range 2 { // The second time, the primary refuses the URL's password, and the record has the valid one.
		endtoend.PutValue(t, f.session, rotation.Key, []byte(connection))
		f.requireRotation(t, f.writeConfig(t, "", rotation, dependent), "--all")
		require.NoError(t, s.logIn(t.Context(), f.readPublished(t, rotation.Key)))
		require.NoError(t, s.logIn(t.Context(), f.readPublished(t, dependent.Key)))
	}
}

// testUnavailablePrimary starts a rotator while only a standby answers, which refuses the administrator's password.
func (f *fixture) testUnavailablePrimary(t *testing.T) {
	e := f.attachServer(t, startServer(t, "postgresql", false), "unavailable")
	s, owner, rotation := e.server, e.createAdministratorRotation(t, "owner"), e.server.createRotation(t, "app")
	rotation.ConnectionKey = owner.Key
	standby, previous := s.startStandby(t, "1h"), f.readPublished(t, owner.Key)
	current, addresses := f.rotateOnce(t, owner), s.address+","+standby.address
	settings, err := config.LoadRotator(f.writeConfig(t, "", rotation))
	require.NoError(t, err)
	serveRotator := func(ctx context.Context, logWriter io.Writer) error {
		return rotator.Serve(settings, slog.New(slog.NewTextHandler(logWriter, nil)),
			func(run func(context.Context, *client.Session) error) error { return run(ctx, f.session) })
	}
	// All hosts answer, so the primary's refusal ends the start, whether or not the standby accepts the password.
	for _, login := range []credrotation.Value{previous, {Username: current.Username, Password: "wrong"}} {
		endtoend.PutValue(t, f.session, owner.Key, []byte(s.buildURL(addresses, login)))
		require.ErrorIs(t, serveRotator(endtoend.NewContext(t), io.Discard), config.ErrInvalid)
	}

	endtoend.PutValue(t, f.session, owner.Key, []byte(s.buildURL(addresses, current)))
	s.crashProcess(t)
	countRefusals := func() int { return strings.Count(standby.readLogs(t), "password authentication failed") }
	initialRefusalCount := countRefusals()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "rotator.log"))
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { defer close(result); result <- serveRotator(t.Context(), logFile) }()
	t.Cleanup(func() { require.NoError(t, errors.Join(<-result, logFile.Close())) })
	endtoend.WaitUntil(t, func() error {
		if len(result) == 0 && strings.Count(readFile(t, logFile.Name()), "cannot rotate") < 2 {
			return errors.New("fewer than 2 attempts have failed")
		}
		return nil
	})
	require.Empty(t, result, "the rotator has exited")
	require.Equal(t, initialRefusalCount+1, countRefusals(), "the standby's refusal delays further logins there")
	s.restartProcess(t, s.process.Command...)
	restartTime := time.Now()
	endtoend.WaitUntil(t, func() error { _, err := f.session.Get(t.Context(), rotation.Key); return err })
	require.Less(t, time.Since(restartTime), 50*time.Second, "the standby's refusal delays no login at the primary")
	require.NoError(t, s.logIn(t.Context(), f.readPublished(t, rotation.Key)))
}

// testInterruptedWaitForStandby ends an attempt's access to the primary between apply and login.
func (f *fixture) testInterruptedWaitForStandby(t *testing.T) {
	e := f.attachServer(t, startServer(t, "postgresql", false), "interrupted")
	s, owner, rotation := e.server, e.createAdministratorRotation(t, "owner"), e.server.createRotation(t, "app")
	rotation.ConnectionKey, rotation.Timeout = owner.Key, &config.Duration{Duration: time.Hour}
	s.runStatements(t, "GRANT pg_read_all_stats TO owner")
	standby := s.startStandby(t, "2s")
	credential := f.openCredential(t, rotation)
	endSessions := func() {
		s.runStatements(t, "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'owner'")
	}
	for name, interrupt := range map[string]func(){
		"broken connection": endSessions,
		"ended password":    func() { f.rotateOnce(t, owner); endSessions() },
		"closed engine": func() {
			endtoend.PutValue(t, f.session, owner.Key, f.readSecret(t, owner.Key).Value)
			_, err := credential.StartAttempt(t.Context())
			require.NoError(t, err)
		},
	} {
		attempt, err := credential.StartAttempt(t.Context())
		require.NoError(t, err)
		for attempt.Step <= credrotation.StepApply {
			attempt.RunStep(endtoend.NewContext(t))
		}
		interrupt()
		require.NoError(t, finishAttempt(t, attempt), name)
		require.NoError(t, standby.logIn(t.Context(), f.readPublished(t, rotation.Key)), name)
	}
}

// testMissingSynchronousStandby cancels the wait of COMMIT, which makes the change visible.
func (f *fixture) testMissingSynchronousStandby(t *testing.T) {
	e := f.attachServer(t, startServer(t, "postgresql", false), "synchronous")
	s, rotation := e.server, e.createAdministratorRotation(t, "owner")
	s.restartProcess(t, append(s.process.Command, "-c", "synchronous_standby_names=missing")...)
	endtoend.WaitUntil(t, func() error {
		attempt := f.runUntilStep(t, rotation, credrotation.StepConfirm)
		var hasReturned atomic.Bool
		go func() {
			attempt.RunStep(t.Context())
			hasReturned.Store(true)
		}()
		endtoend.WaitUntil(t, func() error {
			s.runStatements(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			if !hasReturned.Load() {
				return errors.New("COMMIT has not returned")
			}
			return nil
		})
		record := attempt.LockedRecord
		return s.logIn(t.Context(), credrotation.Value{Username: record.PendingUsername, Password: record.PendingPassword})
	})
	require.NoError(t, s.logIn(t.Context(), f.rotateOnce(t, rotation)))
}

// testDestroyedRecordRepeatsNoRotation destroys the record during a login test, whose failure saves the request.
func (f *fixture) testDestroyedRecordRepeatsNoRotation(t *testing.T) {
	e := f.attachServer(t, startServer(t, "redis", false), "destroyed")
	rotation, proxy := e.createAdministratorRotation(t, "owner"), startProxy(t, e.server.address)
	endtoend.PutValue(t, f.session, rotation.Key, []byte(e.server.buildURL(proxy.address, f.rotateOnce(t, rotation))))
	proxy.isPaused.Store(true)
	rotation.Timeout = &config.Duration{Duration: stepTimeout}
	credentials, results := []*rotator.Credential{f.openCredential(t, rotation)}, make(chan rotator.Result, 1)
	destroy := client.NewDestroy(getStateKey(rotation), f.readSecret(t, getStateKey(rotation)).Version)
	go rotator.RotateNow(t.Context(), credentials, false, func(result rotator.Result) { results <- result })
	time.Sleep(stepTimeout / 2)
	f.commitOperations(t, destroy)
	require.Error(t, (<-results).Err)
	f.editRecord(t, rotation, func(record *credrotation.Record) {
		require.Equal(t, record.Generation+1, record.RequiredGeneration)
	})
}

func (f *fixture) testLockout(t *testing.T) {
	e := f.attachServer(t, startServer(t, "mariadb", false), "lockout")
	e.server.runStatements(t, "SET GLOBAL max_password_errors = 5")
	rotation, dependent := e.createAdministratorRotation(t, "limited"), e.server.createRotation(t, "app")
	dependent.ConnectionKey = rotation.Key
	f.runUntilStep(t, rotation, credrotation.StepApply)
	credentials := []*rotator.Credential{f.openCredential(t, dependent)}
	for range 6 {
		rotator.RotateNow(t.Context(), credentials, false, func(result rotator.Result) { require.Error(t, result.Err) })
	}
	require.NoError(t, e.server.logIn(t.Context(), f.rotateOnce(t, rotation)))
	rotator.RotateNow(t.Context(), credentials, false, func(result rotator.Result) { require.NoError(t, result.Err) })
}

func (f *fixture) testMySQLPasswordPolicies(t *testing.T) {
	e := f.attachServer(t, startServer(t, "mysql", false), "policies")
	s := e.server
	t.Run("SecondaryPassword", func(t *testing.T) {
		rotation, leaked := s.createRotation(t, "dual"), credrotation.Value{Username: "dual_a", Password: "unused"}
		s.runStatements(t, "ALTER USER dual_a@'127.%' IDENTIFIED BY 'second' RETAIN CURRENT PASSWORD")
		require.NoError(t, s.logIn(t.Context(), leaked))
		f.requireRotation(t, f.writeConfig(t, "", rotation), "--all", "--revoke-previous")
		require.Error(t, s.logIn(t.Context(), leaked))
	})
	t.Run("History", func(t *testing.T) {
		s.runStatements(t, "SET GLOBAL password_history = 5")
		for _, rotation := range []config.Rotation{s.createRotation(t, "app"), e.createAdministratorRotation(t, "single")} {
			f.runUntilStep(t, rotation, credrotation.StepApply)
			require.NoError(t, s.logIn(t.Context(), f.rotateOnce(t, rotation)))
		}
	})
	t.Run("Plaintext", func(t *testing.T) {
		rotation := s.createRotation(t, "plaintext")
		s.restartProcess(t, append(s.process.Command, "--tls-version=")...)
		f.requireRefusal(t, rotation, 1, "rotation[0].connection_key: the MySQL server offers no TLS")
		endtoend.PutValue(t, f.session, rotation.ConnectionKey, []byte(s.buildURL(s.address, administrator)+"?tls=false"))
		require.NoError(t, s.logIn(t.Context(), f.rotateOnce(t, rotation)))
	})
}

func (f *fixture) testRedisWithoutACLFile(t *testing.T) {
	s := f.attachServer(t, startServer(t, "redis", false), "no-aclfile").server
	rotation, usersPath := s.createRotation(t, "app"), filepath.Join(s.directory, "users.acl")
	s.runStatements(t, "ACL\tSAVE")
	host, port, _ := net.SplitHostPort(s.address)
	options := []string{"--bind", host, "--port", port, "--dir", s.directory}
	var userOptions []string
	for line := range strings.Lines(readFile(t, usersPath)) {
		userOptions = append(userOptions, strings.Fields("--"+line)...)
	}
	for _, arguments := range [][]string{
		{s.writeFile(t, "include.conf", "include "+usersPath+"\n")},
		append([]string{s.writeFile(t, "empty.conf", "")}, userOptions...),
		userOptions,
	} {
		s.restartProcess(t, slices.Concat([]string{"redis-server"}, arguments, options)...)
		f.requireRefusal(t, rotation, 1, "rotation[0].connection_key: the Redis server has no aclfile")
		s.restartProcess(t, s.process.Command...)
	}
}

// testReadOnlyRedis uses a replica at maxmemory, whose primary is a reserved port without a server.
func (f *fixture) testReadOnlyRedis(t *testing.T) {
	e := f.attachServer(t, startServer(t, "redis", false), "read-only")
	host, port, _ := net.SplitHostPort(porttest.ReserveAddress(t))
	e.server.runStatements(t, "CONFIG\tSET\tmaxmemory\t1")
	e.testRevokePrevious(t)
	e.server.runStatements(t, "REPLICAOF\t"+host+"\t"+port)
	e.testStopAfterStep(t, credrotation.StepConfirm)
	require.NotContains(t, readFile(t, filepath.Join(e.server.directory, "users.acl")), "user heptad-rotator:")
}

// testQueuedAttemptTakesNoLock requires that an attempt, and so its timeout, starts only once a connection is free.
func (f *fixture) testQueuedAttemptTakesNoLock(t *testing.T) {
	s := f.attachServer(t, startServer(t, "redis", false), "queue").server
	f.saveConnection(t, s, startProxy(t, s.address).address)
	settings := config.Rotator{ClientConfig: f.Companies[0].ClientConfigPath, MaxConnections: 1}
	settings.Rotations = []config.Rotation{s.createRotation(t, "first"), s.createRotation(t, "second")}
	configPath := filepath.Join(t.TempDir(), "rotator.toml")
	require.NoError(t, config.Save(configPath, settings))
	f.requireRotation(t, configPath, "--all")
	var locks, publications []client.VersionInfo
	for _, rotation := range settings.Rotations {
		metadata, err := f.session.GetMetadata(endtoend.NewContext(t), getStateKey(rotation))
		require.NoError(t, err)
		locks = append(locks, metadata.Versions[0])
		publications = append(publications, metadata.Versions[len(metadata.Versions)-1])
	}
	require.Less(t, min(publications[0].Sequence, publications[1].Sequence), max(locks[0].Sequence, locks[1].Sequence))
}
