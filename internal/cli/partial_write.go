package cli

import (
	"errors"
	"strings"

	"github.com/rivenmoor/heptad/client"
)

const (
	// unchangedNotice starts the hint of a rejected transaction.
	unchangedNotice = "Nothing was changed. "
	// partialWriteNotice replaces it if the command has had other transactions.
	partialWriteNotice = "The command may have saved changes before this error. "
)

// getCause returns the error of the step that has failed, whatever the steps before it have saved.
func getCause(err error) error {
	if partial, isPartial := errors.AsType[*client.PartialWriteError](err); isPartial {
		return partial.Cause
	}
	return err
}

// markPartialWrite corrects the result of classifyError for a command that may have saved a write. Exit statuses
// 2 to 5 say that no write took effect, so the result has status 1 in their place.
func markPartialWrite(status int, hint string) (int, string) {
	if status == exitNoQuorum {
		return status, hint
	}
	return exitFailure, partialWriteNotice + strings.Replace(hint, unchangedNotice, "", 1)
}
