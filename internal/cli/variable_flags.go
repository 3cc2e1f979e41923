package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

// namePrefixFlag is the value of --env-prefix.
type namePrefixFlag string

func (f *namePrefixFlag) String() string { return string(*f) }
func (f *namePrefixFlag) Type() string   { return "string" }

func (f *namePrefixFlag) Set(text string) error {
	if *f = namePrefixFlag(text); text != "" && secretfile.ConvertToVariableName(text) != text {
		return errors.New("expected ASCII letters, digits and _, and no leading digit")
	}
	return nil
}

// addVariableFlags returns the check that the reader has limited the variable names or trusts the writers. Otherwise
// any writer could set a variable, such as http_proxy, that makes the reader's program disclose its other secrets.
func addVariableFlags(command *cobra.Command, options *secretfile.VariableOptions) (checkFlags func() error) {
	command.Flags().StringSliceVar(&options.SelectedNames, "variable", nil,
		"set only the variable `NAME`, which must have a key; may be repeated")
	trustsWriters := command.Flags().Bool("trust-writers", false, "let every writer under PREFIX choose variable names")
	command.Flags().Var((*namePrefixFlag)(&options.NamePrefix), "env-prefix", "put `TEXT` before each variable's name")
	command.Flags().StringSliceVar(&options.AllowedNames, "allow-variable", nil, "let a key set the variable `NAME` although a shell, loader or runtime interprets it; may be repeated")
	command.Flags().BoolVar(&options.SplitsFields, "fields", false, "set one variable per field of each value that is a JSON object")
	return func() error {
		if len(options.SelectedNames) > 0 || options.NamePrefix != "" || *trustsWriters {
			return nil
		}
		return newUsageError("any writer under the prefix could set a variable such as http_proxy: " +
			"pass --variable NAME for each variable, --env-prefix TEXT, or --trust-writers")
	}
}

// newVariableError adds the next step to the error of a conversion to variables.
func newVariableError(err error, hint string) error {
	if errors.Is(err, secretfile.ErrMissingVariable) {
		return addHint(fmt.Errorf("%w: %w", client.ErrNotFound, err),
			"--variable takes the converted name, with any --env-prefix. Check the keys with `heptad kv list`.")
	}
	if errors.Is(err, secretfile.ErrInterpretedName) {
		hint = "Whoever can write that key could run commands here. Rename it, use --env-prefix, or accept that with --allow-variable NAME."
	}
	return addHint(newUsageError("%w", err), "%s", hint)
}
