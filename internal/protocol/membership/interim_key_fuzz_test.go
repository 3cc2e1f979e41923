package membership_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzInterimSignature(f *testing.F) {
	cluster, barrier := pkitest.NewCluster(pkitest.Options{MemberCount: 4}), wire.Digest{1}
	first := cluster.Genesis.Epoch
	keys := append([]*wire.MemberKeys{{AwaitedKey: &wire.AwaitedKey{BarrierDigest: barrier[:]}}}, first.Keys[1:]...)
	epoch, err := first.BuildNext(1, barrier, first.MemberList, keys)
	require.NoError(f, err)
	sign := func(member int, barrier wire.Digest) []byte {
		return membership.InterimSigner(cluster.Companies[member].IssueInterimKey(barrier, epoch.BuildClaim(), cluster.Time).Credential).Sign(nil)
	}
	valid := sign(0, barrier)
	f.Add(valid)
	f.Add(sign(1, barrier))
	f.Add(sign(0, wire.Digest{2}))
	f.Fuzz(func(t *testing.T, signed []byte) {
		err := epoch.VerifySignature(nil, membership.SignedMessage{Signature: signed})
		if bytes.Equal(signed, valid) {
			require.NoError(t, err)
		} else if !bytes.HasPrefix(signed, valid[:64]) {
			require.ErrorIs(t, err, membership.ErrInvalidSignature)
		}
	})
}
