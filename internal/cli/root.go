// Package cli implements the heptad command. Each command group has its own file. Client commands
// use only the public client package to talk to a cluster.
package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
)

// Run executes the command line in arguments and returns the process's exit status.
func Run(arguments []string) int {
	ctx, stop := newInterruptContext()
	defer stop()

	slog.SetLogLoggerLevel(slog.LevelWarn) // A session logs there, such as a renewal that it cannot save.
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(protectTerminal(os.Stdout))
	root.SetErr(&escapingWriter{output: os.Stderr}) // A log is also read on a terminal.
	// Cobra reports an invalid command line as an untyped error, always before this hook runs.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := command.ValidateRequiredFlags()
		isParsed = err == nil
		return err
	}
	ctx, writes := client.TrackWrites(ctx)
	command, err := root.ExecuteContextC(ctx)
	defer flushOutput(command)
	if err == nil {
		return exitSuccess
	}
	if exit, hasExited := errors.AsType[commandExitError](err); hasExited && exit.cause == nil {
		return exit.status
	}
	if !isParsed {
		err = newUsageError("%w", err)
	}
	status, hint := classifyError(err, command)
	if writes.MayHaveWritten() {
		status, hint = markPartialWrite(status, hint)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
	fmt.Fprintln(command.ErrOrStderr(), hint)
	return status
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("heptad", "A Byzantine fault-tolerant secrets store",
		newDevCommand(), runtimeconfig.Replica.AttachTo(newReplicaCommand()), newIssuerCommand(),
		runtimeconfig.Gateway.AttachTo(newGatewayCommand()), newAgentCommand(), newCSIProviderCommand(), newStatusCommand(),
		runtimeconfig.ShortCommand.AttachTo(newKVCommand()), newExecCommand(), newSyncCommand(), newRotatorCommand(),
		newNamespaceCommand(), newWorkloadCommand(), newMemberCommand(), newProposalCommand(), newReceiptCommand(), newAuditCommand(), newQuotaCommand(), newCompanyCommand(),
		newLoginCommand(), newLogoutCommand(), newWhoAmICommand(), newAccessGroupCommand(), newEscrowCommand(),
		newTransitCommand(), newPKICommand(), newLeaseCommand(),
		newBackupCommand(), newRestoreCommand(), newVolumeCommand(), newBuildVersionCommand())
	root.Long = `Heptad is a secrets store shared by several companies, each of which runs one replica.
Values are encrypted by the client, and every answer is verified against a quorum of replicas.

Exit status: 0 success, 1 other error, 2 usage or invalid input, 3 not found, 4 CAS conflict,
5 denied, 6 no quorum or outcome unknown.`
	root.Example = `  heptad dev
  export HEPTAD_CONFIG=.heptad/org1/client.toml
  heptad kv put org1/default/database-password hunter2
  heptad kv get org1/default/database-password`
	root.SilenceErrors = true
	root.SilenceUsage = true
	addCompletions(root)
	requireDecimalIntegers(root)
	return root
}

// newGroupCommand returns a command that only holds subcommands, with the first example of each.
// Cobra's default for a missing or unknown subcommand is exit status 0, which hides a script's typo.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	var names, examples []string
	for _, subcommand := range subcommands {
		example, _, _ := strings.Cut(subcommand.Example, "\n")
		names = append(names, subcommand.Name())
		examples = append(examples, example)
	}
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Example:                    strings.Join(examples, "\n"),
		SuggestionsMinimumDistance: 2,
		Args:                       cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return newUsageError("missing command, expected one of: %s", strings.Join(names, ", "))
			}
			expected := command.SuggestionsFor(arguments[0])
			if len(expected) == 0 {
				expected = names
			}
			return newUsageError("unknown command %q, expected one of: %s", arguments[0], strings.Join(expected, ", "))
		},
	}
	group.AddCommand(subcommands...)
	return group
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage+" (required)")
	_ = command.MarkFlagRequired(name) // Fails only for an undefined flag.
}

var shellSafePattern = regexp.MustCompile(`^[\w@%+:,./-]+$`)

// quoteForShell returns word in a form that a POSIX shell reads as one literal word.
func quoteForShell(word string) string {
	if shellSafePattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
