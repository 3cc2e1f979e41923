package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildSavedWrite returns a write whose receipt members 0 to 2 signed with their keys in epoch.
func buildSavedWrite(cluster *pkitest.Cluster, epoch *membership.Epoch, sequence, version uint64) SavedWrite {
	result := &wire.Result{Code: wire.Code_CODE_OK, IsRecorded: true, Sequence: sequence, Operations: []*wire.OperationResult{{Version: version}}}
	block := &operation.Block{BlockHeader: operation.BlockHeader{Sequence: sequence}, Requests: []*operation.Request{{Writes: make([]operation.Write, 1)}}}
	results := operation.NewBlockResults(epoch.Digest, block, [][]byte{wire.Encode(result)})
	receipt := &wire.Receipt{FormatVersion: wire.FormatVersion, Proof: results.BuildProof(0), Epoch: epoch.Encoded}
	for member, company := range cluster.Companies[:3] {
		key := company.ActiveKey
		if !slices.Equal(key.Identity.PublicKey, epoch.GetActiveKey(member)) {
			key = company.StandbyKey
		}
		signature := key.Signer.Sign(operation.BuildExecutedBytes(epoch.ClusterID, results.Executed))
		receipt.Signatures = append(receipt.Signatures, &wire.MemberSignature{Member: uint32(member), Signature: signature})
	}
	return SavedWrite{Receipt: wire.Encode(receipt), Code: result.Code, Position: history.Position{Sequence: sequence}, Versions: []uint64{version}}
}

func TestCheckReceipts(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{Seed: 1})
	buildNext := func(parent *membership.Epoch, barrierSequence uint64, keys []*wire.MemberKeys) *membership.Epoch {
		next, err := parent.BuildNext(barrierSequence, wire.Digest{}, parent.MemberList, keys)
		require.NoError(t, err)
		return next
	}
	// The active key of member 0 is revoked at sequence 10.
	first := cluster.Genesis.Epoch
	second := buildNext(first, 10, append([]*wire.MemberKeys{{ActiveKey: first.Keys[0].StandbyKey}}, first.Keys[1:]...))
	chain, revocations := []*membership.Epoch{first, second}, []Revocation{{Member: 0, Sequence: 10}}
	valid := buildSavedWrite(cluster, second, 11, 2)
	modifyWrite := func(modify func(*SavedWrite, *wire.Receipt)) []SavedWrite {
		write, receipt := valid, &wire.Receipt{}
		require.NoError(t, receipt.UnmarshalVT(valid.Receipt))
		modify(&write, receipt)
		write.Receipt = wire.Encode(receipt)
		return []SavedWrite{write}
	}
	require.Empty(t, CheckReceipts(cluster.Genesis, chain, revocations, []SavedWrite{buildSavedWrite(cluster, first, 10, 1), valid}, 2))

	for name, testCase := range map[string]struct {
		expectedKind ViolationKind
		epochs       []*membership.Epoch
		writes       []SavedWrite
	}{
		"revoked key signs later block": {RevokedKey, chain, []SavedWrite{buildSavedWrite(cluster, first, 11, 1)}},
		"revoked key stays in force":    {RevokedKey, []*membership.Epoch{first, buildNext(first, 10, first.Keys)}, nil},
		"revocation starts no epoch":    {RevokedKey, chain[:1], nil},
		"revoked key returns":           {RevokedKey, append(chain[:2:2], buildNext(second, 20, first.Keys)), nil},
		"chain omits genesis":           {InvalidReceipt, chain[1:], nil},
		"chain omits an epoch":          {InvalidReceipt, []*membership.Epoch{first, buildNext(second, 20, second.Keys)}, nil},
		"two results for one sequence":  {TotalOrder, chain, []SavedWrite{valid, buildSavedWrite(cluster, second, 11, 3)}},
		"too few signatures":            {InvalidReceipt, chain, modifyWrite(func(_ *SavedWrite, r *wire.Receipt) { r.Signatures = r.Signatures[:2] })},
		"corrupt signature":             {InvalidReceipt, chain, modifyWrite(func(_ *SavedWrite, r *wire.Receipt) { r.Signatures[1].Signature[0]++ })},
		"client reports other version":  {InvalidReceipt, chain, modifyWrite(func(w *SavedWrite, _ *wire.Receipt) { w.Versions = []uint64{7} })},
		"client reports other position": {InvalidReceipt, chain, modifyWrite(func(w *SavedWrite, _ *wire.Receipt) { w.Position.Index++ })},
		"client reports other code":     {InvalidReceipt, chain, modifyWrite(func(w *SavedWrite, _ *wire.Receipt) { w.Code = wire.Code_CODE_CONFLICT })},
	} {
		t.Run(name, func(t *testing.T) {
			require.Contains(t, getKinds(CheckReceipts(cluster.Genesis, testCase.epochs, revocations, testCase.writes, 2)), testCase.expectedKind)
		})
	}
}
