package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var errStandardOutput = errors.New(`this command cannot write to standard output: give a path, or ./- for a file named "-"`)

// outputPathValue is a flag's value that refuses the name of standard output.
type outputPathValue struct{ pflag.Value }

func (v outputPathValue) Set(path string) error {
	if path == standardInputName {
		return errStandardOutput
	}
	return v.Value.Set(path)
}

// addOutputFlag adds the required flag --output, which names a file or a directory.
func addOutputFlag(command *cobra.Command, path *string, usage string) {
	addRequiredFlag(command, path, "output", usage)
	flag := command.Flags().Lookup("output")
	flag.Value = outputPathValue{flag.Value}
}

// requireOutputArgument accepts exactly one argument, which names an output file.
func requireOutputArgument(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 && arguments[0] == standardInputName {
		return newUsageError("%w", errStandardOutput)
	}
	return cobra.ExactArgs(1)(command, arguments)
}
