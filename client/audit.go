package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// AuditEntry is one change in a company's audit history. Its JSON form is a line for VerifyAudit.
type AuditEntry struct {
	// Company is whose history holds the entry, and Index its position there, counted from 1. A restore skips indexes.
	Company string    `json:"company"`
	Index   uint64    `json:"index"`
	Time    time.Time `json:"time"`
	// Actor is the SPIFFE ID that signed the request.
	Actor   string `json:"actor"`
	Action  string `json:"action"`
	Target  string `json:"target,omitempty"`
	Version uint64 `json:"version,omitempty"`
	Detail  string `json:"detail,omitempty"`
	// Sequence and RequestIndex locate the request in the log, as its receipt does.
	Sequence     uint64 `json:"sequence"`
	RequestIndex uint32 `json:"request_index"`
	// PreviousDigest covers all earlier entries. It is in hexadecimal.
	PreviousDigest string `json:"previous_digest"`
}

// AuditOptions selects the entries that satisfy all its fields. The zero value selects all.
type AuditOptions struct {
	FromIndex uint64
	Since     time.Time
	// LastCount, if not 0, selects that many of the newest entries.
	LastCount uint64
	// IsAnchored omits the entries after the last anchor, which the cluster stores every 16,384 entries.
	// Such a history still verifies after the replicas have deleted its successors.
	IsAnchored bool
	// OnPage, if set, is called after each reply that holds verified entries.
	OnPage func()
}

// AuditGap is an inclusive range of missing entries.
type AuditGap struct {
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
}

// AuditSummary describes verified entries.
type AuditSummary struct {
	EntryCount uint64 `json:"entry_count"`
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
	// HeadIndex is the index of the newest entry in the cluster.
	HeadIndex uint64 `json:"head_index"`
	// RestoreIndex, if not 0, is where the last restore continued the history. No replica holds an entry up to it.
	RestoreIndex uint64     `json:"restore_index,omitempty"`
	Gaps         []AuditGap `json:"gaps,omitempty"`
}

func (s *AuditSummary) addEntry(index uint64) {
	if s.EntryCount++; s.EntryCount == 1 {
		s.FirstIndex = index
	}
	s.LastIndex = index
}

func (s *AuditSummary) addGap(firstIndex, lastIndex uint64) {
	if last := len(s.Gaps) - 1; last >= 0 && s.Gaps[last].LastIndex+1 == firstIndex {
		s.Gaps[last].LastIndex = lastIndex
	} else if firstIndex <= lastIndex {
		s.Gaps = append(s.Gaps, AuditGap{firstIndex, lastIndex})
	}
}

// ListAudit calls visit, oldest first, for the changes that the session's company made or that concern
// it. It needs an operator or PermissionAudit. Each entry is verified against a quorum, and the summary's gaps name all
// entries in the range that no replica supplied, such as those that exceeded every disk budget.
func (s *Session) ListAudit(ctx context.Context, options AuditOptions, visit func(AuditEntry) error) (summary AuditSummary, err error) {
	head, err := s.readAuditAnchor(ctx, &wire.AuditQuery{})
	if err != nil {
		return summary, err
	}
	summary.HeadIndex, summary.RestoreIndex = head.Index, head.RestoreIndex
	if options.FromIndex > head.Index+1 {
		return summary, fmt.Errorf("%w: FromIndex is %d, but the history ends at %d", ErrInvalid, options.FromIndex, head.Index)
	}
	nextIndex, lastIndex := cmp.Or(options.FromIndex, head.RestoreIndex+1), head.Index
	if options.IsAnchored {
		lastIndex -= lastIndex % audit.AnchorInterval
	}
	if options.LastCount != 0 && options.LastCount < lastIndex {
		nextIndex = max(nextIndex, lastIndex-options.LastCount+1)
	}
	if options.Since.After(time.Unix(0, head.TimeNs)) {
		return summary, nil
	}
	if options.Since.After(time.Unix(0, 0)) {
		earlier, err := s.readAuditAnchor(ctx, &wire.AuditQuery{Selector: &wire.AuditQuery_BeforeTimeNs{BeforeTimeNs: options.Since.UnixNano()}})
		if err != nil {
			return summary, err
		}
		nextIndex = max(nextIndex, earlier.Index+1)
	}
	summary.addGap(nextIndex, head.RestoreIndex)
	nextIndex = max(nextIndex, head.RestoreIndex+1)
	for fetcher := s.newAuditFetcher(head, options.OnPage); nextIndex <= lastIndex; {
		entries, endIndex, err := fetcher.fetchInterval(ctx, nextIndex)
		if err != nil {
			return summary, err
		}
		if len(entries) == 0 {
			endIndex = min(lastIndex, max(endIndex, fetcher.getOldestIndex()-1))
		}
		summary.addGap(nextIndex, endIndex-uint64(len(entries)))
		for _, entry := range entries {
			if entry.Time.Before(options.Since) {
				summary.Gaps = nil // Time never decreases, so they precede the selection too.
				continue
			}
			if err := visit(entry); err != nil {
				return summary, err
			}
			summary.addEntry(entry.Index)
		}
		nextIndex = endIndex + 1
	}
	return summary, nil
}

func (s *Session) readAuditAnchor(ctx context.Context, query *wire.AuditQuery) (*wire.AuditAnchor, error) {
	answer, err := s.read(ctx, "audit history of "+s.company, &wire.Query{Kind: &wire.Query_Audit{Audit: query}})
	if err != nil {
		return nil, err
	}
	return answer.Result.Audit, nil
}
