package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// AuditRead is one replica's unverified record of a read that it answered, or of a write that it denied.
type AuditRead struct {
	Replica string    `json:"replica,omitempty"`
	Time    time.Time `json:"time"`
	// Action is get, multi_get, metadata, list, changes, data_key or write. Two more values are markers: gap,
	// where the replica dropped records, and restart, before which it may have lost a few.
	Action string `json:"action"`
	Reader string `json:"reader,omitempty"`
	Target string `json:"target,omitempty"`
	// Operation is the kind of a denied write, as in AuditEntry.Action.
	Operation string `json:"operation,omitempty"`
	// Count is the number of equal requests that the record stands for. Time is that of the last.
	Count uint64 `json:"count,omitempty"`
	// ID is equal in all replicas' records of one read. It is empty if the read's request had no ID.
	ID string `json:"id,omitempty"`
	// Version is the requested version, or 0 for the current one.
	Version uint64 `json:"version,omitempty"`
	// IsRejected reports a denied or invalid query, or a denied write.
	IsRejected bool `json:"is_rejected,omitempty"`
	// LostCount is an upper bound on the records that a gap stands for, or 0 if the disk budget has deleted all earlier ones.
	LostCount uint64 `json:"lost_count,omitempty"`
}

// AuditReadOptions selects read records. The zero value selects all.
type AuditReadOptions struct {
	// Replica is a company whose replica alone is asked.
	Replica string
	Since   time.Time
	// Prefix is what a target must start with. Markers are always included.
	Prefix string
	// OnPage, if set, is called after each reply of a replica that holds records or ends its log.
	OnPage func()
}

// minStragglerTimeout is the least time that the last f replicas get after the others have finished.
const minStragglerTimeout = 5 * time.Second

var errUnfinishedReadLog = errors.New("its log did not end in time after the others had; ask this replica alone")

// readLogCursor is the position in one replica's read log.
type readLogCursor struct {
	member                    int
	lastSegment, finalSegment uint64
}

// ListAuditReads calls visit for the reads by the session's company and of its keys. It needs an
// operator or PermissionAudit. A read appears once for each replica that answered it, and the replicas' pages alternate.
// It continues without a replica that fails, and returns those errors by company. Once all but f have
// finished, the rest fail unless they finish within the same time again, or within 5 s.
func (s *Session) ListAuditReads(ctx context.Context, options AuditReadOptions, visit func(AuditRead) error) (failures map[string]error, err error) {
	if err := s.requirePermission(ctx, s.company+"/", PermissionAudit, "list reads"); err != nil {
		return nil, err
	}
	members := s.client.trust.getMembers()
	var cursors []readLogCursor
	for _, member := range members.GetVoters() {
		if options.Replica == "" || options.Replica == members.Members[member].Name {
			cursors = append(cursors, readLogCursor{member: member})
		}
	}
	if len(cursors) == 0 {
		return nil, fmt.Errorf("%w: replica %q is not among the members %v", ErrInvalid, options.Replica, s.client.trust.GetCompanies())
	}
	return listReadLogs(ctx, s.fetchAuditPage, members, cursors, &options, visit)
}

// fetchAuditPage returns the replica's own refusal if the session gets no certificate that it accepts.
func (s *Session) fetchAuditPage(ctx context.Context, member int, request *wire.AuditFetch) (page *wire.AuditPage, err error) {
	admissionErr := s.renewer.runAdmitted(ctx, func() error {
		page, err = s.replicas.FetchAudit(ctx, member, request)
		if hostapi.GetRefusalReason(err) == wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED {
			return hostapi.ErrNotAdmitted
		}
		return err
	})
	return page, cmp.Or(err, admissionErr)
}

// convertSinceTime returns wire.AuditFetch.SinceNs.
func convertSinceTime(since time.Time) int64 {
	if since.After(time.Unix(0, 0)) {
		return since.UnixNano()
	}
	return 0
}

func listReadLogs(ctx context.Context, fetchPage auditPageFetcher, members *membership.MemberList, cursors []readLogCursor,
	options *AuditReadOptions, visit func(AuditRead) error,
) (failures map[string]error, err error) {
	sinceNs := convertSinceTime(options.Since)
	requests := newAuditRequests(ctx, fetchPage, members)
	defer requests.cancelAll()
	// The end of a log is its replica's own statement, so f of them may never make it.
	maxStragglerCount, maxWaitDuration := min(members.GetFaultCount(), len(cursors)-1), time.Duration(math.MaxInt64)
	for failures = map[string]error{}; len(cursors) > 0 && ctx.Err() == nil && requests.waitDuration < maxWaitDuration; {
		if index := slices.IndexFunc(cursors, func(cursor readLogCursor) bool { return !requests.isPending(cursor.member) }); index >= 0 && requests.canStart() {
			requests.startRequest(cursors[index].member, &wire.AuditFetch{IsReadLog: true, AfterSegment: cursors[index].lastSegment, SinceNs: sinceNs})
		}
		reply := requests.waitForReply()
		if reply == nil || ctx.Err() != nil {
			continue
		}
		index := slices.IndexFunc(cursors, func(cursor readLogCursor) bool { return cursor.member == reply.member })
		cursor, company := cursors[index], members.Members[reply.member].Name
		if err := visitAuditReads(company, reply, options, visit); err != nil {
			return failures, err
		}
		cursors, cursor.finalSegment = slices.Delete(cursors, index, index+1), cmp.Or(cursor.finalSegment, reply.page.GetNewestSegment())
		hasNextPage := reply.err == nil && cursor.lastSegment < reply.page.Segment && reply.page.Segment < cursor.finalSegment
		if hasNextPage {
			cursor.lastSegment = reply.page.Segment
			cursors = append(cursors, cursor)
		} else if reply.err != nil {
			failures[company] = reply.err
		}
		if options.OnPage != nil && (!hasNextPage || len(reply.page.Frames) > 0) {
			options.OnPage()
		}
		if len(cursors) <= maxStragglerCount {
			maxWaitDuration = min(maxWaitDuration, requests.waitDuration+max(requests.waitDuration, minStragglerTimeout))
		}
	}
	if len(cursors) > maxStragglerCount {
		return failures, fmt.Errorf("%w: %w", ErrNoQuorum, connpool.DescribeContextEnd(ctx))
	}
	for _, cursor := range cursors {
		failures[members.Members[cursor.member].Name] = errUnfinishedReadLog
	}
	return failures, nil
}

// visitAuditReads returns the error of visit, and stores that of a malformed frame in reply.
func visitAuditReads(replica string, reply *auditReply, options *AuditReadOptions, visit func(AuditRead) error) error {
	for _, frame := range reply.page.GetFrames() {
		var reads []AuditRead
		if reads, reply.err = decodeAuditReads(replica, frame, options); reply.err != nil {
			break
		}
		for _, read := range reads {
			if err := visit(read); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeAuditReads returns the selected records of one frame in the order of their times.
func decodeAuditReads(replica string, frame []byte, options *AuditReadOptions) (reads []AuditRead, err error) {
	content, err := audit.DecompressFrame(frame)
	if err != nil {
		return nil, err
	}
	since := options.Since.Truncate(time.Millisecond)
	err = audit.DecodeReads(content, func(record *audit.Read) {
		isMarker := record.Kind.IsMarker()
		read := AuditRead{Replica: replica, Time: time.UnixMilli(record.TimeMs).UTC(), Action: record.Kind.String(), IsRejected: record.IsRejected}
		if read.Time.Before(since) || !isMarker && !strings.HasPrefix(string(record.Target), options.Prefix) {
			return
		}
		read.Operation, read.Count, read.ID = string(record.Operation), max(record.RepeatCount, 1), formatReadID(record.ID)
		if read.Reader, read.Target, read.Version = string(record.Reader), string(record.Target), record.Number; isMarker {
			read.Version, read.Count, read.LostCount = 0, 0, record.Number
		}
		reads = append(reads, read)
	})
	slices.SortStableFunc(reads, func(first, second AuditRead) int { return first.Time.Compare(second.Time) })
	return reads, err
}

func formatReadID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}
