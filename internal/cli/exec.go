package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/delivery"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
)

// Exit statuses for a command that does not start, as in sh.
const (
	exitNotExecutable   = 126
	exitCommandNotFound = 127
)

// commandExitError makes heptad exit with the status of the command that it ran. A nil cause prints nothing.
type commandExitError struct {
	status int
	cause  error
}

func (e commandExitError) Error() string { return fmt.Sprintf("start the command: %v", e.cause) }

func newStartError(err error) error {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return addHint(commandExitError{exitCommandNotFound, err}, "Check the command's name and $PATH.")
	}
	if errors.Is(err, syscall.E2BIG) {
		return addHint(commandExitError{exitNotExecutable, err}, "The variables exceed the system's total limit. Use a narrower prefix, or `heptad sync`.")
	}
	return addHint(commandExitError{exitNotExecutable, err}, "Check that the command is an executable file.")
}

func newExecCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exec PREFIX [flags] -- COMMAND [ARGUMENT...]",
		Short: "Run a command with secrets in its environment",
		Long: `Run COMMAND with one environment variable per key under PREFIX. A name that sh does not accept is
converted: db/user-name becomes DB_USER_NAME. One that a shell or loader interprets, such as LD_PRELOAD,
is refused. The command receives heptad's signals, and its exit status is heptad's.

Writers choose the keys' names, so one of --variable, --env-prefix and --trust-writers is required.

With --restart, a changed value stops the command's process group with SIGTERM, after a random delay,
and starts the command again. During an outage, or if the new values are invalid, the command keeps
running. --timeout applies to each request.`,
		Example: `  heptad exec org1/default/billing --variable DB_USER,DB_PASSWORD -- ./server --port 8080
  heptad exec org1/default/billing --restart --env-prefix APP_ -- ./server`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New(`expected one prefix, then "--", then a command`)
			}
			return nil
		},
	}
	environment, supervisor := &delivery.Environment{}, &delivery.Supervisor{}
	shouldRestart := command.Flags().Bool("restart", false, "restart the command when a value changes")
	command.Flags().DurationVar(&supervisor.StopTimeout, "stop-timeout", 10*time.Second, "how long a restart waits between SIGTERM and SIGKILL")
	command.Flags().DurationVar(&supervisor.MaxRestartDelay, "restart-jitter", 5*time.Second, "delay each restart by a random time of up to `DURATION`")
	checkVariableFlags := addVariableFlags(command, &environment.VariableOptions)
	command.Flags().BoolVar(&environment.AllowsOverride, "override", false, "let a key replace any inherited variable, even PATH")
	keyName := addKeyFlag(command)
	newClientCommand(command, func(call *invocation) error {
		store, err := call.parseReadStore(*keyName)
		if err != nil {
			return err
		}
		if err := checkVariableFlags(); err != nil {
			return err
		}
		if supervisor.StopTimeout < 0 || supervisor.MaxRestartDelay < 0 {
			return newUsageError("--stop-timeout is %s and --restart-jitter is %s, expected durations such as 10s", supervisor.StopTimeout, supervisor.MaxRestartDelay)
		}
		environment.Inherited, supervisor.Arguments = os.Environ(), call.arguments[1:]
		if supervisor.Path, err = exec.LookPath(supervisor.Arguments[0]); err != nil {
			return newStartError(err)
		}
		if *shouldRestart {
			return superviseCommand(call, store, environment, supervisor)
		}
		interrupts := recordInterrupts(command.Context())
		var variables []string
		err = call.runSession(func(_ context.Context, session *client.Session, _ *invocation) error {
			store.Session = session
			entries, err := delivery.Source{Store: store, IsNeeded: environment.MaySelect}.ReadAll(command.Context())
			if err == nil {
				variables, err = buildFirstEnvironment(environment, store, delivery.Update{Entries: entries, IsComplete: true})
			}
			return err
		})
		if err != nil {
			return err
		}
		return replaceProcess(interrupts, supervisor, variables)
	})
	_ = command.Flags().MarkHidden("json") // The output is the command's. This fails only for an undefined flag.
	return command
}

// replaceProcess gives the command this process's ID, signals and exit status. It returns only an error.
func replaceProcess(interrupts *interruptRecorder, supervisor *delivery.Supervisor, variables []string) error {
	if interrupts.restoreDefaultHandlers() {
		return addHint(errors.New("interrupted"), "The command was not started.")
	}
	restoreHandlers := removeRuntimeHandlers(interrupts.handlerTimeout)
	defer restoreHandlers()
	return newStartError(syscall.Exec(supervisor.Path, supervisor.Arguments, variables))
}

func buildFirstEnvironment(environment *delivery.Environment, store importexport.Store, update delivery.Update) ([]string, error) {
	variables, err := environment.Apply(update)
	if errors.Is(err, delivery.ErrNoValue) {
		return nil, addHint(fmt.Errorf("%w: no key under %s has a value", client.ErrNotFound, store.Prefix), "The command was not started. Check the prefix with `heptad kv list`.")
	}
	if err != nil {
		return nil, newVariableError(fmt.Errorf("the command was not started: %w", err), "Rename the key, or use --env-prefix or --override for an inherited variable, or `heptad sync` for a binary or large value.")
	}
	return variables, nil
}

// superviseCommand fails only until the command has started. After that, errors leave it running.
func superviseCommand(call *invocation, store importexport.Store, environment *delivery.Environment, supervisor *delivery.Supervisor) error {
	command := call.command
	queueStandardError(command)
	// SIGINT and SIGTERM end the command's context. The command may survive them, so the watch must too.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(command.Context()))
	environments := make(chan []string)
	var current []string
	lastWarning := ""
	printWarning := func(err error) {
		if err.Error() != lastWarning {
			lastWarning = err.Error()
			fmt.Fprintf(command.ErrOrStderr(), "%s: the command keeps its environment: %v\n", command.CommandPath(), err)
		}
	}
	applyUpdate := func(update delivery.Update) {
		if len(update.UnreadableNames) > 0 { // A command gets the values of one point, and handleError follows.
			return
		}
		var variables []string
		var err error
		if current != nil {
			if variables, err = environment.Apply(update); err == nil && !slices.Equal(variables, current) {
				err = supervisor.CheckEnvironment(variables)
			}
		} else if variables, err = buildFirstEnvironment(environment, store, update); err != nil {
			cancel(err)
			return
		}
		if err != nil {
			printWarning(err)
		} else if !slices.Equal(variables, current) {
			if current != nil {
				fmt.Fprintf(command.ErrOrStderr(), "%s: a value changed; restarting the command\n", command.CommandPath())
			}
			select {
			case environments <- variables:
				current, lastWarning = variables, ""
			case <-ctx.Done():
			}
		}
	}
	handleError := func(err error) error {
		if current == nil {
			return err
		}
		printWarning(err)
		return nil
	}
	followPrefix := func(ctx context.Context, session *client.Session, _ *invocation) error {
		store.Session = session
		source := delivery.Source{Store: store, IsNeeded: environment.MaySelect}
		return delivery.FollowPrefix(ctx, source, applyUpdate, handleError)
	}
	var follower sync.WaitGroup
	defer follower.Wait() // Closing the session completes a renewal in progress.
	defer cancel(nil)
	follower.Go(func() {
		for {
			err := call.runLongSession(ctx, followPrefix)
			if ctx.Err() != nil || handleError(err) != nil {
				cancel(err)
				return
			}
			time.Sleep(filePollInterval) // A new session failed on a file that may be replaced.
		}
	})
	select {
	case <-command.Context().Done():
		return context.Cause(command.Context())
	case <-ctx.Done():
		return context.Cause(ctx)
	case initial := <-environments:
		status, err := supervisor.Run(command.Context(), initial, environments)
		if err != nil {
			return newStartError(err)
		}
		return commandExitError{status: status}
	}
}
