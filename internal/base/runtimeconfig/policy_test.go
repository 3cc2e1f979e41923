package runtimeconfig

import (
	"errors"
	"runtime/debug"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestPolicyAppliesBeforeSubcommandUnlessGOGCIsSet(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for variable, expectedPercent := range map[string]int{"": ShortCommand.gcPercent, "100": 100} {
		t.Setenv("GOGC", variable)
		errHook := errors.New("the subcommand's own hook ran")
		root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
		root.AddCommand(&cobra.Command{Use: "get", Run: func(*cobra.Command, []string) {}, PreRunE: func(*cobra.Command, []string) error { return errHook }})
		root.SetArgs([]string{"get"})
		require.ErrorIs(t, ShortCommand.AttachTo(root).Execute(), errHook)
		require.Equal(t, expectedPercent, debug.SetGCPercent(100))
	}
}

func TestReplicaProcessorCount(t *testing.T) {
	for _, test := range []struct{ coreCount, defaultCount, expectedCount int }{{1, 1, 3}, {3, 3, 6}, {32, 32, 8}, {32, 2, 2}, {32, 16, 8}} {
		require.Equal(t, test.expectedCount, Replica.computeProcessorCount(test.coreCount, test.defaultCount), "%+v", test)
	}
}
