package engine

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rivenmoor/heptad/internal/base/retry"
)

const (
	sqlStateUndefinedObject = "42704"
	sqlStateInternalError   = "XX000"
)

// catalogConflicts are the messages, with sqlStateInternalError, for a catalog row that another transaction has
// changed. Two grants on one table conflict in that way.
var catalogConflicts = []string{"tuple concurrently updated", "tuple concurrently deleted"}

type postgreSQLLeaseEngine struct {
	*postgreSQLEngine

	mutex        sync.Mutex
	announcement *pgx.Conn
}

// postgreSQLUserLock is a transaction that holds an advisory lock.
type postgreSQLUserLock struct {
	connection *pgxpool.Conn
	username   string
}

func buildAdvisoryLockQuery(username string) string {
	digest := sha256.Sum256([]byte(username))
	return fmt.Sprintf("SELECT pg_catalog.pg_advisory_xact_lock(%d)", binary.BigEndian.Uint64(digest[:])>>1)
}

func (e *postgreSQLLeaseEngine) LockUser(ctx context.Context, username string) (UserLock, error) {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := connection.Exec(ctx, fmt.Sprintf("BEGIN; SET LOCAL idle_in_transaction_session_timeout = '%ds'; %s",
		leaseIdleSeconds, buildAdvisoryLockQuery(username))); err != nil {
		connection.Release()
		return nil, err
	}
	return &postgreSQLUserLock{connection: connection, username: username}, nil
}

// executeStatement runs statement, and again after each conflict with a concurrent transaction. Inside a transaction
// block it uses a savepoint, so that the locks remain.
func executeStatement(ctx context.Context, connection *pgxpool.Conn, statement string) error {
	isInTransaction := connection.Conn().PgConn().TxStatus() != 'I'
	if isInTransaction {
		if _, err := connection.Exec(ctx, "SAVEPOINT heptad"); err != nil {
			return err
		}
	}
	for {
		_, err := connection.Exec(ctx, statement)
		answer, isAnswer := errors.AsType[*pgconn.PgError](err)
		if !isAnswer || answer.Code != sqlStateInternalError || !slices.Contains(catalogConflicts, answer.Message) {
			return err
		}
		if isInTransaction {
			if _, err := connection.Exec(ctx, "ROLLBACK TO heptad"); err != nil {
				return err
			}
		}
	}
}

func hasSQLState(err error, code string) bool {
	answer, isAnswer := errors.AsType[*pgconn.PgError](err)
	return isAnswer && answer.Code == code
}

// CreateUser sends only the password's verifier, because the server logs statements. The user appears together with
// its expiry, whether or not the statements set one.
func (l *postgreSQLUserLock) CreateUser(ctx context.Context, user NewUser) error {
	verifier, err := computeSCRAMVerifier(user.Password)
	if err != nil {
		return err
	}
	for index, statement := range user.Statements {
		err := executeStatement(ctx, l.connection, fillTemplates(statement, l.username, verifier, user.ExpiryTime))
		if err != nil {
			return newStatementError(index, strings.TrimPrefix(verifier, "SCRAM-SHA-256"), err)
		}
	}
	return l.SetExpiry(ctx, user.ExpiryTime)
}

func (l *postgreSQLUserLock) SetExpiry(ctx context.Context, expiryTime time.Time) error {
	err := executeStatement(ctx, l.connection, fmt.Sprintf("ALTER ROLE %s VALID UNTIL '%s'; COMMIT",
		pgx.Identifier{l.username}.Sanitize(), formatExpiry(expiryTime)))
	if hasSQLState(err, sqlStateUndefinedObject) {
		return ErrUnknownUser
	}
	return err
}

// Close relies on the pool, which closes a connection that is still in a transaction.
func (l *postgreSQLUserLock) Close() { l.connection.Release() }

// DropUser takes the lock only if it finds no role. A role's creation has committed, and its own sessions could
// hold the lock for ever.
func (e *postgreSQLLeaseEngine) DropUser(ctx context.Context, username string, statements []string) error {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	role := postgreSQLRole{connection: connection, name: username}
	if err = role.findRole(ctx); errors.Is(err, pgx.ErrNoRows) {
		if _, err = connection.Exec(ctx, buildAdvisoryLockQuery(username)); err == nil {
			err = role.findRole(ctx)
		}
	}
	if err == nil {
		err = role.dropRole(ctx, statements)
	}
	if err != nil && !errors.Is(err, pgx.ErrNoRows) && errors.Is(role.findRole(ctx), pgx.ErrNoRows) && role.id != 0 {
		return endSessions(ctx, connection, role.id) // A concurrent drop has succeeded.
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	return err
}

func (e *postgreSQLLeaseEngine) DisableUser(ctx context.Context, username string) error {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	role := postgreSQLRole{connection: connection, name: username}
	switch err := role.findRole(ctx); {
	case errors.Is(err, pgx.ErrNoRows):
		return nil
	case err != nil:
		return err
	}
	return role.disableRole(ctx, role.grantToAdministrator(ctx))
}

// postgreSQLRole is the user of a lease, and an administrator's connection.
type postgreSQLRole struct {
	connection *pgxpool.Conn
	name       string
	id         uint32
	// isInherited reports that the administrator has the role's privileges, as it needs to end the role's sessions
	// and to revoke its privileges.
	isInherited bool
}

// findRole sets id and isInherited, or returns pgx.ErrNoRows.
func (r *postgreSQLRole) findRole(ctx context.Context) error {
	return r.connection.QueryRow(ctx, `SELECT oid, pg_catalog.pg_has_role(oid, 'USAGE')
FROM pg_catalog.pg_roles WHERE rolname = $1`, r.name).Scan(&r.id, &r.isInherited)
}

// buildTerminationQuery avoids the view pg_stat_activity, whose join can scan all roles.
func buildTerminationQuery(roleIDs ...uint32) string {
	return fmt.Sprintf("SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_stat_get_activity(NULL) "+
		"WHERE usesysid = ANY('{%s}')", strings.ReplaceAll(strings.Trim(fmt.Sprint(roleIDs), "[]"), " ", ","))
}

func buildDisablingStatement(roleName string) string {
	return "ALTER ROLE " + pgx.Identifier{roleName}.Sanitize() + " NOLOGIN PASSWORD NULL"
}

// buildOwnershipCondition returns an expression that is true if the role with the SQL expression roleID owns objects.
func buildOwnershipCondition(roleID string) string {
	return `EXISTS (SELECT FROM pg_catalog.pg_shdepend WHERE refclassid = 'pg_catalog.pg_authid'::regclass
AND refobjid = ` + roleID + ` AND deptype = 'o' AND classid <> 'pg_catalog.pg_default_acl'::regclass)`
}

// endSessions returns once the roles have no session.
func endSessions(ctx context.Context, connection *pgxpool.Conn, roleIDs ...uint32) error {
	for {
		result, err := connection.Exec(ctx, buildTerminationQuery(roleIDs...))
		if err != nil || result.RowsAffected() == 0 {
			return err
		}
		retry.SleepFor(ctx, sessionPollInterval)
	}
}

// grantToAdministrator makes the administrator a member of the role. PostgreSQL refuses a cycle, so it first revokes
// the memberships by which the role is a member of the administrator.
func (r *postgreSQLRole) grantToAdministrator(ctx context.Context) error {
	if r.isInherited {
		return nil
	}
	rows, _ := r.connection.Query(ctx, `SELECT roleid::pg_catalog.regrole::text FROM pg_catalog.pg_auth_members
WHERE member = $1 AND pg_catalog.pg_has_role(roleid, CURRENT_USER, 'MEMBER')`, r.id)
	quotedParents, err := pgx.CollectRows(rows, pgx.RowTo[string]) // It returns the query's error too.
	if err != nil {
		return err
	}
	quotedName := pgx.Identifier{r.name}.Sanitize()
	statement := "GRANT " + quotedName + " TO CURRENT_USER"
	if len(quotedParents) > 0 {
		statement = "REVOKE " + strings.Join(quotedParents, ", ") + " FROM " + quotedName + "; " + statement
	}
	return executeStatement(ctx, r.connection, statement)
}

// disableRole ends the role's logins and sessions. If it fails, its error includes grantErr, the result of
// grantToAdministrator.
func (r *postgreSQLRole) disableRole(ctx context.Context, grantErr error) error {
	// A session can lock its own role's row, by an open transaction that changes its password.
	disabling := buildDisablingStatement(r.name)
	if err := executeStatement(ctx, r.connection, buildTerminationQuery(r.id)+"; "+disabling); err != nil {
		return errors.Join(err, grantErr, executeStatement(ctx, r.connection, disabling))
	}
	return endSessions(ctx, r.connection, r.id)
}

// dropRole disables the role first, so that it is unusable even if objects prevent its drop.
func (r *postgreSQLRole) dropRole(ctx context.Context, statements []string) error {
	quotedName := pgx.Identifier{r.name}.Sanitize()
	statementErr := r.grantToAdministrator(ctx)
	if err := r.disableRole(ctx, statementErr); err != nil {
		return err
	}
	for index, statement := range statements {
		if err := executeStatement(ctx, r.connection, fillTemplates(statement, r.name, "", time.Time{})); err != nil {
			statementErr = errors.Join(statementErr, fmt.Errorf("revocation_statements[%d]: %w", index, err))
		}
	}
	// DROP OWNED revokes privileges, but also deletes objects. REASSIGN OWNED would give the administrator's
	// privileges to the role's views and SECURITY DEFINER functions. So a role with objects remains.
	var exists, ownsObjects bool
	err := r.connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE oid = $1), `+
		buildOwnershipCondition("$1"), r.id).Scan(&exists, &ownsObjects)
	switch {
	case err == nil && ownsObjects:
		err = errors.New("the role is disabled, but owns objects; run REASSIGN OWNED, or add it to revocation_statements")
	case err == nil && exists:
		err = executeStatement(ctx, r.connection, "DROP OWNED BY "+quotedName+"; DROP ROLE "+quotedName)
	}
	if err != nil {
		return errors.Join(err, statementErr)
	}
	// A login that had passed its checks before NOLOGIN may have been invisible.
	return endSessions(ctx, r.connection, r.id)
}

func (e *postgreSQLLeaseEngine) ListUsers(ctx context.Context) ([]string, error) {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Release()
	rows, _ := connection.Query(ctx, // CollectRows returns the error.
		"SELECT rolname FROM pg_catalog.pg_roles WHERE pg_catalog.strpos(rolname, $1) = 1", LeaseUserPrefix)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func (e *postgreSQLLeaseEngine) Announce(ctx context.Context, name string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.announcement == nil || e.announcement.IsClosed() {
		connection, err := e.acquireConnection(ctx)
		if err != nil {
			return err
		}
		e.announcement = connection.Hijack()
	}
	// PostgreSQL 14 has added idle_session_timeout.
	_, err := e.announcement.Exec(ctx, `SELECT pg_catalog.set_config('application_name', $1, false),
(SELECT pg_catalog.set_config(name, $2, false) FROM pg_catalog.pg_settings WHERE name = 'idle_session_timeout')`,
		name, fmt.Sprintf("%ds", leaseIdleSeconds))
	return err
}

func (e *postgreSQLLeaseEngine) Withdraw() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.announcement != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = e.announcement.Close(ctx) // The socket is closed in any case.
	}
}

func (e *postgreSQLLeaseEngine) IsAnnounced(ctx context.Context, name string) (bool, error) {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return false, err
	}
	defer connection.Release()
	result, err := connection.Exec(ctx, `SELECT FROM pg_catalog.pg_stat_activity
WHERE application_name = $1 AND pg_catalog.strpos(usename, $2) <> 1`, name, LeaseUserPrefix)
	return result.RowsAffected() > 0, err
}

func (e *postgreSQLLeaseEngine) Close() {
	e.Withdraw()
	e.postgreSQLEngine.Close()
}
