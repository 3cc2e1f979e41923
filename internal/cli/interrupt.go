package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

var interruptSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

// stopHandlerKey selects, in a context of newInterruptContext, the function that removes its signal handler.
type stopHandlerKey struct{}

// newInterruptContext returns a context that ends at the first SIGINT or SIGTERM.
func newInterruptContext() (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(context.Background(), interruptSignals...)
	// Restores the default handlers after the first signal, so a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	return context.WithValue(ctx, stopHandlerKey{}, stop), stop
}

// interruptRecorder notices a signal synchronously, whereas the context ends some time after it.
type interruptRecorder struct {
	ctx     context.Context
	signals chan os.Signal
	// handlerTimeout bounds the wait for a signal handler on another thread.
	handlerTimeout time.Duration
}

// recordInterrupts takes a context of newInterruptContext.
func recordInterrupts(ctx context.Context) *interruptRecorder {
	recorder := &interruptRecorder{ctx: ctx, signals: make(chan os.Signal, 1), handlerTimeout: 2 * time.Second}
	signal.Notify(recorder.signals, interruptSignals...)
	return recorder
}

// restoreDefaultHandlers ends the context, and reports whether a signal has arrived. Any later one ends the process.
func (r *interruptRecorder) restoreDefaultHandlers() (isInterrupted bool) {
	isInterrupted = r.ctx.Err() != nil
	r.ctx.Value(stopHandlerKey{}).(context.CancelFunc)()
	signal.Stop(r.signals) // It waits until the runtime has delivered every signal that it has caught.
	return isInterrupted || len(r.signals) > 0
}
