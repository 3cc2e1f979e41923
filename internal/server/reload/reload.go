// Package reload applies a changed configuration to a running server. A server applies what it can through
// a handler. For every other change it is stopped and run again within the same process.
package reload

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"reflect"
	"sync/atomic"
	"time"
)

// startupPeriod is how long after a restart a server's failure is attributed to its new configuration.
const startupPeriod = 30 * time.Second

// ErrRestartRequired is a handler's result for a configuration that the running server cannot apply.
var ErrRestartRequired = errors.New("the configuration change requires a restart")

// Server is a process's reloadable part.
type Server[Config any] struct {
	LoadConfig func() (Config, error)
	// Run serves until its context ends. It must not modify the configuration.
	Run    func(context.Context, Config, *slog.Logger) error
	Logger *slog.Logger
}

type handlerKey struct{}

// SetHandler makes apply receive the configuration at every reload, even an unchanged one, because the files
// that it names may have changed. apply returns nil if the configuration is now in effect, ErrRestartRequired,
// or why it is refused. ctx derives from the context of Server.Run; with any other, SetHandler does nothing.
func SetHandler[Config any](ctx context.Context, apply func(next Config) error) {
	if handler, isPresent := ctx.Value(handlerKey{}).(*atomic.Pointer[func(Config) error]); isPresent {
		handler.Store(&apply)
	}
}

// Serve runs the server with current, and reloads at each of signals. If the server fails to start with a
// new configuration, it runs with the previous one again.
func (s Server[Config]) Serve(ctx context.Context, current Config, signals <-chan os.Signal) error {
	var fallback *Config
	for {
		startTime := time.Now()
		next, err := s.runUntilRestart(ctx, &current, signals)
		switch {
		case ctx.Err() != nil:
			return err
		case next != nil && err == nil:
			s.Logger.Info("restarting with the changed configuration")
			fallback, current = new(current), *next
		case err != nil && fallback != nil && time.Since(startTime) < startupPeriod:
			s.logRefusal(err)
			fallback, current = nil, *fallback
		default:
			return err
		}
	}
}

// runUntilRestart returns the result of Run, and the configuration for which it was stopped, if any.
// It stores each configuration that a handler applies in current.
func (s Server[Config]) runUntilRestart(ctx context.Context, current *Config, signals <-chan os.Signal) (*Config, error) {
	var handler atomic.Pointer[func(Config) error]
	handler.Store(new(func(next Config) error {
		if reflect.DeepEqual(next, *current) {
			return nil
		}
		return ErrRestartRequired
	}))
	ctx, stop := context.WithCancel(context.WithValue(ctx, handlerKey{}, &handler))
	defer stop()
	result := make(chan error, 1)
	go func(initial Config) { result <- s.Run(ctx, initial, s.Logger) }(*current)
	for {
		select {
		case err := <-result:
			return nil, err
		case <-signals:
		}
		next, err := s.LoadConfig()
		if err == nil {
			err = (*handler.Load())(next)
		}
		switch {
		case err == nil:
			*current = next
			s.Logger.Info("reloaded the configuration")
		case errors.Is(err, ErrRestartRequired):
			stop()
			return &next, <-result
		default:
			s.logRefusal(err)
		}
	}
}

func (s Server[Config]) logRefusal(err error) {
	s.Logger.Error("cannot reload; the previous configuration stays in use", "error", err)
}
