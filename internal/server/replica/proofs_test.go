package replica

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestProofOfEquivocationSurvivesRestart(t *testing.T) {
	const accused = 2
	cluster, directory := pkitest.NewCluster(pkitest.Options{Time: time.Now()}), t.TempDir()
	openStore := func() *proofStore {
		store := newReplica(cluster.Genesis, cluster.Genesis.Epoch.MemberList, 0, nil, slog.New(slog.DiscardHandler)).proofs
		store.load(directory)
		return store
	}
	key := cluster.Companies[accused].ActiveKey
	proof := &wire.EquivocationProof{FormatVersion: wire.FormatVersion, SignerChain: key.Chain}
	for fill := range byte(2) {
		ballot := &wire.Ballot{Phase: wire.Phase_PHASE_PREPARE, View: accused, Sequence: 1, Digest: bytes.Repeat([]byte{fill}, len(wire.Digest{}))}
		proof.Prepares = append(proof.Prepares, membership.SignBallot(cluster.Genesis.ClusterID, accused, key.Signer, ballot))
	}
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	store := openStore()
	writer.Go(func() { store.run(t.Context()) })
	store.submit([]node.Notice{{Kind: node.NoticeEquivocation, Member: accused, Proof: proof}})
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(directory, proofDirectory, cluster.Companies[accused].Name+".bin"))
		return err == nil
	}, time.Minute, time.Millisecond)

	require.NoError(t, os.WriteFile(filepath.Join(directory, proofDirectory, "damaged.bin"), []byte("damaged"), 0o600))
	reopened := openStore()
	require.True(t, reopened.hasProof(accused))
	require.Len(t, reopened.listProofs(), 1)
	require.True(t, proof.EqualVT(reopened.listProofs()[0]))
}
