package endtoend

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
)

const auditedReadRate, auditedReadCount = 30_000, 30 * auditedReadRate

// BenchmarkAuditFollow gives one company the reads of a whole cluster. Each has a key of its own, so that none is
// aggregated and each can be found in the output. One follower runs beside them, and another afterwards.
func BenchmarkAuditFollow(b *testing.B) {
	cluster := StartCluster(b, Options{})
	for member := range 5 {
		cluster.RequireCommand(member, "proposal", "quota", "org1", "--max-requests-per-second", "100000")
	}
	operator, readers := cluster.OpenSession(0), make([]*client.Session, 64)
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1")
	for index := range readers {
		readers[index] = cluster.enrollWorkload(operator, fmt.Sprint("reader-", index))
	}
	b.Run("live", func(b *testing.B) { measureFollower(b, cluster, func() { sendAuditedReads(b, readers) }) })
	b.Run("backlog", func(b *testing.B) { measureFollower(b, cluster, func() {}) })
}

func sendAuditedReads(b *testing.B, readers []*client.Session) {
	const batchSize = 100
	var requests errgroup.Group
	requests.SetLimit(len(readers))
	startTime := time.Now()
	for batch := range auditedReadCount / batchSize {
		time.Sleep(time.Until(startTime.Add(time.Duration(batch) * batchSize * time.Second / auditedReadRate)))
		requests.Go(func() error {
			keys := make([]string, batchSize)
			for index := range keys {
				keys[index] = "org1/default/" + rand.Text()
			}
			_, err := readers[batch%len(readers)].GetMany(NewContext(b), keys...)
			return err
		})
	}
	require.NoError(b, requests.Wait())
	b.ReportMetric(auditedReadCount/time.Since(startTime).Seconds(), "offered-reads/s")
	_, err := readers[0].Get(NewContext(b), "org1/default/last-read")
	require.ErrorIs(b, err, client.ErrNotFound)
}

func measureFollower(b *testing.B, cluster *Cluster, sendReads func()) {
	path := filepath.Join(b.TempDir(), "audit")
	output, err := os.Create(path)
	require.NoError(b, err)
	defer output.Close()
	follower := exec.CommandContext(b.Context(), commandName, "audit", "--follow", "--cursor-file", path+".cursor",
		"--config", cluster.Companies[0].ClientConfigPath)
	follower.Stdout, follower.Stderr = output, os.Stderr
	require.NoError(b, follower.Start())
	sendReads()
	endTime, buffer := time.Now(), make([]byte, 4<<20)
	for offset, length := 0, 0; !bytes.Contains(buffer[:length], []byte("last-read")); offset += max(length-16, 0) {
		require.Less(b, time.Since(endTime), 2*time.Minute)
		if length, err = output.ReadAt(buffer, int64(offset)); err != nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
	b.ReportMetric(time.Since(endTime).Seconds(), "lag-s")
	time.Sleep(2 * time.Second) // For the records of the slowest replicas.
	require.NoError(b, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(b, follower.Wait())

	_, err = output.Seek(0, 0)
	require.NoError(b, err)
	keys, lineCount, recordCount := map[string]bool{}, 0, 0
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var read client.MergedAuditRead
		require.NoError(b, json.Unmarshal(lines.Bytes(), &read))
		if read.Action == "multi_get" {
			keys[read.Target], lineCount, recordCount = true, lineCount+1, recordCount+read.ReplicaCount
		}
	}
	require.Zero(b, auditedReadCount-len(keys), "reads are missing")
	cpuTime := follower.ProcessState.UserTime() + follower.ProcessState.SystemTime()
	b.ReportMetric(float64(recordCount)/cpuTime.Seconds(), "records/CPU-s")
	b.ReportMetric(auditedReadCount/cpuTime.Seconds(), "reads/CPU-s")
	b.ReportMetric(float64(lineCount)/auditedReadCount, "lines/read")
}
