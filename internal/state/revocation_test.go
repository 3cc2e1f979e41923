package state

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A later revocation of the same target changes nothing, so it would leave such a key in use.
func TestSignerInstallsNoDataKeyAfterRevokingItself(t *testing.T) {
	f := newFixture(t)
	thief := f.issueKey(0, pki.RoleOperator, "stolen")
	for _, revoke := range []*wire.Operation{buildRevokeID(thief.Identity.ID), buildRevokeFingerprint(thief.Identity.Fingerprints[0])} {
		result := f.requireWrite(wire.Code_CODE_DENIED, thief, revoke, f.buildInstall(thief, testNamespace))
		require.EqualValues(t, 1, result.FailedOperationIndex)
	}
	f.requireWrite(wire.Code_CODE_OK, thief, buildRevokeID(thief.Identity.ID), buildRevokeFingerprint(thief.Identity.Fingerprints[0]))
	require.True(t, f.readDataKeyStatus().IsStale)
}

// certifyWrappingKey returns the company's issuer key, certified for role by issueUnderRoot.
func (f *fixture) certifyWrappingKey(company *pkitest.Company, role pki.Role) *wire.WrappingKey {
	return envelope.SignWrappingKey(f.issueUnderRoot(company, role).Credential, company.IssuerWrappingKey.GetPublicKey())
}

func wrapPublish(publish *wire.PublishWrappingKeys) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: publish}}
}

// A published key outlives the revocation of its publisher, and receives every later data key.
func TestThiefOfIssuerAuthorityPublishesNoWrappingKey(t *testing.T) {
	for role, buildPublish := range map[pki.Role]func(*wire.WrappingKey) *wire.PublishWrappingKeys{
		pki.RoleIssuer: func(key *wire.WrappingKey) *wire.PublishWrappingKeys {
			return &wire.PublishWrappingKeys{IssuerKey: key}
		},
		pki.RoleRecovery: func(key *wire.WrappingKey) *wire.PublishWrappingKeys {
			return &wire.PublishWrappingKeys{RecoveryKey: key}
		},
	} {
		f := newFixture(t)
		company, thief := f.Companies[0], f.issueKey(0, pki.RoleOperator, "minted")
		stolen := f.certifyWrappingKey(company, role)
		f.advanceTime(time.Minute)
		current := f.certifyWrappingKey(company, role)
		f.applyOperations(wrapPublish(buildPublish(current)))

		minted := envelope.SignWrappingKey(f.issueKey(0, role, "").Credential, f.Companies[1].IssuerWrappingKey.GetPublicKey())
		results := f.executeBlock(f.signTransaction(thief, wrapPublish(buildPublish(minted))), f.signTransaction(thief, wrapPublish(buildPublish(stolen))))
		require.Equal(t, []wire.Code{wire.Code_CODE_INVALID, wire.Code_CODE_INVALID}, []wire.Code{results[0].Code, results[1].Code}, "role=%s", role)
		f.applyOperations(wrapPublish(buildPublish(current)))
	}
}

// issueUnderRoot returns a key whose certificate is valid from the current time.
func (f *fixture) issueUnderRoot(company *pkitest.Company, role pki.Role) pkitest.Key {
	return company.GetExternalRoot().Issue(role, "", func(template *x509.Certificate) { template.NotBefore = f.now })
}
