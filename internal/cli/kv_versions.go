package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// versionAction describes a command that changes existing versions of a key.
type versionAction struct {
	newOperation func(key string, versions ...uint64) client.Operation
	// pastTense and unchangedReason report the two outcomes.
	pastTense, unchangedReason string
	hasVersionsFlag            bool
	// prefixOptions, if not nil, adds --recursive and selects its keys.
	prefixOptions *client.ListOptions
	// confirmPrefix, if not nil, precedes --recursive on a terminal unless --yes is given.
	confirmPrefix func(session *client.Session, call *invocation, prefix string) error
}

func newDeleteCommand() *cobra.Command {
	return newVersionCommand(&cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a value so that it can be restored",
		Long:  "Hide the current version of KEY, or the given ones. `heptad kv undelete` restores them.",
		Example: `  heptad kv delete org1/default/database-password
  heptad kv delete org1/default/database-password --versions 1,2
  heptad kv delete --recursive org1/default/pay/`,
	}, versionAction{
		newOperation: client.NewDelete, pastTense: "Deleted", unchangedReason: "had no value",
		hasVersionsFlag: true, prefixOptions: &client.ListOptions{IsRecursive: true},
	})
}

func newUndeleteCommand() *cobra.Command {
	return newVersionCommand(&cobra.Command{
		Use:   "undelete KEY",
		Short: "Restore deleted or expired versions",
		Example: `  heptad kv undelete org1/default/database-password
  heptad kv undelete org1/default/database-password --versions 1,2`,
	}, versionAction{newOperation: client.NewUndelete, pastTense: "Restored", unchangedReason: "had no such deleted version", hasVersionsFlag: true})
}

func newDestroyCommand() *cobra.Command {
	command := newVersionCommand(&cobra.Command{
		Use:     "destroy KEY --versions N,...",
		Short:   "Permanently remove the values of versions",
		Long:    "Permanently remove the values of the given versions of KEY. Their metadata stays.",
		Example: "  heptad kv destroy org1/default/database-password --versions 1,2",
	}, versionAction{newOperation: client.NewDestroy, pastTense: "Destroyed the selected versions of", unchangedReason: "had no such version to destroy", hasVersionsFlag: true})
	_ = command.MarkFlagRequired("versions") // Fails only for an undefined flag.
	return command
}

func newPurgeCommand() *cobra.Command {
	return newVersionCommand(&cobra.Command{
		Use:   "purge KEY",
		Short: "Permanently remove a key with all its versions and metadata",
		Example: `  heptad kv purge org1/default/database-password
  heptad kv purge --recursive org1/default/pay/`,
	}, versionAction{
		newOperation: func(key string, _ ...uint64) client.Operation { return client.NewPurge(key) },
		pastTense:    "Purged", unchangedReason: "did not exist",
		prefixOptions: &client.ListOptions{IsRecursive: true, IncludesDeleted: true}, confirmPrefix: confirmPurge,
	})
}

func newVersionCommand(command *cobra.Command, action versionAction) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	options, flags := addWriteFlags(command), command.Flags()
	var selected []uint
	var isRecursive, isConfirmed bool
	if action.confirmPrefix != nil {
		flags.BoolVarP(&isConfirmed, "yes", "y", false, "with --recursive on a terminal, do not ask for confirmation")
	}
	if action.hasVersionsFlag {
		flags.UintSliceVar(&selected, "versions", nil, "the versions `N,...`")
	}
	if action.prefixOptions != nil {
		flags.BoolVarP(&isRecursive, "recursive", "r", false, fmt.Sprintf("apply to every key under the prefix KEY, in transactions of up to %d keys", client.MaxTransactionOperations))
	}
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		key := call.arguments[0]
		if isRecursive {
			if flags.Changed("versions") || flags.Changed("cas") || flags.Changed("receipt") {
				return newUsageError("--recursive excludes --versions, --cas and --receipt")
			}
			if action.confirmPrefix != nil && !isConfirmed && isInteractive() {
				if err := action.confirmPrefix(session, call, key); err != nil {
					return err
				}
			}
			return action.applyToPrefix(session, call, key)
		}
		if action.prefixOptions != nil && strings.HasSuffix(key, "/") {
			return addHint(newUsageError("%q is a prefix, expected a key", key), "Pass --recursive to %s every key under it.", command.Name())
		}
		versions := make([]uint64, len(selected))
		for index, version := range selected {
			versions[index] = uint64(version)
		}
		result, err := options.commitOperation(ctx, session, call, action.newOperation(key, versions...))
		if err != nil {
			return err
		}
		if result.IsUnchanged {
			return call.printWrite(result, "%s %s", key, action.unchangedReason)
		}
		return call.printWrite(result, "%s %s", action.pastTense, key)
	})
}

// applyToPrefix commits one transaction per page of keys. --timeout applies to each page.
func (a versionAction) applyToPrefix(session *client.Session, call *invocation, prefix string) error {
	options, keyCount := *a.prefixOptions, 0
	options.Limit = client.MaxTransactionOperations
	applyToPage := func() error {
		ctx, cancel := context.WithTimeout(call.command.Context(), call.timeout)
		defer cancel()
		page, err := session.ListPage(ctx, prefix, options)
		if err != nil {
			return err
		}
		operations := make([]client.Operation, len(page.Names))
		for index, key := range page.Names {
			operations[index] = a.newOperation(key)
		}
		if len(operations) > 0 {
			_, err = session.Commit(ctx, operations...)
		}
		if err == nil {
			keyCount, options.After = keyCount+len(operations), page.NextAfter
		}
		return err
	}
	for isDone, retries := false, connpool.NewRetryGate(); !isDone; {
		switch err := retries.RunRequest(call.command.Context(), call.timeout, client.ErrRateLimited, applyToPage); {
		case err == nil:
			isDone = options.After == ""
		case errors.Is(err, client.ErrTooMuchWork) && options.Limit > 1: // The keys have large metadata or many versions.
			options.Limit /= 2
		case keyCount > 0:
			return addHint(err, "%s %d keys before this error. Run the command again for the rest.", a.pastTense, keyCount)
		default:
			return err
		}
	}
	return call.printResult(map[string]int{"key_count": keyCount}, "%s %d keys under %s", a.pastTense, keyCount, prefix)
}
