package agent

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/connpool"
)

const (
	// maxLineageFingerprintCount bounds a token's memory. Each earlier leaf takes one fingerprint, and so does each CA.
	// A token that exceeds it ends, because it would otherwise miss a revocation.
	maxLineageFingerprintCount = 1 << 14
	// lineageBatchSize is the number of fingerprints in one round trip.
	lineageBatchSize = 256
	// lineageCheckInterval is how long a verdict serves, so that a busy token causes few checks.
	lineageCheckInterval = time.Second
	// An agent with idle tokens makes one read per revocationPollInterval. After a revocation it checks those with up to
	// maxPolledFingerprintCount fingerprints, because all agents of a company do so together.
	revocationPollInterval    = 10 * time.Second
	maxPolledFingerprintCount = 64
	// pollConcurrency keeps one slow session from delaying the checks of the others.
	pollConcurrency = 4
)

// lineage identifies the earlier certificates under which a token was valid. Whoever stole one of them
// may have the token too, so its revocation ends the token.
type lineage struct {
	// fingerprints is immutable, and a prefix of those in the token's next lineage, which shares scan.
	fingerprints [][]byte
	scan         *lineageScan
	// verdict is nil until a check has found no revocation.
	verdict atomic.Pointer[lineageVerdict]
}

type lineageVerdict struct {
	startTime          time.Time
	revocationSequence uint64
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
	ReadRevocationSequence(ctx context.Context) (uint64, error)
	HasRevokedCertificate(ctx context.Context, fingerprints [][]byte) (bool, error)
}

func newLineage(fingerprints [][]byte) *lineage {
	return &lineage{fingerprints: fingerprints, scan: &lineageScan{lock: newFairQueue(1)}}
}

// addToLineage needs the mutex of workloadSet.
func (t *token) addToLineage(fingerprints [][]byte) {
	next := newLineage(nil)
	if previous := t.lineage.Load(); previous != nil {
		next.fingerprints, next.scan = slices.Clip(previous.fingerprints), previous.scan
	}
	previousCount := len(next.fingerprints)
	for _, added := range fingerprints {
		if !slices.ContainsFunc(next.fingerprints, func(other []byte) bool { return bytes.Equal(other, added) }) {
			next.fingerprints = append(next.fingerprints, added)
		}
	}
	if len(next.fingerprints) > previousCount {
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
		for _, root := range roots {
			root.addToLineage(fingerprints[1:])
		}
	}
}

// listInheritedFingerprints returns what the tokens of previous add to their lineage when they pass to next. They must end
// instead if previous is not under its company's current root, unless next only corrects the chain of the same leaf.
func (a *Agent) listInheritedFingerprints(previous, next *heldCertificate) (fingerprints [][]byte, canInherit bool) {
	fingerprints, err := a.host.ListFingerprints(previous.credential)
	return fingerprints, err == nil || next != nil && bytes.Equal(previous.credential.Chain[0], next.credential.Chain[0])
}

// checkLineage revokes the root of t, and so t, if an earlier certificate of that root is revoked.
func (a *Agent) checkLineage(ctx context.Context, t *token) error {
	for t.parent != nil {
		t = t.parent
	}
	earlier := t.lineage.Load()
	if earlier == nil {
		return nil
	}
	hasEnded, err := earlier.hasEnded(ctx, t.session, a.config.Timeout)
	if hasEnded {
		a.tokens.revokeToken(t)
		return errInvalidToken
	}
	return err
}

// hasEnded asks about a fingerprint again only after the company has revoked something, so a long lineage
// usually costs one read. A check that fails keeps its progress.
func (l *lineage) hasEnded(ctx context.Context, reader revocationReader, timeout time.Duration) (hasEnded bool, err error) {
	if len(l.fingerprints) > maxLineageFingerprintCount {
		return true, nil
	}
	callTime, scan := time.Now(), l.scan
	if l.hasVerdict(callTime) {
		return false, nil
	}
	if err := scan.lock.acquire(ctx, 1, timeout); err != nil {
		return false, err
	}
	defer func() { scan.lock.release(1, isAnswered(err)) }()
	if l.hasVerdict(callTime) {
		return false, nil
	}
	startTime := time.Now()
	sequence, err := reader.ReadRevocationSequence(ctx)
	if err != nil {
		return false, err
	}
	if sequence != scan.revocationSequence {
		scan.revocationSequence, scan.checkedCount = sequence, 0
	}
	for batch := range slices.Chunk(l.fingerprints[min(scan.checkedCount, len(l.fingerprints)):], lineageBatchSize) {
		if isRevoked, err := reader.HasRevokedCertificate(ctx, batch); isRevoked || err != nil {
			return isRevoked, err
		}
		scan.checkedCount += len(batch)
	}
	l.verdict.Store(&lineageVerdict{startTime: startTime, revocationSequence: sequence})
	return false, nil
}

func (l *lineage) hasVerdict(callTime time.Time) bool {
	last := l.verdict.Load()
	return last != nil && callTime.Sub(last.startTime) < lineageCheckInterval
}

// startLineageChecks lets a reload replace a token that has ended before a client finds it in its file.
func (a *Agent) startLineageChecks(roots []*token) {
	for _, root := range roots {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), a.config.Timeout)
			defer cancel()
			_ = a.checkLineage(ctx, root) // The next request repeats a check that has failed.
		}()
	}
}

// pollRevocations ends the tokens that no request uses, so that the next client finds a new one in its file.
func (a *Agent) pollRevocations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(revocationPollInterval):
		}
		checkIdleTokens(ctx, a.workloads.listPolledTokens(), a.config.Timeout, func(root *token) revocationReader { return root.session }, a.tokens.revokeToken)
	}
}

// checkIdleTokens calls revoke for each of roots that has ended. Its reads slow down to the company's request quota.
func checkIdleTokens(ctx context.Context, roots []*token, timeout time.Duration, getReader func(*token) revocationReader, revoke func(*token)) {
	retries := connpool.NewRetryGate()
	runRead := func(read func(context.Context) error) error {
		return retries.RunRequest(ctx, timeout, client.ErrRateLimited, func() error {
			readContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return read(readContext)
		})
	}
	readSequence := func(root *token) (sequence uint64, err error) {
		err = runRead(func(ctx context.Context) (err error) {
			sequence, err = getReader(root).ReadRevocationSequence(ctx)
			return err
		})
		return sequence, err
	}
	// All workloads belong to one company, and any of them may have lost its admission.
	rand.Shuffle(len(roots), func(first, second int) { roots[first], roots[second] = roots[second], roots[first] })
	verdict := &lineageVerdict{startTime: time.Now()}
	for ; len(roots) > 0; roots = roots[1:] {
		var err error
		if verdict.revocationSequence, err = readSequence(roots[0]); err == nil {
			break
		} else if !errors.Is(err, client.ErrDenied) {
			return
		}
	}
	var checks errgroup.Group
	checks.SetLimit(pollConcurrency)
	for _, root := range roots {
		earlier := root.lineage.Load()
		last := earlier.verdict.Load()
		if last != nil && last.revocationSequence == verdict.revocationSequence {
			continue
		}
		checks.Go(func() error {
			var isRevoked bool
			err := runRead(func(ctx context.Context) (err error) {
				isRevoked, err = getReader(root).HasRevokedCertificate(ctx, earlier.fingerprints)
				return err
			})
			if isRevoked {
				if _, err = readSequence(root); err == nil { // Otherwise isRevoked may concern only the present certificate.
					revoke(root)
				}
			} else if err == nil {
				earlier.verdict.CompareAndSwap(last, verdict)
			}
			return err
		})
	}
	_ = checks.Wait() // The next poll repeats a check that has failed.
}

func (s *workloadSet) listPolledTokens() (roots []*token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.byName {
		// The replicas are slow to refuse an expired certificate, and the adoption of the next one starts a check.
		if w.fileToken == nil || w.adoption != nil && time.Now().After(w.session.GetExpiryTime()) {
			continue
		}
		if earlier := w.fileToken.lineage.Load(); earlier != nil && len(earlier.fingerprints) <= maxPolledFingerprintCount {
			roots = append(roots, w.fileToken)
		}
	}
	return roots
}
