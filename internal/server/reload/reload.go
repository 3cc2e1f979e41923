// Package reload applies a changed configuration to a running server. A server applies what it can through
// a handler. For every other change its successor is prepared, and only then is it stopped.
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

// RunFunc serves until ctx ends. If its successor fails to start, it is called again, and then keeps what its
// handler has applied.
type RunFunc func(ctx context.Context) error

// PrepareFunc loads the files and keys that a configuration names, and must not modify it. It runs beside the
// previous server, so it must not take a port or a lock.
type PrepareFunc[Config any] func(Config, *slog.Logger) (RunFunc, error)

// Server is a process's reloadable part.
type Server[Config any] struct {
	LoadConfig func() (Config, error)
	Prepare    PrepareFunc[Config]
	Logger     *slog.Logger
}

// instance is a prepared server. config includes the changes that its handler has applied.
type instance[Config any] struct {
	config Config
	run    RunFunc
}

type handlerKey struct{}

// SetHandler makes apply receive the configuration at every reload, even an unchanged one, because the files
// that it names may have changed. apply returns nil if the configuration is now in effect, ErrRestartRequired,
// or why it is refused. ctx derives from the context of a RunFunc; with any other, SetHandler does nothing.
func SetHandler[Config any](ctx context.Context, apply func(next Config) error) {
	if handler, isPresent := ctx.Value(handlerKey{}).(*atomic.Pointer[func(Config) error]); isPresent {
		handler.Store(&apply)
	}
}

// Serve runs the server with initial, and reloads at each of signals. If the server fails to start with a
// new configuration, it runs with the previous one again.
func (s Server[Config]) Serve(ctx context.Context, initial Config, signals <-chan os.Signal) error {
	run, err := s.Prepare(initial, s.Logger)
	if err != nil {
		return err
	}
	current := &instance[Config]{config: initial, run: run}
	var fallback *instance[Config]
	for {
		startTime := time.Now()
		next, err := s.runUntilRestart(ctx, current, signals)
		switch {
		case ctx.Err() != nil:
			return err
		case next != nil && err == nil:
			s.Logger.Info("restarting with the changed configuration")
			fallback, current = current, next
		case err != nil && fallback != nil && time.Since(startTime) < startupPeriod:
			s.logRefusal(err)
			fallback, current = nil, fallback
		default:
			return err
		}
	}
}

// runUntilRestart returns the result of current.run, and the successor for which it was stopped, if any.
func (s Server[Config]) runUntilRestart(
	ctx context.Context, current *instance[Config], signals <-chan os.Signal,
) (*instance[Config], error) {
	var handler atomic.Pointer[func(Config) error]
	handler.Store(new(func(next Config) error {
		if reflect.DeepEqual(next, current.config) {
			return nil
		}
		return ErrRestartRequired
	}))
	ctx, stop := context.WithCancel(context.WithValue(ctx, handlerKey{}, &handler))
	defer stop()
	result := make(chan error, 1)
	go func() { result <- current.run(ctx) }()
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
		if errors.Is(err, ErrRestartRequired) {
			var run RunFunc
			if run, err = s.Prepare(next, s.Logger); err == nil {
				stop()
				return &instance[Config]{config: next, run: run}, <-result
			}
		}
		if err != nil {
			s.logRefusal(err)
			continue
		}
		current.config = next
		s.Logger.Info("reloaded the configuration")
	}
}

func (s Server[Config]) logRefusal(err error) {
	s.Logger.Error("cannot reload; the previous configuration stays in use", "error", err)
}
