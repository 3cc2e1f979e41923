package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// fakeRevocations counts the fingerprints that it is asked about, and fails beyond maxAskedCount unless that is 0.
type fakeRevocations struct {
	revoked                   [][]byte
	askedCount, maxAskedCount int
}

func (f *fakeRevocations) ReadRevocationSequence(context.Context) (uint64, error) {
	return uint64(len(f.revoked)), nil
}

func (f *fakeRevocations) HasRevokedCertificateSince(
	_ context.Context, fingerprints [][]byte, _ time.Time,
) (bool, error) {
	if f.maxAskedCount > 0 && f.askedCount+len(fingerprints) > f.maxAskedCount {
		return false, client.ErrRateLimited
	}
	f.askedCount += len(fingerprints)
	return slices.ContainsFunc(fingerprints, func(asked []byte) bool {
		return slices.ContainsFunc(f.revoked, func(revoked []byte) bool { return bytes.Equal(asked, revoked) })
	}), nil
}

func (*fakeRevocations) GetID() string { return "spiffe://org1.example/workload" }

func (*fakeRevocations) GetQuota(context.Context) (client.QuotaStatus, error) {
	return client.QuotaStatus{}, nil
}

func buildFingerprint(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func TestFileTokenKeepsEveryEarlierCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leafCount = 3 * lineageBatchSize
		fileToken, cluster, authority := &token{}, &fakeRevocations{}, []byte("authority")
		requireVerdict := func(expectsEnd bool, expectedErr error) {
			time.Sleep(lineageCheckInterval)
			hasEnded, err := fileToken.lineage.Load().hasEnded(
				t.Context(), cluster, time.Second, lineageCheckInterval)
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, expectsEnd, hasEnded)
		}
		for index := range leafCount {
			fileToken.addToLineage([][]byte{buildFingerprint(index), authority}, time.Now())
			requireVerdict(false, nil)
		}
		require.Equal(t, leafCount+1, cluster.askedCount, "expected one question per fingerprint while nothing is revoked")

		*cluster = fakeRevocations{revoked: [][]byte{[]byte("unrelated")}, maxAskedCount: lineageBatchSize}
		requireVerdict(false, client.ErrRateLimited)
		cluster.maxAskedCount = 0
		requireVerdict(false, nil)
		require.Equal(t, leafCount+1, cluster.askedCount, "expected the failed check to keep its progress")

		cluster.revoked = append(cluster.revoked, buildFingerprint(0))
		requireVerdict(true, nil)
	})
}

func TestLineageKeepsEarliestFirstIssuanceTime(t *testing.T) {
	fileToken, fingerprints := &token{}, [][]byte{buildFingerprint(0)}
	fileToken.addToLineage(fingerprints, time.Unix(2, 0))
	firstScan := fileToken.lineage.Load().scan
	fileToken.addToLineage(fingerprints, time.Unix(1, 0))
	fileToken.addToLineage([][]byte{buildFingerprint(1)}, time.Unix(3, 0))
	require.Equal(t, time.Unix(1, 0), fileToken.lineage.Load().firstIssuanceTime)
	require.NotSame(t, firstScan, fileToken.lineage.Load().scan, "expected an earlier time to restart the scan")
}

func TestFileTokenEndsBeyondLineageLimit(t *testing.T) {
	var fingerprints [][]byte
	for index := range maxLineageFingerprintCount + 1 {
		fingerprints = append(fingerprints, buildFingerprint(index))
	}
	for _, count := range []int{maxLineageFingerprintCount, maxLineageFingerprintCount + 1} {
		hasEnded, err := newLineage(fingerprints[:count], time.Time{}).hasEnded(
			t.Context(), &fakeRevocations{}, time.Second, lineageCheckInterval)
		require.NoError(t, err)
		require.Equal(t, count > maxLineageFingerprintCount, hasEnded)
	}
}
