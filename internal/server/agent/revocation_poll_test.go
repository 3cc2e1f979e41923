package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// limitedRevocations admits one read per readInterval.
type limitedRevocations struct {
	mutex        sync.Mutex
	revocations  fakeRevocations
	readInterval time.Duration
	nextReadTime time.Time
	readCount    int
	quota        client.Quota
}

func (l *limitedRevocations) GetID() string { return l.revocations.GetID() }

func (l *limitedRevocations) GetQuota(context.Context) (client.QuotaStatus, error) {
	return client.QuotaStatus{Quota: l.quota}, nil
}

func (l *limitedRevocations) admitRead() bool {
	if time.Now().Before(l.nextReadTime) {
		return false
	}
	l.nextReadTime = time.Now().Add(l.readInterval)
	l.readCount++
	return true
}

func (l *limitedRevocations) ReadRevocationSequence(ctx context.Context) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.admitRead() {
		return 0, client.ErrRateLimited
	}
	return l.revocations.ReadRevocationSequence(ctx)
}

func (l *limitedRevocations) HasRevokedCertificateSince(
	ctx context.Context, fingerprints [][]byte, firstIssuanceTime time.Time,
) (bool, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.admitRead() {
		return false, client.ErrRateLimited
	}
	return l.revocations.HasRevokedCertificateSince(ctx, fingerprints, firstIssuanceTime)
}

type deniedRevocations struct{}

func (deniedRevocations) GetID() string { return "spiffe://org1.example/denied" }

func (deniedRevocations) GetQuota(context.Context) (client.QuotaStatus, error) {
	return client.QuotaStatus{}, client.ErrDenied
}

func (deniedRevocations) ReadRevocationSequence(context.Context) (uint64, error) {
	return 0, client.ErrDenied
}

func (deniedRevocations) HasRevokedCertificateSince(context.Context, [][]byte, time.Time) (bool, error) {
	return false, client.ErrDenied
}

// buildIdleTokens returns tokens that fill one query each.
func buildIdleTokens(count int) []*token {
	return buildTokensWithLeaves(count, pki.MaxFingerprintCount)
}

// buildTokensWithLeaves returns tokens with disjoint lineages, which include the fingerprint of their index.
func buildTokensWithLeaves(count, leafCount int) (roots []*token) {
	for index := range count {
		roots = append(roots, &token{})
		for leafIndex := range leafCount {
			roots[index].addToLineage([][]byte{buildFingerprint(index + leafIndex*count)}, time.Time{})
		}
	}
	return roots
}

func TestPollChecksShortLineagesTogether(t *testing.T) {
	const groupCount, groupSize = 10, pki.MaxFingerprintCount
	roots := buildTokensWithLeaves(groupCount*groupSize, 1)
	cluster := &limitedRevocations{revocations: fakeRevocations{revoked: [][]byte{[]byte("unrelated")}}}
	countReads := func() int {
		cluster.readCount = 0
		getReader := func(*token) revocationReader { return cluster }
		checkIdleTokens(t.Context(), slices.Clone(roots), time.Hour, getReader, markRevoked)
		return cluster.readCount
	}
	require.Equal(t, 1+groupCount, countReads())
	require.Equal(t, 1, countReads())
	cluster.revocations.revoked = append(cluster.revocations.revoked, buildFingerprint(0))
	require.Equal(t, 2+groupCount+groupSize, countReads())
	for index, root := range roots {
		require.Equal(t, index == 0, root.isRevoked.Load())
	}
}

// cutOffOperator is an operator whose earlier certificates a cutoff covers.
type cutOffOperator struct{ fakeRevocations }

func (*cutOffOperator) GetID() string {
	return "spiffe://org1.example" + pki.BuildPath(pki.RoleOperator, "a")
}

func (*cutOffOperator) HasRevokedCertificateSince(context.Context, [][]byte, time.Time) (bool, error) {
	return true, nil
}

func TestPollAppliesCutoffOfEachTokensRole(t *testing.T) {
	for range 10 { // The order of the tokens is random.
		roots := buildTokensWithLeaves(pki.MaxFingerprintCount, 1)
		operator := roots[0]
		checkIdleTokens(t.Context(), roots, time.Hour, func(root *token) revocationReader {
			if root == operator {
				return &cutOffOperator{}
			}
			return &fakeRevocations{}
		}, markRevoked)
		for _, root := range roots {
			require.Equal(t, root == operator, root.isRevoked.Load())
		}
	}
}

func markRevoked(root *token) { root.isRevoked.Store(true) }

func TestOnePollEndsTokenBesideDeniedWorkloads(t *testing.T) {
	for range 10 { // The order of the sessions is random.
		roots := buildIdleTokens(101)
		admitted := roots[0]
		checkIdleTokens(t.Context(), roots, time.Hour, func(root *token) revocationReader {
			if root == admitted {
				return &fakeRevocations{revoked: [][]byte{buildFingerprint(0)}}
			}
			return deniedRevocations{}
		}, markRevoked)
		require.True(t, admitted.isRevoked.Load())
	}
}

func TestOnePollChecksEveryTokenAtLowQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roots := buildIdleTokens(101)
		ended := roots[0]
		cluster := &limitedRevocations{revocations: fakeRevocations{revoked: [][]byte{buildFingerprint(0)}}, readInterval: 50 * time.Millisecond}
		checkIdleTokens(t.Context(), roots, 10*time.Second, func(*token) revocationReader { return cluster }, markRevoked)
		require.Equal(t, 2+len(roots), cluster.readCount, "expected one read of the sequence, one per token and one more for the ended token")
		for _, root := range roots {
			require.Equal(t, root == ended, root.isRevoked.Load())
		}

		cluster.readCount = 0
		roots = slices.DeleteFunc(roots, func(root *token) bool { return root == ended })
		checkIdleTokens(t.Context(), roots, 10*time.Second, func(*token) revocationReader { return cluster }, markRevoked)
		require.Equal(t, 1, cluster.readCount, "expected only the read of the unchanged sequence")
	})
}

// distantRevocations delays each check of limitedRevocations by roundTrip, and records their highest concurrency.
type distantRevocations struct {
	limitedRevocations
	roundTrip              time.Duration
	activeCount, peakCount int
}

func (d *distantRevocations) addActiveChecks(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.activeCount += count
	d.peakCount = max(d.peakCount, d.activeCount)
}

func (d *distantRevocations) HasRevokedCertificateSince(
	ctx context.Context, fingerprints [][]byte, firstIssuanceTime time.Time,
) (bool, error) {
	d.addActiveChecks(1)
	defer d.addActiveChecks(-1)
	time.Sleep(d.roundTrip)
	return d.limitedRevocations.HasRevokedCertificateSince(ctx, fingerprints, firstIssuanceTime)
}

func TestPollRaisesItsConcurrencyOnlyAtHighQuota(t *testing.T) {
	for maxRequestsPerSecond, expectedCount := range map[uint64]int{60: 4, 4000: 4, 10_000: 10, 500_000: 64} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &distantRevocations{roundTrip: 100 * time.Millisecond}
			cluster.quota.MaxRequestsPerSecond = maxRequestsPerSecond
			checkIdleTokens(t.Context(), buildIdleTokens(maxWorkloadCount), time.Hour, func(*token) revocationReader { return cluster }, markRevoked)
			require.Equal(t, maxWorkloadCount*pki.MaxFingerprintCount, cluster.revocations.askedCount)
			require.Equal(t, expectedCount, cluster.peakCount, "max_requests_per_second=%d", maxRequestsPerSecond)
		})
	}
}

func TestPollUsesHalfOfQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, roots := &limitedRevocations{quota: client.Quota{MaxRequestsPerSecond: 20}}, buildIdleTokens(100)
		for _, expectedDuration := range []time.Duration{10 * time.Second, 0} { // The second poll has nothing to check.
			startTime := time.Now()
			checkIdleTokens(t.Context(), roots, time.Hour, func(*token) revocationReader { return cluster }, markRevoked)
			require.Equal(t, expectedDuration, time.Since(startTime))
		}
	})
}

// Each agent takes half of the quota, because it does not know of the others.
func TestPollsOfSeveralAgentsStayWithinQuota(t *testing.T) {
	const agentCount, maxRequestsPerSecond = 4, 20
	var requestsPerSecond float64
	synctest.Test(t, func(t *testing.T) {
		cluster := &limitedRevocations{quota: client.Quota{MaxRequestsPerSecond: maxRequestsPerSecond}}
		startTime := time.Now()
		getReader := func(*token) revocationReader { return cluster }
		var agents sync.WaitGroup
		for range agentCount {
			agents.Go(func() { checkIdleTokens(t.Context(), buildIdleTokens(100), time.Hour, getReader, markRevoked) })
		}
		agents.Wait()
		requestsPerSecond = float64(cluster.readCount) / time.Since(startTime).Seconds()
	})
	require.Less(t, requestsPerSecond, 2.25*maxRequestsPerSecond)
	knownbugtest.ExpectFailure(t, `is not less than "20"`, func(t require.TestingT) {
		require.Less(t, requestsPerSecond, float64(maxRequestsPerSecond))
	})
}

// bucketRevocations refuses the checks that exceed a token bucket, as a replica does.
type bucketRevocations struct {
	limitedRevocations
	bucket *rate.Limiter
}

func (b *bucketRevocations) HasRevokedCertificateSince(
	ctx context.Context, fingerprints [][]byte, firstIssuanceTime time.Time,
) (bool, error) {
	if !b.bucket.Allow() {
		return false, client.ErrRateLimited
	}
	return b.limitedRevocations.HasRevokedCertificateSince(ctx, fingerprints, firstIssuanceTime)
}

func TestPollsOfSeveralAgentsYieldAfterRefusals(t *testing.T) {
	const maxRequestsPerSecond, tokenCount = 20, 100
	for _, agentCount := range []int{2, 4, 16} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &bucketRevocations{bucket: rate.NewLimiter(maxRequestsPerSecond, maxRequestsPerSecond)}
			cluster.quota.MaxRequestsPerSecond = maxRequestsPerSecond
			getReader := func(*token) revocationReader { return cluster }
			var finishedCount atomic.Int64
			for range agentCount {
				go func() {
					checkIdleTokens(t.Context(), buildIdleTokens(tokenCount), time.Hour, getReader, markRevoked)
					finishedCount.Add(1)
				}()
			}
			refusedCount, startTime := 0, time.Now()
			for ; finishedCount.Load() < int64(agentCount); time.Sleep(251 * time.Millisecond) {
				if !cluster.bucket.Allow() { // A workload's request.
					refusedCount++
				}
			}
			require.LessOrEqual(t, refusedCount, 2*agentCount)
			require.Less(t, time.Since(startTime), 3*time.Duration(agentCount*tokenCount)*time.Second/maxRequestsPerSecond)
			require.Equal(t, agentCount*tokenCount*pki.MaxFingerprintCount, cluster.revocations.askedCount)
		})
	}
}
