package databases

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/leases"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const invoiceQuery = "SELECT total FROM billing.invoices"

// leaseFixture is an agent whose mount database/ has the role billing on one server. No lease expires by itself
// during a test.
type leaseFixture struct {
	*fixture
	server *server
	// namespace is the mount's target.
	namespace string
	// operator has the operator's token.
	operator    agenttest.Caller
	agentConfig agent.Config
	superuser   *sql.DB

	mutex     sync.Mutex
	passwords []string
}

type lease struct {
	id string
	credrotation.Value
}

func (s *server) openPool(t testing.TB, user credrotation.Value) *sql.DB {
	driver, source := "pgx", s.buildURL(s.address, user)
	if s.engine == config.EngineMySQL {
		driver, source = "mysql", fmt.Sprintf("%s:%s@tcp(%s)/", user.Username, user.Password, s.address)
	}
	pool, err := sql.Open(driver, source)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() }) // The server may have ended its sessions.
	return pool
}

// selectText returns the text for the server's engine.
func (s *server) selectText(postgreSQL, mySQL string) string {
	return map[string]string{config.EnginePostgreSQL: postgreSQL, config.EngineMySQL: mySQL}[s.engine]
}

func (s *server) getCreationStatement() string {
	return s.selectText(`CREATE ROLE "{{name}}" LOGIN PASSWORD '{{password}}'; GRANT USAGE ON SCHEMA billing TO "{{name}}";
GRANT SELECT ON billing.invoices TO "{{name}}";`, `CREATE USER '{{name}}'@'%' IDENTIFIED BY '{{password}}';
CREATE USER '{{name}}'@'192.0.2.1' IDENTIFIED BY '{{password}}'; GRANT SELECT ON billing.* TO '{{name}}'@'%';`)
}

// prepareLeases gives the administrator the privileges that the manual lists for leases.
func (f *fixture) prepareLeases(t testing.TB, s *server) *leaseFixture {
	l := &leaseFixture{fixture: f, server: s, namespace: "org1/" + s.name, superuser: s.openPool(t, superuser)}
	l.superuser.SetMaxIdleConns(0) // A test restarts the server.
	killPrivilege := map[string]string{"mariadb": "CONNECTION ADMIN", "mysql": "CONNECTION_ADMIN"}[s.name]
	require.NoError(t, s.logIn(t.Context(), superuser, strings.Split(
		"CREATE SCHEMA billing\nCREATE TABLE billing.invoices AS SELECT 42 AS total\n"+s.selectText(
			"GRANT ALL ON SCHEMA billing TO rotator WITH GRANT OPTION\n"+
				"GRANT SELECT ON billing.invoices TO rotator WITH GRANT OPTION",
			"GRANT SELECT ON billing.* TO rotator WITH GRANT OPTION\nGRANT PROCESS, "+killPrivilege+" ON *.* TO rotator",
		), "\n")...))
	for _, namespace := range []string{l.namespace, l.namespace + leases.NamespaceSuffix} {
		_, err := f.session.CreateNamespace(endtoend.NewContext(t), namespace)
		require.NoError(t, err)
	}
	endtoend.PutValue(
		t,
		f.session,
		l.namespace+"-keys/connections/main",
		[]byte(s.buildURL(s.address, administrator)+"\n"),
	)
	l.putRole("billing", s.getCreationStatement())
	path := f.Companies[0].ClientConfigPath
	l.agentConfig = agent.Config{
		ClientConfigPath: path, EngineConfigPath: path, DatabaseMounts: []string{"database=" + l.namespace},
		Timeout: endtoend.OperationTimeout,
	}
	return l
}

func (l *leaseFixture) putRole(name, statement string, flags ...string) {
	l.RequireCommand(0, append([]string{
		"lease", "put-role", l.namespace, name, "--connection", "main", "--creation-statement", statement,
	}, flags...)...)
}

func (l *leaseFixture) revokeLeases(t *testing.T, prefix string) {
	t.Helper()
	result := l.RunCommand(0, "lease", "revoke", prefix, "--timeout", (2 * endtoend.OperationTimeout).String())
	require.Zero(t, result.ExitStatus, result.Stderr)
}

func (l *leaseFixture) createLease(t testing.TB, caller agenttest.Caller, role string) lease {
	t.Helper()
	response := caller.Require(t, 200, "GET", "database/creds/"+role, "")
	created := lease{id: response.GetString(t, "lease_id")}
	created.Username, created.Password = response.GetString(t, "data.username"), response.GetString(t, "data.password")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.passwords = append(l.passwords, created.Password)
	return created
}

func (created lease) buildBody(members string) string {
	return fmt.Sprintf(`{"lease_id":%q%s}`, created.id, members)
}

// openSession returns an open session of the lease's user, which has read the table.
func (l *leaseFixture) openSession(t *testing.T, created lease) *sql.Conn {
	session, err := l.server.openPool(t, created.Value).Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	_, err = session.ExecContext(t.Context(), invoiceQuery)
	require.NoError(t, err)
	return session
}

func (l *leaseFixture) countUsers(ctx context.Context, pattern string) (userCount int, _ error) {
	query := l.server.selectText("SELECT count(*) FROM pg_roles WHERE rolname LIKE $1",
		"SELECT count(*) FROM mysql.user WHERE User LIKE ?")
	err := l.superuser.QueryRowContext(ctx, query, pattern).Scan(&userCount)
	return userCount, err
}

// checkDropped returns nil if the server has no user whose name matches pattern.
func (l *leaseFixture) checkDropped(ctx context.Context, pattern string) error {
	userCount, err := l.countUsers(ctx, pattern)
	if err != nil || userCount == 0 {
		return err
	}
	return fmt.Errorf("%d users match %s", userCount, pattern)
}

func (l *leaseFixture) waitForDrop(t *testing.T, username string) {
	t.Helper()
	endtoend.WaitUntil(t, func() error { return l.checkDropped(t.Context(), username) })
}

func waitForSessionEnd(t *testing.T, session *sql.Conn) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		if _, err := session.ExecContext(t.Context(), "SELECT 1"); err == nil {
			return errors.New("the session is open")
		}
		return nil
	})
}

func listLeaseServerNames(t testing.TB) []string {
	names := slices.DeleteFunc(listServerNames(t), func(name string) bool { return name == "redis" })
	if *currentPostgreSQLDirectory != "" {
		names = append(names, currentPostgreSQLName)
	}
	return names
}

func TestLeases(t *testing.T) {
	names := listLeaseServerNames(t)
	f := startFixture(t)
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			l := f.prepareLeases(t, startServer(t, name, true))
			t.Parallel() // The subtests mostly wait for a reaper.
			t.Run("WithAgent", l.testWithAgent)
			t.Run("SlowCreation", l.testSlowCreation)
			t.Run("DisableUser", l.testDisableUser)
			t.Run("DropUsers", l.testDropUsers)
			t.Run("Announcement", l.testAnnouncement)
			t.Run("RotatorDropsUsers", l.testRotatorDropsUsers)
			logs := l.server.readLogs(t)
			require.Contains(t, logs, "GRANT SELECT ON billing.")
			for _, password := range l.passwords {
				require.False(t, strings.Contains(logs, password), "the server has logged a password")
			}
		})
	}
}

func (l *leaseFixture) testWithAgent(t *testing.T) {
	l.operator = agenttest.StartAgent(t, l.agentConfig)
	t.Run("RenewalAndRevocation", l.testRenewalAndRevocation)
	t.Run("Expiry", l.testExpiry)
	t.Run("TokenEnd", l.testTokenEnd)
	t.Run("ConcurrentCalls", l.testConcurrentCalls)
	t.Run("FailedCreation", l.testFailedCreation)
	t.Run("OwnedObjects", l.testOwnedObjects)
	t.Run("MemberOfAdministrator", l.testMemberOfAdministrator)
	t.Run("SessionWithGlobalLock", l.testSessionWithGlobalLock)
	t.Run("SessionInStoredRoutine", l.testSessionInStoredRoutine)
	t.Run("Authorization", l.testAuthorization)
	t.Run("UserWithoutLease", l.testUserWithoutLease)
	t.Run("DatabaseCrash", l.testDatabaseCrash)
}

func (l *leaseFixture) requireStoredExpiry(t *testing.T, created lease) {
	expected := l.operator.Require(
		t,
		200,
		"PUT",
		"sys/leases/lookup",
		created.buildBody(""),
	).GetString(
		t,
		"data.expire_time",
	)
	if l.server.engine == config.EnginePostgreSQL {
		var stored time.Time
		row := l.superuser.QueryRowContext(
			t.Context(),
			"SELECT rolvaliduntil FROM pg_roles WHERE rolname = $1",
			created.Username,
		)
		require.NoError(t, row.Scan(&stored))
		expiryTime, err := time.Parse(time.RFC3339Nano, expected)
		require.NoError(t, err)
		require.WithinDuration(t, expiryTime, stored, time.Microsecond)
	}
}

func (l *leaseFixture) testRenewalAndRevocation(t *testing.T) {
	created := l.createLease(t, l.operator, "billing")
	l.requireStoredExpiry(t, created)
	renewal := l.operator.Require(t, 200, "PUT", "sys/leases/renew", created.buildBody(`,"increment":"48h"`))
	var seconds float64
	require.NoError(t, json.Unmarshal([]byte(renewal.GetJSON(t, "lease_duration")), &seconds))
	require.InDelta(t, 23.5, seconds/3600, 0.5)
	require.Contains(t, renewal.GetJSON(t, "warnings"), "max_ttl")
	l.requireStoredExpiry(t, created)

	// The user's transaction locks its own role in PostgreSQL.
	session := l.openSession(t, created)
	_, err := session.ExecContext(
		t.Context(),
		l.server.selectText("BEGIN; ALTER ROLE CURRENT_USER PASSWORD 'other'", "BEGIN"),
	)
	require.NoError(t, err)
	l.operator.Require(t, 204, "PUT", "sys/leases/revoke/"+created.id, `{"sync":true}`)
	require.NoError(t, l.checkDropped(t.Context(), created.Username))
	_, err = session.ExecContext(t.Context(), "SELECT 1")
	require.Error(t, err)
	l.operator.Require(t, 204, "PUT", "sys/leases/revoke", created.buildBody(""))
	l.operator.Require(t, 400, "PUT", "sys/leases/renew", created.buildBody(""))
	l.operator.Require(t, 400, "PUT", "sys/leases/lookup", created.buildBody(""))
}

func (l *leaseFixture) testExpiry(t *testing.T) {
	created := l.createLease(t, l.operator, "billing")
	session := l.openSession(t, created)
	// The answer is an error if the lease expires before it.
	_, err := l.operator.Send(t.Context(), "PUT", "sys/renew/"+created.id, `{"increment":1}`)
	require.NoError(t, err)
	l.waitForDrop(t, created.Username)
	waitForSessionEnd(t, session)
}

func (l *leaseFixture) testTokenEnd(t *testing.T) {
	createToken := func(parent agenttest.Caller) agenttest.Caller {
		return parent.WithToken(parent.Require(t, 200, "PUT", "auth/token/create", "{}").GetString(t, "auth.client_token"))
	}
	revoked, expiring := createToken(l.operator), createToken(l.operator)
	ended := []lease{l.createLease(t, createToken(revoked), "billing"), l.createLease(t, expiring, "billing")}
	remaining := l.createLease(t, l.operator, "billing")
	revoked.Require(t, 204, "PUT", "auth/token/revoke-self", "")
	l.operator.Require(t, 400, "PUT", "sys/leases/lookup", ended[0].buildBody(""))
	expiring.Require(t, 200, "PUT", "auth/token/renew-self", `{"increment":1}`)
	for _, created := range ended {
		l.waitForDrop(t, created.Username)
	}
	require.NoError(t, l.server.logIn(t.Context(), remaining.Value, invoiceQuery))
	l.operator.Require(t, 204, "PUT", "sys/leases/revoke", remaining.buildBody(""))
}

// Concurrent grants on one table conflict in PostgreSQL.
func (l *leaseFixture) testConcurrentCalls(t *testing.T) {
	var callers sync.WaitGroup
	for range 12 {
		callers.Go(func() {
			response, err := l.operator.Send(t.Context(), "GET", "database/creds/billing", "")
			assert.NoError(t, err)
			assert.Equal(t, 200, response.Status, "%s", response.Body)
		})
	}
	callers.Wait()
	require.Equal(t, 12, strings.Count(l.RequireCommand(0, "lease", "list", l.namespace+"/creds/billing"), " active "))
	require.Equal(t, "[]\n", l.RequireCommand(0, "lease", "list", l.namespace+"/creds/bill", "--json"))
	require.Equal(t, "[]\n", l.RequireCommand(0, "lease", "list", l.namespace, "--json", "--holder", "spiffe://other"))
	l.revokeLeases(t, l.namespace+"/creds/billing/")
	require.NoError(t, l.checkDropped(t.Context(), "hp%"))
}

func (l *leaseFixture) testFailedCreation(t *testing.T) {
	for role, statement := range map[string]string{
		"partial": l.server.getCreationStatement() + "GRANT SELECT ON absent.absent TO {{name}}",
		"invalid": l.server.selectText("CREATE ROLE {{name}} IN ROLE PASSWORD '{{password}}'",
			"CREATE USER {{name}} INVALID IDENTIFIED BY '{{password}}'"),
	} {
		l.putRole(role, statement)
		message := string(l.operator.Require(t, 503, "GET", "database/creds/"+role, "").Body)
		require.Contains(t, message, "creation_statements[0]")
		require.NotRegexp(t, `-aZ9|\$4096|\*[0-9A-F]{4}`, message)
	}
	l.waitForDrop(t, "hp%")
}

func (l *leaseFixture) testOwnedObjects(t *testing.T) {
	if l.server.engine != config.EnginePostgreSQL {
		t.Skip("only PostgreSQL has owners")
	}
	statement := l.server.getCreationStatement() + "GRANT CREATE ON SCHEMA billing TO {{name}}"
	l.putRole("owner", statement)
	l.putRole("reassigning", statement, "--revocation-statement", "REASSIGN OWNED BY {{name}} TO CURRENT_USER")
	created := map[string]lease{}
	for _, role := range []string{"owner", "reassigning"} {
		created[role] = l.createLease(t, l.operator, role)
		require.NoError(t, l.server.logIn(t.Context(), created[role].Value, "CREATE TABLE billing."+role+" ()"))
	}
	l.operator.Require(t, 204, "PUT", "sys/leases/revoke", created["reassigning"].buildBody(""))
	owner := created["owner"]
	session := l.openSession(t, owner)
	require.Contains(
		t,
		string(l.operator.Require(t, 503, "PUT", "sys/leases/revoke", owner.buildBody("")).Body),
		"owns objects",
	)
	waitForSessionEnd(t, session)
	require.Error(t, l.server.logIn(t.Context(), owner.Value))
	require.NoError(t, l.server.logIn(t.Context(), superuser, "DROP TABLE billing.owner, billing.reassigning"))
	l.waitForDrop(t, owner.Username)
}

func (l *leaseFixture) testAuthorization(t *testing.T) {
	directory, agentConfig := t.TempDir(), l.agentConfig
	agentConfig.CredentialsDirectory, agentConfig.TokenDirectory = filepath.Join(directory, "workloads"), directory
	token, err := l.session.CreateEnrollmentToken(endtoend.NewContext(t), "holder-"+l.server.name, time.Hour)
	require.NoError(t, err)
	operatorConfig, err := config.LoadClient(agentConfig.ClientConfigPath)
	require.NoError(t, err)
	credential, err := client.Enroll(endtoend.NewContext(t), l.session.GetClient().GetTrust(),
		operatorConfig.IssuerAddress.String(), token)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "workloads", "holder"), 0o700))
	require.NoError(t, credential.Save(filepath.Join(directory, "workloads", "holder", "credential.pem")))
	holder := agenttest.StartAgent(t, agentConfig).WithToken(agenttest.ReadFile(t, filepath.Join(directory, "holder")))

	scope, grantee := l.namespace+"/creds/billing", "org1/holder-"+l.server.name
	holder.Require(t, 403, "GET", "database/creds/billing", "")
	l.RequireCommand(0, "namespace", "grant", scope, grantee, "--permission", "read")
	holder.Require(t, 403, "GET", "database/creds/absent", "")
	holder.Require(t, 403, "GET", "org1/data/"+l.server.name+"-keys/connections/main", "")
	own, other := l.createLease(t, holder, "billing"), l.createLease(t, l.operator, "billing")
	holder.Require(t, 200, "PUT", "sys/leases/renew", own.buildBody(""))
	for _, route := range []string{"lookup", "renew", "revoke"} {
		holder.Require(t, 403, "PUT", "sys/leases/"+route, other.buildBody(""))
	}
	l.RequireCommand(0, "namespace", "revoke", scope, grantee)
	holder.Require(t, 403, "PUT", "sys/leases/renew", own.buildBody(""))

	for _, test := range []struct{ method, path, body, expected string }{
		{"GET", "database/creds/absent", "", "unknown role"}, {"GET", "database/creds/billing?ttl=1", "", "ttl"},
		{"GET", "database/creds/a%27b", "", "a'b"}, {"PUT", "sys/leases/renew", "{}", "invalid lease ID"},
		{"PUT", "sys/leases/revoke-prefix/database", "", "heptad lease revoke"},
		{"PUT", "sys/leases/revoke", other.buildBody(`,"force":true`), "force"},
	} {
		require.Contains(t, string(l.operator.Require(t, 400, test.method, test.path, test.body).Body), test.expected)
	}
	require.NoError(t, l.server.logIn(t.Context(), other.Value, invoiceQuery))
	l.revokeLeases(t, l.namespace)
}

func (l *leaseFixture) testUserWithoutLease(t *testing.T) {
	orphan, active := l.createLease(t, l.operator, "billing"), l.createLease(t, l.operator, "billing")
	similar := orphan.Username[:9] + "aaaaaaaa" + orphan.Username[17:]
	l.server.createUsers(t, similar)
	session := l.openSession(t, orphan)
	_, err := l.session.Purge(endtoend.NewContext(t), l.namespace+"-keys/leases/"+orphan.Username)
	require.NoError(t, err)
	l.waitForDrop(t, orphan.Username)
	waitForSessionEnd(t, session)
	require.NoError(t, l.server.logIn(t.Context(), active.Value, invoiceQuery))
	require.NoError(t, l.server.logIn(t.Context(), superuser, "DROP USER "+similar+l.server.selectText("", "@'127.%'")))
}

func (l *leaseFixture) testDatabaseCrash(t *testing.T) {
	created := l.createLease(t, l.operator, "billing")
	key := l.namespace + "-keys/leases/" + created.Username
	activeRecord, err := l.session.Get(endtoend.NewContext(t), key)
	require.NoError(t, err)
	l.server.crashProcess(t)
	l.operator.Require(t, 503, "GET", "database/creds/billing", "")
	require.Contains(
		t,
		string(l.operator.Require(t, 503, "PUT", "sys/leases/revoke", created.buildBody("")).Body),
		"saved",
	)
	l.operator.Require(t, 202, "PUT", "sys/leases/revoke", created.buildBody(`,"sync":false`))
	rollback := l.RunCommand(0, "kv", "rollback", key, "--version", fmt.Sprint(activeRecord.Version))
	require.NotZero(t, rollback.ExitStatus, "a rollback has undone the revocation")
	require.NoError(t, l.server.process.Start())
	endtoend.WaitUntil(t, func() error { return l.server.logIn(t.Context(), superuser) })
	l.waitForDrop(t, created.Username)
}

func (l *leaseFixture) openEngine(t *testing.T) engine.LeaseEngine {
	opened, err := engine.NewLeaseEngine(l.server.buildURL(l.server.address, administrator), 2)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

func (l *leaseFixture) testSlowCreation(t *testing.T) {
	const username = "hp_slow"
	e := l.openEngine(t)
	lock, err := e.LockUser(endtoend.NewContext(t), username)
	require.NoError(t, err)
	dropErrors := make(chan error, 1)
	go func() { dropErrors <- e.DropUser(endtoend.NewContext(t), username, nil) }()
	endtoend.WaitUntil(t, func() error {
		return l.superuser.QueryRowContext(t.Context(), l.server.selectText("SELECT pid FROM pg_locks WHERE NOT granted",
			"SELECT ID FROM information_schema.PROCESSLIST WHERE STATE = 'User lock'")).Scan(new(int))
	})
	err = lock.CreateUser(endtoend.NewContext(t), engine.NewUser{
		Password: engine.GeneratePassword(), ExpiryTime: time.Now().Add(time.Hour),
		Statements: []string{l.server.getCreationStatement()},
	})
	lock.Close()
	require.NoError(t, errors.Join(err, <-dropErrors, l.checkDropped(t.Context(), username)))
}

func (l *leaseFixture) testAnnouncement(t *testing.T) {
	const name = "heptad-leases-test"
	announcer, observer := l.openEngine(t), l.openEngine(t)
	checkAnnounced := func(expected bool) error {
		isAnnounced, err := observer.IsAnnounced(endtoend.NewContext(t), name)
		if err == nil && isAnnounced != expected {
			return fmt.Errorf("is_announced=%t", isAnnounced)
		}
		return err
	}
	for range 2 {
		require.NoError(t, errors.Join(announcer.Announce(endtoend.NewContext(t), name), checkAnnounced(true)))
	}
	announcer.Withdraw()
	endtoend.WaitUntil(t, func() error { return checkAnnounced(false) })

	session := l.openSession(t, l.issueWithoutAgent(t))
	_, err := session.ExecContext(t.Context(),
		l.server.selectText("SET application_name = '"+name+"'", "DO GET_LOCK('"+name+"', 0)"))
	require.NoError(t, errors.Join(err, checkAnnounced(false)))
}

func (l *leaseFixture) issueWithoutAgent(t *testing.T) lease {
	manager := leases.NewManager(l.session, l.namespace, endtoend.OperationTimeout)
	defer manager.Close()
	ttl := config.Duration{Duration: time.Hour}
	credential, err := manager.Issue(endtoend.NewContext(t), leases.Request{RoleName: "billing", Role: leases.Role{
		Connection: "main", CreationStatements: []string{l.server.getCreationStatement()}, DefaultTTL: ttl, MaxTTL: ttl,
	}})
	require.NoError(t, err)
	return lease{Value: credrotation.Value{Username: credential.Lease.Username, Password: credential.Password}}
}

func (l *leaseFixture) testRotatorDropsUsers(t *testing.T) {
	l.issueWithoutAgent(t)
	path := filepath.Join(t.TempDir(), "rotator.toml")
	settings := config.Rotator{ClientConfig: l.Companies[0].ClientConfigPath, LeaseNamespaces: []string{l.namespace}}
	require.NoError(t, config.Save(path, settings))
	startProcess(t, "heptad", "rotator", "--config", path)
	l.revokeLeases(t, l.namespace)
	require.NoError(t, l.checkDropped(t.Context(), "hp%"))
}
