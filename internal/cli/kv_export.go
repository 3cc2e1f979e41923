package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/delivery"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PREFIX",
		Short: "Print the values under a prefix as a .env or JSON file",
		Long: `Print the current value of every key under PREFIX, unencrypted, with names relative to PREFIX.

env is quoted for sh, so sourcing it expands and runs nothing. A name that sh does not accept is
converted: db/user-name becomes DB_USER_NAME. One that a shell or loader interprets, such as PATH, is
refused. json is one flat object, and keeps every name and byte.

Writers choose the keys' names, so one of --variable, --env-prefix and --trust-writers is required for env.

After an error, nothing is printed. --timeout applies to each request.`,
		Example: `  heptad kv export org1/default/billing --format env --variable DB_USER,DB_PASSWORD
  (umask 077; heptad kv export org1/default/billing --format json > secrets.json)`,
		Args: cobra.ExactArgs(1),
	}
	format := addFormatFlag(command, "the output's format (default env, or json with --json)")
	var options secretfile.VariableOptions
	checkVariableFlags := addVariableFlags(command, &options)
	keyName := addKeyFlag(command)
	return newSessionCommand(command, func(_ context.Context, session *client.Session, call *invocation) error {
		if call.isJSON && format.Format == secretfile.FormatEnv {
			return newUsageError("--json and --format env exclude each other")
		}
		isJSON := call.isJSON || format.Format == secretfile.FormatJSON
		if isJSON && (options.NamePrefix != "" || options.SplitsFields || len(options.SelectedNames) > 0) {
			return newUsageError("--variable, --env-prefix and --fields need --format env")
		}
		if err := checkVariableFlags(); err != nil && !isJSON {
			return err
		}
		store, err := call.parseReadStore(*keyName)
		if err != nil {
			return err
		}
		store.Session = session
		entries, err := delivery.Source{Store: store, IsNeeded: options.MaySelect}.ReadAll(command.Context())
		if err != nil {
			return err
		}
		var content []byte
		if isJSON {
			content, err = secretfile.EncodeJSON(entries)
		} else {
			content, err = secretfile.EncodeEnv(entries, options)
		}
		if err != nil {
			return newVariableError(err, "Use --format json, which keeps every name and byte, or a narrower prefix.")
		}
		return call.printExactBytes(content)
	})
}
