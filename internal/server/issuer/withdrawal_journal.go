package issuer

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxJournalFileBytes is the size at which the journal's file replaces the previous one.
	maxJournalFileBytes   = 8 << 20
	previousJournalSuffix = ".previous"
	// gapSuffix and a Unix time in nanoseconds name an empty file, which even a full disk can usually store.
	gapSuffix = ".gap-"
	// journalAdmissionTimeout is short because the journal matters most when the cluster has just stopped.
	journalAdmissionTimeout = 300 * time.Millisecond
	// administratorCheckTimeout outlasts a view change, and bounds how long such a check delays the issuer's exit.
	administratorCheckTimeout = 10 * time.Second
)

// Journal stores the withdrawals of trust that the company's operators have sent to one cluster, so that a restore
// keeps them if every replica's disk is lost (C5). Each line of its files is a checksum and a wire.JournalEntry.
type Journal struct {
	mutex sync.Mutex
	path  string
	// restartNs is the time of a restart for which no gap is recorded yet, or 0.
	restartNs atomic.Int64
}

// NewJournal returns the journal in an issuer's data directory.
func NewJournal(directory string, clusterID wire.Digest) *Journal {
	return &Journal{path: filepath.Join(directory, fmt.Sprintf("withdrawals-%.16s", clusterID.String()))}
}

// RecordStart notes that the journal is complete from now on. For one that has started earlier, see recordDowntime.
func (j *Journal) RecordStart(now time.Time) error {
	if status, err := os.Stat(j.path); err == nil && status.Size() > 0 {
		j.restartNs.Store(now.UnixNano())
		return nil
	}
	return j.AppendEntry(&wire.JournalEntry{TimeNs: now.UnixNano()})
}

// recordDowntime records the gap before a restart, once the cluster has answered. An issuer that starts again beside a
// cluster that never does, as after a power failure, knows no more than one that stays stopped until the restore.
func (s *service) recordDowntime() {
	restartNs := s.journal.restartNs.Load()
	if restartNs != 0 && s.recordGap(time.Unix(0, restartNs)) {
		s.journal.restartNs.Store(0)
	}
}

func (s *service) recordGap(now time.Time) (isRecorded bool) {
	err := s.journal.recordGap(now)
	if err != nil {
		s.logger.Error("cannot record a gap in the journal of withdrawals", "error", err)
	}
	return err == nil
}

// recordGap notes that the journal may lack a withdrawal that was saved up to now. It keeps only the latest such time.
func (j *Journal) recordGap(now time.Time) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	previousNs, err := j.findLastGap()
	if err != nil || previousNs >= now.UnixNano() {
		return err
	}
	path := fmt.Sprint(j.path, gapSuffix, now.UnixNano())
	if previousNs == 0 {
		err = os.WriteFile(path, nil, config.PrivateFileMode)
	} else {
		err = os.Rename(fmt.Sprint(j.path, gapSuffix, previousNs), path)
	}
	return errors.Join(err, config.SyncDirectory(filepath.Dir(j.path)))
}

// findLastGap returns the time of the last recordGap, or 0.
func (j *Journal) findLastGap() (timeNs int64, err error) {
	files, err := os.ReadDir(filepath.Dir(j.path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, file := range files {
		if digits, isGap := strings.CutPrefix(file.Name(), filepath.Base(j.path)+gapSuffix); isGap {
			gapNs, err := strconv.ParseInt(digits, 10, 64)
			if err != nil {
				return 0, fmt.Errorf("name of the journal's file %s: %w", file.Name(), err)
			}
			timeNs = max(timeNs, gapNs)
		}
	}
	return timeNs, nil
}

// AppendEntry returns once entry is durable.
func (j *Journal) AppendEntry(entry *wire.JournalEntry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if status, err := os.Stat(j.path); err == nil && status.Size() >= maxJournalFileBytes {
		if err := os.Rename(j.path, j.path+previousJournalSuffix); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(j.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, config.PrivateFileMode)
	if err != nil {
		return err
	}
	// The line break comes first, so that a torn write does not damage the next entry.
	_, err = file.WriteString("\n" + encodeJournalLine(wire.Encode(entry)))
	return errors.Join(err, file.Sync(), file.Close(), config.SyncDirectory(filepath.Dir(j.path)))
}

func encodeJournalLine(encoded []byte) string {
	return fmt.Sprintf("%08x:%s", crc32.ChecksumIEEE(encoded), base64.StdEncoding.EncodeToString(encoded))
}

// decodeJournalLine returns nil for a damaged line.
func decodeJournalLine(line string) *wire.JournalEntry {
	_, text, _ := strings.Cut(line, ":")
	encoded, err := base64.StdEncoding.DecodeString(text)
	entry := &wire.JournalEntry{}
	if err != nil || encodeJournalLine(encoded) != line || wire.DecodeBounded(encoded, entry) != nil {
		return nil
	}
	return entry
}

// ReadEntries returns every readable entry. isComplete reports whether none is missing or damaged since the given time.
func (j *Journal) ReadEntries(since time.Time) (entries []*wire.JournalEntry, isComplete bool, err error) {
	for _, path := range []string{j.path + previousJournalSuffix, j.path} {
		content, err := config.ReadBoundedFile(path, 2*maxJournalFileBytes)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, false, err
		}
		isComplete = isComplete && len(content) > 0
		for line := range strings.FieldsSeq(string(content)) {
			entry := decodeJournalLine(line)
			isComplete = entry != nil && (isComplete || entry.TimeNs <= since.UnixNano())
			if entry != nil {
				entries = append(entries, entry)
			}
		}
	}
	gapNs, err := j.findLastGap()
	return entries, isComplete && gapNs <= since.UnixNano(), err
}

// startJournal only logs a failure, because an issuer must start on a full disk. A restore then finds no start.
func (s *service) startJournal() {
	if err := s.journal.RecordStart(time.Now()); err != nil {
		s.logger.Error("cannot start the journal of withdrawals", "error", err)
	}
}

// journalWithdrawals records a gap unless it stores all of entry. A caller that the cluster denies now may have lost
// its access just after its write.
func (c *call) journalWithdrawals(ctx context.Context, entry *wire.JournalEntry) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleOperator, pki.RoleWorkload); err != nil {
		return nil, err
	}
	changeCount := len(entry.GetChanges())
	if err := checkBatchSize(changeCount); err != nil {
		return nil, err
	}
	err := c.appendAuthorizedChanges(ctx, entry)
	if err != nil || len(entry.Changes) < changeCount {
		c.recordGap(time.Now())
	}
	if err != nil {
		return nil, err
	}
	return []*wire.IssuerResult{{}}, nil
}

// appendAuthorizedChanges refuses an operator only if the cluster answers that it is revoked, and then reduces entry to
// that operator's revocation of itself. A restore turns an entry into a hold, so a false one does no lasting harm.
func (c *call) appendAuthorizedChanges(ctx context.Context, entry *wire.JournalEntry) error {
	ctx, cancel := context.WithTimeout(ctx, journalAdmissionTimeout)
	defer cancel()
	if c.caller.Role != pki.RoleOperator {
		if err := c.checkAdministrator(ctx, entry.Changes); err != nil {
			return err
		}
	} else if err := c.checkAdmission(ctx, c.buildSubject()); errors.Is(err, issuerapi.ErrDenied) {
		entry.Changes = slices.DeleteFunc(entry.Changes, func(change *wire.TrustChange) bool { return !c.revokesCaller(change) })
		if len(entry.Changes) == 0 {
			return err
		}
	}
	entry.TimeNs = c.now.UnixNano()
	if err := c.journal.AppendEntry(entry); err != nil {
		return fmt.Errorf("%w: journal of withdrawals: %w", issuerapi.ErrUnavailable, err)
	}
	return nil
}

// checkAdministrator fails unless the cluster confirms that the caller administers the namespace of each change. Any
// workload could otherwise displace the journal's entries. The reads outlast ctx, because the caller does not wait long.
func (c *call) checkAdministrator(ctx context.Context, changes []*wire.TrustChange) error {
	namespaces := map[string]bool{}
	for _, change := range changes {
		scope, err := operation.ParseScope(change.GetNamespace())
		if err != nil || !restore.IsAccessWithdrawal(change) {
			return fmt.Errorf("%w: only an operator can journal a change of kind %s", issuerapi.ErrDenied, change.GetKind())
		}
		namespaces[scope.Namespace] = true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), administratorCheckTimeout)
	defer cancel()
	subject := c.buildSubject()
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxSubjectReadCount)
	for namespace := range namespaces {
		reads.Go(func() error {
			query := &wire.PermissionsQuery{Name: namespace, Subject: subject}
			result, err := c.readForSubject(ctx, subject, &wire.Query{Kind: &wire.Query_Permissions{Permissions: query}})
			if err == nil && result.Permissions&restore.PermissionAdmin == 0 {
				return fmt.Errorf("%w: %s does not administer %s", issuerapi.ErrDenied, subject.Id, namespace)
			}
			return err
		})
	}
	return reads.Wait()
}

func (c *call) revokesCaller(change *wire.TrustChange) bool {
	if change.Kind == wire.TrustKind_TRUST_KIND_REVOKED_ID {
		return change.Principal == c.caller.ID
	}
	fingerprint, err := wire.ParseDigest(change.Fingerprint)
	return err == nil && slices.Contains(c.caller.Fingerprints, fingerprint)
}
