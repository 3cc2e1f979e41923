package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

const (
	// An agent with idle tokens makes one read per revocationPollInterval. After a revocation, each poll checks up to
	// maxPolledFingerprintCount fingerprints of each token, because all agents of a company do so together.
	revocationPollInterval    = 10 * time.Second
	maxPolledFingerprintCount = 64
	// minPollConcurrency keeps one slow session from delaying the checks of the others. A slow link needs more, which
	// would starve the workloads' requests at a low quota, so each check takes quotaPerPolledToken requests per second of it.
	minPollConcurrency, maxPollConcurrency = 4, 64
	quotaPerPolledToken                    = 1000
	// pollQuotaDivisor leaves the workloads' requests a part of the quota on a fast link too.
	pollQuotaDivisor = 2
)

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

// revocationPoll is one check of the idle tokens.
type revocationPoll struct {
	timeout   time.Duration
	getReader func(*token) revocationReader
	revoke    func(*token)
	retries   connpool.RetryGate
	// sequence is the company's revocation sequence at the start of the poll.
	sequence uint64
	pacer    pollPacer
}

// checkIdleTokens calls revoke for each of roots that has ended. Its reads slow down to the company's request quota.
func checkIdleTokens(ctx context.Context, roots []*token, timeout time.Duration, getReader func(*token) revocationReader, revoke func(*token)) {
	p := &revocationPoll{timeout: timeout, getReader: getReader, revoke: revoke, retries: connpool.NewRetryGate()}
	// All workloads belong to one company, and any of them may have lost its admission.
	rand.Shuffle(len(roots), func(first, second int) { roots[first], roots[second] = roots[second], roots[first] })
	for ; len(roots) > 0; roots = roots[1:] {
		var err error
		if p.sequence, err = p.readSequence(ctx, roots[0]); err == nil {
			break
		} else if !errors.Is(err, client.ErrDenied) {
			return
		}
	}
	groups := groupUncheckedTokens(roots, p.sequence, getReader)
	var quota client.QuotaStatus
	if len(groups) > 0 && len(roots) > minPollConcurrency {
		_ = p.runRead(ctx, func(ctx context.Context) (err error) { // A failure leaves minPollConcurrency.
			quota, err = getReader(roots[0]).GetQuota(ctx)
			return err
		})
	}
	concurrency := int(min(max(quota.MaxRequestsPerSecond/quotaPerPolledToken, minPollConcurrency), maxPollConcurrency))
	if quota.MaxRequestsPerSecond > 0 {
		p.pacer.pausePerQuery = time.Duration(uint64(concurrency) * pollQuotaDivisor * uint64(time.Second) /
			quota.MaxRequestsPerSecond)
	}
	var checks errgroup.Group
	checks.SetLimit(concurrency)
	for _, group := range groups {
		checks.Go(func() error {
			p.checkGroup(ctx, group)
			return nil
		})
	}
	_ = checks.Wait() // The next poll repeats a check that has failed.
}

func (p *revocationPoll) runRead(ctx context.Context, read func(context.Context) error) error {
	return p.retries.RunRequest(ctx, p.timeout, client.ErrRateLimited, func() error {
		readContext, cancel := context.WithTimeout(ctx, p.timeout)
		defer cancel()
		err := read(readContext)
		if errors.Is(err, client.ErrRateLimited) {
			p.pacer.recordRefusal()
		}
		return err
	})
}

func (p *revocationPoll) readSequence(ctx context.Context, root *token) (sequence uint64, err error) {
	err = p.runRead(ctx, func(ctx context.Context) (err error) {
		sequence, err = p.getReader(root).ReadRevocationSequence(ctx)
		return err
	})
	return sequence, err
}

// checkGroup asks about each token by itself only if one query for all of them does not succeed.
func (p *revocationPoll) checkGroup(ctx context.Context, group *tokenGroup) {
	if len(group.roots) > 1 {
		var isRevoked bool
		reader := p.getReader(group.roots[0])
		err := p.runRead(ctx, func(ctx context.Context) (err error) {
			isRevoked, err = reader.HasRevokedCertificateSince(ctx, group.fingerprints, group.firstIssuanceTime)
			return err
		})
		p.pacer.pauseAfterQueries(ctx, 1)
		if err == nil && !isRevoked {
			for _, checked := range group.lineages {
				checked.markChecked(p.sequence)
			}
			return
		}
	}
	for _, root := range group.roots {
		p.checkToken(ctx, root)
	}
}

func (p *revocationPoll) checkToken(ctx context.Context, root *token) {
	var isRevoked bool
	reader := &countingReader{revocationReader: p.getReader(root)}
	_ = p.runRead(ctx, func(ctx context.Context) (err error) {
		isRevoked, err = root.lineage.Load().pollFingerprints(ctx, reader, p.sequence, p.timeout)
		return err
	})
	if isRevoked {
		if _, err := p.readSequence(ctx, root); err == nil { // Otherwise isRevoked may concern only the present certificate.
			p.revoke(root)
		}
	}
	p.pacer.pauseAfterQueries(ctx, reader.queryCount)
}

// countingReader counts the queries of its successful checks.
type countingReader struct {
	revocationReader
	queryCount int
}

func (r *countingReader) HasRevokedCertificateSince(
	ctx context.Context, fingerprints [][]byte, firstIssuanceTime time.Time,
) (bool, error) {
	isRevoked, err := r.revocationReader.HasRevokedCertificateSince(ctx, fingerprints, firstIssuanceTime)
	if err == nil {
		r.queryCount += (len(fingerprints) + pki.MaxFingerprintCount - 1) / pki.MaxFingerprintCount
	}
	return isRevoked, err
}

// pollFingerprints advances the scan by one poll's share, and reads nothing if it is complete for sequence.
func (l *lineage) pollFingerprints(ctx context.Context, reader revocationReader, sequence uint64, timeout time.Duration) (isRevoked bool, err error) {
	scan := l.scan
	if err := scan.lock.acquire(ctx, 1, timeout); err != nil {
		return false, err
	}
	defer func() { scan.lock.release(1, isAnswered(err)) }()
	// A request may have read a later sequence. A scan of several polls might never end if each revocation restarted it.
	if isUnfinished := scan.checkedCount >= maxPolledFingerprintCount && scan.checkedCount < len(l.fingerprints); isUnfinished || scan.revocationSequence > sequence {
		sequence = scan.revocationSequence
	}
	return l.continueScan(ctx, reader, sequence, maxPolledFingerprintCount)
}

func (s *workloadSet) listPolledTokens() (roots []*token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.byName {
		// The replicas are slow to refuse an expired certificate, and the adoption of the next one starts a check.
		if w.fileToken == nil || w.adoption != nil && time.Now().After(w.session.GetExpiryTime()) {
			continue
		}
		if w.fileToken.lineage.Load() != nil {
			roots = append(roots, w.fileToken)
		}
	}
	return roots
}
