package restore_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// BenchmarkBackupAndRestore times one company's run of each command. Each iteration starts a cluster,
// so run it with -benchtime 1x.
func BenchmarkBackupAndRestore(b *testing.B) {
	sizes := []struct{ keyCount, valueBytes int }{{10, 64}, {200_000, 620}, {128, client.MaxValueBytes}}
	for _, size := range sizes {
		b.Run(fmt.Sprintf("%dx%dB", size.keyCount, size.valueBytes), func(b *testing.B) {
			for b.Loop() {
				d := &drill{Cluster: endtoend.StartCluster(b, endtoend.Options{}), directory: b.TempDir()}
				session := d.OpenSession(0)
				writeRandomValues(b, session, size.keyCount, size.valueBytes)
				endtoend.PutValue(b, session, versionedKey, []byte("last"))
				d.measureBackupAndRestore(b)
				secret, err := d.OpenSession(0).Get(endtoend.NewContext(b), versionedKey)
				require.NoError(b, err)
				require.Equal(b, "last", string(secret.Value))
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func writeRandomValues(b *testing.B, session *client.Session, keyCount, valueBytes int) {
	batchSize := min(500, client.MaxValueBytes/valueBytes)
	for firstIndex := 0; firstIndex < keyCount; firstIndex += batchSize {
		var operations []client.Operation
		for index := firstIndex; index < min(firstIndex+batchSize, keyCount); index++ {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value) // Read never returns an error.
			operations = append(operations, client.NewPut(fmt.Sprintf("org1/default/%07d", index), value))
		}
		_, err := session.Commit(b.Context(), operations...)
		require.NoError(b, err)
	}
}

func (d *drill) measureBackupAndRestore(b *testing.B) {
	measureCommand := func(name string, member int, arguments ...string) {
		startTime := time.Now()
		d.RequireCommand(member, arguments...)
		b.ReportMetric(time.Since(startTime).Seconds()*1000, name+"-ms") // The last company's time remains.
	}
	source := d.getPath("certified.backup")
	measureCommand("create", 0, "backup", "create", source)
	measureCommand("verify", 0, "backup", "verify", source)
	d.KillReplicas(endtoend.AllMembers...)
	d.KillIssuers(endtoend.AllMembers...)
	d.WipeReplicas(endtoend.AllMembers...)
	measureCommand("plan", 0, "restore", "plan", "--dir", d.Companies[0].Directory,
		"--source", source, "--output", d.getPath("plan.bin"))
	for _, member := range endtoend.AllMembers {
		measureCommand("approve", member, d.buildApproveCommand(member, source)...)
	}
	for _, member := range endtoend.AllMembers {
		measureCommand("apply", member, d.buildApplyCommand(member, source, endtoend.AllMembers...)...)
	}
	d.reissueCredentials(endtoend.AllMembers...)
	startTime := time.Now()
	d.StartIssuers(endtoend.AllMembers...)
	d.StartReplicas(endtoend.AllMembers...)
	require.NoError(b, d.WaitUntilReady(endtoend.NewContext(b)))
	b.ReportMetric(time.Since(startTime).Seconds()*1000, "start-ms")
}
