package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

// markPartialWrite is for the error of a command whose earlier transactions are saved. Exit statuses 2 to 5
// say that no write took effect, so the result has status 1 in their place.
func markPartialWrite(err error, command *cobra.Command) error {
	if status, _ := classifyError(err, command); status == exitNoQuorum {
		return err
	}
	return errors.New(err.Error())
}
