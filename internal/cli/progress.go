package cli

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func addProgressFlag(command *cobra.Command, showsProgress *bool) {
	command.Flags().BoolVar(showsProgress, "progress", term.IsTerminal(int(os.Stderr.Fd())), "show a progress bar on standard error; the default on a terminal")
}

func newProgressBar(description string, totalCount int, isVisible bool) *progressbar.ProgressBar {
	return progressbar.NewOptions(totalCount, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(isVisible),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetDescription(description))
}
