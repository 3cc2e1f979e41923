package cli

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

// failingSource fails with err until endTime, and then returns a change.
type failingSource struct {
	err     error
	endTime time.Time
}

func (s failingSource) Next(context.Context) ([]client.Change, error) {
	if time.Now().Before(s.endTime) {
		return nil, s.err
	}
	return []client.Change{{Key: "org1/default/key"}}, nil
}

func (failingSource) GetCursor() client.Cursor { return client.Cursor{} }

func TestWatchOutlastsFailedLogins(t *testing.T) {
	for cause, isFinal := range map[error]bool{
		issuerapi.ErrUntrusted: false, client.ErrRateLimited: false, client.ErrHistoryChanged: false,
		client.ErrDenied: true, client.ErrCursorTooOld: true, client.ErrClosed: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			command := &cobra.Command{}
			command.SetContext(t.Context())
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			printer := &changePrinter{call: &invocation{command: command}, maxChangeCount: 1}
			err := printer.printChanges(t.Context(), failingSource{err: cause, endTime: time.Now().Add(time.Minute)})
			if isFinal {
				require.ErrorIs(t, err, cause)
			} else {
				require.NoError(t, err)
				require.EqualValues(t, 1, printer.changeCount)
			}
		})
	}
}
