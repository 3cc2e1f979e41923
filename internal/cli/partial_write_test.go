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
	} {
		command := &cobra.Command{}
		err := markPartialWrite(cause, command)
		actual, _ := classifyError(err, command)
		require.Equal(t, expected, actual, cause)
		require.EqualError(t, err, cause.Error())
	}
}
