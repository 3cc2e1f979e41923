package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newMetadataCommand() *cobra.Command {
	return newGroupCommand("metadata", "Read and change a key's settings and custom metadata", newMetadataGetCommand(), newMetadataPutCommand())
}

func newMetadataGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "get KEY",
		Short:             "Show a key's settings, custom metadata and versions",
		Example:           "  heptad kv metadata get org1/default/database-password",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFirstKey,
	}
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		metadata, err := session.GetMetadata(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return call.printResult(metadata, "%s", formatMetadata(metadata))
	})
}

func formatMetadata(metadata client.KeyMetadata) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Current version:\t%d\nMax versions:\t%d\nCAS required:\t%t\nDelete version after:\t%s\nCreated:\t%s\nUpdated:\t%s\n",
		metadata.CurrentVersion, cmp.Or(metadata.MaxVersions, wire.DefaultMaxVersions), metadata.CASRequired, metadata.DeleteVersionAfter,
		formatLogTime(metadata.CreatedAt), formatLogTime(metadata.UpdatedAt))
	for _, name := range slices.Sorted(maps.Keys(metadata.CustomMetadata)) {
		// Another company may have written these, so control characters must not reach the terminal.
		fmt.Fprintf(table, "Custom metadata:\t%q=%q\n", name, metadata.CustomMetadata[name])
	}
	fmt.Fprint(table, "\nVERSION\tCREATED\tSEQUENCE\tSTATE")
	for _, version := range metadata.Versions {
		fmt.Fprintf(table, "\n%d\t%s\t%d\t%s",
			version.Version, formatLogTime(version.CreatedAt), version.Sequence, describeVersionState(version))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

// formatLogTime keeps the fraction, so that `kv rollback --at` selects the version beside which a time is printed.
func formatLogTime(logTime time.Time) string { return logTime.Format(time.RFC3339Nano) }

func describeVersionState(version client.VersionInfo) string {
	switch {
	case version.IsDestroyed:
		return "destroyed"
	case version.IsDeleted:
		return "deleted at " + formatLogTime(version.DeletionTime)
	case !version.DeletionTime.IsZero():
		return "expires at " + formatLogTime(version.DeletionTime)
	default:
		return "readable"
	}
}

func newMetadataPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY",
		Short: "Change a key's settings or custom metadata",
		Long: `Change the given settings and keep the others. A missing key is created with no version.
Custom metadata is not encrypted: every replica can read it.`,
		Example: `  heptad kv metadata put org1/default/database-password --max-versions 20 --cas-required
  heptad kv metadata put org1/default/database-password --set owner=billing --remove ticket`,
		Args: cobra.ExactArgs(1),
	}
	options, flags := addWriteFlags(command), command.Flags()
	var update client.MetadataUpdate
	maxVersions := flags.Uint32("max-versions", 0, "retain `N` versions, at most 1000; 0 selects 10")
	isCASRequired := flags.Bool("cas-required", false, "refuse a put without --cas; --cas-required=false allows it again")
	lifetime := flags.Duration("delete-version-after", 0, "delete each later version after `DURATION`; 0 disables this")
	entries := flags.StringArray("set", nil, "set the custom metadata entry `NAME=VALUE`; may be repeated")
	flags.StringArrayVar(&update.RemoveCustomMetadata, "remove", nil, "remove the custom metadata entry `NAME`; may be repeated")
	flags.BoolVar(&update.ClearCustomMetadata, "clear", false, "remove all custom metadata first")
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		if !slices.ContainsFunc([]string{"max-versions", "cas-required", "delete-version-after", "set", "remove", "clear"}, flags.Changed) {
			return newUsageError("no setting to change")
		}
		if flags.Changed("max-versions") {
			update.MaxVersions = maxVersions
		}
		if flags.Changed("cas-required") {
			update.CASRequired = isCASRequired
		}
		if flags.Changed("delete-version-after") {
			update.DeleteVersionAfter = lifetime
		}
		update.SetCustomMetadata = map[string]string{}
		for _, entry := range *entries {
			name, value, hasValue := strings.Cut(entry, "=")
			if !hasValue {
				return newUsageError("--set is %q, expected NAME=VALUE", entry)
			}
			update.SetCustomMetadata[name] = value
		}
		result, err := options.commitOperation(ctx, session, call, client.NewUpdateMetadata(call.arguments[0], update))
		if err != nil {
			return err
		}
		return call.printWrite(result, "Updated the metadata of %s", call.arguments[0])
	})
}
