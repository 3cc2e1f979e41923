package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/audit"
	"github.com/rivenmoor/heptad/internal/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

// AuditRead is one replica's unverified record of a read that it answered.
type AuditRead struct {
	Replica string    `json:"replica"`
	Time    time.Time `json:"time"`
	// Action is get, multi_get, metadata, list, changes or data_key. Two more values are markers: gap,
	// where the replica dropped records, and restart, before which it may have lost a few.
	Action string `json:"action"`
	Reader string `json:"reader,omitempty"`
	Target string `json:"target,omitempty"`
	// Version is the requested version, or 0 for the current one.
	Version uint64 `json:"version,omitempty"`
	// IsRejected reports a denied or invalid query.
	IsRejected bool `json:"is_rejected,omitempty"`
	// LostCount is an upper bound on the records that a gap stands for.
	LostCount uint64 `json:"lost_count,omitempty"`
}

// AuditReadOptions selects read records. The zero value selects all.
type AuditReadOptions struct {
	// Replica is a company whose replica alone is asked.
	Replica string
	Since   time.Time
	// Prefix is what a target must start with. Markers are always included.
	Prefix string
	// OnPage, if set, is called after each reply of a replica.
	OnPage func()
}

// readLogCursor is the position in one replica's read log.
type readLogCursor struct {
	member                    int
	lastSegment, finalSegment uint64
}

// ListAuditReads calls visit for the reads by the session's company and of its keys. It needs an
// operator. A read appears once for each replica that answered it, and the replicas' pages alternate.
// It continues without a replica that fails, and returns those errors by company.
func (s *Session) ListAuditReads(ctx context.Context, options AuditReadOptions, visit func(AuditRead) error) (failures map[string]error, err error) {
	if !s.isOperator {
		return nil, fmt.Errorf("%w: only an operator may list reads", ErrDenied)
	}
	members, failures := s.client.trust.getMembers(), map[string]error{}
	var cursors []readLogCursor
	for _, member := range members.GetVoters() {
		if options.Replica == "" || options.Replica == members.Members[member].Name {
			cursors = append(cursors, readLogCursor{member: member})
		}
	}
	if len(cursors) == 0 {
		return nil, fmt.Errorf("%w: replica %q is not among the members %v", ErrInvalid, options.Replica, s.client.trust.GetCompanies())
	}
	sinceNs := int64(0)
	if options.Since.After(time.Unix(0, 0)) {
		sinceNs = options.Since.UnixNano()
	}
	for len(cursors) > 0 {
		cursor, company := cursors[0], members.Members[cursors[0].member].Name
		cursors = cursors[1:]
		page, err := s.replicas.FetchAudit(ctx, cursor.member, &wire.AuditFetch{IsReadLog: true, AfterSegment: cursor.lastSegment, SinceNs: sinceNs})
		for _, frame := range page.GetFrames() {
			var reads []AuditRead
			if reads, err = decodeAuditReads(company, frame, &options); err != nil {
				break
			}
			for _, read := range reads {
				if err := visit(read); err != nil {
					return failures, err
				}
			}
		}
		if ctx.Err() != nil {
			return failures, fmt.Errorf("%w: %w", ErrNoQuorum, connpool.DescribeContextEnd(ctx))
		}
		if options.OnPage != nil {
			options.OnPage()
		}
		if cursor.finalSegment == 0 {
			cursor.finalSegment = page.GetNewestSegment()
		}
		if err != nil {
			failures[company] = err
		} else if cursor.lastSegment < page.Segment && page.Segment < cursor.finalSegment {
			cursor.lastSegment = page.Segment
			cursors = append(cursors, cursor)
		}
	}
	return failures, nil
}

// decodeAuditReads returns the selected records of one frame in the order of their times.
func decodeAuditReads(replica string, frame []byte, options *AuditReadOptions) (reads []AuditRead, err error) {
	content, err := audit.DecompressFrame(frame)
	if err != nil {
		return nil, err
	}
	since := options.Since.Truncate(time.Millisecond)
	err = audit.DecodeReads(content, func(record *audit.Read) {
		isMarker := record.Kind == audit.KindGap || record.Kind == audit.KindRestart
		read := AuditRead{Replica: replica, Time: time.UnixMilli(record.TimeMs).UTC(), Action: record.Kind.String(), IsRejected: record.IsRejected}
		if read.Time.Before(since) || !isMarker && !strings.HasPrefix(string(record.Target), options.Prefix) {
			return
		}
		if read.Reader, read.Target, read.Version = string(record.Reader), string(record.Target), record.Number; isMarker {
			read.Version, read.LostCount = 0, record.Number
		}
		reads = append(reads, read)
	})
	slices.SortStableFunc(reads, func(first, second AuditRead) int { return first.Time.Compare(second.Time) })
	return reads, err
}
