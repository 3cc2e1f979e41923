package state

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// isNewOperatorAdmitted lets the thief of a CA set a cutoff that covers the operators that the root creates next.
func isNewOperatorAdmitted(t *testing.T, revision rules.Revision, expectedCode wire.Code) bool {
	f := newFixture(t)
	f.rules = revision
	company := f.Companies[0]
	createOperator := func(authority *pki.Authority, name string, backdating time.Duration) pkitest.Key {
		key, validity := company.GenerateKey(), pki.NewValidity(f.now, time.Hour, backdating)
		chain, err := authority.Enroll(pki.RoleOperator, name, key[ed25519.SeedSize:], validity)
		require.NoError(t, err)
		credential, err := membership.NewCredential(pki.KeyPair{PrivateKey: key, Chain: chain})
		require.NoError(t, err)
		return pkitest.Key{Credential: credential}
	}
	thief := createOperator(company.Issuer, "thief", 0)
	cutoffS := f.now.Add(time.Minute - restore.RootBackdating).Unix()
	f.requireWrite(expectedCode, thief, wrapRevoke(&wire.Revoke{OperatorsBeforeS: cutoffS}))
	rescue := createOperator(company.Root, "rescue", restore.RootBackdating)
	_, err := f.machine.AdmitRequest(f.signTransaction(rescue, buildDelete(testKey)), f.now)
	return err == nil
}

func TestStolenAuthorityLocksOutNoOperator(t *testing.T) {
	require.True(t, isNewOperatorAdmitted(t, rules.Current, wire.Code_CODE_DENIED))
}

func TestStolenAuthorityLocksOutNoOperatorUnderProtocolVersion1(t *testing.T) {
	isAdmitted := isNewOperatorAdmitted(t, rules.Base, wire.Code_CODE_OK)
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) { require.True(t, isAdmitted) })
}
