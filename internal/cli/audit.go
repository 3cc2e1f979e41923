package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

const (
	auditOutputBufferBytes = 256 << 10
	sinceUsage             = "omit records before `TIME`: RFC 3339, or a duration before now such as 24h"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who wrote, granted, rotated and revoked what",
		Long: `Print, as JSON lines and oldest first, the changes that your company made or that concern it. Each
line is verified against a quorum. This needs an operator or the permission audit.

Replicas delete the oldest entries at their disk budget. To keep them, append to a file regularly:
--from-index continues after the file's last line, and --anchored ends where the file stays verifiable.

Entries that no replica has are named on standard error. The exit status is then 1, unless they are
the oldest ones and --from-index did not ask for them. --timeout applies to each step.

--follow also prints reads and denied writes, with "log":"reads". Those are the replicas' own statements,
and "replica_count" is the number that recorded each. "count" can be too low, because a read needs only
a quorum of the replicas.`,
		Example: "  heptad audit --last 20\n  heptad audit --since 24h | grep remove_grant\n  heptad audit --anchored --from-index 16385 >> audit.jsonl",
		Args:    cobra.NoArgs,
	}
	var options client.AuditOptions
	command.Flags().Uint64Var(&options.FromIndex, "from-index", 0, "start at the entry with this `INDEX`")
	command.Flags().Uint64Var(&options.LastCount, "last", 0, "print only the newest `COUNT` entries")
	command.Flags().BoolVar(&options.IsAnchored, "anchored", false, "end at the last multiple of 16384 entries")
	command.Flags().Var((*sinceFlag)(&options.Since), "since", sinceUsage)
	shouldFollow := command.Flags().Bool("follow", false, "keep printing changes, reads and denied writes")
	omitsReads := command.Flags().Bool("changes-only", false, "with --follow, omit reads and denied writes")
	cursorPath := command.Flags().String("cursor-file", "", "with --follow, save the position in `FILE` and continue from it")
	command.AddCommand(newVerifyAuditCommand(), newAuditReadsCommand())
	return newClientCommand(command, func(call *invocation) error {
		switch {
		case *shouldFollow && options.IsAnchored:
			return newUsageError("--follow excludes --anchored")
		case *shouldFollow:
			queueStandardError(command)
			follower := auditFollower{options: options, cursorPath: *cursorPath, omitsReads: *omitsReads}
			return call.runLongSession(command.Context(), follower.followLogs)
		case *cursorPath != "":
			return newUsageError("--cursor-file needs --follow")
		}
		return call.runSession(buildChangeLister(command, options).runOnStream)
	})
}

func buildChangeLister(command *cobra.Command, options client.AuditOptions) auditAction {
	return func(ctx context.Context, session *client.Session, stream *auditStream) error {
		options.OnPage = stream.restartTimeout
		summary, err := session.ListAudit(ctx, options, func(entry client.AuditEntry) error { return stream.printLine(&entry) })
		if err != nil || len(summary.Gaps) == 0 {
			return err
		}
		if len(summary.Gaps) == 1 && summary.Gaps[0].LastIndex < summary.FirstIndex && options.FromIndex == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "The replicas no longer hold entries %s.\n", formatGaps(summary.Gaps))
			return nil
		}
		if summary.Gaps[0].FirstIndex <= summary.RestoreIndex {
			return addHint(fmt.Errorf("no replica supplied entries %s", formatGaps(summary.Gaps)),
				"The cluster was restored, and its history continues at index %d. The printed entries are verified.", summary.RestoreIndex+1)
		}
		return addHint(fmt.Errorf("no replica supplied entries %s", formatGaps(summary.Gaps)),
			"The printed entries are verified. Check `heptad status` for alarms and unreachable replicas.")
	}
}

func newVerifyAuditCommand() *cobra.Command {
	return newAuditStreamCommand(&cobra.Command{
		Use:   "verify FILE|-",
		Short: "Verify saved output of `heptad audit` against the cluster",
		Long: `Verify that the lines of a file are your company's history, unmodified and with none missing between
the first and the last. The replicas need not hold these entries any more.`,
		Example: "  heptad audit verify audit.jsonl\n  zcat audit.jsonl.gz | heptad audit verify - --json",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, stream *auditStream) error {
		stream.input = stream.call.command.InOrStdin()
		if path := stream.call.arguments[0]; path != standardInputName {
			file, err := os.Open(path)
			if err != nil {
				return newUsageError("%w", err)
			}
			defer file.Close()
			stream.input = file
		}
		summary, err := session.VerifyAudit(ctx, stream)
		if err != nil {
			return err
		}
		if len(summary.Gaps) > 0 {
			return addHint(fmt.Errorf("the %d entries are genuine, but entries %s are missing between them", summary.EntryCount, formatGaps(summary.Gaps)),
				"Run `heptad audit --from-index %d` to see whether the replicas have them.", summary.Gaps[0].FirstIndex)
		}
		return stream.call.printResult(summary, "Valid history of %s: entries %d to %d of %d",
			session.GetCompany(), summary.FirstIndex, summary.LastIndex, summary.HeadIndex)
	})
}

func newAuditReadsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reads",
		Short: "List who read what, according to each replica",
		Long: `Print, as JSON lines, the reads by your company's identities and of its keys.
This needs an operator or the permission audit.

Each replica records the reads that it answers, so one read appears once for each correct member
of a quorum, or more often. A line is that replica's own statement.
The action "gap" marks records that it dropped or deleted.
Replicas that fail are named on standard error, and the exit status is then 1.`,
		Example: "  heptad audit reads --since 1h --prefix org1/default/database-password\n  heptad audit reads --replica org1",
		Args:    cobra.NoArgs,
	}
	var options client.AuditReadOptions
	command.Flags().StringVar(&options.Replica, "replica", "", "ask only the replica of `COMPANY`")
	command.Flags().StringVar(&options.Prefix, "prefix", "", "print only the reads of names that start with `TEXT`")
	command.Flags().Var((*sinceFlag)(&options.Since), "since", sinceUsage)
	return newAuditStreamCommand(command, func(ctx context.Context, session *client.Session, stream *auditStream) error {
		options.OnPage = func() {
			_ = stream.output.Flush() // The next write returns the same error.
			stream.restartTimeout()
		}
		failures, err := session.ListAuditReads(ctx, options, func(read client.AuditRead) error { return stream.printLine(&read) })
		if err != nil || len(failures) == 0 {
			return err
		}
		var descriptions []string
		for _, company := range slices.Sorted(maps.Keys(failures)) {
			descriptions = append(descriptions, fmt.Sprintf("%s: %v", company, failures[company]))
		}
		return addHint(errors.New("the records of some replicas are missing: "+strings.Join(descriptions, "; ")),
			"Check `heptad status` for alarms and unreachable replicas.")
	})
}

// auditStream is the input and output of a command whose duration depends on the size of a history.
// Its timeout restarts with each transfer, and does not run while a pipe blocks.
type auditStream struct {
	call    *invocation
	timer   *time.Timer
	input   io.Reader
	output  *bufio.Writer
	encoder *json.Encoder
}

type auditAction func(ctx context.Context, session *client.Session, stream *auditStream) error

func newAuditStream(call *invocation) *auditStream {
	stream := &auditStream{call: call}
	stream.output = bufio.NewWriterSize(stream, auditOutputBufferBytes)
	stream.encoder = json.NewEncoder(stream.output)
	stream.encoder.SetEscapeHTML(false)
	return stream
}

func newAuditStreamCommand(command *cobra.Command, action auditAction) *cobra.Command {
	return newSessionCommand(command, action.runOnStream)
}

func (a auditAction) runOnStream(_ context.Context, session *client.Session, call *invocation) error {
	stream := newAuditStream(call)
	ctx, stopTimeout := stream.startTimeout(call.command.Context())
	defer stopTimeout()
	err := a(ctx, session, stream)
	return errors.Join(err, stream.output.Flush())
}

// startTimeout returns a context that ends with the stream's timeout.
func (s *auditStream) startTimeout(parent context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(s.call.timeout, func() { cancel(context.DeadlineExceeded) })
	s.timer = timer
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

func (s *auditStream) restartTimeout() { s.timer.Reset(s.call.timeout) }

// printLine ends each write with a complete line, so that the output of a killed command can be continued.
func (s *auditStream) printLine(record any) error {
	if s.output.Available() < auditOutputBufferBytes/4 {
		_ = s.output.Flush() // Encode returns the same error.
	}
	return s.encoder.Encode(record)
}

func (s *auditStream) Write(data []byte) (int, error) {
	s.timer.Stop()
	defer s.restartTimeout()
	return streamWriter{s.call.command}.Write(data)
}

func (s *auditStream) Read(data []byte) (int, error) {
	if err := s.call.command.Context().Err(); err != nil {
		return 0, err
	}
	s.timer.Stop()
	defer s.restartTimeout()
	return s.input.Read(data)
}

func formatGaps(gaps []client.AuditGap) string {
	const maxGapCount = 10
	var ranges []string
	for _, gap := range gaps[:min(len(gaps), maxGapCount)] {
		ranges = append(ranges, fmt.Sprintf("%d to %d", gap.FirstIndex, gap.LastIndex))
	}
	if len(gaps) > maxGapCount {
		ranges = append(ranges, fmt.Sprintf("and %d more ranges", len(gaps)-maxGapCount))
	}
	return strings.Join(ranges, ", ")
}

// sinceFlag is a pflag.Value for a time.
type sinceFlag time.Time

func (f *sinceFlag) Type() string { return "time" }

func (f *sinceFlag) String() string {
	if time.Time(*f).IsZero() {
		return ""
	}
	return time.Time(*f).Format(time.RFC3339)
}

func (f *sinceFlag) Set(text string) error {
	value, err := time.Parse(time.RFC3339, text)
	if age, durationErr := time.ParseDuration(text); durationErr == nil && age >= 0 {
		value, err = time.Now().Add(-age), nil
	}
	if err != nil {
		return errors.New("expected a time such as 2027-01-06T07:00:00Z or a duration such as 24h")
	}
	*f = sinceFlag(value)
	return nil
}
