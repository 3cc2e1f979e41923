package restore_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkpointInterval is the longest log time between two checkpoints.
const checkpointInterval = 2 * time.Minute

// persistDivergedState gives a stopped replica a checkpoint that lacks the writes of the block at sequence,
// as the first release did when its wall clock changed an outcome.
func (d *drill) persistDivergedState(member int, sequence uint64) {
	t, company := d.t, d.Companies[member]
	settings, err := config.LoadReplica(filepath.Join(company.Directory, provisioning.ReplicaConfigFile))
	require.NoError(t, err)
	directory, err := datadir.OpenDirectory(vfs.Default, settings.DataDirectory, datadir.Owner{ClusterID: d.Genesis.ClusterID, Member: company.Name})
	require.NoError(t, err)
	store, err := directory.OpenStore(slog.Default())
	require.NoError(t, err)
	wal, records, err := directory.OpenWAL()
	require.NoError(t, err)
	machine, err := state.Open(store, d.Genesis)
	require.NoError(t, err)
	blocks := map[wire.Digest]*operation.Block{}
	var chain []*operation.Block
	for _, record := range records {
		if block, err := operation.DecodeCommittedBlock(record.GetBlock(), d.Genesis.ClusterID); err == nil {
			if blocks[block.Digest] = block; block.Sequence == sequence {
				block.Requests, chain = nil, []*operation.Block{block}
				block.Time += int64(member) // If f+1 stated one digest, a replica that restarts behind them would adopt it.
			}
		}
	}
	for chain[0].Parent != machine.GetHead().Digest {
		chain = slices.Insert(chain, 0, blocks[chain[0].Parent])
	}
	for _, block := range chain {
		execution, err := machine.Execute(block)
		require.NoError(t, err)
		checkpoint := execution.Checkpoint // The first block of each interval of log time is one.
		if checkpoint == nil && block.Sequence == sequence {
			checkpoint = machine.GetDatabase().Freeze()
		}
		if checkpoint != nil {
			snapshot, err := checkpoint.Persist()
			require.NoError(t, err)
			snapshot.Release()
		}
	}
	machine.GetDatabase().Close()
	require.NoError(t, errors.Join(wal.Close(), store.Close(), directory.Close()))
}

// divergeReplicas saves value and makes divergedMembers lose it. It returns, with every replica stopped, once
// stoppedCount replicas have exited at the next checkpoint.
func (d *drill) divergeReplicas(value string, stoppedCount int, divergedMembers ...int) {
	t, writer := d.t, d.OpenSession(0)
	// If the put were the first block of an interval, every replica would have its checkpoint, and stop at its start.
	var sequence uint64
	for intervalStart := (time.Time{}); !intervalStart.Equal(time.Now().Truncate(checkpointInterval)); {
		intervalStart = time.Now().Truncate(checkpointInterval)
		endtoend.PutValue(t, writer, versionedKey+"-earlier", nil)
		sequence = endtoend.PutValue(t, writer, versionedKey, []byte(value)).Receipt.Sequence
	}
	d.WaitUntilExecuted(sequence, endtoend.AllMembers...)
	d.KillReplicas(endtoend.AllMembers...)
	for _, member := range divergedMembers {
		d.persistDivergedState(member, sequence)
	}
	// The cluster fails a test if one of its own processes exits.
	var replicas sync.WaitGroup
	defer replicas.Wait()
	ctx, killReplicas := context.WithCancel(endtoend.NewContext(t))
	defer killReplicas()
	outputs := make(chan string, len(d.Companies))
	for _, company := range d.Companies {
		replicas.Go(func() {
			output, err := exec.CommandContext(ctx, "heptad", "replica", "--config", filepath.Join(company.Directory, provisioning.ReplicaConfigFile)).CombinedOutput()
			outputs <- fmt.Sprintf("%s%v", output, err)
		})
	}
	d.WaitUntilServing(endtoend.AllMembers...)
	session := d.OpenSession(divergedMembers[0])                  // A company gets only one checkpoint in two seconds.
	replicas.Go(func() { _, _ = session.RequestCheckpoint(ctx) }) // It fails unless q digests agree.
	for range stoppedCount {
		require.Contains(t, <-outputs, node.ErrStateDiverged.Error())
	}
}

func TestDivergedReplicasReturn(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	d.divergeReplicas("first", 2, 5, 6)
	d.WipeReplicas(5, 6)
	d.StartReplicas(endtoend.AllMembers...)
	d.WaitUntilServing(endtoend.AllMembers...)
	require.Equal(t, "first", d.RequireCommand(0, "kv", "get", versionedKey))

	d.divergeReplicas("second", 1, 2, 3, 4) // With f+1 on each side, a replica of either side may stop.
	d.KillIssuers(endtoend.AllMembers...)
	source := d.getPath("majority.backup")
	info := runForJSON[backup.Info](d, 0, "backup", "export", source, "--dir", d.Companies[0].Directory)
	d.RequireCommand(0, "restore", "plan", "--dir", d.Companies[0].Directory, "--source", source, "--output", d.getPath("plan.bin"))
	for member := range 5 {
		d.RequireCommand(member, d.buildApproveCommand(member, source, "--accept-uncertified", info.StateDigest)...)
	}
	d.applyAndStart(source, 6, 0, 1, 2, 3, 4)
	require.Equal(t, "second", d.RequireCommand(0, "kv", "get", versionedKey))
}
