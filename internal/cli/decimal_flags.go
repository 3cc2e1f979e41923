package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*$`)
	decimalPattern     = regexp.MustCompile(`^[+-]?(0|[1-9]\d*)$`)
)

// decimalFlag refuses the other notations of an integer flag, which would read 010 as 8.
type decimalFlag struct{ pflag.Value }

func (f decimalFlag) Set(text string) error {
	if !decimalPattern.MatchString(text) {
		return errors.New("expected a decimal integer without a leading zero")
	}
	return f.Value.Set(text)
}

// requireDecimalIntegers applies decimalFlag to command and its subcommands.
func requireDecimalIntegers(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalFlag{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		requireDecimalIntegers(subcommand)
	}
}
