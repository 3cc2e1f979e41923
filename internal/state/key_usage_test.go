package state

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLeafWithKeyUsageOfAuthorityExecutesOnlyInEarlierBlocks(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	for _, usage := range []x509.KeyUsage{x509.KeyUsageCertSign, x509.KeyUsageCRLSign} {
		f := newEmptyFixture(t, cluster, mvcc.NewMemoryStore())
		issueKey := func() pkitest.Key {
			return cluster.Companies[0].GetExternalRoot().Issue(pki.RoleWorkload, "app", func(leaf *x509.Certificate) {
				leaf.KeyUsage = x509.KeyUsageDigitalSignature | usage
			})
		}
		f.rules = rules.Revision2
		f.requireWrite(wire.Code_CODE_DENIED, issueKey(), buildDelete(testKey)) // It is admitted, and has no grant.

		chain := issueKey().Chain
		_, err := f.machine.VerifyChain(chain, pkitest.DefaultTime, pki.RoleWorkload)
		require.ErrorContains(t, err, "keyCertSign")
		current := &executor{recordReader: recordReader{rules: rules.Current}}
		members := current.applyBlockRules(cluster.Genesis.Epoch.MemberList)
		_, err = members.VerifyChain(chain, pkitest.DefaultTime, pki.RoleWorkload)
		require.ErrorIs(t, err, pki.ErrMalformedChain)
	}
}
