package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxAuditLineBytes = 1 << 20

// Errors of VerifyAudit.
var (
	// ErrInvalidAudit reports a line that is malformed, or that differs from the cluster's history.
	ErrInvalidAudit = errors.New("invalid audit history")
	// ErrAuditUnanchored reports last lines that cannot be checked, because no replica still has the
	// entries between them and the next anchor. Append the export that continues them.
	ErrAuditUnanchored = errors.New("the entries up to the next anchor are unavailable")
)

// VerifyAudit checks JSON lines of AuditEntry, in ascending order, against the history of the session's
// company. The replicas need not hold those entries any more. The summary's gaps name the entries that
// are missing between the lines.
func (s *Session) VerifyAudit(ctx context.Context, input io.Reader) (summary AuditSummary, err error) {
	verifier := auditVerifier{session: s}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxAuditLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := verifier.addLine(ctx, line); err != nil {
				return AuditSummary{}, fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
	}
	switch {
	case scanner.Err() != nil:
		err = fmt.Errorf("read the audit history: %w", scanner.Err())
	case verifier.summary.EntryCount == 0:
		err = fmt.Errorf("%w: it has no entry", ErrInvalidAudit)
	default:
		err = verifier.confirmRun(ctx)
	}
	if err != nil {
		return AuditSummary{}, err
	}
	return verifier.summary, nil
}

type auditVerifier struct {
	session *Session
	summary AuditSummary
	// digest is that of the chain after summary.LastIndex, according to the lines.
	digest    wire.Digest
	canonical bytes.Buffer
}

// parseLine accepts only what encoding an AuditEntry yields. Otherwise a repeated or additional field
// could show another program something that was not verified.
func (v *auditVerifier) parseLine(line []byte) (entry AuditEntry, err error) {
	if err := json.Unmarshal(line, &entry); err != nil {
		return entry, fmt.Errorf("%w: %w", ErrInvalidAudit, err)
	}
	entry.Time = time.Unix(0, entry.Time.UnixNano()).UTC()
	for _, shouldEscapeHTML := range []bool{false, true} {
		v.canonical.Reset()
		encoder := json.NewEncoder(&v.canonical)
		encoder.SetEscapeHTML(shouldEscapeHTML)
		if encoder.Encode(&entry) == nil && bytes.Equal(bytes.TrimSpace(v.canonical.Bytes()), line) {
			return entry, nil
		}
	}
	return entry, fmt.Errorf("%w: the fields or their formatting differ from those of an entry", ErrInvalidAudit)
}

func (v *auditVerifier) addLine(ctx context.Context, line []byte) error {
	entry, err := v.parseLine(line)
	if err != nil {
		return err
	}
	decoded, decodeErr := hex.DecodeString(entry.PreviousDigest)
	previousDigest, err := wire.ParseDigest(decoded)
	switch lastIndex := v.summary.LastIndex; {
	case entry.Company != v.session.company:
		return fmt.Errorf("%w: company=%q, expected %q", ErrInvalidAudit, entry.Company, v.session.company)
	case err != nil || decodeErr != nil:
		return fmt.Errorf("%w: previous_digest is not a digest", ErrInvalidAudit)
	case entry.Index <= lastIndex:
		return fmt.Errorf("%w: index=%d, expected more than %d", ErrInvalidAudit, entry.Index, lastIndex)
	case lastIndex == 0:
	case entry.Index > lastIndex+1:
		if err := v.confirmRun(ctx); err != nil {
			return err
		}
		v.summary.addGap(lastIndex+1, entry.Index-1)
	case previousDigest != v.digest:
		return fmt.Errorf("%w: previous_digest does not match entry %d, so one of the two was modified", ErrInvalidAudit, lastIndex)
	}
	v.summary.addEntry(entry.Index)
	v.digest = audit.ComputeNextDigest(previousDigest, wire.Encode(&wire.AuditEntry{
		Sequence: entry.Sequence, RequestIndex: entry.RequestIndex, TimeNs: entry.Time.UnixNano(), Actor: entry.Actor,
		Action: entry.Action, Target: entry.Target, Version: entry.Version, Detail: entry.Detail,
	}))
	return nil
}

// confirmRun compares the digest of the last line with the cluster's. That covers all lines since the
// last gap.
func (v *auditVerifier) confirmRun(ctx context.Context) error {
	lastIndex := v.summary.LastIndex
	head, err := v.session.readAuditAnchor(ctx, &wire.AuditQuery{})
	if err != nil {
		return err
	}
	if v.summary.HeadIndex, v.summary.RestoreIndex = head.Index, head.RestoreIndex; lastIndex > head.Index {
		return fmt.Errorf("%w: index=%d, but the cluster's history ends at %d", ErrInvalidAudit, lastIndex, head.Index)
	}
	fetcher := v.session.newAuditFetcher(head, nil)
	anchor, err := fetcher.getAnchor(ctx, lastIndex)
	if err != nil {
		return err
	}
	expectedDigest := hex.EncodeToString(anchor.Digest)
	if lastIndex < head.RestoreIndex && anchor.Index != lastIndex {
		return fmt.Errorf("%w: the cluster was restored, so the lines before index %d verify only up to an anchor in the restore's source",
			ErrAuditUnanchored, head.RestoreIndex)
	}
	if anchor.Index != lastIndex {
		entries, _, err := fetcher.fetchInterval(ctx, lastIndex+1)
		if err != nil {
			return err
		}
		if len(entries) == 0 || entries[0].Index != lastIndex+1 {
			return fmt.Errorf("%w: append entries %d to %d, or verify only the lines up to index %d",
				ErrAuditUnanchored, lastIndex+1, anchor.Index, lastIndex-lastIndex%audit.AnchorInterval)
		}
		expectedDigest = entries[0].PreviousDigest
	}
	if expectedDigest != v.digest.String() {
		return fmt.Errorf("%w: the entries up to index %d differ from the cluster's", ErrInvalidAudit, lastIndex)
	}
	return nil
}
