package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/config"
)

// LeaseUserPrefix starts the name of every user of a lease.
const LeaseUserPrefix = "hp_"

const (
	// leaseIdleSeconds is after how long a server ends an abandoned UserLock or announcement.
	leaseIdleSeconds = 30
	// sessionPollInterval spaces the checks that terminated sessions have ended.
	sessionPollInterval = 5 * time.Millisecond
)

// LeaseEngine is an administrator's access to the users of leases on one server. It is safe for concurrent use.
// A username has only the characters a-z, 0-9 and _.
type LeaseEngine interface {
	// LockUser waits until no other UserLock of username is open.
	LockUser(ctx context.Context, username string) (UserLock, error)
	// DropUser returns nil once the user and its sessions are gone, and no UserLock that was opened before the call
	// can create it. It runs statements before the drop, and reports their error only if the drop fails too.
	DropUser(ctx context.Context, username string, statements []string) error
	// DisableUser is the part of DropUser that waits for no other user's lock. It ends the user's sessions, and in
	// PostgreSQL also its logins.
	DisableUser(ctx context.Context, username string) error
	// ListUsers returns the users whose names start with LeaseUserPrefix.
	ListUsers(ctx context.Context) ([]string, error)
	// Announce keeps a connection that shows name to IsAnnounced, until Withdraw or for leaseIdleSeconds.
	Announce(ctx context.Context, name string) error
	// Withdraw closes the connection of Announce.
	Withdraw()
	// IsAnnounced ignores the connections of the users of leases, which could otherwise prevent their own drop.
	IsAnnounced(ctx context.Context, name string) (bool, error)
	// Close waits for open locks, and closes all connections.
	Close()
}

// BatchDropper is a LeaseEngine for which one drop of many users costs much less than a drop of each.
type BatchDropper interface {
	// DropUsers returns the users for which it has had the effect of DropUser. It omits each user that is absent or
	// resists, and after any error all users, since DropUser handles and reports those cases.
	DropUsers(ctx context.Context, statementsByUser map[string][]string) (dropped []string)
}

// UserLock is bound to one connection, so its one change is made under the lock or not at all.
type UserLock interface {
	// CreateUser runs the creation statements, which have passed CheckCreationStatements.
	CreateUser(ctx context.Context, user NewUser) error
	// SetExpiry returns ErrUnknownUser if the user does not exist. Only PostgreSQL stores the time.
	SetExpiry(ctx context.Context, expiryTime time.Time) error
	// Close releases the lock.
	Close()
}

// NewUser describes the user that a UserLock creates.
type NewUser struct {
	redact.Marker
	// Password is a result of GeneratePassword.
	Password   string
	ExpiryTime time.Time
	Statements []string
}

// GetLeaseEngineName returns config.EnginePostgreSQL or config.EngineMySQL, by the scheme of an administrator's URL.
func GetLeaseEngineName(connection string) (string, error) {
	parsed, err := parseURL(connection, slices.Concat(postgreSQLSchemes, mySQLSchemes))
	switch {
	case err != nil:
		return "", err
	case slices.Contains(mySQLSchemes, parsed.Scheme):
		return config.EngineMySQL, nil
	}
	return config.EnginePostgreSQL, nil
}

// NewLeaseEngine returns an engine for an administrator's URL. It does not connect.
func NewLeaseEngine(connection string, maxConnections int) (LeaseEngine, error) {
	name, err := GetLeaseEngineName(connection)
	if err != nil {
		return nil, err
	}
	if name == config.EngineMySQL {
		base, err := newMySQL(connection)
		return &mySQLLeaseEngine{mySQLEngine: base}, err
	}
	base, err := newPostgreSQL(connection, maxConnections)
	return &postgreSQLLeaseEngine{postgreSQLEngine: base}, err
}

// newStatementError returns the error of the statement at index without secret, which a server's message can quote.
func newStatementError(index int, secret string, cause error) error {
	// A server truncates a long quotation, so the message ends where the start of the secret appears.
	message, _, hasSecret := strings.Cut(cause.Error(), secret[:minSecretQuotationBytes])
	if hasSecret {
		return fmt.Errorf("creation_statements[%d]: %s(redacted)", index, message)
	}
	return fmt.Errorf("creation_statements[%d]: %w", index, cause)
}

// minSecretQuotationBytes is the length from which newStatementError recognizes a secret. A shorter quotation leaves
// 115 random bits of a password.
const minSecretQuotationBytes = 4
