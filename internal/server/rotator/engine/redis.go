package engine

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

// disableRedisLog keeps the driver's unstructured lines, which repeat its errors, out of the server's log.
var disableRedisLog = sync.OnceFunc(logging.Disable)

type redisEngine struct{ options redis.Options }

func newRedis(connection string) (Engine, error) {
	disableRedisLog()
	if _, err := parseURL(connection, redisSchemes); err != nil {
		return nil, err
	}
	options, err := redis.ParseURL(strings.TrimSpace(connection))
	if err != nil {
		return nil, errInvalidParameters
	}
	options.DB = 0 // Users belong to the server, so all fences must be in one database.
	options.Protocol, options.DisableIdentity = 2, true
	options.MaxRetries, options.DialerRetries, options.PoolSize = -1, 1, 1
	options.ContextTimeoutEnabled = true
	return &redisEngine{options: *options}, nil
}

func (e *redisEngine) Close() {}

// newRedisSession returns a client that dials only once, because a second connection would lack the WATCH.
func newRedisSession(options redis.Options) *redis.Client {
	dial := redis.NewDialer(&options)
	var hasDialed atomic.Bool
	options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return nil, net.ErrClosed
		}
		return dial(ctx, network, address)
	}
	return redis.NewClient(&options)
}

func (e *redisEngine) CheckUser(ctx context.Context, username string) error {
	session := newRedisSession(e.options)
	defer session.Close()
	return checkRedisUser(ctx, session, username)
}

func checkRedisUser(ctx context.Context, session *redis.Client, username string) error {
	err := session.Do(ctx, "ACL", "GETUSER", username).Err()
	if errors.Is(err, redis.Nil) {
		return ErrUnknownUser
	}
	return classifyRedisError(err)
}

// OpenFence watches a key that every change of the user writes, so the server discards this change after another.
func (e *redisEngine) OpenFence(ctx context.Context, request Request) (Fence, error) {
	fence := &redisFence{session: newRedisSession(e.options), key: "heptad-rotator:" + request.Username, request: request}
	err := checkRedisUser(ctx, fence.session, request.Username) // ACL SETUSER would create it.
	if err == nil {
		err = fence.session.Do(ctx, "WATCH", fence.key).Err()
	}
	if err != nil {
		fence.Close()
		return nil, err
	}
	return fence, nil
}

type redisFence struct {
	session *redis.Client
	key     string
	request Request
}

func (f *redisFence) Close() { _ = f.session.Close() } // Fails only if the connection has already ended.

func (f *redisFence) ApplyChange(ctx context.Context) (string, error) {
	passwordHash := fmt.Sprintf("#%x", sha256.Sum256([]byte(f.request.Password)))
	// The commands are not pipelined: after a refused MULTI, the server would run them without the fence.
	for _, command := range [][]any{
		{"MULTI"}, {"SET", f.key, ""}, {"DEL", f.key}, {"ACL", "SETUSER", f.request.Username, "resetpass", passwordHash}, {"EXEC"},
	} {
		err := f.session.Do(ctx, command...).Err()
		if errors.Is(err, redis.Nil) {
			return "", errors.New("another rotator has changed the user")
		} else if err != nil {
			return "", fmt.Errorf("%s: %w", command[0], err)
		}
	}
	return f.request.Password, f.saveUsers(ctx)
}

// saveUsers writes the users to the file from which the server loads them at a restart, if there is one.
func (f *redisFence) saveUsers(ctx context.Context) error {
	err := f.session.Do(ctx, "ACL", "SAVE").Err()
	if err != nil && strings.Contains(err.Error(), "not configured to use an ACL file") {
		err = f.session.ConfigRewrite(ctx).Err()
	}
	if err != nil && !strings.Contains(err.Error(), "running without a config file") {
		return fmt.Errorf("save the users with ACL SAVE or CONFIG REWRITE: %w", err)
	}
	return nil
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
		return fmt.Errorf("%w: %w", ErrLoginRefused, err)
	}
	return err
}
