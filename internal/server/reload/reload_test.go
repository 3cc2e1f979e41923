package reload_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/reload"
)

var errTest = errors.New("test error")

// fixture is a server whose configuration is a string. It records each start and each applied configuration.
type fixture struct {
	fileContent string
	prepareErr  error
	events      []string
	signals     chan os.Signal
	failures    chan error
	result      chan error
}

func startFixture(t *testing.T, hasHandler bool) *fixture {
	f := &fixture{signals: make(chan os.Signal), failures: make(chan error), result: make(chan error, 1)}
	server := reload.Server[string]{Logger: slog.New(slog.DiscardHandler)}
	server.LoadConfig = func() (string, error) {
		return f.fileContent, map[string]error{"invalid": errTest}[f.fileContent]
	}
	server.Prepare = func(config string, _ *slog.Logger) (reload.RunFunc, error) {
		if f.prepareErr != nil {
			return nil, f.prepareErr
		}
		return func(ctx context.Context) error { return f.runServer(ctx, &config, hasHandler) }, nil
	}
	go func() { f.result <- server.Serve(t.Context(), "first", f.signals) }()
	synctest.Wait()
	return f
}

func (f *fixture) runServer(ctx context.Context, config *string, hasHandler bool) error {
	f.events = append(f.events, "start "+*config)
	if *config == "unusable" {
		return errTest
	}
	reload.DeferStartup(ctx)
	if !strings.HasPrefix(*config, "waiting") {
		reload.ReportStarted(ctx)
	}
	if hasHandler {
		reload.SetHandler(ctx, func(next string) error {
			f.events = append(f.events, "apply "+next)
			err := map[string]error{"refused": errTest, "unusable": reload.ErrRestartRequired}[next]
			if err == nil {
				*config = next
			}
			return err
		})
	}
	select {
	case <-ctx.Done():
		return nil
	case err := <-f.failures:
		return err
	}
}

func (f *fixture) reloadEach(contents ...string) {
	for _, f.fileContent = range contents {
		f.signals <- syscall.SIGHUP
		synctest.Wait()
	}
}

func TestOnlyAValidChangeRestartsTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, false)
		f.reloadEach("first", "invalid", "second", "second", "unusable")
		require.Equal(t, []string{"start first", "start second", "start unusable", "start second"}, f.events)
		require.Empty(t, f.result)
	})
}

func TestFailedRestartReturnsToTheLastAppliedConfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, true)
		f.reloadEach("first", "second", "refused", "unusable")
		require.Equal(t, []string{
			"start first", "apply first", "apply second", "apply refused", "apply unusable", "start unusable", "start second",
		}, f.events)
		f.failures <- errTest
		require.ErrorIs(t, <-f.result, errTest, "a fallback has no fallback")
	})
}

func TestServerKeepsRunningUnlessItsSuccessorIsPrepared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, false)
		f.prepareErr = errTest
		f.reloadEach("second")
		require.Equal(t, []string{"start first"}, f.events)
		f.prepareErr = nil
		f.reloadEach("second")
		require.Equal(t, []string{"start first", "start second"}, f.events)
	})
}

func TestFailureLongAfterARestartEndsTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, false)
		f.reloadEach("second")
		time.Sleep(time.Hour)
		f.failures <- errTest
		require.ErrorIs(t, <-f.result, errTest)
	})
}

func TestSecondReloadKeepsLastServingConfigurationAsFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isIssuerUp, signals, result := make(chan struct{}), make(chan os.Signal), make(chan error, 1)
		var fileContent string
		server := reload.Server[string]{Logger: slog.New(slog.DiscardHandler)}
		server.LoadConfig = func() (string, error) { return fileContent, nil }
		server.Prepare = func(config string, _ *slog.Logger) (reload.RunFunc, error) {
			return func(ctx context.Context) error {
				failure := isIssuerUp
				if config == "valid" {
					failure = nil
				}
				select {
				case <-ctx.Done():
					return nil
				case <-failure:
					return errTest
				}
			}, nil
		}
		go func() { result <- server.Serve(t.Context(), "valid", signals) }()
		for _, fileContent = range []string{"first invalid", "second invalid"} {
			signals <- syscall.SIGHUP
			synctest.Wait()
		}
		close(isIssuerUp)
		synctest.Wait()
		require.Empty(t, result)
	})
}

func TestFallbackOutlastsSuccessorsThatWaitBeforeTheyStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, false)
		f.reloadEach("second")
		for index := range 20 {
			time.Sleep(time.Hour)
			f.reloadEach(fmt.Sprint("waiting ", index))
		}
		for strings.HasPrefix(f.events[len(f.events)-1], "start waiting") {
			time.Sleep(time.Hour)
			f.failures <- errTest
			synctest.Wait()
			require.Empty(t, f.result)
		}
		require.Equal(t, "start second", f.events[len(f.events)-1])
		f.failures <- errTest
		require.ErrorIs(t, <-f.result, errTest, "no configuration before one that has served runs again")
	})
}
