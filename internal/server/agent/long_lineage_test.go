package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const longLineagePollCount = 4

// buildLongLineage returns a token whose scan takes longLineagePollCount polls, and a function that runs one of them.
func buildLongLineage(t *testing.T, cluster *fakeRevocations) (fileToken *token, runPoll func()) {
	fileToken = &token{}
	workloads := &workloadSet{byName: map[string]*workload{"billing": {fileToken: fileToken}}}
	for index := range longLineagePollCount * maxPolledFingerprintCount {
		fileToken.addToLineage([][]byte{buildFingerprint(index)}, time.Time{})
	}
	return fileToken, func() {
		previousCount := cluster.askedCount
		checkIdleTokens(t.Context(), workloads.listPolledTokens(), time.Hour, func(*token) revocationReader { return cluster }, markRevoked)
		require.LessOrEqual(t, cluster.askedCount-previousCount, maxPolledFingerprintCount)
	}
}

// A token that pollRevocations skips stays in its file after a revocation, until a request fails with it.
func TestIdleTokenWithLongLineageIsPolled(t *testing.T) {
	for _, revokedIndex := range []int{0, longLineagePollCount*maxPolledFingerprintCount - 1} {
		cluster := &fakeRevocations{}
		fileToken, runPoll := buildLongLineage(t, cluster)
		runPoll()
		cluster.revoked = [][]byte{buildFingerprint(revokedIndex)}
		for range longLineagePollCount {
			cluster.revoked = append(cluster.revoked, []byte("unrelated"))
			runPoll()
		}
		require.True(t, fileToken.isRevoked.Load(), "revoked_index=%d", revokedIndex)
	}
}

func TestRequestFindsRevocationThatUnfinishedPollHasPassed(t *testing.T) {
	cluster := &fakeRevocations{}
	fileToken, runPoll := buildLongLineage(t, cluster)
	runPoll()
	cluster.revoked = [][]byte{buildFingerprint(0)}
	for range longLineagePollCount - 1 {
		runPoll()
	}
	hasEnded, err := fileToken.lineage.Load().hasEnded(
		t.Context(), cluster, time.Hour, lineageCheckInterval)
	require.NoError(t, err)
	require.True(t, hasEnded)
}

func TestPollWithEarlierSequenceKeepsScanOfRequest(t *testing.T) {
	cluster := &fakeRevocations{revoked: [][]byte{[]byte("unrelated")}}
	fileToken, _ := buildLongLineage(t, cluster)
	earlier := fileToken.lineage.Load()
	_, err := earlier.hasEnded(
		t.Context(), cluster, time.Hour, lineageCheckInterval)
	require.NoError(t, err)
	_, err = earlier.pollFingerprints(t.Context(), cluster, 0, time.Hour)
	require.NoError(t, err)
	require.Equal(t, len(earlier.fingerprints), cluster.askedCount)
}
