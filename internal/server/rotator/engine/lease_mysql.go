package engine

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
)

const mySQLUnknownThread = 1094

type mySQLLeaseEngine struct {
	*mySQLEngine

	mutex        sync.Mutex
	announcement *mySQLSession
}

type mySQLUserLock struct {
	*mySQLSession
	username  string
	isMariaDB bool
}

// openLeaseSession refuses an administrator from whom the server would hide sessions or accounts, without an error.
// Any table of InnoDB in information_schema needs the privilege PROCESS.
func (e *mySQLLeaseEngine) openLeaseSession(ctx context.Context) (*mySQLSession, error) {
	session, err := e.openSession(ctx, e.settings)
	if err != nil {
		return nil, err
	}
	if _, err := session.ExecContext(ctx, `SELECT (SELECT COUNT(*) FROM information_schema.INNODB_CMP),
(SELECT User FROM mysql.user LIMIT 1)`); err != nil {
		session.Close()
		return nil, fmt.Errorf("check the privileges PROCESS, and SELECT on mysql.user: %w", err)
	}
	return session, nil
}

func queryColumn[T any](ctx context.Context, s *mySQLSession, query string, arguments ...any) (values []T, err error) {
	rows, err := s.QueryContext(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var value T
		if err := rows.Scan(&value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, rows.Err()
}

// executeStatements splits text at each semicolon, as Vault does.
func (s *mySQLSession) executeStatements(ctx context.Context, text string) error {
	for statement := range strings.SplitSeq(text, ";") {
		if strings.TrimSpace(statement) == "" {
			continue
		}
		if _, err := s.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (e *mySQLLeaseEngine) LockUser(ctx context.Context, username string) (UserLock, error) {
	session, err := e.openLeaseSession(ctx)
	if err != nil {
		return nil, err
	}
	lock := &mySQLUserLock{mySQLSession: session, username: username}
	if lock.isMariaDB, err = session.acquireUserLock(ctx, username, leaseIdleSeconds); err != nil {
		session.Close()
		return nil, err
	}
	return lock, nil
}

func (l *mySQLUserLock) CreateUser(ctx context.Context, user NewUser) error {
	if l.isDowngraded && !l.isMariaDB {
		return errPlaintextConnection.Cause
	}
	secret, pattern := user.Password, passwordPatterns[config.EngineMySQL]
	if l.isMariaDB { // MySQL removes passwords from the statements that it logs. MariaDB does not.
		secret = computeNativePasswordHash(secret)
	}
	for index, statement := range user.Statements {
		if l.isMariaDB {
			statement = pattern.ReplaceAllStringFunc(statement, convertToMariaDBClause)
		}
		if err := l.executeStatements(ctx, fillTemplates(statement, l.username, secret, user.ExpiryTime)); err != nil {
			return newStatementError(index, secret, err)
		}
	}
	return l.SetExpiry(ctx, user.ExpiryTime)
}

// convertToMariaDBClause returns the clause for a hash. MariaDB refuses IDENTIFIED WITH plugin BY, so that remains.
func convertToMariaDBClause(clause string) string {
	if passwordPatterns[config.EngineMySQL].FindStringSubmatch(clause)[1] != "" {
		return clause
	}
	return "IDENTIFIED BY PASSWORD '" + passwordTemplate + "'"
}

// SetExpiry only checks that the user exists. A user whose password has expired can still log in and set another.
func (l *mySQLUserLock) SetExpiry(ctx context.Context, _ time.Time) error {
	_, err := l.listAccounts(ctx, l.username)
	return err
}

// DropUser drops before it waits for the lock, which the user's own sessions could hold for ever. It drops again
// under the lock, because each creation statement commits by itself.
func (e *mySQLLeaseEngine) DropUser(ctx context.Context, username string, statements []string) error {
	session, err := e.openLeaseSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.dropUser(ctx, username, statements); err != nil {
		return err
	}
	if _, err := session.acquireUserLock(ctx, username, leaseIdleSeconds); err != nil {
		return err
	}
	return session.dropUser(ctx, username, statements)
}

func (e *mySQLLeaseEngine) DisableUser(ctx context.Context, username string) error {
	session, err := e.openLeaseSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	_, err = session.killSessions(ctx, username)
	return err
}

// dropUser drops every account of username, and then ends its sessions, which keep their privileges. It also ends
// them first, because their locks, such as that of FLUSH TABLES WITH READ LOCK, can block the drop.
func (s *mySQLSession) dropUser(ctx context.Context, username string, statements []string) error {
	accounts, err := s.listAccounts(ctx, username)
	if err == nil {
		_, statementErr := s.killSessions(ctx, username)
		for index, statement := range statements {
			if err := s.executeStatements(ctx, fillTemplates(statement, username, "", time.Time{})); err != nil {
				statementErr = errors.Join(statementErr, fmt.Errorf("revocation_statements[%d]: %w", index, err))
			}
		}
		if _, err := s.ExecContext(ctx, "DROP USER IF EXISTS "+strings.Join(accounts, ", ")); err != nil {
			return errors.Join(err, statementErr)
		}
	} else if !errors.Is(err, ErrUnknownUser) {
		return err
	}
	for {
		sessionCount, err := s.killSessions(ctx, username)
		if err != nil {
			return fmt.Errorf("the user is dropped, but a session may remain: %w", err)
		}
		if sessionCount == 0 {
			return nil
		}
		retry.SleepFor(ctx, sessionPollInterval)
	}
}

// killSessions signals each session of username, without waiting for its end.
func (s *mySQLSession) killSessions(ctx context.Context, username string) (sessionCount int, _ error) {
	ids, err := queryColumn[uint64](ctx, s, "SELECT ID FROM information_schema.PROCESSLIST WHERE USER = ?", username)
	for _, id := range ids {
		_, err := s.ExecContext(ctx, "KILL CONNECTION ?", id)
		if err != nil && !errors.Is(err, &mysql.MySQLError{Number: mySQLUnknownThread}) {
			return 0, fmt.Errorf("KILL CONNECTION %d: %w", id, err)
		}
	}
	return len(ids), err
}

// ListUsers includes a dropped user that still has a session.
func (e *mySQLLeaseEngine) ListUsers(ctx context.Context) ([]string, error) {
	session, err := e.openLeaseSession(ctx)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	accounts, err := queryColumn[string](ctx, session, "SELECT User FROM mysql.user WHERE INSTR(User, ?) = 1",
		LeaseUserPrefix)
	if err != nil {
		return nil, err
	}
	connected, err := queryColumn[string](ctx, session,
		"SELECT USER FROM information_schema.PROCESSLIST WHERE INSTR(USER, ?) = 1", LeaseUserPrefix)
	return append(accounts, connected...), err
}

// Announce tries to take the lock called name. If another process has it, that one announces the name.
func (e *mySQLLeaseEngine) Announce(ctx context.Context, name string) (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.announcement == nil {
		if e.announcement, err = e.openSession(ctx, e.settings); err != nil {
			return err
		}
	}
	_, err = e.announcement.ExecContext(ctx,
		"SET SESSION wait_timeout = ?, @heptad = IF(IS_FREE_LOCK(?), GET_LOCK(?, 0), 0)", leaseIdleSeconds, name, name)
	if err != nil {
		e.closeAnnouncement()
	}
	return err
}

func (e *mySQLLeaseEngine) closeAnnouncement() {
	if e.announcement != nil {
		e.announcement.Close()
		e.announcement = nil
	}
}

func (e *mySQLLeaseEngine) Withdraw() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closeAnnouncement()
}

func (e *mySQLLeaseEngine) IsAnnounced(ctx context.Context, name string) (bool, error) {
	session, err := e.openLeaseSession(ctx)
	if err != nil {
		return false, err
	}
	defer session.Close()
	var holderID sql.NullInt64
	if err := session.QueryRowContext(ctx, "SELECT IS_USED_LOCK(?)", name).Scan(&holderID); err != nil {
		return false, err
	}
	ids, err := queryColumn[uint64](ctx, session,
		"SELECT ID FROM information_schema.PROCESSLIST WHERE ID = ? AND INSTR(USER, ?) <> 1", holderID, LeaseUserPrefix)
	return len(ids) > 0, err
}

func (e *mySQLLeaseEngine) Close() { e.Withdraw() }
