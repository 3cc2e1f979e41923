package provisioning

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// reissueWithPolicy returns the PEM of the chains that it has replaced, and of those that are pending afterwards.
func reissueWithPolicy(t *testing.T, directory string, policy RevocationPolicy) (replaced, pending []string) {
	for _, name := range []string{IssuerAuthorityFile, OperatorFile} {
		chain, err := config.LoadFile(filepath.Join(directory, name), pki.DecodeChain)
		require.NoError(t, err)
		replaced = append(replaced, string(pki.EncodeChain(chain)))
	}
	rootPath := filepath.Join(directory, RootFile)
	_, err := ScheduleRevocations(directory, rootPath, policy, time.Now())
	require.NoError(t, err)
	require.NoError(t, ReissueCredentials(directory, rootPath, time.Now()))
	description, err := LoadDescription(filepath.Join(directory, DescriptionFile))
	require.NoError(t, err)
	for _, chain := range description.PendingRevocations {
		pending = append(pending, string(pki.EncodeChain(chain)))
	}
	return replaced, pending
}

func TestReissueRevokesAuthorityThatAnEarlierReissueKept(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	first, pending := reissueWithPolicy(t, directory, KeepReplaced)
	require.Empty(t, pending)
	second, pending := reissueWithPolicy(t, directory, KeepReplaced)
	require.Empty(t, pending)
	third, pending := reissueWithPolicy(t, directory, RevokeReplaced)
	require.Equal(t, slices.Concat(first, second, third), pending)
}

func TestRoutineReissueLeavesNoRevocationPending(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	first, _ := reissueWithPolicy(t, directory, RevokeReplaced)
	require.NoError(t, os.Remove(filepath.Join(directory, ReplacedCertificatesFile))) // v0.4.0 wrote none.
	_, err := ScheduleRevocations(directory, filepath.Join(directory, RootFile), KeepReplaced, time.Now())
	require.ErrorIs(t, err, ErrInvalidOptions)
	require.ErrorContains(t, err, "2 pending_revocations")

	second, pending := reissueWithPolicy(t, directory, CancelRevocations)
	require.Empty(t, pending)
	third, pending := reissueWithPolicy(t, directory, RevokeReplaced)
	require.Equal(t, slices.Concat(first, second, third), pending)
}

func TestReissueSchedulesNoCertificateOfEarlierRoot(t *testing.T) {
	directory, newDirectory := filepath.Dir(createCompanies(t)[0]), filepath.Join(t.TempDir(), "new-root")
	reissueWithPolicy(t, directory, KeepReplaced)
	require.NoError(t, CreateRoot(directory, newDirectory, nil, time.Now()))
	require.NoError(t,
		os.Rename(filepath.Join(directory, ReplacedCertificatesFile), filepath.Join(newDirectory, ReplacedCertificatesFile)))
	replaced, pending := reissueWithPolicy(t, newDirectory, RevokeReplaced)
	require.Equal(t, replaced, pending)
}

func TestReissueRefusesDamagedListOfReplacedCertificates(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	for _, content := range []string{"", "{", "{}", "null"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, ReplacedCertificatesFile), []byte(content), 0o600))
		_, err := ScheduleRevocations(directory, filepath.Join(directory, RootFile), RevokeReplaced, time.Now())
		require.ErrorContains(t, err, "restore that file", "content=%q", content)
	}
}

func TestPendingRevocationOfCredentialInServiceIsRefused(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	_, err := ScheduleRevocations(directory, filepath.Join(directory, RootFile), RevokeReplaced, time.Now())
	require.NoError(t, err)
	_, err = CheckPendingRevocations(directory)
	require.ErrorIs(t, err, ErrInvalidOptions)
	require.ErrorContains(t, err, "a failed reissue")

	reissueWithPolicy(t, directory, RevokeReplaced)
	pendingCount, err := CheckPendingRevocations(directory)
	require.NoError(t, err)
	require.Equal(t, 2, pendingCount)
}

// renewOperator returns the PEM of the chain that it has replaced in directory.
func renewOperator(t *testing.T, directory string) string {
	operatorPath := filepath.Join(directory, OperatorFile)
	original, err := config.LoadKeyPair(operatorPath)
	require.NoError(t, err)
	issuer, err := GetKeyDecrypter().LoadAuthority(filepath.Join(directory, IssuerAuthorityFile))
	require.NoError(t, err)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	renewed, err := issuer.Renew(original.Chain, publicKey, pki.NewValidity(time.Now(), time.Hour, 0))
	require.NoError(t, err)
	require.NoError(t, config.SaveKeyPair(operatorPath, pki.KeyPair{PrivateKey: privateKey, Chain: renewed}))
	return string(pki.EncodeChain(original.Chain))
}

// Only a certificate that the root has signed is exempt from the quota of revocations, which a thief can fill.
func TestReissueSchedulesRootSignedCertificateOfRenewedOperator(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	original := renewOperator(t, directory)
	replaced, pending := reissueWithPolicy(t, directory, RevokeReplaced)
	require.Equal(t, []string{replaced[0], original}, pending)
}

func TestReissueNeedsNoQuotaForRenewedOperatorOfEarlierRelease(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	require.NoError(t, os.Remove(filepath.Join(directory, OperatorCertificateFile))) // v0.4.0 wrote none.
	original := renewOperator(t, directory)
	_, pending := reissueWithPolicy(t, directory, RevokeReplaced)
	require.Len(t, pending, 2)
	knownbugtest.ExpectFailure(t, `expected the certificate that the root has signed`, func(t require.TestingT) {
		require.True(t, pending[1] == original, "expected the certificate that the root has signed")
	})
}
