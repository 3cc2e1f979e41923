package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

// Gateways compare the replicas' answers.
const (
	outvotedReadRule  = "gateway.outvoted_read"
	outvotedWriteRule = "gateway.outvoted_write"
	falseResultRule   = "gateway.false_result"
	silentSourceRule  = "gateway.failed_source"
)

// guardCase is a short run on a new cluster. The view can change during the set-up, so a case with
// changesView must name the primary by its role, not as replica 0.
type guardCase struct {
	// The defaults are 4 replicas, 7 hosts, values of 64 bytes, a duration of 2 s and a rotation interval of 15 min.
	replicaCount, hostCount, valueBytes int
	duration, rotationInterval          string
	// settings holds more workload fields, each followed by a comma.
	settings, faults string
	// expectedRules must be positive in rule_counts, and expectedDetails in the first fault's details.
	expectedRules, expectedDetails []string
	changesView                    bool
	// A correct cluster may give the Byzantine replica no turn for randomDetail. dependentRule, if set, counts its rejection.
	randomDetail, dependentRule string
}

func buildProduct(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "heptad")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../heptad").CombinedOutput()
	require.NoError(t, err, string(output))
	return binary
}

// runGuardCase requires a history without violations, an effect of each fault and the expected counts.
func runGuardCase(t *testing.T, binary string, testCase guardCase) (result report.Report) {
	directory := t.TempDir()
	workloadPath, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	require.NoError(t, os.WriteFile(workloadPath, fmt.Appendf(nil, `{
		"name": "guard", "seed": 1, "replica_count": %d, "session_count": 28, "host_count": %d, "namespace_count": 7, "key_count": 20,
		"key_length": {"min": 32, "max": 40}, "value_sizes": [{"bytes": %d, "weight": 1}], "rotation_interval": %q, %s
		"phases": [{"name": "steady", "duration": %q, "rate": 200, "mix": {"get": 3, "put": 1},
			"read_keys": {"distribution": "uniform"}, "write_keys": {"distribution": "uniform"}}],
		"faults": [%s]}`,
		cmp.Or(testCase.replicaCount, 4), cmp.Or(testCase.hostCount, 7), cmp.Or(testCase.valueBytes, 64), cmp.Or(testCase.rotationInterval, "15m"), testCase.settings, cmp.Or(testCase.duration, "2s"), testCase.faults), 0o600))
	summary, err := executeCommand(t, "run", workloadPath, "--report", reportPath, "--heptad-binary", binary, "--directory", filepath.Join(directory, "run"))
	t.Log(summary)
	require.NoError(t, err)
	content, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &result))
	for _, rule := range testCase.expectedRules {
		require.Positive(t, result.RuleCounts[rule], rule)
	}
	for _, detail := range testCase.expectedDetails {
		require.Positive(t, result.Faults[0].Details[detail], detail)
	}
	if testCase.changesView {
		require.Positive(t, result.ViewChangeCount)
	}
	return result
}

// runUntilLiesAreSent repeats a run that lacks randomDetail. Every run must meet all other expectations, so that
// a repetition cannot hide a lie that was accepted or a primary that was not replaced.
func runUntilLiesAreSent(t *testing.T, binary string, testCase guardCase) {
	const maxRunCount = 4
	for range maxRunCount {
		result := runGuardCase(t, binary, testCase)
		requireNoClientError(t, result)
		if testCase.randomDetail == "" || result.Faults[0].Details[testCase.randomDetail] > 0 {
			if testCase.dependentRule != "" {
				require.Positive(t, result.RuleCounts[testCase.dependentRule], testCase.dependentRule)
			}
			return
		}
	}
	t.Fatalf("%s is 0 in %d runs", testCase.randomDetail, maxRunCount)
}

// requireNoClientError covers every request that was sent. The report's error counts also include
// those that a generator without CPU time did not send.
func requireNoClientError(t *testing.T, result report.Report, exemptCompanies ...string) {
	for name, count := range result.RuleCounts {
		if company, isError := strings.CutPrefix(name, "client.error."); isError && !slices.Contains(exemptCompanies, company) {
			require.Zero(t, count, name)
		}
	}
	if len(exemptCompanies) == 0 {
		for message := range result.ErrorCounts {
			require.Contains(t, message, "not sent: the generator")
		}
	}
	require.Less(t, result.Read.ErrorCount, result.Read.Count, "no read succeeded")
	require.Less(t, result.Write.ErrorCount, result.Write.Count, "no write succeeded")
}

func formatModeFault(action, target, mode string) string {
	return fmt.Sprintf(`{"at": "100ms", "action": %q, "target": %s, "mode": %q}`, action, target, mode)
}

func TestByzantineReplicasAreRejectedByRule(t *testing.T) {
	binary := buildProduct(t)
	// A replica asks its peers in turn, so it reaches replica 1 if it needs the logs of several epochs.
	forgeCatchUp := formatModeFault("byzantine", "1", "forge_catch_up")
	for name, testCase := range map[string]guardCase{
		"equivocate": {
			faults: formatModeFault("byzantine", `"primary"`, "equivocate"), changesView: true,
			expectedRules: []string{"notice.equivocation", "client.verified_equivocation"}, expectedDetails: []string{"conflicting_proposals", "new_view_bytes"},
			randomDetail: "view_change_bytes", // The primary sends no VIEW-CHANGE if the NEW-VIEW reaches it first.
		},
		"stale_read": {
			replicaCount: 7, faults: formatModeFault("byzantine", "[1, 2]", "stale_read"),
			expectedRules: []string{outvotedReadRule}, expectedDetails: []string{"false_read_answers"},
		},
		"forge_reply": {
			// A host asks only one member for values, and avoids one that it has outvoted. So only the issuer may get a false value.
			hostCount: 28, faults: formatModeFault("byzantine", `"backup"`, "forge_reply"),
			expectedRules: []string{outvotedReadRule, outvotedWriteRule, "client.invalid_signature"},
			randomDetail:  "false_values_with_true_digest", dependentRule: falseResultRule,
		},
		"censor": {
			faults: formatModeFault("byzantine", `"primary"`, "censor"), changesView: true,
			expectedRules: []string{"suspected.V5"}, expectedDetails: []string{"dropped_requests", "dropped_forwarded_requests"},
		},
		"slow": {faults: formatModeFault("byzantine", `"primary"`, "slow"), changesView: true, expectedRules: []string{"suspected.V5"}},
		"silent": {
			hostCount: 28, faults: formatModeFault("byzantine", `"primary"`, "silent"), changesView: true,
			expectedRules: []string{"suspected.V4", silentSourceRule},
		},
		"partial_votes": {faults: formatModeFault("byzantine", `"primary"`, "partial_votes"), expectedDetails: []string{"dropped_votes"}},
		"forged log": {
			duration: "3s", faults: forgeCatchUp + `, {"at": "100ms", "action": "revoke", "target": [0, 1]},
				{"at": "500ms", "action": "revoke", "target": 2}, {"at": "1s", "action": "wipe", "target": 3, "duration": "100ms"}`,
			randomDetail: "forged_log_responses", dependentRule: "rejected.C1",
		},
		"forged snapshot": {
			duration: "3s", valueBytes: 64 << 10, settings: `"checkpoint_interval_blocks": 16, "retained_log_bytes": 1,`,
			// A transfer begins once any two peers state a checkpoint, and may end before the third does. The primary is asked last. These liars vote correctly.
			faults:        formatModeFault("byzantine", "[1, 2]", "forge_catch_up") + `, {"at": "200ms", "action": "wipe", "target": 3, "duration": "500ms"}`,
			expectedRules: []string{"notice.snapshot_installed"}, randomDetail: "forged_snapshot_parts", dependentRule: "rejected.C2",
		},
		"forged snapshot of the primary": {
			duration: "3s", valueBytes: 64 << 10, settings: `"checkpoint_interval_blocks": 16, "retained_log_bytes": 1,`,
			faults: formatModeFault("byzantine", "[0, 1]", "forge_catch_up") +
				`, {"at": "200ms", "action": "wipe", "target": 3, "duration": "500ms"}`,
			expectedRules: []string{"notice.snapshot_installed"},
			randomDetail:  "forged_snapshot_parts", dependentRule: "rejected.C2",
		},
		"deny_writes": {
			faults:        formatModeFault("byzantine", "2", "deny_writes") + `, {"at": "1s", "action": "restart", "target": "primary"}`,
			expectedRules: []string{outvotedReadRule}, expectedDetails: []string{"false_read_answers", "forged_statuses"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			// Among other clusters a primary can miss the timeout of V4 before V5 applies to it.
			// Large values need most of two cores, so beside another cluster their hosts would rightly refuse requests.
			if !slices.Contains(testCase.expectedRules, "suspected.V5") && testCase.valueBytes == 0 {
				t.Parallel()
			}
			runUntilLiesAreSent(t, binary, testCase)
		})
	}
}

func TestStatementsWithInvalidTagsFailNoRequest(t *testing.T) {
	requireNoClientError(t, runGuardCase(t, buildProduct(t), guardCase{
		replicaCount: 7, faults: formatModeFault("byzantine", "[1, 2]", "invalid_tags"),
		expectedRules: []string{"client.invalid_tag", "client.unconfirmed_read"}, expectedDetails: []string{"invalid_tags"},
	}))
}

func TestByzantineClientsAffectNoOtherCompany(t *testing.T) {
	binary := buildProduct(t)
	for mode, testCase := range map[string]guardCase{
		"revocation_spam": {expectedRules: []string{"refused.overloaded", "notice.epoch_started"}, expectedDetails: []string{"code_ok", "refusal_reason_overloaded"}},
		// Whether a flood also fills its queue or its quota depends on the machine's speed.
		// TestV5FloodLeavesRoomForOtherIdentitiesAndCompanies and TestHeldFramesAreBoundedPerIdentity assert those bounds.
		"flood":                {expectedDetails: []string{"sent_requests"}},
		"read_flood":           {expectedRules: []string{"refused.timeout"}, expectedDetails: []string{"refusal_reason_timeout"}},
		"skip_primary":         {expectedDetails: []string{"code_ok"}},
		"conflicting_requests": {expectedDetails: []string{"code_ok", "code_request_number_reused"}},
	} {
		t.Run(mode, func(t *testing.T) {
			testCase.faults = formatModeFault("byzantine_client", "3", mode)
			result := runGuardCase(t, binary, testCase)
			require.Zero(t, result.ViewChangeCount)
			requireNoClientError(t, result, "org4")
		})
	}
}

// The certificates last 4 to 5 s. The run fails unless both members serve again at its end.
func TestTwoIssuersAreDownLongerThanACertificateLasts(t *testing.T) {
	result := runGuardCase(t, buildProduct(t), guardCase{
		replicaCount: 7, duration: "8s", rotationInterval: "2s",
		faults: `{"at": "100ms", "action": "kill_issuer", "target": "primary", "duration": "6s"},
			{"at": "100ms", "action": "kill_issuer", "target": "backup", "duration": "6s"}`,
		expectedRules: []string{"rejected.K3"}, changesView: true,
	})
	primary, backup := result.Faults[0].Targets[0], result.Faults[1].Targets[0]
	require.NotEqual(t, primary, backup)
	requireNoClientError(t, result, fmt.Sprintf("org%d", primary+1), fmt.Sprintf("org%d", backup+1))
}

// The same outage in every company has no effect if each has a second issuer.
func TestSecondIssuerServesReplicaAndNewProcesses(t *testing.T) {
	result := runGuardCase(t, buildProduct(t), guardCase{
		duration: "6s", rotationInterval: "2s", settings: `"issuer_count": 2, "new_process_period": 20,`,
		faults: `{"at": "100ms", "action": "kill_issuer", "target": "all"}`,
	})
	requireNoClientError(t, result)
}
