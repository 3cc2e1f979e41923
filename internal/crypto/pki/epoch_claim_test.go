package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzEpochClaim(f *testing.F) {
	for _, claim := range []*wire.EpochClaim{{}, {Members: []*wire.KeyState{{Generation: 1, KeyPrefixes: []uint32{2}}}}} {
		f.Add(addEpochClaim(pkix.Name{}, claim).ExtraNames[0].Value.(string))
	}
	f.Add("")
	f.Add("not base64")
	f.Fuzz(func(t *testing.T, value string) {
		subject := pkix.Name{Names: []pkix.AttributeTypeAndValue{{Type: dnQualifierType, Value: value}}}
		chain := &Chain{certificates: []*x509.Certificate{{Subject: subject}}, identity: Identity{Role: RoleReplicaSigning}}
		claim := chain.parseEpochClaim()
		require.NotNil(t, claim, "a malformed claim must not pass for an absent one")
		require.LessOrEqual(t, len(claim.Members), wire.MaxMemberCount)
	})
}
