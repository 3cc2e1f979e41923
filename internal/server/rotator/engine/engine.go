// Package engine changes and tests passwords in PostgreSQL, MySQL, MariaDB and Redis, or through a program.
// It also creates and drops the users of database leases.
package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/config"
)

var (
	// ErrLoginRefused reports that a server has refused a user, whether for its password, its state or its address.
	ErrLoginRefused = errors.New("login refused")
	// ErrPasswordRefused is the ErrLoginRefused with which a server answers a wrong password.
	ErrPasswordRefused = fmt.Errorf("%w", ErrLoginRefused)
	// ErrHostUnavailable reports that one of several hosts has neither accepted nor refused a login. It may be the
	// primary, so an ErrLoginRefused in the same error may be only a lagging standby's.
	ErrHostUnavailable = errors.New("a host is unavailable")
	// ErrUnknownUser reports a user that the server does not have.
	ErrUnknownUser = errors.New("the user does not exist")
)

// Request names a password to set or test.
type Request struct {
	redact.Marker
	Username, Password string
	// Rotation is the configuration of the credential.
	Rotation *config.Rotation
	// FencingToken rises with each attempt on the credential.
	FencingToken uint64
}

// Engine is an administrator's access to one server. It is safe for concurrent use.
type Engine interface {
	// GetAdministrator returns the user as which the driver logs in, or "" if that is unknown.
	GetAdministrator() string
	// CheckUser logs in as the administrator, and returns ErrUnknownUser or a credrotation.Refusal if it can tell that
	// the request's user is missing or unsuitable.
	CheckUser(ctx context.Context, request Request) error
	// OpenFence prepares a change without making it. The change takes effect before that of any fence that is
	// opened later for the same user, or never. An abandoned fence delays others by at most the rotation's timeout.
	// It returns a credrotation.Refusal for a server on which the change would be unsafe.
	OpenFence(ctx context.Context, request Request) (Fence, error)
	// CheckLogin logs in as the request's user on a new connection.
	CheckLogin(ctx context.Context, request Request) error
	// Close waits for open fences, and closes idle connections.
	Close()
}

// ReplicatedEngine is an Engine whose server lists its read replicas.
type ReplicatedEngine interface {
	// WaitForReplicas returns nil once each replica is known to have applied all changes that preceded the call.
	WaitForReplicas(ctx context.Context) error
}

// CachingEngine is an Engine whose server may accept a replaced password from a cache.
type CachingEngine interface {
	// CheckRevocation returns nil if the changes of the passwords of usernames have ended the earlier ones.
	CheckRevocation(ctx context.Context, usernames []string) error
}

// Fence is a prepared change. It is bound to one connection, and never reconnects.
type Fence interface {
	// ApplyChange makes the change durable. It returns the password in effect, which only a program can choose.
	ApplyChange(ctx context.Context) (password string, err error)
	// Close abandons the change unless it was applied.
	Close()
}

// New returns an engine for connection, the value of a connection_key. It does not connect.
func New(name, connection string, maxConnections int) (Engine, error) {
	switch name {
	case config.EnginePostgreSQL:
		return newPostgreSQL(connection, maxConnections)
	case config.EngineMySQL:
		return newMySQL(connection)
	case config.EngineRedis:
		return newRedis(connection)
	default:
		return &commandEngine{connection: connection}, nil
	}
}

// getTimeoutSeconds returns the rotation's timeout, rounded up.
func (r Request) getTimeoutSeconds() int64 {
	return int64((r.Rotation.GetTimeout() + time.Second - 1) / time.Second)
}

// GeneratePassword returns 130 random bits and a suffix, which satisfies policies that require each class of character.
// It needs no escaping in a URL or a shell.
func GeneratePassword() string { return rand.Text() + "-aZ9" }
