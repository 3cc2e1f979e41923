package engine

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

const (
	// scramIterationCount and scramSaltBytes are PostgreSQL's defaults.
	scramIterationCount = 4096
	scramSaltBytes      = 16
	// defaultConnectTimeout bounds a login at one address, after which the driver tries the next.
	defaultConnectTimeout = 10 * time.Second

	sqlStateProtocolViolation     = "08P01"
	sqlStateInvalidCatalogName    = "3D000"
	sqlStateInvalidAuthorization  = "28000"
	sqlStateInvalidPassword       = "28P01"
	sqlStateInsufficientPrivilege = "42501"
)

// pgBouncerRefusals are PgBouncer's messages for a wrong password. Their SQLSTATE, 08P01, is also that of its outages.
var pgBouncerRefusals = []string{"SASL authentication failed", "password authentication failed"}

// postgreSQLEngine pools the administrator's connections, because a login costs the server more than a change.
type postgreSQLEngine struct {
	pool  *pgxpool.Pool
	guard *loginGuard
	// hostGuards remember each host's refusal of the URL's password, which guard ignores while a host is unavailable.
	hostGuards []loginGuard
	// lastParsed is the last valid result of parsing connection, which reads the files that it names.
	connection string
	lastParsed atomic.Pointer[pgconn.Config]
}

func newPostgreSQL(connection string, maxConnections int) (*postgreSQLEngine, error) {
	parsed, err := parseURL(connection, postgreSQLSchemes)
	if err != nil {
		return nil, err
	}
	settings, err := pgxpool.ParseConfig(parsed.String())
	if err != nil {
		return nil, errInvalidParameters
	}
	settings.MaxConns, settings.MaxConnIdleTime = int32(maxConnections), settings.HealthCheckPeriod
	settings.ConnConfig.ConnectTimeout = cmp.Or(settings.ConnConfig.ConnectTimeout, defaultConnectTimeout)
	// The server's default is the user's name, which would differ in CheckLogin.
	settings.ConnConfig.Database = cmp.Or(settings.ConnConfig.Database, settings.ConnConfig.User)
	settings.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeExec // A pooler may lack prepared statements.
	settings.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"    // The quoting of names assumes it.
	settings.ConnConfig.RuntimeParams["application_name"] = "heptad-rotator"
	e := &postgreSQLEngine{guard: newLoginGuard()}
	e.hostGuards = make([]loginGuard, len(splitHosts(&settings.ConnConfig.Config)))
	e.connection = parsed.String()
	e.lastParsed.Store(settings.ConnConfig.Config.Copy())
	settings.BeforeConnect = func(ctx context.Context, connection *pgx.ConnConfig) error {
		e.reloadTLSFiles(&connection.Config)
		return selectPrimary(ctx, &connection.Config, e.hostGuards)
	}
	e.pool, err = pgxpool.NewWithConfig(context.Background(), settings)
	return e, err
}

// reloadTLSFiles gives settings the last valid content of the URL's CA, certificate and key files.
func (e *postgreSQLEngine) reloadTLSFiles(settings *pgconn.Config) {
	if parsed, err := pgconn.ParseConfig(e.connection); err == nil {
		e.lastParsed.Store(parsed)
	}
	current := e.lastParsed.Load().Copy()
	settings.TLSConfig, settings.Fallbacks = current.TLSConfig, current.Fallbacks
}

func (e *postgreSQLEngine) Close() { e.pool.Close() }

func (e *postgreSQLEngine) GetAdministrator() string { return e.pool.Config().ConnConfig.User }

func (e *postgreSQLEngine) acquireConnection(ctx context.Context) (connection *pgxpool.Conn, err error) {
	err = e.guard.runLogin(ctx, func() error {
		connection, err = e.pool.Acquire(ctx)
		return classifyPostgreSQLError(err)
	})
	for _, serverError := range listServerErrors(err) {
		if serverError.Code == sqlStateInvalidCatalogName {
			return nil, &credrotation.Refusal{Field: "connection_key", Cause: err}
		}
	}
	return connection, err
}

func (e *postgreSQLEngine) CheckUser(ctx context.Context, request Request) error {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	result, err := connection.Exec(ctx, "SELECT FROM pg_catalog.pg_roles WHERE rolname = $1", request.Username)
	if err != nil {
		return err
	}
	if result.RowsAffected() == 0 {
		return ErrUnknownUser
	}
	return checkAdminOption(ctx, connection, request)
}

// checkAdminOption refuses an administrator that could not change the other one's password in the next rotation.
func checkAdminOption(ctx context.Context, connection *pgxpool.Conn, request Request) error {
	usernames := request.Rotation.Usernames
	if !request.Rotation.IsAdministrator() || len(usernames) < 2 {
		return nil
	}
	nextUsername := usernames[(slices.Index(usernames, request.Username)+1)%len(usernames)]
	result, err := connection.Exec(ctx, `SELECT FROM pg_catalog.pg_roles AS member, pg_catalog.pg_roles AS target
WHERE member.rolname = $1 AND target.rolname = $2 AND NOT member.rolsuper
AND pg_catalog.current_setting('server_version_num')::integer >= 160000
AND NOT pg_catalog.pg_has_role(member.oid, target.oid, 'MEMBER WITH ADMIN OPTION')`, request.Username, nextUsername)
	if err == nil && result.RowsAffected() > 0 {
		return &credrotation.Refusal{Field: "usernames", Cause: fmt.Errorf(
			"%q lacks ADMIN OPTION on %q, which two roles cannot have on each other; "+
				"use two superusers, or one administrator without usernames", request.Username, nextUsername)}
	}
	return err
}

// OpenFence runs ALTER ROLE in a transaction that it leaves open. That locks the role's row, so a later change
// waits until this one commits or the server ends the idle transaction.
func (e *postgreSQLEngine) OpenFence(ctx context.Context, request Request) (Fence, error) {
	verifier, err := computeSCRAMVerifier(request.Password)
	if err != nil {
		return nil, err
	}
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkAdminOption(ctx, connection, request); err != nil {
		connection.Release()
		return nil, err
	}
	// A session that has logged in with the new password needs no change, whose COMMIT would wait for a missing
	// synchronous standby again, and so keep the administrator's URL invalid.
	if login := e.pool.Config().ConnConfig; request.Username == login.User && request.Password == login.Password {
		connection.Release()
		return appliedFence{request.Password}, nil
	}
	// ALTER ROLE takes no parameters. The verifier has no quote or backslash.
	_, err = connection.Exec(ctx, fmt.Sprintf(`BEGIN;
SET LOCAL idle_in_transaction_session_timeout = '%[1]ds'; SET LOCAL lock_timeout = '%[1]ds';
SELECT pg_catalog.set_config('synchronous_commit', 'on', true) WHERE pg_catalog.current_setting('synchronous_commit') = 'off';
ALTER ROLE %s PASSWORD '%s'`, request.getTimeoutSeconds(), pgx.Identifier{request.Username}.Sanitize(), verifier))
	if err != nil {
		connection.Release()
		return nil, err
	}
	return &postgreSQLFence{connection: connection, request: request}, nil
}

// appliedFence stands for a change that has taken effect.
type appliedFence struct{ password string }

func (f appliedFence) ApplyChange(context.Context) (string, error) { return f.password, nil }

func (f appliedFence) Close() {}

type postgreSQLFence struct {
	connection *pgxpool.Conn
	request    Request
}

func (f *postgreSQLFence) ApplyChange(ctx context.Context) (string, error) {
	_, err := f.connection.Exec(ctx, "COMMIT")
	return f.request.Password, err
}

// Close relies on the pool, which closes a connection that is still in a transaction.
func (f *postgreSQLFence) Close() { f.connection.Release() }

// CheckLogin discards the pool's connections after a failure, because the address may now lead to another server.
func (e *postgreSQLEngine) CheckLogin(ctx context.Context, request Request) error {
	err := e.logInAsUser(ctx, request)
	if err != nil {
		e.pool.Reset()
	}
	return err
}

func (e *postgreSQLEngine) logInAsUser(ctx context.Context, request Request) error {
	settings := &e.pool.Config().ConnConfig.Config
	e.reloadTLSFiles(settings)
	if request.Username == settings.User { // The engine's password may have ended, so the request's finds the primary.
		logIn := func(hostGuards []loginGuard) error {
			if err := selectPrimary(ctx, settings, hostGuards); err != nil {
				return classifyPostgreSQLError(err)
			}
			return logInToPostgreSQL(ctx, settings, request.Rotation.Database)
		}
		// A URL without a password leaves it to the environment.
		if cmp.Or(request.Password, settings.Password) == settings.Password {
			return e.guard.runLogin(ctx, func() error { return logIn(e.hostGuards) })
		}
		settings.Password = request.Password
		return logIn(make([]loginGuard, len(e.hostGuards)))
	}
	if len(splitHosts(settings)) > 1 {
		err := e.guard.runLogin(ctx, func() error {
			return classifyPostgreSQLError(selectPrimary(ctx, settings, e.hostGuards))
		})
		if err != nil { // It is not wrapped, because a refusal of the administrator is none of the request's password.
			return errors.New("as the administrator: " + err.Error())
		}
	}
	settings.User, settings.Password = request.Username, request.Password
	return logInToPostgreSQL(ctx, settings, request.Rotation.Database)
}

func logInToPostgreSQL(ctx context.Context, settings *pgconn.Config, database string) error {
	settings.Database = cmp.Or(database, settings.Database)
	connection, err := pgconn.ConnectConfig(ctx, settings)
	if err == nil {
		return connection.Close(ctx)
	}
	for _, serverError := range listServerErrors(err) {
		lacksPrivilege := serverError.Code == sqlStateInsufficientPrivilege
		// The server checks CONNECT after the password, and the user needs no access to the administrator's database.
		if database == "" && lacksPrivilege {
			return nil
		}
		if database != "" && (lacksPrivilege || serverError.Code == sqlStateInvalidCatalogName) {
			return &credrotation.Refusal{Field: "database", Cause: err}
		}
	}
	return classifyPostgreSQLError(err)
}

// listServerErrors returns all answers in the error of a login. The driver tries each host, by default with and
// without TLS, and joins the errors.
func listServerErrors(err error) (serverErrors []*pgconn.PgError) {
	var joined interface{ Unwrap() []error }
	if errors.As(err, &joined) {
		for _, cause := range joined.Unwrap() {
			serverErrors = append(serverErrors, listServerErrors(cause)...)
		}
	} else if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		serverErrors = append(serverErrors, serverError)
	}
	return serverErrors
}

// classifyPostgreSQLError marks the error of a login if it is a refusal.
func classifyPostgreSQLError(err error) error {
	isUnauthorized := false
	for _, answer := range listServerErrors(err) {
		isPoolerRefusal := answer.Code == sqlStateProtocolViolation && slices.Contains(pgBouncerRefusals, answer.Message)
		if answer.Code == sqlStateInvalidPassword || isPoolerRefusal {
			return fmt.Errorf("%w: %w", ErrPasswordRefused, err)
		}
		isUnauthorized = isUnauthorized || answer.Code == sqlStateInvalidAuthorization
	}
	// pg_hba.conf may refuse only the plaintext connection that follows a broken TLS connection.
	_, hasNetworkError := errors.AsType[net.Error](err)
	isBroken := hasNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if isUnauthorized && !isBroken {
		return fmt.Errorf("%w: %w", ErrLoginRefused, err)
	}
	return err
}

// computeSCRAMVerifier returns what the server stores for an ASCII password (RFC 5802, RFC 5803). Like psql's
// \password, the engine sends only that, because the server logs statements.
func computeSCRAMVerifier(password string) (string, error) {
	salt := make([]byte, scramSaltBytes)
	_, _ = rand.Read(salt) // Never fails.
	saltedPassword, err := pbkdf2.Key(sha256.New, password, salt, scramIterationCount, sha256.Size)
	if err != nil {
		return "", err
	}
	deriveKey := func(label string) []byte {
		mac := hmac.New(sha256.New, saltedPassword)
		mac.Write([]byte(label))
		return mac.Sum(nil)
	}
	storedKey, encode := sha256.Sum256(deriveKey("Client Key")), base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", scramIterationCount, encode(salt), encode(storedKey[:]), encode(deriveKey("Server Key"))), nil
}
