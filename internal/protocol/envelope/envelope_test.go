package envelope_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

const keyName = "org1/default/password"

var dataKey = envelope.DataKey{1, 2, 3}

func TestValueRoundTrip(t *testing.T) {
	for _, size := range []int{0, 1, 64, wire.MaxValueBytes} {
		value := bytes.Repeat([]byte{7}, size)
		first, err := envelope.EncryptValue(rand.Reader, dataKey, keyName, value)
		require.NoError(t, err)
		require.Len(t, first, size+envelope.ValueOverhead)
		second, err := envelope.EncryptValue(rand.Reader, dataKey, keyName, value)
		require.NoError(t, err)
		require.NotEqual(t, first, second)
		decrypted, err := envelope.DecryptValue(dataKey, keyName, first)
		require.NoError(t, err)
		require.Equal(t, value, decrypted)
	}
	_, err := envelope.EncryptValue(iotest.ErrReader(iotest.ErrTimeout), dataKey, keyName, nil)
	require.ErrorIs(t, err, iotest.ErrTimeout)
}

func TestValueIsBoundToItsKeyAndName(t *testing.T) {
	ciphertext, err := envelope.EncryptValue(rand.Reader, dataKey, keyName, []byte("value"))
	require.NoError(t, err)
	_, err = envelope.DecryptValue(dataKey, keyName+"2", bytes.Clone(ciphertext))
	require.ErrorIs(t, err, envelope.ErrInvalidCiphertext)
	_, err = envelope.DecryptValue(envelope.DataKey{}, keyName, bytes.Clone(ciphertext))
	require.ErrorIs(t, err, envelope.ErrInvalidCiphertext)
	for index := range ciphertext {
		altered := bytes.Clone(ciphertext)
		altered[index] ^= 1
		for _, invalid := range [][]byte{altered, ciphertext[:index]} {
			_, err = envelope.DecryptValue(dataKey, keyName, bytes.Clone(invalid))
			require.ErrorIs(t, err, envelope.ErrInvalidCiphertext)
		}
	}
}

func TestDataKeyIsNotPrinted(t *testing.T) {
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%s", "%d"} {
		require.Equal(t, "DataKey(redacted)", fmt.Sprintf(verb, dataKey))
	}
}

func TestWrapIsBoundToItsRecordAndRecipient(t *testing.T) {
	company := pkitest.NewCluster(pkitest.Options{}).Companies[0]
	privateKey, err := envelope.DecodePrivateWrappingKey(company.IssuerWrappingKey.Encode())
	require.NoError(t, err)
	id, recipient := envelope.DataKeyID{Namespace: "org1/default", Version: 1}, envelope.Recipient{Company: "org1", Role: pki.RoleIssuer}
	commitment := envelope.ComputeCommitment(id, dataKey)
	wrap, err := envelope.WrapDataKey(id, dataKey, recipient, company.IssuerWrappingKey.GetPublicKey())
	require.NoError(t, err)
	unwrapped, err := privateKey.UnwrapDataKey(id, recipient, wrap, commitment[:])
	require.NoError(t, err)
	require.Equal(t, dataKey, unwrapped)

	for name, edit := range map[string]func(*envelope.DataKeyID, *envelope.Recipient){
		"cluster":   func(id *envelope.DataKeyID, _ *envelope.Recipient) { id.ClusterID[0]++ },
		"namespace": func(id *envelope.DataKeyID, _ *envelope.Recipient) { id.Namespace += "2" },
		"version":   func(id *envelope.DataKeyID, _ *envelope.Recipient) { id.Version++ },
		"company":   func(_ *envelope.DataKeyID, recipient *envelope.Recipient) { recipient.Company = "org2" },
		"role":      func(_ *envelope.DataKeyID, recipient *envelope.Recipient) { recipient.Role = pki.RoleRecovery },
	} {
		otherID, otherRecipient := id, recipient
		edit(&otherID, &otherRecipient)
		otherCommitment := envelope.ComputeCommitment(otherID, dataKey)
		require.Equal(t, otherID == id, otherCommitment == commitment, name)
		_, err := privateKey.UnwrapDataKey(otherID, otherRecipient, wrap, otherCommitment[:])
		require.ErrorIs(t, err, envelope.ErrInvalidWrap, name)
	}
	otherCommitment := envelope.ComputeCommitment(id, envelope.DataKey{})
	_, err = privateKey.UnwrapDataKey(id, recipient, wrap, otherCommitment[:])
	require.ErrorIs(t, err, envelope.ErrInvalidWrap)
	_, err = company.RecoveryWrappingKey.UnwrapDataKey(id, recipient, wrap, commitment[:])
	require.ErrorIs(t, err, envelope.ErrInvalidWrap)
}

func TestWrappingKeyNeedsItsMemberAndRole(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	members, keys, company := cluster.Genesis.Epoch.MemberList, cluster.Genesis.Message.Members, cluster.Companies[0]
	_, err := envelope.VerifyWrappingKey(members, 0, pki.RoleIssuer, keys[0].IssuerWrappingKey, cluster.Time)
	require.NoError(t, err)
	issuer, replaced := company.Issue(pki.RoleIssuer, "", cluster.Time).Credential, keys[0].IssuerWrappingKey.CloneVT()
	replaced.PublicKey = keys[1].IssuerWrappingKey.PublicKey
	for name, key := range map[string]*wire.WrappingKey{
		"nil":             nil,
		"another member":  keys[1].IssuerWrappingKey,
		"recovery role":   keys[0].RecoveryWrappingKey,
		"replaced key":    replaced,
		"low-order point": envelope.SignWrappingKey(issuer, make([]byte, 32)),
		"short key":       envelope.SignWrappingKey(issuer, []byte{9}),
	} {
		_, err := envelope.VerifyWrappingKey(members, 0, pki.RoleIssuer, key, cluster.Time)
		require.ErrorIs(t, err, envelope.ErrInvalidWrappingKey, name)
	}
}

func FuzzDecrypt(f *testing.F) {
	privateKey := pkitest.NewCluster(pkitest.Options{}).Companies[0].IssuerWrappingKey
	f.Add(append([]byte{1}, make([]byte, envelope.WrapSize-1)...))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, input []byte) {
		_, err := envelope.DecryptValue(dataKey, keyName, bytes.Clone(input))
		require.ErrorIs(t, err, envelope.ErrInvalidCiphertext)
		_, err = privateKey.UnwrapDataKey(envelope.DataKeyID{}, envelope.Recipient{}, input, nil)
		require.ErrorIs(t, err, envelope.ErrInvalidWrap)
	})
}
