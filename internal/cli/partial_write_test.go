package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestPartialWriteNeverExitsAsIfNothingChanged(t *testing.T) {
	for cause, expected := range map[error]int{
		client.ErrInvalid: exitFailure, client.ErrNotFound: exitFailure, client.ErrConflict: exitFailure, client.ErrDenied: exitFailure,
		client.ErrOutcomeUnknown: exitNoQuorum, client.ErrNoQuorum: exitNoQuorum,
		client.ErrQuotaExceeded: exitFailure, newUsageError("invalid"): exitFailure,
	} {
		for _, err := range []error{cause, &client.PartialWriteError{Cause: cause}} {
			actual, hint := markPartialWrite(classifyError(err, &cobra.Command{}))
			require.Equal(t, expected, actual, err)
			require.NotContains(t, hint, unchangedNotice)
		}
	}
}
