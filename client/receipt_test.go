package client_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

type receiptFile struct {
	FormatVersion uint32     `json:"format_version"`
	Receipt       []byte     `json:"receipt"`
	Request       []byte     `json:"request"`
	SignerChains  [][][]byte `json:"signer_chains"`
}

func (c *testCluster) writeReceiptFile(session *client.Session) ([]byte, client.ReceiptInfo) {
	result := c.requirePut(session, "value")
	require.NoError(c.t, result.Receipt.Verify(c.trust))
	content, err := session.MarshalReceipt(c.ctx, result.Receipt)
	require.NoError(c.t, err)
	return content, result.Receipt.GetInfo()
}

func editReceiptFile(t *testing.T, content []byte, edit func(*receiptFile, *wire.Receipt)) []byte {
	file, receipt := &receiptFile{}, &wire.Receipt{}
	require.NoError(t, json.Unmarshal(content, file))
	require.NoError(t, receipt.UnmarshalVT(file.Receipt))
	edit(file, receipt)
	file.Receipt = wire.Encode(receipt)
	edited, err := json.Marshal(file)
	require.NoError(t, err)
	return edited
}

// signAgain replaces a receipt's signatures with those of keys, under epoch.
func signAgain(receipt *wire.Receipt, epoch *membership.Epoch, getKey func(member uint32) pkitest.Key) {
	receipt.Epoch, receipt.Proof.Executed.EpochDigest = epoch.Encoded, epoch.Digest[:]
	for _, signed := range receipt.Signatures {
		signed.Signature = getKey(signed.Member).Signer.Sign(operation.BuildExecutedBytes(epoch.ClusterID, receipt.Proof.Executed))
	}
}

func TestReceiptFileVerifiesOfflineAndAgainstEpochChain(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	content, expected := c.writeReceiptFile(session)
	info, err := client.VerifyReceiptFile(c.trust, content)
	require.NoError(t, err)
	for _, signer := range expected.Signers { // The fixture's certificates have no epoch claim.
		expected.UndatedSigners = append(expected.UndatedSigners, signer.Company)
	}
	require.Equal(t, expected, info)
	require.Equal(t, []string{testKey}, info.Keys)
	require.Equal(t, []uint64{1}, info.Versions)
	require.NoError(t, session.CheckReceiptEpoch(c.ctx, info))
	c.requireWritten(session.RevokeMemberKey(c.ctx, "org2"))
	require.NoError(t, session.CheckReceiptEpoch(c.ctx, info))

	// Retired keys can sign a later block. Only the epoch chain shows that.
	late, err := client.VerifyReceiptFile(c.trust, editReceiptFile(t, content, func(_ *receiptFile, receipt *wire.Receipt) {
		receipt.Proof.Executed.Sequence += 2
		signAgain(receipt, c.Genesis.Epoch, func(member uint32) pkitest.Key { return c.Companies[member].ActiveKey })
	}))
	require.NoError(t, err)
	require.ErrorIs(t, session.CheckReceiptEpoch(c.ctx, late), client.ErrInvalidReceipt)
	for _, info.Epoch = range []uint64{1, 99} {
		require.ErrorIs(t, session.CheckReceiptEpoch(c.ctx, info), client.ErrInvalidReceipt)
	}
}

func TestAlteredReceiptFileIsInvalid(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	content, _ := c.writeReceiptFile(session)
	otherContent, _ := c.writeReceiptFile(session)
	var otherFile receiptFile
	require.NoError(t, json.Unmarshal(otherContent, &otherFile))
	for name, edit := range map[string]func(*receiptFile, *wire.Receipt){
		"q-1 signatures": func(f *receiptFile, r *wire.Receipt) {
			r.Signatures, f.SignerChains = r.Signatures[1:], f.SignerChains[1:]
		},
		"repeated member": func(f *receiptFile, r *wire.Receipt) {
			r.Signatures[0], f.SignerChains[0] = r.Signatures[1], f.SignerChains[1]
		},
		"member out of range": func(_ *receiptFile, r *wire.Receipt) { r.Signatures[0].Member = 7 },
		"sequence":            func(_ *receiptFile, r *wire.Receipt) { r.Proof.Executed.Sequence++ },
		"result":              func(_ *receiptFile, r *wire.Receipt) { r.Proof.Result = nil },
		"no proof":            func(_ *receiptFile, r *wire.Receipt) { r.Proof = nil },
		"other request":       func(f *receiptFile, _ *wire.Receipt) { f.Request = otherFile.Request },
		"format version":      func(f *receiptFile, _ *wire.Receipt) { f.FormatVersion++ },
		"no certificates":     func(f *receiptFile, _ *wire.Receipt) { f.SignerChains = nil },
		"other certificate":   func(f *receiptFile, _ *wire.Receipt) { f.SignerChains[0] = f.SignerChains[1] },
		"epoch with one company's keys": func(f *receiptFile, r *wire.Receipt) {
			key := c.Companies[0].Issue(pki.RoleReplicaSigning, "", time.Now())
			keys := make([]*wire.MemberKeys, len(c.Companies))
			for member := range keys {
				keys[member] = &wire.MemberKeys{ActiveKey: key.Signer.GetPublicKey()}
			}
			epoch, err := c.Genesis.Epoch.BuildNext(0, wire.Digest{}, c.Genesis.Epoch.MemberList, keys)
			require.NoError(t, err)
			signAgain(r, epoch, func(uint32) pkitest.Key { return key })
			for index := range f.SignerChains {
				f.SignerChains[index] = key.Chain.Certificates
			}
		},
	} {
		_, err := client.VerifyReceiptFile(c.trust, editReceiptFile(t, content, edit))
		require.ErrorIs(t, err, client.ErrInvalidReceipt, name)
	}
}

func FuzzReceiptFile(fuzz *testing.F) {
	c := startCluster(fuzz)
	content, expected := c.writeReceiptFile(c.openOperator(0))
	var seed receiptFile
	require.NoError(fuzz, json.Unmarshal(content, &seed))
	fuzz.Add(content, seed.Receipt, seed.Request)
	fuzz.Fuzz(func(t *testing.T, content, receipt, request []byte) {
		assembled, err := json.Marshal(receiptFile{FormatVersion: seed.FormatVersion, Receipt: receipt, Request: request, SignerChains: seed.SignerChains})
		require.NoError(t, err)
		for _, candidate := range [][]byte{content, assembled} {
			if info, err := client.VerifyReceiptFile(c.trust, candidate); err == nil {
				require.Equal(t, expected.RequestDigest, info.RequestDigest)
			} else {
				require.ErrorIs(t, err, client.ErrInvalidReceipt)
			}
		}
	})
}
