package databases

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

var serverNames = flag.String("servers", "", "database servers to start, separated by commas: postgresql, mariadb, mysql, redis")

var currentPostgreSQLDirectory = flag.String("current-postgresql", "", "installation of PostgreSQL 16 or later")

var pgBouncerPath = flag.String("pgbouncer", "", "the program of PgBouncer")

// currentPostgreSQLName makes startServer use currentPostgreSQLDirectory in place of PATH.
const currentPostgreSQLName = "current-postgresql"

// unprivilegedID is the user and group of PostgreSQL if the test runs as root, which PostgreSQL refuses.
const unprivilegedID = 65534

var (
	// superuser sets the tests up. administrator has only the privileges that the manual lists.
	superuser     = credrotation.Value{Username: "superuser", Password: "superuser-secret"}
	administrator = credrotation.Value{Username: "rotator", Password: "first-secret/@:%?#"}
)

// server is a database process of one test.
type server struct {
	name, engine, address, directory string
	process                          *devcluster.Process
}

func listServerNames(t testing.TB) []string {
	if *serverNames == "" {
		t.Skip("needs -servers; see `make test-databases`")
	}
	return strings.Split(*serverNames, ",")
}

// startServer starts a server on an empty directory. With logsStatements, its log has every statement.
func startServer(t testing.TB, name string, logsStatements bool) *server {
	directory, err := os.MkdirTemp("", "heptad-"+name) // Another user cannot enter the parent of t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	s := &server{name: name, engine: name, address: porttest.ReserveAddress(t), directory: directory}
	host, port, _ := net.SplitHostPort(s.address)
	initialize := map[string]func(testing.TB, string, string, bool) []string{
		"postgresql": s.initializePostgreSQL, "mariadb": s.initializeMySQL, "mysql": s.initializeMySQL, "redis": s.initializeRedis,
		currentPostgreSQLName: s.initializePostgreSQL,
	}[name]
	require.NotNil(t, initialize, "unknown server %q", name)
	s.process = startProcess(t, initialize(t, host, port, logsStatements)...)
	t.Cleanup(func() { s.crashProcess(t) })
	endtoend.WaitUntil(t, func() error { return s.logIn(t.Context(), superuser) })
	s.createAdministrator(t, administrator)
	return s
}

// buildUnprivilegedPrefix returns the start of a command that must not run as root.
func buildUnprivilegedPrefix() []string {
	if os.Geteuid() != 0 {
		return nil
	}
	return strings.Fields(fmt.Sprintf("setpriv --reuid=%d --regid=%[1]d --clear-groups --pdeathsig=keep", unprivilegedID))
}

func (s *server) initializePostgreSQL(t testing.TB, host, port string, logsStatements bool) []string {
	s.engine = config.EnginePostgreSQL
	prefix, programDirectory := buildUnprivilegedPrefix(), ""
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(s.directory, unprivilegedID, unprivilegedID))
	}
	if s.name == currentPostgreSQLName {
		programDirectory = filepath.Join(*currentPostgreSQLDirectory, "bin")
	}
	initdb, postgres := filepath.Join(programDirectory, "initdb"), filepath.Join(programDirectory, "postgres")
	dataDirectory := filepath.Join(s.directory, "data")
	runProgram(t, slices.Concat(prefix, []string{initdb, "--no-sync", "--auth=scram-sha-256",
		"--encoding=UTF8", "--no-locale",
		"--username", superuser.Username, "--pwfile", s.writeFile(t, "password", superuser.Password), dataDirectory})...)
	command := append(prefix, postgres, "-D", dataDirectory, "-h", host, "-p", port, "-k", "", "-N", "200")
	if logsStatements {
		command = append(command, "-c", "log_statement=all")
	}
	return command
}

func (s *server) initializeMySQL(t testing.TB, host, port string, logsStatements bool) []string {
	s.engine = config.EngineMySQL
	options := []string{"--no-defaults", "--datadir=" + filepath.Join(s.directory, "data"), "--tmpdir=" + s.directory}
	if os.Geteuid() == 0 {
		options = append(options, "--user=root")
	}
	program := "mysqld"
	if s.name == "mariadb" {
		program, options = "mariadbd", append(options, "--innodb-log-file-size=8M")
		runProgram(t, slices.Concat([]string{"mariadb-install-db"}, options, []string{"--skip-test-db", "--skip-name-resolve", "--force"})...)
	} else {
		runProgram(t, slices.Concat([]string{program}, options, []string{"--initialize-insecure"})...)
	}
	initialization := fmt.Sprintf("CREATE USER IF NOT EXISTS %s IDENTIFIED BY '%s';\nGRANT ALL ON *.* TO %[1]s WITH GRANT OPTION;\n", superuser.Username, superuser.Password)
	return slices.Concat([]string{program}, options, []string{
		"--bind-address=" + host, "--port=" + port, "--socket=" + filepath.Join(s.directory, "socket"), "--skip-name-resolve", "--loose-mysqlx=OFF",
		"--init-file=" + s.writeFile(t, "init.sql", initialization),
		fmt.Sprint("--general-log=", logsStatements), "--general-log-file=" + s.writeFile(t, "statements.log", ""),
	})
}

func (s *server) initializeRedis(t testing.TB, host, port string, _ bool) []string {
	users := fmt.Sprintf("user default off\nuser %s on >%s ~* +@all\n", superuser.Username, superuser.Password)
	return []string{"redis-server", "--bind", host, "--port", port, "--dir", s.directory, "--save", "", "--aclfile", s.writeFile(t, "users.acl", users)}
}

func (s *server) writeFile(t testing.TB, name, content string) string {
	path := filepath.Join(s.directory, name)
	require.NoError(t, errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chmod(path, 0o644)))
	return path
}

// crashProcess ends the server without a clean shutdown.
func (s *server) crashProcess(t testing.TB) {
	signal := syscall.SIGKILL
	if s.engine == config.EnginePostgreSQL { // Only its main process can end the others.
		signal = syscall.SIGQUIT
	}
	if pid := s.process.GetPID(); pid != 0 {
		require.NoError(t, syscall.Kill(pid, signal))
	}
	waitForExit(t, s.process)
}

func (s *server) readLogs(t testing.TB) string {
	statements, _ := os.ReadFile(filepath.Join(s.directory, "statements.log")) // Only MySQL and MariaDB have it.
	return readFile(t, s.process.LogPath) + string(statements)
}

func (s *server) buildURL(address string, user credrotation.Value) string {
	connection := url.URL{Scheme: s.engine, User: url.UserPassword(user.Username, user.Password), Host: address}
	if s.engine == config.EnginePostgreSQL {
		connection.Path, connection.RawQuery = "/postgres", "sslmode=disable"
	}
	return connection.String()
}

// logIn opens a connection as an application would, with no code of the rotator, and runs statements on it.
// The words of a Redis command are separated by tabs.
func (s *server) logIn(ctx context.Context, user credrotation.Value, statements ...string) error {
	ctx, cancel := context.WithTimeout(ctx, endtoend.OperationTimeout)
	defer cancel()
	var err error
	var runStatement func(string) error
	switch s.engine {
	case config.EnginePostgreSQL:
		connection, err := pgx.Connect(ctx, s.buildURL(s.address, user))
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close(ctx) }()
		runStatement = func(statement string) error { _, err := connection.Exec(ctx, statement); return err }
	case config.EngineMySQL:
		settings := mysql.NewConfig()
		settings.User, settings.Passwd, settings.Net, settings.Addr = user.Username, user.Password, "tcp", s.address
		connector, _ := mysql.NewConnector(settings) // These settings are valid.
		pool := sql.OpenDB(connector)
		defer pool.Close()
		err = pool.PingContext(ctx)
		runStatement = func(statement string) error { _, err := pool.ExecContext(ctx, statement); return err }
	case config.EngineRedis:
		session := redis.NewClient(&redis.Options{Addr: s.address, Username: user.Username, Password: user.Password, MaxRetries: -1, DialerRetries: 1, Protocol: 2})
		defer session.Close()
		err = session.Ping(ctx).Err()
		runStatement = func(statement string) error {
			var words []any
			for word := range strings.SplitSeq(statement, "\t") {
				words = append(words, word)
			}
			return session.Do(ctx, words...).Err()
		}
	}
	for index := 0; err == nil && index < len(statements); index++ {
		err = runStatement(statements[index])
	}
	return err
}

// createUsers creates users whose passwords nobody knows.
func (s *server) createUsers(t testing.TB, usernames ...string) {
	var statements []string
	for _, username := range usernames {
		statements = append(statements, map[string]string{
			config.EnginePostgreSQL: "CREATE ROLE " + pgx.Identifier{username}.Sanitize() + " LOGIN",
			config.EngineMySQL:      "CREATE USER `" + strings.ReplaceAll(username, "`", "``") + "`@'127.%' IDENTIFIED BY 'unused'",
			config.EngineRedis:      "ACL\tSETUSER\t" + username + "\ton\t+ping",
		}[s.engine])
	}
	for batch := range slices.Chunk(statements, 1000) {
		require.NoError(t, s.logIn(t.Context(), superuser, batch...))
	}
}

func (s *server) createAdministrator(t testing.TB, user credrotation.Value) {
	statements := map[string]string{
		config.EnginePostgreSQL: "CREATE ROLE %s LOGIN CREATEROLE PASSWORD '%s'",
		config.EngineMySQL:      "CREATE USER %s IDENTIFIED BY '%s'\nGRANT CREATE USER ON *.* TO %[1]s\nGRANT SELECT (User, Host) ON mysql.user TO %[1]s",
		config.EngineRedis:      strings.ReplaceAll("ACL SETUSER %s on >%s +acl +ping", " ", "\t"),
	}[s.engine]
	require.NoError(t, s.logIn(t.Context(), superuser, strings.Split(fmt.Sprintf(statements, user.Username, user.Password), "\n")...))
}

func runProgram(t testing.TB, command ...string) {
	output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func init() { logging.Disable() }
