package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list PREFIX",
		Short: "List the keys under a prefix",
		Long: `Print the full name of every key under PREFIX, one per line, in byte order. PREFIX is a namespace
or a key, and matches whole segments: "pay" lists "pay/a", not "pay" or "pay2/a". A company alone
lists the namespaces in which you have access. Above the prefixes and keys of your grants, the list shows
only those. --timeout applies to each page of 1,000 names.`,
		Example: `  heptad kv list org1/default
  heptad kv list org1/default/pay/ --one-level --include-deleted
  heptad kv list org1/default --limit 100 --after org1/default/pay/a`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFirstKey,
	}
	var options client.ListOptions
	isOneLevel := command.Flags().Bool("one-level", false, `print deeper keys once, as their next prefix with a trailing "/"`)
	limit := command.Flags().Uint("limit", 0, "print at most `N` names (default all)")
	command.Flags().BoolVar(&options.IncludesDeleted, "include-deleted", false, "also list keys whose current version has no value")
	command.Flags().StringVar(&options.After, "after", "", "start after the full name `NAME`")
	return newSessionCommand(command, func(_ context.Context, session *client.Session, call *invocation) error {
		options.IsRecursive, options.PageTimeout = !*isOneLevel, call.timeout
		if *limit > 0 && *limit < client.MaxPageNames {
			options.Limit = int(*limit) + 1 // The extra name shows whether more follow.
		}
		prefix := strings.TrimSuffix(call.arguments[0], "/") + "/"
		isCompany := operation.IsCompanyScope(prefix)
		if isCompany && options.After != "" {
			options.After = strings.TrimSuffix(options.After, "/") + "/"
		}
		options.IsRecursive = options.IsRecursive && !isCompany
		names := keylist.Lister{Session: session, Timeout: call.timeout}.List(command.Context(), prefix, options)
		printer := &namePrinter{output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10), isJSON: call.isJSON}
		for name, err := range names {
			if err != nil {
				return errors.Join(err, printer.output.Flush())
			}
			if isCompany {
				name = strings.TrimSuffix(name, "/")
			}
			if *limit > 0 && printer.nameCount == *limit {
				fmt.Fprintf(command.ErrOrStderr(), "More names follow. Continue with --after %s\n", quoteForShell(printer.lastName))
				break
			}
			if err := printer.printName(name); err != nil {
				return err
			}
		}
		return printer.finishList()
	})
}

// namePrinter streams lines or a JSON array, so that memory does not grow with the list. A list that
// fails is left as incomplete JSON.
type namePrinter struct {
	output    *bufio.Writer
	isJSON    bool
	nameCount uint
	lastName  string
}

func (p *namePrinter) printName(name string) (err error) {
	p.nameCount, p.lastName = p.nameCount+1, name
	if !p.isJSON {
		_, _ = p.output.WriteString(name) // The writer repeats its first error.
		return p.output.WriteByte('\n')
	}
	separator := ','
	if p.nameCount == 1 {
		separator = '['
	}
	encoded, _ := json.Marshal(name) // A string always encodes.
	_, err = fmt.Fprintf(p.output, "%c\n  %s", separator, encoded)
	return err
}

func (p *namePrinter) finishList() error {
	switch { // The writer repeats its first error.
	case p.isJSON && p.nameCount == 0:
		_, _ = io.WriteString(p.output, "[]\n")
	case p.isJSON:
		_, _ = io.WriteString(p.output, "\n]\n")
	}
	return p.output.Flush()
}
