package cli

import (
	"fmt"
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

// startProgress returns the function that advances a new bar by one item, and ends its line after the last.
func startProgress(description string, totalCount int, isVisible bool) (addItem func()) {
	isVisible = isVisible && totalCount > 0
	bar := newProgressBar(description, totalCount, isVisible)
	return func() {
		_ = bar.Add(1) // A failed write to the terminal must not stop the command.
		if totalCount--; totalCount == 0 && isVisible {
			fmt.Fprintln(os.Stderr)
		}
	}
}
