package agent

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const (
	// maxLineageFingerprintCount bounds a token's memory. Each earlier leaf takes one fingerprint, and so does each CA.
	// A token that exceeds it ends, because it would otherwise miss a revocation.
	maxLineageFingerprintCount = 1 << 14
	// lineageBatchSize is the number of fingerprints in one round trip.
	lineageBatchSize = 256
	// lineageCheckInterval is how long a verdict serves reads, so that a busy token causes few checks.
	lineageCheckInterval = time.Second
)

// lineage identifies the earlier certificates under which a token was valid. Whoever stole one of them
// may have the token too, so its revocation ends the token.
type lineage struct {
	// fingerprints is immutable, and a prefix of those in the token's next lineage.
	fingerprints [][]byte
	// firstIssuanceTime is the earliest of those certificates, which decides whether a cutoff covers one.
	firstIssuanceTime time.Time
	// scan is shared by a token's lineages that have the same firstIssuanceTime.
	scan *lineageScan
	// verdictTime is the start of the last call of hasEnded that found no revocation, or nil.
	verdictTime atomic.Pointer[time.Time]
}

// lineageScan records that none of the first checkedCount fingerprints was revoked up to revocationSequence.
type lineageScan struct {
	// lock guards the other fields.
	lock               *fairQueue
	revocationSequence uint64
	checkedCount       int
}

// revocationReader is the part of client.Session that a check needs.
type revocationReader interface {
	GetID() string
	ReadRevocationSequence(ctx context.Context) (uint64, error)
	HasRevokedCertificateSince(ctx context.Context, fingerprints [][]byte, firstIssuanceTime time.Time) (bool, error)
	GetQuota(ctx context.Context) (client.QuotaStatus, error)
}

func newLineage(fingerprints [][]byte, firstIssuanceTime time.Time) *lineage {
	scan := &lineageScan{lock: newFairQueue(1)}
	return &lineage{fingerprints: fingerprints, firstIssuanceTime: firstIssuanceTime, scan: scan}
}

// addToLineage needs the mutex of workloadSet.
func (t *token) addToLineage(fingerprints [][]byte, firstIssuanceTime time.Time) {
	next, isEarlier := newLineage(nil, firstIssuanceTime), false
	if previous := t.lineage.Load(); previous != nil {
		next.fingerprints = previous.fingerprints
		isEarlier = firstIssuanceTime.Before(previous.firstIssuanceTime)
		if !isEarlier {
			next.firstIssuanceTime, next.scan = previous.firstIssuanceTime, previous.scan
		}
	}
	previousCount := len(next.fingerprints)
	next.fingerprints = mergeFingerprints(next.fingerprints, fingerprints)
	if isEarlier || len(next.fingerprints) > previousCount {
		t.lineage.Store(next)
	}
}

// recordLoginAuthorities does nothing unless w logs in with a JWT. Its session does so again by itself when its CA or root
// is revoked, so roots must have those beforehand. No one else has seen its leaf.
func (w *workload) recordLoginAuthorities(roots ...*token) {
	if w.adoption != nil {
		return
	}
	if fingerprints, err := w.session.ListFingerprints(); err == nil { // An earlier reload has recorded a root that is now replaced.
		firstIssuanceTime := w.session.GetFirstIssuanceTime()
		for _, root := range roots {
			root.addToLineage(fingerprints[1:], firstIssuanceTime)
		}
	}
}

// listInheritedFingerprints returns what the tokens of previous add to their lineage when they pass to next. They must end
// instead if previous is not under its company's current root, unless next only corrects the chain of the same leaf.
func (a *Agent) listInheritedFingerprints(previous, next *heldCertificate) (fingerprints [][]byte, canInherit bool) {
	fingerprints, err := a.host.ListFingerprints(previous.credential)
	return fingerprints, err == nil || next != nil && bytes.Equal(previous.credential.Chain[0], next.credential.Chain[0])
}

func (c *heldCertificate) getFirstIssuanceTime() time.Time {
	return time.Unix(c.identity.FirstIssuedUnix, 0)
}

// checkLineage revokes the root of t, and so t, if an earlier certificate of that root is revoked.
func (a *Agent) checkLineage(ctx context.Context, t *token, maxVerdictAge time.Duration) error {
	for t.parent != nil {
		t = t.parent
	}
	earlier := t.lineage.Load()
	if earlier == nil {
		return nil
	}
	hasEnded, err := earlier.hasEnded(ctx, t.session, a.config.Timeout, maxVerdictAge)
	if hasEnded {
		a.tokens.revokeToken(t)
		return errInvalidToken
	}
	return err
}

// hasEnded asks about a fingerprint again only after the company has revoked something, so a long lineage
// usually costs one read. A check that fails keeps its progress. A verdict serves if its check began less than
// maxVerdictAge before this call.
func (l *lineage) hasEnded(
	ctx context.Context, reader revocationReader, timeout, maxVerdictAge time.Duration,
) (hasEnded bool, err error) {
	if len(l.fingerprints) > maxLineageFingerprintCount {
		return true, nil
	}
	callTime, scan := time.Now(), l.scan
	if l.hasVerdict(callTime, maxVerdictAge) {
		return false, nil
	}
	if err := scan.lock.acquire(ctx, 1, timeout); err != nil {
		return false, err
	}
	defer func() { scan.lock.release(1, isAnswered(err)) }()
	if l.hasVerdict(callTime, maxVerdictAge) {
		return false, nil
	}
	startTime := time.Now()
	sequence, err := reader.ReadRevocationSequence(ctx)
	if err != nil {
		return false, err
	}
	if hasEnded, err = l.continueScan(ctx, reader, sequence, len(l.fingerprints)); !hasEnded && err == nil {
		l.verdictTime.Store(&startTime)
	}
	return hasEnded, err
}

// continueScan asks about up to maxCount fingerprints that have no answer for sequence. It needs scan.lock.
func (l *lineage) continueScan(ctx context.Context, reader revocationReader, sequence uint64, maxCount int) (isRevoked bool, err error) {
	scan := l.scan
	if sequence != scan.revocationSequence {
		scan.revocationSequence, scan.checkedCount = sequence, 0
	}
	unchecked := l.fingerprints[min(scan.checkedCount, len(l.fingerprints)):]
	for batch := range slices.Chunk(unchecked[:min(maxCount, len(unchecked))], lineageBatchSize) {
		if isRevoked, err := reader.HasRevokedCertificateSince(ctx, batch, l.firstIssuanceTime); isRevoked || err != nil {
			return isRevoked, err
		}
		scan.checkedCount += len(batch)
	}
	return false, nil
}

func (l *lineage) hasVerdict(callTime time.Time, maxAge time.Duration) bool {
	last := l.verdictTime.Load()
	return last != nil && callTime.Sub(*last) < maxAge
}

// startLineageChecks lets a reload replace a token that has ended before a client finds it in its file.
func (a *Agent) startLineageChecks(roots []*token) {
	for _, root := range roots {
		// The next request or poll repeats a check that has failed or was dropped.
		go a.runBackgroundCheck(func(ctx context.Context) error { return a.checkLineage(ctx, root, lineageCheckInterval) })
	}
}
