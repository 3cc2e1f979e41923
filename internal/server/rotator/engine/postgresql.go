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
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// scramIterationCount and scramSaltBytes are PostgreSQL's defaults.
	scramIterationCount = 4096
	scramSaltBytes      = 16

	sqlStateInvalidAuthorization  = "28000"
	sqlStateInvalidPassword       = "28P01"
	sqlStateInsufficientPrivilege = "42501"
)

// postgreSQLEngine pools the administrator's connections, because a login costs the server more than a change.
type postgreSQLEngine struct{ pool *pgxpool.Pool }

func newPostgreSQL(connection string, maxConnections int) (Engine, error) {
	if _, err := parseURL(connection, postgreSQLSchemes); err != nil {
		return nil, err
	}
	settings, err := pgxpool.ParseConfig(strings.TrimSpace(connection))
	if err != nil {
		return nil, errInvalidParameters
	}
	settings.MaxConns, settings.MaxConnIdleTime = int32(maxConnections), settings.HealthCheckPeriod
	// The server's default is the user's name, which would differ in CheckLogin.
	settings.ConnConfig.Database = cmp.Or(settings.ConnConfig.Database, settings.ConnConfig.User)
	settings.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeExec // A pooler may lack prepared statements.
	settings.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"    // The quoting of names assumes it.
	settings.ConnConfig.RuntimeParams["application_name"] = "heptad-rotator"
	pool, err := pgxpool.NewWithConfig(context.Background(), settings)
	return &postgreSQLEngine{pool: pool}, err
}

func (e *postgreSQLEngine) Close() { e.pool.Close() }

func (e *postgreSQLEngine) CheckUser(ctx context.Context, username string) error {
	result, err := e.pool.Exec(ctx, "SELECT FROM pg_catalog.pg_roles WHERE rolname = $1", username)
	if err == nil && result.RowsAffected() == 0 {
		return ErrUnknownUser
	}
	return classifyPostgreSQLError(err)
}

// OpenFence runs ALTER ROLE in a transaction that it leaves open. That locks the role's row, so a later change
// waits until this one commits or the server ends the idle transaction.
func (e *postgreSQLEngine) OpenFence(ctx context.Context, request Request) (Fence, error) {
	verifier, err := computeSCRAMVerifier(request.Password)
	if err != nil {
		return nil, err
	}
	connection, err := e.pool.Acquire(ctx)
	if err != nil {
		return nil, classifyPostgreSQLError(err)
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

func (e *postgreSQLEngine) CheckLogin(ctx context.Context, request Request) error {
	settings := &e.pool.Config().ConnConfig.Config
	settings.User, settings.Password = request.Username, request.Password
	settings.Database = cmp.Or(request.Rotation.Database, settings.Database)
	connection, err := pgconn.ConnectConfig(ctx, settings)
	if err == nil {
		return connection.Close(ctx)
	}
	// The server checks CONNECT after the password, and the user needs no access to the administrator's database.
	if request.Rotation.Database == "" && getSQLState(err) == sqlStateInsufficientPrivilege {
		return nil
	}
	return classifyPostgreSQLError(err)
}

func getSQLState(err error) string {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return serverError.Code
	}
	return ""
}

func classifyPostgreSQLError(err error) error {
	if state := getSQLState(err); state == sqlStateInvalidPassword || state == sqlStateInvalidAuthorization {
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
