package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRebindingSkipsOnlyProofOfSameUnexpiredChannelKey(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	epoch, company, exporterValue := cluster.Genesis.Epoch, cluster.Companies[1], []byte("exporter")
	channel := company.IssueFor(pki.RoleReplicaChannel, "", cluster.Time, time.Minute)
	signBinding := func(channel, signing pkitest.Key) *wire.Binding {
		return membership.SignBinding(epoch.ClusterID, exporterValue, channel.Credential, signing.Credential)
	}
	previous, err := epoch.VerifyBinding(epoch.ClusterID, exporterValue, signBinding(channel, company.ActiveKey), cluster.Time)
	require.NoError(t, err)

	rotated := signBinding(channel, company.StandbyKey)
	rotated.ChannelSignature = nil
	binding, err := membership.VerifyRebinding(epoch, previous, epoch.ClusterID, exporterValue, rotated, cluster.Time)
	require.NoError(t, err)
	require.Equal(t, company.StandbyKey.Identity.PublicKey, binding.Signing.PublicKey)
	require.Equal(t, previous.NotAfter, binding.NotAfter)
	_, err = membership.VerifyRebinding(epoch, previous, epoch.ClusterID, exporterValue, rotated, cluster.Time.Add(2*time.Minute))
	require.ErrorIs(t, err, membership.ErrInvalidBinding)

	unprovenChannel, unprovenSigning := signBinding(company.Issue(pki.RoleReplicaChannel, "", cluster.Time), company.StandbyKey), signBinding(channel, company.StandbyKey)
	unprovenChannel.ChannelSignature[0]++
	unprovenSigning.SigningSignature[0]++
	for name, invalid := range map[string]*wire.Binding{
		"new channel key without proof": unprovenChannel,
		"signing key without proof":     unprovenSigning,
		"signing key of another member": signBinding(channel, cluster.Companies[2].ActiveKey),
		"absent":                        nil,
	} {
		_, err := membership.VerifyRebinding(epoch, previous, epoch.ClusterID, exporterValue, invalid, cluster.Time)
		require.ErrorIs(t, err, membership.ErrInvalidBinding, name)
	}
}
