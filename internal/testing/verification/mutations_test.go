package verification

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	repositoryRoot = "../../.."

	consensusPackage = "internal/core/consensus"
	harnessPackage   = "cmd/heptad-harness"
	quorumPackage    = "internal/protocol/quorum"
	simulatorPackage = "internal/testing/simulator"
)

// mutation is a deliberate defect in the product, and the tests that must detect it.
type mutation struct {
	name      string
	edits     []edit
	detectors []detector
}

// edit replaces text that occurs exactly once in a file.
type edit struct {
	path, original, replacement string
}

// detector is a test that passes on the product, and fails on the mutant with output that matches
// the regular expression expectedOutput.
type detector struct {
	packagePath, testName, expectedOutput string
}

var mutations = slices.Concat(
	responderMutations,
	protocolMutations, requestPathMutations, hostMutations,
	authenticationMutations, grantMutations, watchMutations,
	escrowMutations,
)

var protocolMutations = []mutation{
	{
		name:  "quorum_of_q_minus_1",
		edits: []edit{{"internal/protocol/membership/member_list.go", "ComputeFaultCount(memberCount))/2 + 1", "ComputeFaultCount(memberCount)) / 2"}},
		detectors: []detector{
			{consensusPackage, "TestEveryDirectThresholdNeedsExactlyAQuorum", "O4 violated"},
			{simulatorPackage, "TestPartitionWithoutQuorumCommitsNothing", "signer_count=2.*P4 violated"},
		},
	},
	{
		name: "votes_counted_by_key",
		edits: []edit{
			{"internal/protocol/membership/certificate.go", "make(map[uint32]bool, e.GetMemberCount())", "make(map[string]bool)"},
			{"internal/protocol/membership/certificate.go", "if hasSigned[entry.Member] {", `key := e.GetMemberKeys(int(entry.Member)).StandbyKey
		isStandbyKey := verifier.Verify(key, entry.Message, entry.Signature)
		if !isStandbyKey {
			key = e.GetActiveKey(int(entry.Member))
		}
		if hasSigned[string(key)] {`},
			{"internal/protocol/membership/certificate.go", "hasSigned[entry.Member] = true", "if hasSigned[string(key)] = true; isStandbyKey {\ncontinue\n}"},
		},
		detectors: []detector{{consensusPackage, "TestEveryVerifierCountsMembersInsteadOfKeys", "K5 violated: accepted .* active and standby key"}},
	},
	{
		name: "retired_key_accepted",
		edits: []edit{
			{"internal/core/consensus/core.go", "type Core struct {", "type Core struct {\npreviousEpoch *membership.Epoch"},
			{"internal/core/consensus/epoch_handover.go", "StartEpoch(epoch *membership.Epoch) {", "StartEpoch(epoch *membership.Epoch) {\nc.previousEpoch = c.epoch"},
			{"internal/core/consensus/prepare.go", "err := c.epoch.VerifyVote(c.Verifier, vote, phase)", `err := c.epoch.VerifyVote(c.Verifier, vote, phase)
	if err != nil && c.previousEpoch != nil {
		withRetiredKeys := *c.epoch
		withRetiredKeys.Keys = c.previousEpoch.Keys
		err = withRetiredKeys.VerifyVote(c.Verifier, vote, phase)
	}`},
		},
		detectors: []detector{{consensusPackage, "TestInvalidDirectVoteDoesNotCompleteQuorum", "P3 violated: a retired key"}},
	},
	{
		name: "relayed_certificate_sufficient",
		edits: []edit{
			{"internal/core/catchup/fetcher.go", "FindKthHighest(f.getWeakQuorumSize(), 0, (*wire.Status).GetExecutedSequence)", "FindKthHighest(1, 0, (*wire.Status).GetExecutedSequence)"},
			{"internal/core/catchup/log_responses.go", "f.countConfirmations(fetched) < f.getWeakQuorumSize()", "false"},
		},
		detectors: []detector{
			{simulatorPackage, "TestEclipsedReplicaRejectsCertificateOfRetiredKeys", "fork at .*P5 violated"},
			{harnessPackage, "TestEclipseGivesNoStaleOrForgedAnswer", "P5 violated: an eclipsed replica executed a forged block"},
		},
	},
	{
		name:      "gap_in_chain",
		edits:     []edit{{"internal/core/consensus/prepare.go", "block.Parent != c.voting.anchor.Digest", "false"}},
		detectors: []detector{{consensusPackage, "TestO2ProposalWithUnpreparedParentGetsNoVote", "O2 violated"}},
	},
	{
		name:  "block_of_another_epoch_stored",
		edits: []edit{{"internal/core/consensus/block_store.go", "!block.IsExecutableIn(c.epoch.Number)", "false"}},
		detectors: []detector{
			{simulatorPackage, "TestBlockOfPreviousEpochIsNotCommitted", "does not extend the log"},
			{simulatorPackage, "TestVariedProposalsStopNoCorrectReplica", "does not extend the log: block does not follow"},
		},
	},
	{
		name:      "new_block_with_original_rules_prepared",
		edits:     []edit{{"internal/core/consensus/prepare.go", "if block.Rules != expectedRules {", "if false {"}},
		detectors: []detector{{simulatorPackage, "TestVariedProposalsStopNoCorrectReplica", "its rules revision is below"}},
	},
	{
		name:      "removed_outcome_forgotten",
		edits:     []edit{{"internal/state/log_time.go", " || body.DeadlineNs <= e.head.RemovedDeadlineNs &&", " || false &&"}},
		detectors: []detector{{"internal/state", "TestRequestDoesNotExecuteAgainAfterLogTimeWentBackward", "P3 violated"}},
	},
	{
		name:      "lock_not_synced",
		edits:     []edit{{"internal/core/consensus/commit.go", "c.saveLock()", "defer c.saveLock()"}},
		detectors: []detector{{simulatorPackage, "TestLockSurvivesPowerLossOfAllReplicas", "unsynced_vote at .*O4 violated"}},
	},
	{
		name:      "restarted_replica_answers_below_its_lock",
		edits:     []edit{{"internal/core/consensus/commit.go", "return c.executedSequence < c.restoredLock.sequence", "return false"}},
		detectors: []detector{{simulatorPackage, "TestSavedWriteIsReadAfterEveryReplicaLostItsDecision", "O5 violated"}},
	},
	{
		name:      "restarted_primary_reuses_sequence_numbers",
		edits:     []edit{{"internal/core/consensus/durable_state.go", "highestSequence += UnsyncedProposalCount", "highestSequence += 0"}},
		detectors: []detector{{simulatorPackage, "TestPrimaryThatLostItsProposalDoesNotContradictIt", "conflicting_votes at .*O2 violated"}},
	},
	{
		name: "locks_compared_by_sequence_first",
		edits: []edit{{
			"internal/core/consensus/durable_state.go",
			"cmp.Compare(r.view, other.view), cmp.Compare(r.sequence, other.sequence)",
			"cmp.Compare(r.sequence, other.sequence), cmp.Compare(r.view, other.view)",
		}},
		detectors: []detector{{consensusPackage, "TestLockOfLaterViewOutranksHigherSequence", "O4 violated"}},
	},
	{
		name:      "execution_reads_wall_clock",
		edits:     []edit{{"internal/crypto/pki/verify.go", "if now.IsZero() {", "if false {"}},
		detectors: []detector{{simulatorPackage, "TestLogsReplayOnOtherMachines", "the results at sequence=\\d+ differ"}},
	},
	{
		name:      "execution_reads_time_zone",
		edits:     []edit{{"internal/crypto/pki/parse.go", "return certificate, reparseValidity(certificate)", "return certificate, nil"}},
		detectors: []detector{{simulatorPackage, "TestLogsReplayOnOtherMachines", "the state digest at sequence=\\d+ differs"}},
	},
	{
		name:      "no_replay_check",
		edits:     []edit{{"internal/state/execute.go", "e.outcomeRecord); outcome != nil", "e.outcomeRecord); false"}},
		detectors: []detector{{simulatorPackage, "TestExecutedWriteThatIsOrderedAgainHasNoEffect", "exactly_once at .*P3 violated"}},
	},
	{
		name: "wiped_replica_votes_at_once",
		edits: []edit{
			{"internal/core/node/recovery.go", "startRecovery(rule, reason string) {", "startRecovery(rule, reason string) {\nreturn"},
			// Peers keep its votes across their restarts, and showing one would stop its votes too (C3).
			{"internal/core/node/recovery.go", "if keyID == nil || n.isDistrusted(keyID) {", "if true {"},
		},
		detectors: []detector{{simulatorPackage, "TestWipedReplicaDoesNotVoteWithItsOldKeys", "C5 violated"}},
	},
}

// applyEdits returns the mutated content of each file that the mutation changes, by absolute path.
func (m mutation) applyEdits(t *testing.T) map[string]string {
	contents := map[string]string{}
	for _, edit := range m.edits {
		path, err := filepath.Abs(filepath.Join(repositoryRoot, edit.path))
		require.NoError(t, err)
		if _, isLoaded := contents[path]; !isLoaded {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(content)
		}
		require.Equal(t, 1, strings.Count(contents[path], edit.original), "mutation %s: occurrences of %q in %s", m.name, edit.original, edit.path)
		contents[path] = strings.Replace(contents[path], edit.original, edit.replacement, 1)
	}
	return contents
}

func TestEveryMutationApplies(t *testing.T) {
	testPackages := findTestPackages(t)
	for _, mutation := range mutations {
		require.NotEmpty(t, mutation.applyEdits(t), mutation.name)
		require.NotEmpty(t, mutation.detectors, mutation.name)
		for _, detector := range mutation.detectors {
			require.Contains(t, testPackages[detector.testName], detector.packagePath, "mutation %s: no test %s", mutation.name, detector.testName)
		}
	}
}
