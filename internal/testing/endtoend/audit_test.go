package endtoend

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/wire"
)

const smallAuditLogBytes = 512 << 10

func parseLines[Record any](t *testing.T, output string) (records []Record) {
	for line := range strings.Lines(output) {
		var record Record
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		records = append(records, record)
	}
	return records
}

func listActions(t *testing.T, output string) (actions []string) {
	for _, entry := range parseLines[client.AuditEntry](t, output) {
		actions = append(actions, entry.Action+" "+entry.Target)
	}
	return actions
}

// writeUntilCheckpoints writes as another company, because an idle cluster makes only one block per second.
func (c *Cluster) writeUntilCheckpoints(t *testing.T, count uint64) {
	load := StartLoad(t, 1, c.OpenSession(6))
	c.WaitForCheckpoints(count, AllMembers...)
	load.Stop()
}

func (c *Cluster) verifyAudit(content string) CommandResult {
	path := filepath.Join(c.t.TempDir(), "audit.jsonl")
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return c.RunCommand(0, "audit", "verify", path)
}

func (c *Cluster) loadReplicaConfig(member int) *config.Replica {
	settings, err := config.LoadReplica(c.Companies[member].Replica.ConfigPath)
	require.NoError(c.t, err)
	return settings
}

// rewriteChangeLog replaces org1's change log on a stopped replica with entries, under valid checksums.
func (c *Cluster) rewriteChangeLog(member int, entries []client.AuditEntry) {
	directory := filepath.Join(c.loadReplicaConfig(member).DataDirectory, "audit", "changes")
	require.NoError(c.t, os.RemoveAll(directory))
	previousDigest, err := hex.DecodeString(entries[0].PreviousDigest)
	require.NoError(c.t, err)
	run := &wire.AuditRun{FirstIndex: entries[0].Index, PreviousDigest: previousDigest}
	for _, entry := range entries {
		run.Entries = append(run.Entries, wire.Encode(&wire.AuditEntry{
			Sequence: entry.Sequence, RequestIndex: entry.RequestIndex, TimeNs: entry.Time.UnixNano(), Actor: entry.Actor,
			Action: entry.Action, Target: entry.Target, Version: entry.Version, Detail: entry.Detail,
		}))
	}
	segments, err := auditlog.OpenSegments(vfs.Default, directory, smallAuditLogBytes)
	require.NoError(c.t, err)
	frame := auditlog.Frame{FirstKey: run.FirstIndex, LastKey: entries[len(entries)-1].Index, Content: audit.CompressFrame(wire.Encode(run))}
	require.NoError(c.t, segments.Append("org1", frame))
	require.NoError(c.t, segments.Close())
}

// generateKeys returns names that do not compress below randomBytes each.
func generateKeys(count, randomBytes int) (keys []string) {
	for range count {
		keys = append(keys, "org1/default/"+hex.EncodeToString(generateRandomBytes(randomBytes)))
	}
	return keys
}

func putKeys(t *testing.T, session *client.Session, keys []string) {
	for chunk := range slices.Chunk(keys, 500) {
		var operations []client.Operation
		for _, key := range chunk {
			operations = append(operations, client.NewPut(key, nil))
		}
		_, err := session.Commit(NewContext(t), operations...)
		require.NoError(t, err)
	}
}

// The steps share one cluster, and each continues from the state that the previous one leaves.
func TestAudit(t *testing.T) {
	cluster := StartCluster(t, Options{HasShortLog: true, AuditLogBytes: smallAuditLogBytes})
	operator := cluster.OpenSession(0)
	cluster.RequireCommand(0, "kv", "put", "org1/default/a&b", "plaintext-marker")
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org2", "--permission", "read-write")
	cluster.RequireCommand(1, "kv", "put", "org1/default/shared", "value")
	cluster.RequireCommand(1, "kv", "get", "org1/default/a&b")
	cluster.RequireCommand(1, "kv", "put", "org2/default/private", "value")
	require.Equal(t, 5, cluster.RunCommand(2, "kv", "put", "org1/default/denied", "value").ExitStatus)
	_, err := cluster.OpenSession(2).GetMany(NewContext(t), "org3/default/absent", "org1/default/a&b")
	require.NoError(t, err)
	cluster.RequireCommand(0, "namespace", "revoke", "org1/default", "org2")
	cluster.RequireCommand(0, "kv", "delete", "org1/default/shared")
	cluster.RequireCommand(0, "workload", "revoke", "org1/billing")
	cluster.RequireCommand(3, "member", "revoke", "org5")
	var history string
	WaitUntil(t, func() error {
		if history = cluster.RequireCommand(0, "audit"); !strings.Contains(history, "install_keys") {
			return fmt.Errorf("expected install_keys in %s", history)
		}
		return nil
	})

	t.Log("each company sees what concerns it")
	revokedID := strings.TrimSuffix(operator.GetID(), "heptad/operator/admin") + "billing"
	require.Equal(t, []string{
		"install_data_key org1/default", "put org1/default/a&b", "grant org1/default", "repair_wraps org1/default", "install_data_key org1/default",
		"put org1/default/shared", "remove_grant org1/default", "delete org1/default/shared", "revoke_identity " + revokedID, "revoke_key org5", "install_keys org5",
	}, listActions(t, history))
	entries := parseLines[client.AuditEntry](t, history)
	require.Equal(t, cluster.OpenSession(1).GetID(), entries[5].Actor)
	require.Equal(t, []string{
		"grant org1/default", "install_data_key org1/default", "put org1/default/shared", "install_data_key org2/default", "put org2/default/private", "remove_grant org1/default",
		"revoke_key org5", "install_keys org5",
	}, listActions(t, cluster.RequireCommand(1, "audit")))
	require.Equal(t, []string{"revoke_key org5", "install_keys org5"}, listActions(t, cluster.RequireCommand(2, "audit")))
	require.Equal(t, entries[9:], parseLines[client.AuditEntry](t, cluster.RequireCommand(0, "audit", "--last", "2")))
	require.Equal(t, entries[6:], parseLines[client.AuditEntry](t, cluster.RequireCommand(0, "audit", "--since", entries[6].Time.Format("2006-01-02T15:04:05.999999999Z"))))
	requireReadRecords(t, cluster, entries[5].Actor)
	workload := cluster.enrollWorkload(operator, "reader")
	_, err = workload.ListAudit(NewContext(t), client.AuditOptions{}, nil)
	require.ErrorIs(t, err, client.ErrDenied)
	require.Equal(t, []string{"register_workload " + workload.GetID()}, listActions(t, cluster.RequireCommand(0, "audit", "--last", "1")))

	t.Log("only the unmodified history verifies")
	lines := slices.Collect(strings.Lines(history))
	require.Contains(t, cluster.verifyAudit(history).Stdout, "entries 1 to 11 of 12")
	require.Contains(t, cluster.verifyAudit(strings.Join(lines[2:5], "")).Stdout, "entries 3 to 5 of 12")
	for content, expectedError := range map[string]string{
		strings.Replace(history, "a&b", "a&c", 1):                           "line 3: invalid audit history",
		strings.Replace(history, "install_keys", "put", 1):                  "differ from the cluster's",
		strings.Replace(history, `{"company"`, `{"actor":"x","company"`, 1): "line 1: invalid audit history",
		strings.Join(lines[:3], "") + strings.Join(lines[4:], ""):           "entries 4 to 4 are missing",
		history + lines[0]: "line 12: invalid audit history",
		"":                 "no entry",
	} {
		result := cluster.verifyAudit(content)
		require.Equal(t, 1, result.ExitStatus)
		require.Contains(t, result.Stderr, expectedError)
	}

	t.Log("the history survives truncation, a crash of all replicas, a rebuilt replica and two forged logs")
	cluster.writeUntilCheckpoints(t, 2)
	PutValue(t, operator, "org1/default/before-crash", []byte("value"))
	cluster.KillReplicas(AllMembers...)
	cluster.WipeReplicas(2)
	forged := slices.Clone(entries)
	forged[5].Actor = operator.GetID()
	cluster.rewriteChangeLog(0, forged)
	cluster.rewriteChangeLog(1, slices.Delete(slices.Clone(entries), 3, 4))
	cluster.StartReplicas(AllMembers...)
	cluster.WaitUntilServing(AllMembers...)
	laterHistory := cluster.RequireCommand(0, "audit")
	require.True(t, strings.HasPrefix(laterHistory, history), laterHistory)
	require.Contains(t, listActions(t, laterHistory), "put org1/default/before-crash")
	require.Zero(t, cluster.verifyAudit(history).ExitStatus)

	t.Log("an anchored export verifies after the disk budget has displaced its entries")
	var keys []string
	for index := range audit.AnchorInterval {
		keys = append(keys, "org1/default/"+strconv.Itoa(index))
	}
	putKeys(t, operator, keys)
	export := cluster.RequireCommand(0, "audit", "--anchored")
	require.Equal(t, audit.AnchorInterval, strings.Count(export, "\n"))
	for range 4 {
		putKeys(t, operator, generateKeys(500, 400))
	}
	cluster.writeUntilCheckpoints(t, 2)
	result := cluster.RunCommand(0, "audit")
	require.Zero(t, result.ExitStatus, result.Stderr)
	require.Contains(t, result.Stderr, "no longer hold entries 1 to ")
	require.Zero(t, cluster.verifyAudit(result.Stdout).ExitStatus)
	require.Equal(t, 1, cluster.RunCommand(0, "audit", "--from-index", "1").ExitStatus)
	require.Contains(t, cluster.verifyAudit(export).Stdout, "entries 1 to 16384 of ")
	require.Contains(t, cluster.verifyAudit(history).Stderr, "append entries 12 to 16384")
	require.Contains(t, cluster.RequireCommand(1, "audit"), "org2/default/private", "org1 must not displace the history of org2")

	t.Log("a stuck audit disk stops neither reads nor writes")
	requireServiceWithStuckAuditDisk(t, cluster, operator)
}

func (c *Cluster) enrollWorkload(operator *client.Session, name string) *client.Session {
	issuerAddress := c.Companies[c.Genesis.Epoch.FindMember(operator.GetCompany())].IssuerAddress
	token, err := operator.CreateEnrollmentToken(NewContext(c.t), name, OperationTimeout)
	require.NoError(c.t, err)
	credential, err := client.Enroll(NewContext(c.t), operator.GetClient().GetTrust(), issuerAddress, token)
	require.NoError(c.t, err)
	workload, err := operator.GetClient().NewSession(client.SessionConfig{Credential: credential, IssuerAddress: issuerAddress})
	require.NoError(c.t, err)
	return workload
}

func requireReadRecords(t *testing.T, cluster *Cluster, granteeID string) {
	listReads := func(member int) (reads []client.AuditRead) {
		output := cluster.RequireCommand(member, "audit", "reads", "--prefix", "org1/default/a&b")
		return slices.DeleteFunc(parseLines[client.AuditRead](t, output), func(read client.AuditRead) bool { return read.Action == "restart" })
	}
	for _, member := range []int{0, 1} {
		replicas := map[string]bool{}
		for _, read := range listReads(member) {
			require.Equal(t, client.AuditRead{
				Replica: read.Replica, Time: read.Time, Count: max(read.Count, 1), ID: read.ID,
				Action: "get", Reader: granteeID, Target: "org1/default/a&b",
			}, read)
			replicas[read.Replica] = true
			require.NotEmpty(t, read.ID)
		}
		require.GreaterOrEqual(t, len(replicas), cluster.Genesis.Epoch.GetQuorumSize())
	}
	deniedReads := listReads(2)
	require.NotEmpty(t, deniedReads)
	require.True(t, deniedReads[0].IsRejected)
	require.Empty(t, listReads(3))
}

// requireServiceWithStuckAuditDisk runs replica 0 in this process, on a disk whose audit writes block.
// Two other replicas are down, so every quorum needs it.
func requireServiceWithStuckAuditDisk(t *testing.T, cluster *Cluster, operator *client.Session) {
	cluster.KillReplicas(0, 5, 6)
	settings, dependencies, isRepaired := cluster.loadReplicaConfig(0), replica.NewDependencies(), make(chan struct{})
	repairDisk := sync.OnceFunc(func() { close(isRepaired) })
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, filepath.Join(settings.DataDirectory, "audit")) {
			<-isRepaired
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- replica.RunWith(ctx, settings, slog.New(slog.DiscardHandler), dependencies) }()
	defer func() {
		repairDisk()
		cancel()
		require.NoError(t, <-result)
	}()
	waitForAlarm := func(text string, isExpected bool) {
		cluster.WaitForMembers(fmt.Sprintf("alarm %q: %t", text, isExpected), []int{0}, func(_ int, status client.MemberStatus) bool {
			return status.IsServing && strings.Contains(strings.Join(status.Alarms, "\n"), text) == isExpected
		})
	}

	for range 16 {
		_, err := operator.GetMany(NewContext(t), generateKeys(wire.MaxMultiGetCount, 400)...)
		require.NoError(t, err)
	}
	waitForAlarm(`"reads" is stuck`, true)
	waitForAlarm(`"reads" has a gap`, true)
	PutValue(t, operator, "org1/default/during-stall", []byte("value"))
	RequireValue(t, operator, "org1/default/during-stall", []byte("value"))
	cluster.WaitForCheckpoints(1, 0)
	require.Equal(t, 1, cluster.RunCommand(0, "audit", "reads", "--replica", "org1").ExitStatus)
	require.Contains(t, cluster.RequireCommand(0, "audit", "--last", "1"), "during-stall")

	repairDisk()
	waitForAlarm("is stuck", false)
	WaitUntil(t, func() error {
		if output := cluster.RunCommand(0, "audit", "reads", "--replica", "org1", "--prefix", "none").Stdout; !strings.Contains(output, `"action":"gap"`) {
			return fmt.Errorf("expected a gap marker in %q", output)
		}
		return nil
	})
}
