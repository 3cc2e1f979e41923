package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

const (
	configVariable = "HEPTAD_CONFIG"
	defaultTimeout = 10 * time.Second
	// standardInputName is the argument that selects standard input.
	standardInputName = "-"
)

// invocation is one run of a client command: its arguments and the flags that all of them share.
type invocation struct {
	command    *cobra.Command
	arguments  []string
	configPath string
	timeout    time.Duration
	isJSON     bool
	// retriesFirstLogin lets runLongSession outlast an outage at its start.
	retriesFirstLogin bool
	// loginSession is the session of runLongSession if it has a jwt_file, or nil.
	loginSession *client.Session
	// acceptedCredential is the last content of the credential file that a session of runLongSession has used.
	acceptedCredential atomic.Pointer[[]byte]
}

// sessionAction is the part of a command that talks to the cluster. ctx ends at --timeout.
type sessionAction func(ctx context.Context, session *client.Session, call *invocation) error

// newClientCommand adds the shared flags to command and makes run its action.
func newClientCommand(command *cobra.Command, run func(call *invocation) error) *cobra.Command {
	call := newInvocation(command)
	command.Flags().StringVar(&call.configPath, "config", "", "client configuration `FILE` (default $"+configVariable+")")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		call.arguments = arguments
		call.configPath = cmp.Or(call.configPath, os.Getenv(configVariable))
		if call.configPath == "" {
			return addHint(newUsageError("no configuration file"),
				"Pass --config FILE or set %s. `heptad dev` writes one per company: DIR/orgN/client.toml.", configVariable)
		}
		return run(call)
	}
	return command
}

// newSessionCommand is newClientCommand for a command that reads no local input.
func newSessionCommand(command *cobra.Command, action sessionAction) *cobra.Command {
	return newClientCommand(command, func(call *invocation) error { return call.runSession(action) })
}

// newOfflineInvocation adds the only shared flag that a command without a cluster needs.
func newOfflineInvocation(command *cobra.Command) *invocation {
	call := &invocation{command: command}
	command.Flags().BoolVar(&call.isJSON, "json", false, "print the result as JSON")
	return call
}

func newInvocation(command *cobra.Command) *invocation {
	call := newOfflineInvocation(command)
	command.Flags().DurationVar(&call.timeout, "timeout", defaultTimeout, "how long to wait for a verified answer")
	command.PreRunE = func(*cobra.Command, []string) error {
		if call.timeout <= 0 {
			return newUsageError("--timeout is %s, expected a positive duration such as 10s", call.timeout)
		}
		return nil
	}
	return call
}

// runSession runs action on a session. The timeout starts here, after any input has been read.
func (i *invocation) runSession(action sessionAction) error {
	return i.runSessionInContext(i.command.Context(), action)
}

func (i *invocation) runSessionInContext(ctx context.Context, action sessionAction) error {
	ctx, cancel := context.WithTimeout(ctx, i.timeout)
	defer cancel()
	session, err := client.OpenContext(ctx, i.configPath)
	if err != nil {
		return cmp.Or(checkLoggedIn(i.configPath), describeOpenError(err))
	}
	defer session.Close()
	return action(ctx, session, i)
}

// describeOpenError adds the next step to the error of a login or of client.OpenContext.
func describeOpenError(err error) error {
	switch {
	case errors.Is(err, client.ErrHistoryChanged), errors.Is(err, client.ErrNoQuorum):
		return err
	case errors.Is(err, issuerapi.ErrDenied):
		return addHint(err, "Obtain a fresh JWT or secret ID, or compare the JWT's claims with the jwt_login rules of "+
			"your company's issuer.")
	case errors.Is(err, client.ErrDenied):
		return addHint(err, "Obtain a new credential: see `heptad workload enroll --help`.")
	case errors.Is(err, issuerapi.ErrUnavailable):
		return addHint(err, "Check that your company's issuer is running, and that it reaches the cluster and the JWT's provider.")
	default:
		return newConfigError(err)
	}
}

func newConfigError(err error) error {
	return addHint(newUsageError("%w", err), "Check the configuration file and the files that it names.")
}

// printResult prints record under --json, and otherwise the formatted line.
func (i *invocation) printResult(record any, format string, arguments ...any) error {
	err := i.writeResult(record, format, arguments...)
	if write, isWrite := record.(interface{ getSequence() uint64 }); isWrite && err != nil {
		return addHint(fmt.Errorf("the write was saved at sequence %d, but its result was not printed: %w", write.getSequence(), err), "Do not repeat the write.")
	}
	return err
}

func (i *invocation) writeResult(record any, format string, arguments ...any) error {
	output := i.command.OutOrStdout()
	if !i.isJSON {
		_, err := fmt.Fprintf(output, format+"\n", arguments...)
		return err
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(record)
}

// writeRecord is the JSON form of a saved write.
type writeRecord struct {
	Version  uint64   `json:"version,omitempty"`
	Sequence uint64   `json:"sequence"`
	Epoch    uint64   `json:"epoch"`
	Signers  []string `json:"signers"`
}

func (r writeRecord) getSequence() uint64 { return r.Sequence }

func buildWriteRecord(result client.WriteResult) writeRecord {
	info := result.Receipt.GetInfo()
	return writeRecord{Version: result.Version, Sequence: result.Sequence, Epoch: info.Epoch, Signers: listSigners(info)}
}

func listSigners(info client.ReceiptInfo) []string {
	companies := make([]string, len(info.Signers))
	for index, signer := range info.Signers {
		companies[index] = signer.Company
	}
	return companies
}

// printWrite reports a saved write. The format describes its effect.
func (i *invocation) printWrite(result client.WriteResult, format string, arguments ...any) error {
	record := buildWriteRecord(result)
	return i.printResult(record, "%s (sequence %d, %d signatures)", fmt.Sprintf(format, arguments...), record.Sequence, len(record.Signers))
}

// readInput reads a file, or standard input for "-", of at most maxBytes. It returns when the command
// is interrupted, since a blocked read of a terminal or pipe cannot be canceled.
func (i *invocation) readInput(path string, maxBytes int) ([]byte, error) {
	name, reader := "standard input", i.command.InOrStdin()
	if path != standardInputName {
		file, err := os.Open(path)
		if err != nil {
			return nil, newUsageError("%w", err)
		}
		defer file.Close()
		name, reader = path, file
	}
	var content []byte
	readErrors := make(chan error, 1)
	go func() {
		var err error
		content, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
		readErrors <- err
	}()
	select {
	case <-i.command.Context().Done():
		return nil, errors.New("interrupted while reading " + name)
	case err := <-readErrors:
		if err != nil {
			return nil, newUsageError("read %s: %w", name, err)
		}
	}
	if len(content) > maxBytes {
		return nil, newUsageError("%s exceeds the limit of %d bytes", name, maxBytes)
	}
	return content, nil
}
