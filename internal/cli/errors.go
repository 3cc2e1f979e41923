package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

// Exit statuses. Scripts depend on these values.
const (
	exitSuccess  = 0
	exitFailure  = 1
	exitUsage    = 2
	exitNotFound = 3
	exitConflict = 4
	exitDenied   = 5
	exitNoQuorum = 6
)

// usageError is an invalid command line, configuration or input.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// hintedError replaces the default next step for an error.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

func addHint(err error, format string, arguments ...any) error {
	return hintedError{error: err, hint: fmt.Sprintf(format, arguments...)}
}

// errorClasses is ordered: an unknown outcome comes first because it may wrap a refusal by single
// replicas, which a script must not take for a definite rejection (W5).
var errorClasses = []struct {
	sentinel error
	status   int
	hint     string
}{
	{client.ErrOutcomeUnknown, exitNoQuorum, "The write may have executed, or may still execute. Check `heptad status`, then read the result before you retry."},
	{client.ErrHistoryChanged, exitNoQuorum, "Writes after that sequence number are lost. Obtain the new trust file from your company's operator."},
	{client.ErrNoQuorum, exitNoQuorum, "Run `heptad status` to see which replicas answer, or raise --timeout."},
	{client.ErrInvalid, exitUsage, ""},
	{client.ErrNotFound, exitNotFound, "Check the name. A key is COMPANY/NAMESPACE/NAME, and `heptad namespace create` creates its namespace."},
	{client.ErrConflict, exitConflict, "Nothing was changed. Read the current state, then retry."},
	{client.ErrDenied, exitDenied, "Check the name, and which identity the configuration holds. A namespace's owner gives access with `heptad namespace grant`; administration needs an operator."},
	{client.ErrCursorTooOld, exitFailure, "Changes are kept for 10 minutes. Watch again without --from, then read the current values."},
	{client.ErrRateLimited, exitFailure, "Nothing was changed. Wait a few seconds, then retry."},
	{client.ErrQuotaExceeded, exitFailure, "Nothing was changed. See `heptad quota show` as the namespace's owner, " +
		"then destroy versions or purge keys; a soft delete frees nothing. " +
		"After purges of more than a whole quota, new keys must wait up to 10 minutes."},
	{client.ErrInvalidAudit, exitFailure, "Check that the file is unmodified output of `heptad audit` for this company and cluster."},
	{envelope.ErrInvalidWrap, exitFailure, "The author named above wrapped that data key wrongly, or to a key that is lost. Have a company that can read it run `heptad company rewrap`, or put the value again."},
	{client.ErrDataKey, exitFailure, "Check that your company's issuer is running at the address in the configuration file."},
	{client.ErrInvalidReceipt, exitFailure, "Check that the file is unmodified and that the configuration file belongs to the cluster that signed it."},
}

const versionMismatchHint = "Compare `heptad version` here and on the servers, and upgrade the older end."

// hasVersionMismatch reports whether errorText includes a handshake without a common wire version.
// It matches text because the client keeps only the text of each member's error.
func hasVersionMismatch(errorText string) bool {
	return strings.Contains(errorText, transport.ErrWrongProtocol.Error())
}

// classifyError returns the exit status for err and the next step to print.
func classifyError(err error, command *cobra.Command) (status int, hint string) {
	status, hint = exitFailure, fmt.Sprintf("Correct that cause and run the command again; `%s --help` describes what it needs.", command.CommandPath())
	for _, class := range errorClasses {
		if errors.Is(getCause(err), class.sentinel) {
			status, hint = class.status, class.hint
			break
		}
	}
	if _, isUsageError := errors.AsType[usageError](err); isUsageError || status == exitUsage {
		status, hint = exitUsage, fmt.Sprintf("Run `%s --help` for usage and examples.", command.CommandPath())
	}
	if exit, hasStatus := errors.AsType[commandExitError](err); hasStatus {
		status = exit.status
	}
	if hinted, hasHint := errors.AsType[hintedError](err); hasHint {
		hint = hinted.hint
	}
	if hasVersionMismatch(err.Error()) {
		// The other hint stays, because it can warn of a partial or unknown outcome.
		hint = versionMismatchHint + " " + hint
	}
	return status, hint
}
