package cli

import (
	"errors"

	"github.com/spf13/cobra"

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

func addVariableFlags(command *cobra.Command, options *secretfile.VariableOptions) {
	command.Flags().Var((*namePrefixFlag)(&options.NamePrefix), "env-prefix", "put `TEXT` before each variable's name")
	command.Flags().StringSliceVar(&options.AllowedNames, "allow-variable", nil, "let a key set the variable `NAME` although a shell, loader or runtime interprets it; may be repeated")
	command.Flags().BoolVar(&options.SplitsFields, "fields", false, "set one variable per field of each value that is a JSON object")
}

// newVariableError adds the next step to the error of a conversion to variables.
func newVariableError(err error, hint string) error {
	if errors.Is(err, secretfile.ErrInterpretedName) {
		hint = "Whoever can write that key could run commands here. Rename it, use --env-prefix, or accept that with --allow-variable NAME."
	}
	return addHint(newUsageError("%w", err), "%s", hint)
}
