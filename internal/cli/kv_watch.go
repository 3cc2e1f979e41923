package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY|PREFIX/",
		Short: "Print every change to a key or under a prefix",
		Long: `Print one line per change, in log order, until interrupted: CURSOR KIND VERSION KEY, or a JSON object.
A trailing "/" selects a prefix. Values are not printed.

While no quorum answers, the command says so on standard error and continues without a gap.
--from resumes after a printed change, for up to 10 minutes.`,
		Example: `  heptad kv watch org1/default/pay/
  heptad kv watch org1/default/database-password --count 1
  heptad kv watch org1/default/ --from 1042.1 --json`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFirstKey,
	}
	cursorText := command.Flags().String("from", "", "resume at `CURSOR` (default now)")
	changeCount := command.Flags().Uint("count", 0, "exit after `N` changes (default never)")
	return newClientCommand(command, func(call *invocation) error {
		printer := &changePrinter{call: call, maxChangeCount: *changeCount}
		if command.Flags().Changed("from") {
			if err := printer.options.From.UnmarshalText([]byte(*cursorText)); err != nil {
				return err
			}
		}
		queueStandardError(command)
		return call.runLongSession(command.Context(), printer.watchCluster)
	})
}

// changePrinter is the state of `kv watch` that outlives a restore.
type changePrinter struct {
	call    *invocation
	options client.WatchOptions
	// maxChangeCount is 0 for no limit.
	changeCount, maxChangeCount uint
	hasStarted                  bool
}

func (p *changePrinter) watchCluster(ctx context.Context, session *client.Session, call *invocation) error {
	diagnostics := call.command.ErrOrStderr()
	for {
		startContext, cancel := context.WithTimeout(ctx, call.timeout)
		watcher, err := session.Watch(startContext, call.arguments[0], p.options)
		cancel()
		switch {
		case err == nil:
			defer watcher.Close()
			if p.hasStarted {
				fmt.Fprintln(diagnostics, "The cluster was restored: printed changes may be undone, and others not printed. Read the current values.")
			}
			p.hasStarted, p.options = true, client.WatchOptions{} // No cursor is valid after a restore.
			fmt.Fprintf(diagnostics, "Watching %s from cursor %s\n", call.arguments[0], watcher.GetCursor())
			return p.printChanges(ctx, watcher)
		case p.hasStarted && ctx.Err() != nil:
			return nil
		case !p.hasStarted || isFinalWatchError(err):
			return err
		}
		// The trust file can arrive before the restored replicas start.
		fmt.Fprintf(diagnostics, "Changes are delayed; still trying: %v\n", err)
		time.Sleep(filePollInterval)
	}
}

// isFinalWatchError is false for an outage, also one of the issuer that a watch needs for its next login.
func isFinalWatchError(err error) bool {
	return errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrRejected) && !errors.Is(err, client.ErrRateLimited)
}

// changeSource is the part of client.Watcher that printChanges needs.
type changeSource interface {
	Next(ctx context.Context) ([]client.Change, error)
	GetCursor() client.Cursor
}

// printChanges returns after maxChangeCount changes, or when ctx ends.
func (p *changePrinter) printChanges(ctx context.Context, watcher changeSource) error {
	call := p.call
	output, diagnostics := streamWriter{call.command}, call.command.ErrOrStderr()
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for {
		printedCursor := watcher.GetCursor()
		changes, err := watcher.Next(ctx)
		switch {
		case err != nil && errors.Is(context.Cause(ctx), errClusterChanged):
			return nil
		case err != nil && ctx.Err() != nil:
			fmt.Fprintf(diagnostics, "Resume with --from %s\n", watcher.GetCursor())
			return nil
		case isFinalWatchError(err) && !call.awaitsFreshJWT(err):
			return err
		case err != nil:
			fmt.Fprintf(diagnostics, "Changes are delayed; still trying: %v\n", err)
			if !errors.Is(err, client.ErrNoQuorum) || errors.Is(err, client.ErrHistoryChanged) { // A login can fail without a wait.
				time.Sleep(filePollInterval)
			}
		}
		for _, change := range changes {
			if call.isJSON {
				err = encoder.Encode(change)
			} else {
				_, err = fmt.Fprintln(output, change.Cursor, change.Kind, change.Version, change.Key)
			}
			if errors.Is(err, errOutputBlocked) {
				fmt.Fprintf(diagnostics, "Resume with --from %s\n", printedCursor)
				return nil
			}
			printedCursor = change.Cursor
			if p.changeCount++; err != nil || p.changeCount == p.maxChangeCount {
				return err
			}
		}
	}
}
