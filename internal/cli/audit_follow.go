package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
)

const (
	auditPollInterval = 500 * time.Millisecond
	// auditGapTimeout is how long a follower asks again for entries that no replica supplies.
	auditGapTimeout = time.Minute
)

var (
	errAuditGap        = errors.New("no replica supplied the next entry")
	errFirstEntryFound = errors.New("the first selected entry is found")
)

// auditLister is Session.ListAudit.
type auditLister func(context.Context, client.AuditOptions, func(client.AuditEntry) error) (client.AuditSummary, error)

// auditCursor is the content of --cursor-file.
type auditCursor struct {
	Company   string `json:"company"`
	LastIndex uint64 `json:"last_index"`
	// IsAtStart tells a LastIndex of 0 that precedes the first selected entry from one that is not known yet.
	IsAtStart bool `json:"is_at_start,omitzero"`
	// Since is --since of the first start.
	Since time.Time              `json:"since,omitzero"`
	Reads client.AuditReadCursor `json:"reads,omitzero"`
}

// auditReadRecord is a line from the read log.
type auditReadRecord struct {
	Company string `json:"company"`
	Log     string `json:"log"`
	*client.MergedAuditRead
}

// auditGapRecord is the line that stands for entries that a follower has skipped.
type auditGapRecord struct {
	Company string `json:"company"`
	Action  string `json:"action"`
	client.AuditGap
}

// auditFollower prints a company's changes and reads as they happen, each at least once.
type auditFollower struct {
	listAudit auditLister
	stream    *auditStream
	// options select the first entry.
	options client.AuditOptions
	// cursorPath is empty if the position is not saved.
	cursorPath          string
	cursor, savedCursor auditCursor
	// gapStartTime is zero unless the entry after cursor is missing.
	gapStartTime time.Time
	omitsReads   bool
	reads        *client.AuditReadFollower
	// reportedFailures holds the replicas that failed at the previous poll of reads.
	reportedFailures map[string]error
}

// followLogs returns nil once ctx has ended. After a restore it is called again, with a session of the new cluster.
func (f *auditFollower) followLogs(ctx context.Context, session *client.Session, call *invocation) error {
	f.listAudit, f.stream = session.ListAudit, newAuditStream(call)
	f.options.OnPage = f.stream.restartTimeout
	if err := f.loadCursor(session.GetCompany()); err != nil {
		return err
	}
	f.reads = session.FollowAuditReads(ctx, f.cursor.Reads, func(read *client.MergedAuditRead) error {
		return f.stream.printLine(&auditReadRecord{Company: f.cursor.Company, Log: "reads", MergedAuditRead: read})
	})
	err := f.pollLogs(ctx)
	return cmp.Or(err, f.reads.FlushReads(), f.saveCursor())
}

func (f *auditFollower) pollLogs(ctx context.Context) error {
	for hasFailed := false; ; {
		pollContext, stopTimeout := f.stream.startTimeout(ctx)
		err := f.printNewChanges(pollContext)
		stopTimeout()
		if ctx.Err() != nil {
			return nil
		}
		isTemporary := isTemporaryAuditError(err)
		if err != nil && !isTemporary {
			return err
		}
		if isTemporary && !hasFailed {
			fmt.Fprintf(f.stream.call.command.ErrOrStderr(), "Retrying after index %d: %q\n", f.cursor.LastIndex, err)
		}
		hasFailed = isTemporary
		hasBacklog, err := f.printNewReads(ctx)
		if err := cmp.Or(err, f.saveCursor()); err != nil {
			return err
		}
		if !hasBacklog && !retry.SleepFor(ctx, auditPollInterval) {
			return nil
		}
	}
}

// printNewReads names a replica on standard error once per outage.
func (f *auditFollower) printNewReads(ctx context.Context) (hasBacklog bool, err error) {
	if f.omitsReads {
		return false, nil
	}
	hasBacklog, err = f.reads.PollReads()
	if ctx.Err() != nil {
		return false, nil
	}
	failures := f.reads.GetFailures()
	for company, failure := range failures {
		if f.reportedFailures[company] == nil {
			fmt.Fprintf(f.stream.call.command.ErrOrStderr(), "Retrying the read log of %s: %q\n", company, failure)
		}
	}
	f.reportedFailures = failures
	return hasBacklog, err
}

// printNewChanges accounts for every index after the cursor, by its entry or by a gap.
func (f *auditFollower) printNewChanges(ctx context.Context) error {
	if f.cursor.LastIndex == 0 && !f.cursor.IsAtStart {
		if err := f.findStart(ctx); err != nil {
			return err
		}
	}
	skipThrough := func(lastIndex uint64) error {
		if lastIndex > f.cursor.LastIndex {
			if err := f.printGap(client.AuditGap{FirstIndex: f.cursor.LastIndex + 1, LastIndex: lastIndex}); err != nil {
				return err
			}
		}
		f.cursor.LastIndex, f.gapStartTime = max(f.cursor.LastIndex, lastIndex), time.Time{}
		return nil
	}
	options := client.AuditOptions{FromIndex: f.cursor.LastIndex + 1, OnPage: f.options.OnPage}
	summary, err := f.listAudit(ctx, options, func(entry client.AuditEntry) error {
		err := skipThrough(entry.Index - 1)
		if err == nil && !entry.Time.Before(f.cursor.Since) {
			err = f.stream.printLine(&entry)
		}
		if err != nil {
			return err
		}
		if f.cursor.LastIndex = entry.Index; entry.Index%audit.AnchorInterval == 0 {
			return f.saveCursor()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return skipThrough(summary.HeadIndex)
}

// findStart moves the cursor just before the first index that the options select, whether or not its entry exists
// yet. Without options, the selection starts at the oldest entry that a replica holds.
func (f *auditFollower) findStart(ctx context.Context) error {
	var firstIndex uint64
	summary, err := f.listAudit(ctx, f.options, func(entry client.AuditEntry) error {
		firstIndex = entry.Index
		return errFirstEntryFound
	})
	if err != nil && !errors.Is(err, errFirstEntryFound) {
		return err
	}
	hasSelection := f.options.FromIndex != 0 || f.options.LastCount != 0 || !f.options.Since.IsZero()
	if len(summary.Gaps) > 0 && (hasSelection || firstIndex == 0) {
		firstIndex = summary.Gaps[0].FirstIndex
	}
	f.cursor.LastIndex = cmp.Or(firstIndex, summary.HeadIndex+1) - 1
	f.cursor.IsAtStart = f.cursor.LastIndex == 0
	return nil
}

// printGap returns errAuditGap until auditGapTimeout has passed, because a replica that has the entries may return.
func (f *auditFollower) printGap(gap client.AuditGap) error {
	if f.gapStartTime.IsZero() {
		f.gapStartTime = time.Now()
	}
	if time.Since(f.gapStartTime) < auditGapTimeout {
		return errAuditGap
	}
	return f.stream.printLine(auditGapRecord{Company: f.cursor.Company, Action: "gap", AuditGap: gap})
}

// loadCursor creates a missing file, so that an unusable path fails before any output.
func (f *auditFollower) loadCursor(company string) error {
	if f.cursor.Company != "" {
		return nil
	}
	options := &f.options
	f.cursor = auditCursor{Company: company, Since: options.Since}
	f.cursor.Reads.Since = options.Since
	if options.Since.IsZero() && options.FromIndex+options.LastCount != 0 {
		f.cursor.Reads.Since = time.Now()
	}
	if f.cursorPath == "" {
		return nil
	}
	content, err := os.ReadFile(f.cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return f.saveCursor()
	} else if err != nil {
		return newUsageError("--cursor-file: %w", err)
	}
	if json.Unmarshal(content, &f.savedCursor) != nil || f.savedCursor.Company != f.cursor.Company {
		return newUsageError("--cursor-file %s is not an audit cursor of %s", f.cursorPath, f.cursor.Company)
	}
	// Both would select other entries now than at the first start.
	f.cursor, options.Since, options.LastCount = f.savedCursor, f.savedCursor.Since, 0
	return nil
}

// saveCursor first flushes the output, and syncs it if it is a file, so that the cursor is never ahead of it.
func (f *auditFollower) saveCursor() error {
	if f.reads != nil {
		f.cursor.Reads = f.reads.GetCursor()
	}
	if err := f.stream.output.Flush(); err != nil || f.cursorPath == "" || reflect.DeepEqual(f.cursor, f.savedCursor) {
		return err
	}
	if output, isFile := f.stream.call.command.OutOrStdout().(*os.File); isFile {
		if info, err := output.Stat(); err == nil && info.Mode().IsRegular() {
			if err := output.Sync(); err != nil {
				return err
			}
		}
	}
	content, err := json.Marshal(f.cursor)
	if err != nil {
		return err
	}
	f.savedCursor = f.cursor
	return config.WriteFile(f.cursorPath, append(content, '\n'), config.PublicFileMode)
}

// isTemporaryAuditError reports an error after which the follower tries again.
func isTemporaryAuditError(err error) bool {
	isRefused := errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrRateLimited)
	return isRefused || errors.Is(err, client.ErrNoQuorum) || errors.Is(err, errAuditGap)
}
