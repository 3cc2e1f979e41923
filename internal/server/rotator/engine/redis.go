package engine

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

const (
	redisDefaultUser = "default"
	// redisFencePrefix, followed by a user's name, names the temporary user that changes its password.
	redisFencePrefix    = "heptad-rotator:"
	redisCleanupTimeout = time.Second
)

// errNoACLFile refuses a server that could only save its users with CONFIG REWRITE. That duplicates each user of the
// command line or an included file, so that the server cannot start again, and no command shows where one is defined.
var errNoACLFile = &credrotation.Refusal{Field: "connection_key", Cause: errors.New(
	"the Redis server has no aclfile, so a restart would undo the rotation; move its users to an aclfile")}

// disableRedisLog keeps the driver's unstructured lines, which repeat its errors, out of the server's log.
var disableRedisLog = sync.OnceFunc(logging.Disable)

type redisEngine struct{ options redis.Options }

func newRedis(connection string) (Engine, error) {
	disableRedisLog()
	parsed, err := parseURL(connection, redisSchemes)
	if err != nil {
		return nil, err
	}
	options, err := redis.ParseURL(parsed.String())
	if err != nil {
		return nil, errInvalidParameters
	}
	options.DB = 0 // Users belong to the server, and the administrator may lack SELECT.
	options.Protocol, options.DisableIdentity = 2, true
	options.MaxRetries, options.DialerRetries, options.PoolSize = -1, 1, 1
	options.ContextTimeoutEnabled = true
	return &redisEngine{options: *options}, nil
}

func (e *redisEngine) Close() {}

func (e *redisEngine) GetAdministrator() string { return cmp.Or(e.options.Username, redisDefaultUser) }

// newRedisSession returns a client that dials only once, because a fence ends with its connection.
func newRedisSession(options redis.Options) *redis.Client {
	var hasDialed atomic.Bool
	options.Dialer = func(ctx context.Context, _, address string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return nil, net.ErrClosed
		}
		return dialServer(ctx, address, options.TLSConfig, pingRedis)
	}
	return redis.NewClient(&options)
}

func (e *redisEngine) CheckUser(ctx context.Context, request Request) error {
	session := newRedisSession(e.options)
	defer session.Close()
	return checkRedisUser(ctx, session, request.Username)
}

func checkRedisUser(ctx context.Context, session *redis.Client, username string) error {
	err := session.Do(ctx, "ACL", "GETUSER", username).Err()
	if errors.Is(err, redis.Nil) {
		return ErrUnknownUser
	}
	return classifyRedisError(err)
}

// OpenFence deletes and recreates a temporary user, and logs in as it. Deleting a user closes its connections, so
// that ends every earlier fence. It writes no key, which a replica or a server at maxmemory would refuse.
func (e *redisEngine) OpenFence(ctx context.Context, request Request) (Fence, error) {
	options := e.options
	options.Username, options.Password = redisFencePrefix+request.Username, rand.Text()
	fence := &redisFence{
		session: newRedisSession(e.options), fencedSession: newRedisSession(options),
		username: options.Username, request: request,
	}
	err := checkRedisUser(ctx, fence.session, request.Username) // ACL SETUSER would create it.
	if err == nil {
		err = fence.saveUsers(ctx) // A server that cannot save the change must refuse before it.
	}
	if err == nil {
		err = fence.createUser(ctx, options.Password)
	}
	if err != nil {
		fence.Close()
		return nil, err
	}
	return fence, nil
}

type redisFence struct {
	// session is the administrator's, and fencedSession that of the temporary user with username.
	session, fencedSession *redis.Client
	username               string
	hasUser                bool
	request                Request
}

func (f *redisFence) createUser(ctx context.Context, password string) error {
	if err := f.deleteUser(ctx); err != nil {
		return err
	}
	f.hasUser = true
	err := f.session.ACLSetUser(ctx, f.username, "reset", "on", formatRedisHash(password), "+acl|setuser").Err()
	if err != nil {
		return err
	}
	// A disabled user keeps its connections. So an interrupted attempt leaves no user that can log in.
	return f.fencedSession.ACLSetUser(ctx, f.username, "off", "resetpass").Err()
}

func (f *redisFence) deleteUser(ctx context.Context) error {
	f.hasUser = false
	return f.session.ACLDelUser(ctx, f.username).Err()
}

func (f *redisFence) Close() {
	if f.hasUser {
		ctx, cancel := context.WithTimeout(context.Background(), redisCleanupTimeout)
		defer cancel()
		_ = f.deleteUser(ctx) // Otherwise the next fence deletes it.
	}
	_, _ = f.session.Close(), f.fencedSession.Close() // They fail only if the connection has already ended.
}

func (f *redisFence) ApplyChange(ctx context.Context) (string, error) {
	err := f.fencedSession.ACLSetUser(ctx, f.request.Username, "resetpass", formatRedisHash(f.request.Password)).Err()
	if err != nil {
		f.hasUser = false // The user may be that of a later fence.
		return "", fmt.Errorf("ACL SETUSER: %w", err)
	}
	if err := f.deleteUser(ctx); err != nil {
		return "", fmt.Errorf("ACL DELUSER: %w", err)
	}
	return f.request.Password, f.saveUsers(ctx)
}

func formatRedisHash(password string) string {
	return fmt.Sprintf("#%x", sha256.Sum256([]byte(password)))
}

// saveUsers writes the users to the file from which the server loads them at a restart.
func (f *redisFence) saveUsers(ctx context.Context) error {
	err := f.session.Do(ctx, "ACL", "SAVE").Err()
	if err == nil {
		return nil
	}
	if strings.Contains(err.Error(), "not configured to use an ACL file") {
		return errNoACLFile
	}
	return fmt.Errorf("ACL SAVE: %w", err)
}

func (e *redisEngine) CheckLogin(ctx context.Context, request Request) error {
	options := e.options
	options.Username, options.Password = request.Username, request.Password
	session := newRedisSession(options)
	defer session.Close()
	// Unlike PING, AUTH is allowed to every user.
	return classifyRedisError(session.Do(ctx, "AUTH", request.Username, request.Password).Err())
}

func classifyRedisError(err error) error {
	if redis.IsAuthError(err) {
		return fmt.Errorf("%w: %w", ErrPasswordRefused, err)
	}
	return err
}
