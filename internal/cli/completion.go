package cli

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rivenmoor/heptad/client"
)

// completionTimeout bounds how long the shell waits after a tab.
const completionTimeout = 2 * time.Second

// flagChoices holds the values of the flags that have a fixed set.
var flagChoices = map[string][]string{
	"format":     {"env", "json"},
	"log-format": {"text", "json"},
	"log-level":  {"debug", "info", "warn", "error"},
	"permission": {"read", "write", "read-write"},
}

// addCompletions derives the completion of every argument and flag under command from its placeholder
// in the help, unless it has one of its own.
func addCompletions(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		addCompletions(subcommand)
	}
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = completeArgument
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.NoOptDefVal != "" {
			return
		}
		// Fails only for a flag that already has a completion.
		_ = command.RegisterFlagCompletionFunc(flag.Name, func(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
			if choices, isFixed := flagChoices[flag.Name]; isFixed {
				return choices, cobra.ShellCompDirectiveNoFileComp
			}
			placeholder, _ := pflag.UnquoteUsage(flag)
			return completePlaceholder(command, placeholder, partial)
		})
	})
}

func completeArgument(command *cobra.Command, arguments []string, partial string) ([]string, cobra.ShellCompDirective) {
	placeholders := strings.Fields(command.Use)[1:]
	placeholders = slices.DeleteFunc(placeholders, func(word string) bool { return word == "[flags]" || word == "--" })
	if flagIndex := slices.IndexFunc(placeholders, func(word string) bool { return strings.HasPrefix(word, "--") }); flagIndex >= 0 {
		placeholders = placeholders[:flagIndex]
	}
	if len(placeholders) == 0 || len(arguments) >= len(placeholders) && !strings.Contains(placeholders[len(placeholders)-1], "...") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return completePlaceholder(command, strings.Trim(placeholders[min(len(arguments), len(placeholders)-1)], "[]."), partial)
}

func completePlaceholder(command *cobra.Command, placeholder, partial string) ([]string, cobra.ShellCompDirective) {
	switch placeholder, _, _ = strings.Cut(placeholder, "|"); placeholder {
	case "FILE", "DESCRIPTION", "SIGNATURE", "COMMAND", "ARGUMENT":
		return nil, cobra.ShellCompDirectiveDefault
	case "DIR", "DIRECTORY":
		return nil, cobra.ShellCompDirectiveFilterDirs
	case "KEY", "PREFIX", "SCOPE":
		return completeKeys(command, nil, partial)
	case "COMPANY", "GRANTEE":
		return completeFromCluster(command, partial, func(_ context.Context, session *client.Session) []string {
			return session.GetClient().GetTrust().GetCompanies()
		})
	case "COMPANY/NAMESPACE":
		return completeFromCluster(command, partial, func(ctx context.Context, session *client.Session) []string {
			return listNamespaceNames(ctx, session, partial)
		})
	case "ID":
		return completeFromCluster(command, partial, listProposalIDs)
	}
	return nil, cobra.ShellCompDirectiveNoFileComp
}

// completeFromCluster offers those of listNames' results that start with partial, and nothing on any error.
func completeFromCluster(command *cobra.Command, partial string, listNames func(context.Context, *client.Session) []string) ([]string, cobra.ShellCompDirective) {
	directive := cobra.ShellCompDirectiveNoFileComp
	configPath, _ := command.Flags().GetString("config")
	session, err := client.Open(cmp.Or(configPath, os.Getenv(configVariable)))
	if err != nil {
		return nil, directive
	}
	defer session.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	names := slices.DeleteFunc(listNames(ctx, session), func(name string) bool { return !strings.HasPrefix(name, partial) })
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, "/") }) {
		directive |= cobra.ShellCompDirectiveNoSpace
	}
	return names, directive
}

// listNamespaceNames is listNextSegments for an argument that ends with the namespace.
func listNamespaceNames(ctx context.Context, session *client.Session, partial string) []string {
	company, _, hasCompany := strings.Cut(partial, "/")
	if !hasCompany {
		return listNextSegments(ctx, session, partial)
	}
	names := listNextSegments(ctx, session, company+"/")
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, "/")
	}
	return names
}

func listProposalIDs(ctx context.Context, session *client.Session) (ids []string) {
	governance, _ := session.GetGovernance(ctx) // An error leaves nothing to offer.
	for _, proposal := range governance.Proposals {
		ids = append(ids, cobra.CompletionWithDesc(proposal.ID, proposal.Description))
	}
	return ids
}

func completeFirstKey(command *cobra.Command, arguments []string, partial string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return completeKeys(command, arguments, partial)
}

// completeKeys completes one segment of a name from the cluster. It offers nothing on any error.
func completeKeys(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
	return completeFromCluster(command, partial, func(ctx context.Context, session *client.Session) []string {
		return listNextSegments(ctx, session, partial)
	})
}

func listNextSegments(ctx context.Context, session *client.Session, partial string) (names []string) {
	parent := partial[:strings.LastIndexByte(partial, '/')+1]
	switch strings.Count(parent, "/") {
	case 0:
		for _, company := range session.GetClient().GetTrust().GetCompanies() {
			names = append(names, company+"/")
		}
	case 1:
		for namespace, err := range session.ListNamespaces(ctx, strings.TrimSuffix(parent, "/")) {
			if err == nil {
				names = append(names, namespace+"/")
			}
		}
	default:
		options := client.ListOptions{IncludesDeleted: true}
		if last := len(partial) - 1; partial != parent { // Starts just before the names that begin with partial.
			options.After = partial[:last] + string([]byte{partial[last] - 1, 0xff})
		}
		page, _ := session.ListPage(ctx, parent, options)
		names = page.Names
	}
	return names
}
