package engine

import (
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/tls"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"

	"github.com/go-sql-driver/mysql"

	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

const (
	mySQLDatabaseAccessDenied = 1044
	mySQLAccessDenied         = 1045
	mySQLUnknownDatabase      = 1049
	mySQLTableAccessDenied    = 1142
)

var errPlaintextConnection = &credrotation.Refusal{Field: "connection_key", Cause: errors.New(
	"the MySQL server offers no TLS, and would receive the new password in plaintext; " +
		"enable TLS, or accept that with tls=false in the URL")}

type mySQLEngine struct {
	settings *mysql.Config
	guard    *loginGuard
	// isCacheVerified reports that probeLoginCache has succeeded.
	isCacheVerified atomic.Bool
}

func newMySQL(connection string) (*mySQLEngine, error) {
	parsed, err := parseURL(connection, mySQLSchemes)
	if err != nil {
		return nil, err
	}
	query := parsed.Query()
	query.Set("tls", cmp.Or(query.Get("tls"), "preferred"))
	query.Set("charset", "utf8mb4") // The quoting of names assumes it.
	query.Del("collation")
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme]))
	settings, err := mysql.ParseDSN("tcp(" + address + ")/?" + query.Encode())
	if err != nil {
		return nil, errInvalidParameters
	}
	settings.User = parsed.User.Username()
	settings.Passwd, _ = parsed.User.Password()
	settings.InterpolateParams = true // Saves the round trips of prepared statements.
	settings.Logger, settings.DialFunc = &mysql.NopLogger{}, dialMySQL
	return &mySQLEngine{settings: settings, guard: newLoginGuard()}, nil
}

func (e *mySQLEngine) Close() {}

func (e *mySQLEngine) GetAdministrator() string { return e.settings.User }

// openSession logs in with settings, under the guard if they have the administrator's credential.
func (e *mySQLEngine) openSession(ctx context.Context, settings *mysql.Config) (session *mySQLSession, err error) {
	if settings.User != e.settings.User || settings.Passwd != e.settings.Passwd {
		return connectToMySQL(ctx, settings)
	}
	err = e.guard.runLogin(ctx, func() error {
		session, err = connectToMySQL(ctx, settings)
		return err
	})
	return session, err
}

// mySQLSession is one connection. Unlike a sql.DB, a sql.Conn never repeats a statement on another.
type mySQLSession struct {
	*sql.Conn
	pool *sql.DB
	// isDowngraded reports that the URL prefers TLS, and the server has not offered it.
	isDowngraded bool
}

func connectToMySQL(ctx context.Context, settings *mysql.Config) (*mySQLSession, error) {
	settings = settings.Clone()
	isDowngraded := settings.TLS != nil
	if settings.TLS != nil {
		settings.TLS.VerifyConnection = func(tls.ConnectionState) error {
			isDowngraded = false
			return nil
		}
	}
	connector, err := mysql.NewConnector(settings)
	if err != nil {
		return nil, err
	}
	pool := sql.OpenDB(connector)
	connection, err := pool.Conn(ctx)
	if errors.Is(err, &mysql.MySQLError{Number: mySQLAccessDenied}) {
		err = fmt.Errorf("%w: %w", ErrPasswordRefused, err)
	}
	if err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	return &mySQLSession{Conn: connection, pool: pool, isDowngraded: isDowngraded}, nil
}

// Close ignores errors, which mean that the connection has already ended.
func (s *mySQLSession) Close() { _, _ = s.Conn.Close(), s.pool.Close() }

// listAccounts returns every account with that name, quoted. Without access to mysql.user it assumes the host %.
func (s *mySQLSession) listAccounts(ctx context.Context, username string) (accounts []string, err error) {
	quoteAccount := func(host string) string {
		return "`" + strings.ReplaceAll(username, "`", "``") + "`@`" + strings.ReplaceAll(host, "`", "``") + "`"
	}
	rows, err := s.QueryContext(ctx, "SELECT Host FROM mysql.user WHERE User = ?", username)
	if errors.Is(err, &mysql.MySQLError{Number: mySQLTableAccessDenied}) {
		return []string{quoteAccount("%")}, nil
	} else if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var host string
		if err := rows.Scan(&host); err != nil {
			return nil, err
		}
		accounts = append(accounts, quoteAccount(host))
	}
	if rows.Err() == nil && len(accounts) == 0 {
		return nil, ErrUnknownUser
	}
	return accounts, rows.Err()
}

func (e *mySQLEngine) CheckUser(ctx context.Context, request Request) error {
	session, err := e.openSession(ctx, e.settings)
	if err != nil {
		return err
	}
	defer session.Close()
	_, err = session.listAccounts(ctx, request.Username)
	return err
}

// OpenFence takes a named lock, because ALTER USER commits at once. The lock lasts exactly as long as the
// connection, so the statement runs under it or not at all. The server closes an idle connection.
func (e *mySQLEngine) OpenFence(ctx context.Context, request Request) (Fence, error) {
	session, err := e.openSession(ctx, e.settings)
	if err != nil {
		return nil, err
	}
	fence := &mySQLFence{mySQLSession: session, request: request}
	fence.isPasswordSet = request.Username == e.settings.User && request.Password == e.settings.Passwd
	if err := fence.lockUser(ctx); err != nil {
		session.Close()
		return nil, err
	}
	return fence, nil
}

type mySQLFence struct {
	*mySQLSession
	request   Request
	accounts  []string
	isMariaDB bool
	// isPasswordSet reports that the session has logged in with the password of the request.
	isPasswordSet bool
}

func (f *mySQLFence) lockUser(ctx context.Context) (err error) {
	if f.accounts, err = f.listAccounts(ctx, f.request.Username); err != nil {
		return err
	}
	f.isMariaDB, err = f.acquireUserLock(ctx, f.request.Username, f.request.getTimeoutSeconds())
	if err == nil && f.isDowngraded && !f.isMariaDB {
		return errPlaintextConnection
	}
	return err
}

// acquireUserLock takes the named lock of username until the session ends, or has been idle for timeoutSeconds.
func (s *mySQLSession) acquireUserLock(
	ctx context.Context, username string, timeoutSeconds int64,
) (isMariaDB bool, err error) {
	if _, err := s.ExecContext(ctx, "SET SESSION wait_timeout = ?", timeoutSeconds); err != nil {
		return false, err
	}
	lockName := fmt.Sprintf("heptad-rotator:%.16x", sha256.Sum256([]byte(username))) // At most 64 characters.
	var isLocked sql.NullBool
	// Only MariaDB executes this comment. Its option --version can remove its name from @@version.
	row := s.QueryRowContext(ctx, "SELECT GET_LOCK(?, ?), 0 /*M! + 1 */", lockName, timeoutSeconds)
	err = row.Scan(&isLocked, &isMariaDB)
	if err == nil && !isLocked.Bool {
		return false, fmt.Errorf("another connection has held the lock %s for %d s", lockName, timeoutSeconds)
	}
	return isMariaDB, err
}

func (f *mySQLFence) ApplyChange(ctx context.Context) (password string, err error) {
	if !f.isPasswordSet { // A password reuse policy would refuse the repetition.
		err = f.setPassword(ctx)
	}
	// From MySQL 8.0.14, an account can have a secondary password, which IDENTIFIED BY keeps.
	if err == nil && !f.isMariaDB {
		err = f.alterAccounts(ctx, " /*!80014 DISCARD OLD PASSWORD */")
	}
	return f.request.Password, err
}

func (f *mySQLFence) setPassword(ctx context.Context) error {
	// MySQL removes passwords from the statements that it logs. MariaDB does not, so it gets the stored hash.
	clause, secret := " IDENTIFIED BY ", f.request.Password
	if f.isMariaDB {
		clause, secret = " IDENTIFIED BY PASSWORD ", computeNativePasswordHash(secret)
	}
	// The driver would take a question mark in a name for a parameter, so the statement has none.
	if strings.ContainsAny(secret, `'\`) {
		return errors.New("the pending password has a quote or a backslash, so no rotator has generated it")
	}
	return f.alterAccounts(ctx, clause+"'"+secret+"'")
}

// computeNativePasswordHash returns what the plugin mysql_native_password stores.
func computeNativePasswordHash(password string) string {
	innerDigest := sha1.Sum([]byte(password))
	return fmt.Sprintf("*%X", sha1.Sum(innerDigest[:]))
}

func (f *mySQLFence) alterAccounts(ctx context.Context, clause string) error {
	_, err := f.ExecContext(ctx, "ALTER USER "+strings.Join(f.accounts, clause+", ")+clause)
	return err
}

func (e *mySQLEngine) CheckLogin(ctx context.Context, request Request) error {
	settings := e.settings.Clone()
	settings.User, settings.Passwd, settings.DBName = request.Username, request.Password, request.Rotation.Database
	session, err := e.openSession(ctx, settings)
	if err == nil {
		session.Close()
	}
	if errors.Is(err, &mysql.MySQLError{Number: mySQLDatabaseAccessDenied}) ||
		errors.Is(err, &mysql.MySQLError{Number: mySQLUnknownDatabase}) {
		return &credrotation.Refusal{Field: "database", Cause: err}
	}
	return err
}
