package engine

import (
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/go-sql-driver/mysql"
)

const (
	mySQLAccessDenied      = 1045
	mySQLTableAccessDenied = 1142
)

type mySQLEngine struct{ settings *mysql.Config }

func newMySQL(connection string) (Engine, error) {
	parsed, err := parseURL(connection, mySQLSchemes)
	if err != nil {
		return nil, err
	}
	query := parsed.Query()
	query.Set("tls", cmp.Or(query.Get("tls"), "preferred"))
	query.Set("charset", "utf8mb4") // The quoting of names assumes it.
	query.Del("collation")
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "3306"))
	settings, err := mysql.ParseDSN("tcp(" + address + ")/?" + query.Encode())
	if err != nil {
		return nil, errInvalidParameters
	}
	settings.User = parsed.User.Username()
	settings.Passwd, _ = parsed.User.Password()
	settings.InterpolateParams = true // Saves the round trips of prepared statements.
	settings.Logger = &mysql.NopLogger{}
	return &mySQLEngine{settings: settings}, nil
}

func (e *mySQLEngine) Close() {}

// mySQLSession is one connection. Unlike a sql.DB, a sql.Conn never repeats a statement on another.
type mySQLSession struct {
	*sql.Conn
	pool *sql.DB
}

func connectToMySQL(ctx context.Context, settings *mysql.Config) (*mySQLSession, error) {
	connector, err := mysql.NewConnector(settings)
	if err != nil {
		return nil, err
	}
	pool := sql.OpenDB(connector)
	connection, err := pool.Conn(ctx)
	if errors.Is(err, &mysql.MySQLError{Number: mySQLAccessDenied}) {
		err = fmt.Errorf("%w: %w", ErrLoginRefused, err)
	}
	if err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	return &mySQLSession{Conn: connection, pool: pool}, nil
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

func (e *mySQLEngine) CheckUser(ctx context.Context, username string) error {
	session, err := connectToMySQL(ctx, e.settings)
	if err != nil {
		return err
	}
	defer session.Close()
	_, err = session.listAccounts(ctx, username)
	return err
}

// OpenFence takes a named lock, because ALTER USER commits at once. The lock lasts exactly as long as the
// connection, so the statement runs under it or not at all. The server closes an idle connection.
func (e *mySQLEngine) OpenFence(ctx context.Context, request Request) (Fence, error) {
	session, err := connectToMySQL(ctx, e.settings)
	if err != nil {
		return nil, err
	}
	fence := &mySQLFence{mySQLSession: session, request: request}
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
}

func (f *mySQLFence) lockUser(ctx context.Context) (err error) {
	timeoutSeconds := f.request.getTimeoutSeconds()
	if _, err := f.ExecContext(ctx, "SET SESSION wait_timeout = ?", timeoutSeconds); err != nil {
		return err
	}
	if f.accounts, err = f.listAccounts(ctx, f.request.Username); err != nil {
		return err
	}
	lockName := fmt.Sprintf("heptad-rotator:%.16x", sha256.Sum256([]byte(f.request.Username))) // At most 64 characters.
	var isLocked sql.NullBool
	err = f.QueryRowContext(ctx, "SELECT GET_LOCK(?, ?), @@version LIKE '%MariaDB%'", lockName, timeoutSeconds).Scan(&isLocked, &f.isMariaDB)
	if err == nil && !isLocked.Bool {
		return fmt.Errorf("another connection has held the lock %s for %d s", lockName, timeoutSeconds)
	}
	return err
}

func (f *mySQLFence) ApplyChange(ctx context.Context) (string, error) {
	// MySQL removes passwords from the statements that it logs. MariaDB does not, so it gets the stored hash.
	clause, secret := " IDENTIFIED BY ", f.request.Password
	if f.isMariaDB {
		innerDigest := sha1.Sum([]byte(secret))
		clause, secret = " IDENTIFIED BY PASSWORD ", fmt.Sprintf("*%X", sha1.Sum(innerDigest[:]))
	}
	// The driver would take a question mark in a name for a parameter, so the statement has none.
	if strings.ContainsAny(secret, `'\`) {
		return "", errors.New("the pending password has a quote or a backslash, so no rotator has generated it")
	}
	clause += "'" + secret + "'"
	_, err := f.ExecContext(ctx, "ALTER USER "+strings.Join(f.accounts, clause+", ")+clause)
	return f.request.Password, err
}

func (e *mySQLEngine) CheckLogin(ctx context.Context, request Request) error {
	settings := e.settings.Clone()
	settings.User, settings.Passwd, settings.DBName = request.Username, request.Password, request.Rotation.Database
	session, err := connectToMySQL(ctx, settings)
	if err == nil {
		session.Close()
	}
	return err
}
