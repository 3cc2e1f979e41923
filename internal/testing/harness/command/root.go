package command

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
)

// ExecuteRoot is the main function of a harness executable. It exits with status 1 after an error.
func ExecuteRoot(root *cobra.Command) {
	root.PersistentPreRun = func(*cobra.Command, []string) { runtimeconfig.Tool.Apply() } // A command's own hook runs later.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}
