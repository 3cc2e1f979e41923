package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newListNamespacesCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "list [COMPANY]",
		Short: "List the namespaces that you can use",
		Long: `List the namespaces of one company, or of every company, on which you have a permission.
"heptad kv list" also leads to the prefixes and keys that are granted to you.`,
		Example: "  heptad namespace list\n  heptad namespace list org2",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		namespaces, err := listNamespaces(ctx, session, call.arguments)
		if err != nil {
			return err
		}
		if call.isJSON {
			return call.printResult(namespaces, "")
		}
		for _, namespace := range namespaces {
			if _, err := fmt.Fprintln(call.command.OutOrStdout(), namespace); err != nil {
				return err
			}
		}
		return nil
	})
}

// listNamespaces returns the usable namespaces of companies, or of the whole member list if there is none.
func listNamespaces(ctx context.Context, session *client.Session, companies []string) ([]string, error) {
	if len(companies) == 0 {
		governance, err := session.GetGovernance(ctx)
		if err != nil {
			return nil, err
		}
		for _, member := range governance.Members {
			companies = append(companies, member.Company)
		}
	}
	namespaces := []string{}
	for _, company := range companies {
		for namespace, err := range session.ListNamespaces(ctx, company) {
			if err != nil {
				return nil, err
			}
			namespaces = append(namespaces, namespace)
		}
	}
	return namespaces, nil
}
