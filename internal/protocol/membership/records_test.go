package membership_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRootVouchesOnlyForItsTrustDomain(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	members, validity := cluster.Genesis.Epoch.MemberList, pki.NewValidity(cluster.Time, time.Hour, 0)
	// The second member swaps trust domains with the first, so each root signs outside its domain.
	swapped := []*wire.Member{members.Members[0].CloneVT(), members.Members[1].CloneVT(), members.Members[2], members.Members[3]}
	swapped[0].TrustDomain, swapped[1].TrustDomain = swapped[1].TrustDomain, swapped[0].TrustDomain
	swappedMembers, err := membership.NewMemberList(swapped)
	require.NoError(t, err)
	_, err = swappedMembers.VerifyChain(cluster.Companies[0].Operator.Chain, cluster.Time, pki.RoleOperator)
	require.ErrorIs(t, err, pki.ErrUntrustedChain)

	outsider, err := pki.NewRoot("outsider.example", cluster.Companies[0].GenerateKey(), validity)
	require.NoError(t, err)
	pair, err := outsider.IssueKeyPair(pki.RoleOperator, "admin", cluster.Companies[0].GenerateKey(), validity)
	require.NoError(t, err)
	_, err = members.VerifyChain(pair.Chain, cluster.Time, pki.RoleOperator)
	require.ErrorIs(t, err, pki.ErrUntrustedChain)
}

func TestBindingNeedsBothKeysOfOneMemberOnThisConnection(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	epoch, company, exporterValue := cluster.Genesis.Epoch, cluster.Companies[2], []byte("exporter")
	channelKey := company.IssueFor(pki.RoleReplicaChannel, "", cluster.Time, time.Minute)
	channel, signing := channelKey.Credential, company.ActiveKey.Credential
	valid := membership.SignBinding(epoch.ClusterID, exporterValue, channel, signing)
	binding, err := epoch.VerifyBinding(epoch.ClusterID, exporterValue, valid, cluster.Time)
	require.NoError(t, err)
	require.Equal(t, 2, binding.Member)
	require.Equal(t, channelKey.Identity.NotAfter, binding.NotAfter)
	_, err = epoch.VerifyBinding(epoch.ClusterID, exporterValue, valid, binding.NotAfter.Add(time.Second))
	require.ErrorIs(t, err, pki.ErrExpired)

	for name, invalid := range map[string]*wire.Binding{
		"nil":                     nil,
		"another connection":      membership.SignBinding(epoch.ClusterID, []byte("other"), channel, signing),
		"another cluster":         membership.SignBinding(wire.Digest{}, exporterValue, channel, signing),
		"signing key alone":       membership.SignBinding(epoch.ClusterID, exporterValue, signing, signing),
		"channel key alone":       membership.SignBinding(epoch.ClusterID, exporterValue, channel, channel),
		"keys of two members":     membership.SignBinding(epoch.ClusterID, exporterValue, channel, cluster.Companies[1].ActiveKey.Credential),
		"certificate without key": membership.SignBinding(epoch.ClusterID, exporterValue, membership.Credential{Signer: signing.Signer, Chain: channel.Chain}, signing),
	} {
		_, err := epoch.VerifyBinding(epoch.ClusterID, exporterValue, invalid, cluster.Time)
		require.ErrorIs(t, err, membership.ErrInvalidBinding, name)
	}
}

func TestInvalidMemberListsAreRefused(t *testing.T) {
	valid := &wire.MemberList{FormatVersion: wire.FormatVersion, Members: pkitest.NewCluster(pkitest.Options{}).Genesis.Epoch.Members}
	for name, edit := range map[string]func(*wire.MemberList){
		"format version":        func(list *wire.MemberList) { list.FormatVersion++ },
		"too few members":       func(list *wire.MemberList) { list.Members = list.Members[:3] },
		"name with a slash":     func(list *wire.MemberList) { list.Members[1].Name = "a/b" },
		"repeated name":         func(list *wire.MemberList) { list.Members[1].Name = list.Members[0].Name },
		"repeated trust domain": func(list *wire.MemberList) { list.Members[1].TrustDomain = list.Members[0].TrustDomain },
		"no root":               func(list *wire.MemberList) { list.Members[1].RootCertificate = nil },
	} {
		list := valid.CloneVT()
		edit(list)
		_, err := membership.DecodeMemberList(wire.Encode(list))
		require.ErrorIs(t, err, membership.ErrInvalidMemberList, name)
	}
}

func TestInvalidGenesisRecordsAreRefused(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	for name, edit := range map[string]func(*wire.Genesis){
		"no parameters":  func(genesis *wire.Genesis) { genesis.Parameters = nil },
		"missing member": func(genesis *wire.Genesis) { genesis.Members = genesis.Members[:3] },
		"missing key":    func(genesis *wire.Genesis) { genesis.Members[1].StandbyKey = nil },
		"repeated key":   func(genesis *wire.Genesis) { genesis.Members[1].StandbyKey = genesis.Members[1].ActiveKey },
		"another member's key": func(genesis *wire.Genesis) {
			genesis.Members[0], genesis.Members[1] = genesis.Members[1], genesis.Members[0]
		},
		"operator key": func(genesis *wire.Genesis) { genesis.Members[1].ActiveKey = cluster.Companies[1].Operator.Chain },
		"expired keys": func(genesis *wire.Genesis) { genesis.TimeNs += int64(time.Hour) },
		"key of a rotation": func(genesis *wire.Genesis) {
			claim := cluster.Genesis.Epoch.BuildClaim()
			genesis.Members[1].ActiveKey = cluster.Companies[1].IssueSigningKey(claim, cluster.Time, time.Hour).Chain
		},
	} {
		genesis := cluster.Genesis.Message.CloneVT()
		edit(genesis)
		_, err := membership.DecodeGenesis(wire.Encode(genesis))
		require.ErrorIs(t, err, membership.ErrInvalidGenesis, name)
	}
}

func TestInvalidEpochsAreRefused(t *testing.T) {
	valid := pkitest.NewCluster(pkitest.Options{}).Genesis.Epoch
	for name, edit := range map[string]func(*wire.Epoch){
		"another cluster":     func(epoch *wire.Epoch) { epoch.ClusterId[0]++ },
		"another member list": func(epoch *wire.Epoch) { epoch.MemberListDigest[0]++ },
		"missing member":      func(epoch *wire.Epoch) { epoch.Keys = epoch.Keys[:3] },
		"short key":           func(epoch *wire.Epoch) { epoch.Keys[0].ActiveKey = []byte{1} },
		"suspended with keys": func(epoch *wire.Epoch) { epoch.Keys[0].IsSuspended = true },
		"no parent":           func(epoch *wire.Epoch) { epoch.ParentDigest = nil },
	} {
		var epoch wire.Epoch
		require.NoError(t, epoch.UnmarshalVT(valid.Encoded))
		edit(&epoch)
		_, err := membership.DecodeEpoch(wire.Encode(&epoch), valid.ClusterID, valid.MemberList)
		require.ErrorIs(t, err, membership.ErrInvalidEpoch, name)
	}
}

func FuzzDecodeRecords(f *testing.F) {
	valid := pkitest.NewCluster(pkitest.Options{}).Genesis
	f.Add(valid.Encoded)
	f.Add(valid.Epoch.Encoded)
	f.Add(valid.Epoch.MemberList.Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if genesis, err := membership.DecodeGenesis(encoded); err == nil {
			require.Equal(t, bytes.Equal(encoded, valid.Encoded), genesis.ClusterID == valid.ClusterID)
		}
		if epoch, err := membership.DecodeEpoch(encoded, valid.ClusterID, valid.Epoch.MemberList); err == nil {
			require.Len(t, epoch.Keys, epoch.GetMemberCount())
		}
		if members, err := membership.DecodeMemberList(encoded); err == nil {
			require.GreaterOrEqual(t, members.GetFaultCount(), 1)
		}
	})
}

func FuzzVerifyBinding(f *testing.F) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	epoch, company, exporterValue := cluster.Genesis.Epoch, cluster.Companies[1], []byte("exporter")
	f.Add(wire.Encode(membership.SignBinding(epoch.ClusterID, exporterValue, company.Issue(pki.RoleReplicaChannel, "", cluster.Time).Credential, company.ActiveKey.Credential)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message wire.Binding
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		if binding, err := epoch.VerifyBinding(epoch.ClusterID, exporterValue, &message, cluster.Time); err == nil {
			require.Equal(t, company.Index, binding.Member)
		}
	})
}
