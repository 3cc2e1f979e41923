// Package reload applies a changed configuration to a running server. A server applies what it can through
// a handler. For every other change its successor is prepared, and only then is it stopped.
package reload

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// startupPeriod is how long after a restart a server's failure is attributed to its new configuration.
	startupPeriod = 30 * time.Second
	// maxFallbackCount bounds the configurations that a series of quick reloads retains.
	maxFallbackCount = 8
)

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

// startup tells whether one call of a RunFunc has proven its configuration.
type startup struct {
	// startTime is nil between DeferStartup and ReportStarted.
	startTime atomic.Pointer[time.Time]
}

func (s *startup) isOver() bool {
	startTime := s.startTime.Load()
	return startTime != nil && time.Since(*startTime) >= startupPeriod
}

type (
	handlerKey struct{}
	startupKey struct{}
)

// DeferStartup is for a server that can wait for any time before it has used its whole configuration. The startup
// period then begins at ReportStarted. ctx is as in SetHandler.
func DeferStartup(ctx context.Context) {
	if started, isPresent := ctx.Value(startupKey{}).(*startup); isPresent {
		started.startTime.Store(nil)
	}
}

// ReportStarted begins the startup period that DeferStartup has deferred. A further call does nothing.
func ReportStarted(ctx context.Context) {
	if started, isPresent := ctx.Value(startupKey{}).(*startup); isPresent {
		started.startTime.CompareAndSwap(nil, new(time.Now()))
	}
}

// SetHandler makes apply receive the configuration at every reload, even an unchanged one, because the files
// that it names may have changed. apply returns nil if the configuration is now in effect, ErrRestartRequired,
// or why it is refused. ctx derives from the context of a RunFunc; with any other, SetHandler does nothing.
func SetHandler[Config any](ctx context.Context, apply func(next Config) error) {
	if handler, isPresent := ctx.Value(handlerKey{}).(*atomic.Pointer[func(Config) error]); isPresent {
		handler.Store(&apply)
	}
}

// Serve runs the server with initial, and reloads at each of signals. If the server fails to start with a
// new configuration, it runs with the previous one again, and so on back to the last that has outlasted its startup.
func (s Server[Config]) Serve(ctx context.Context, initial Config, signals <-chan os.Signal) error {
	run, err := s.Prepare(initial, s.Logger)
	if err != nil {
		return err
	}
	current := &instance[Config]{config: initial, run: run}
	var fallbacks []*instance[Config]
	for {
		var started startup
		started.startTime.Store(new(time.Now()))
		next, err := s.runUntilRestart(context.WithValue(ctx, startupKey{}, &started), current, signals)
		if started.isOver() {
			fallbacks = nil
		}
		switch {
		case ctx.Err() != nil:
			return err
		case next != nil && err == nil:
			s.Logger.Info("restarting with the changed configuration")
			if len(fallbacks) == maxFallbackCount {
				fallbacks = slices.Delete(fallbacks, 1, 2) // Only the first is known to work.
			}
			fallbacks, current = append(fallbacks, current), next
		case err != nil && len(fallbacks) > 0:
			s.logRefusal(err)
			fallbacks, current = fallbacks[:len(fallbacks)-1], fallbacks[len(fallbacks)-1]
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
