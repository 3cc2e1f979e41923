package escrow

import (
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testName  = "org1/default/settlement-key"
	testValue = "correct horse battery staple"
)

type fixture struct {
	testing.TB
	*pkitest.Cluster
	members  *membership.MemberList
	template *wire.EscrowHeader
	// random is seeded, so that each process of a fuzz run builds the same secret and request.
	random *rand.ChaCha8
}

func newFixture(t testing.TB, memberCount int) *fixture {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: memberCount})
	f := &fixture{TB: t, Cluster: cluster, members: cluster.Genesis.Epoch.MemberList}
	f.random = rand.NewChaCha8([32]byte{})
	f.template = &wire.EscrowHeader{
		OriginClusterId: cluster.Genesis.ClusterID[:], Name: testName, Version: 1,
		Policy: &wire.EscrowPolicy{ApprovalCount: 4}, Threshold: uint32(ComputeThreshold(f.members)),
	}
	for _, company := range cluster.Companies {
		holder := &wire.EscrowHolder{Company: company.Name, PublicKey: company.IssuerWrappingKey.GetPublicKey()}
		f.template.Holders = append(f.template.Holders, holder)
	}
	return f
}

func (f *fixture) encryptValue() *wire.EscrowVersion {
	version, err := EncryptValue(f.random, f.template, []byte(testValue))
	require.NoError(f, err)
	return version
}

// openShares tries every wrap of version with every private wrapping key of the companies in the bit set.
func (f *fixture) openShares(version *wire.EscrowVersion, companies uint) (Header, map[int]share) {
	header, err := DecodeVersion(version)
	require.NoError(f, err)
	var keys envelope.PrivateWrappingKeys
	for index, company := range f.Companies {
		if companies>>index&1 != 0 {
			keys = append(keys, company.IssuerWrappingKey, company.RecoveryWrappingKey)
		}
	}
	shares := map[int]share{}
	for holder, wrap := range version.Wraps {
		info := buildWrapInfo(storedWrapDomain, header.Digest, holder)
		if opened, isValid := header.openShare(keys, holder, info, wrap); isValid {
			shares[holder] = opened
		}
	}
	return header, shares
}

func TestE2NoThreeCompaniesDecryptAndAnyFourDo(t *testing.T) {
	f := newFixture(t, 7)
	version, subsetCounts := f.encryptValue(), map[int]int{}
	require.NotContains(t, string(wire.Encode(version)), testValue)
	for companies := range uint(1 << 7) {
		size := bits.OnesCount(companies)
		header, shares := f.openShares(version, companies)
		require.Len(t, shares, size)
		subsetCounts[size]++
		value, err := header.decryptValue(shares, version.Ciphertext)
		if size >= 4 {
			require.NoError(t, err)
			require.Equal(t, testValue, string(value))
			continue
		}
		require.ErrorIs(t, err, ErrTooFewShares)
		key, err := interpolateKey(shares) // It would be the key if the polynomial had a lower degree.
		require.NoError(t, err)
		_, err = envelope.DecryptValue(deriveValueKey(key), testName, slices.Clone(version.Ciphertext))
		require.ErrorIs(t, err, envelope.ErrInvalidCiphertext, "companies=%07b", companies)
	}
	require.Equal(t, 35, subsetCounts[3])
}

func TestE2ThresholdResistsAndSparesFaultyMembers(t *testing.T) {
	for _, memberCount := range []int{4, 5, 6, 7, 8, 10, 13} {
		f := newFixture(t, memberCount)
		threshold, faultCount := ComputeThreshold(f.members), f.members.GetFaultCount()
		require.GreaterOrEqual(t, threshold, faultCount+2)
		require.LessOrEqual(t, threshold, min(memberCount-faultCount, f.members.GetQuorumSize()))
		version := f.encryptValue()
		header, shares := f.openShares(version, (1<<threshold-1)<<(memberCount-threshold))
		value, err := header.decryptValue(shares, version.Ciphertext)
		require.NoError(t, err)
		require.Equal(t, testValue, string(value))
	}
}

func TestE5InconsistentSharesFailForEverySubset(t *testing.T) {
	f := newFixture(t, 7)
	key, err := generateKey(f.random)
	require.NoError(t, err)
	otherKey, err := generateKey(f.random)
	require.NoError(t, err)
	ciphertext, err := envelope.EncryptValue(f.random, deriveValueKey(key), testName, []byte(testValue))
	require.NoError(t, err)
	own, other := splitKey(key, 4, 7), splitKey(otherKey, 4, 7)
	for name, shares := range map[string][]share{
		"one share of another key":    slices.Concat(own[:6], other[6:]),
		"three shares of another key": slices.Concat(own[:4], other[4:]),
		"another key":                 other,
		"a lower degree":              splitKey(key, 3, 7),
		"a higher degree":             splitKey(key, 5, 7),
		"no scalar":                   slices.Concat(own[:6], []share{{31: 0xff}}),
	} {
		version, err := buildVersion(f.template, ciphertext, shares)
		require.NoError(t, err)
		header, opened := f.openShares(version, 1<<7-1)
		require.Len(t, opened, 7, "every issuer finds its share valid")
		for companies := range uint(1 << 7) {
			subset := maps.Clone(opened)
			maps.DeleteFunc(subset, func(holder int, _ share) bool { return companies>>holder&1 == 0 })
			if len(subset) >= 4 {
				_, err := header.decryptValue(subset, ciphertext)
				require.ErrorIs(t, err, ErrInconsistent, "%s: companies=%07b", name, companies)
			}
		}
	}
}

func TestE2WrapOpensUnderNoOtherHeader(t *testing.T) {
	f := newFixture(t, 7)
	version := f.encryptValue()
	for name, edit := range map[string]func(*wire.EscrowHeader){
		"cluster":    func(header *wire.EscrowHeader) { header.OriginClusterId[0]++ },
		"name":       func(header *wire.EscrowHeader) { header.Name += "2" },
		"version":    func(header *wire.EscrowHeader) { header.Version++ },
		"approvals":  func(header *wire.EscrowHeader) { header.Policy.ApprovalCount = 2 },
		"delay":      func(header *wire.EscrowHeader) { header.Policy.DelayNs++ },
		"approvers":  func(header *wire.EscrowHeader) { header.Policy.Approvers = []string{"org1"} },
		"requesters": func(header *wire.EscrowHeader) { header.Policy.Requesters = []string{"org1"} },
	} {
		copied, header := version.CloneVT(), &wire.EscrowHeader{}
		require.NoError(t, header.UnmarshalVT(version.Header))
		edit(header)
		copied.Header = wire.Encode(header)
		_, shares := f.openShares(copied, 1<<7-1)
		require.Empty(t, shares, name)
	}
}

// Every call that makes an issuer open a wrap, for a workload, a backup or a recovery key, ends in UnwrapDataKey.
func TestE2DataKeyUnwrapRefusesShare(t *testing.T) {
	f := newFixture(t, 4)
	version := f.encryptValue()
	header, shares := f.openShares(version, 1)
	info := string(buildWrapInfo(storedWrapDomain, header.Digest, 0))
	for _, clusterID := range []wire.Digest{f.Genesis.ClusterID, header.Digest} {
		for _, scope := range []string{"", testName, info} {
			id := envelope.DataKeyID{ClusterID: clusterID, Namespace: scope}
			commitment, recipient := envelope.ComputeCommitment(id, shares[0]), envelope.Recipient{Role: pki.RoleIssuer}
			_, err := f.Companies[0].IssuerWrappingKey.UnwrapDataKey(id, recipient, version.Wraps[0], commitment[:])
			require.ErrorContains(t, err, "authentication failed")
		}
	}
}

func TestLongestHeaderDecodesAndPaddedOneDoesNot(t *testing.T) {
	for _, holderCount := range []int{wire.MinMemberCount, wire.MaxMemberCount} {
		company, digest := strings.Repeat("c", 63), make([]byte, 32)
		companies := slices.Repeat([]string{company}, holderCount)
		holder := &wire.EscrowHolder{Company: company, PublicKey: digest, Commitment: digest}
		header := &wire.EscrowHeader{
			OriginClusterId: digest, CiphertextDigest: digest, Version: math.MaxUint64, Threshold: uint32(holderCount),
			Name:    "a/b/" + strings.Repeat("n", wire.MaxKeyBytes-4),
			Holders: slices.Repeat([]*wire.EscrowHolder{holder}, holderCount),
			Policy: &wire.EscrowPolicy{
				ApprovalCount: 64, DelayNs: int64(MaxDelay), Approvers: companies, Requesters: companies,
			},
		}
		_, err := DecodeHeader(wire.Encode(header))
		require.NoError(t, err)
		holder.Commitment = make([]byte, 64)
		_, err = DecodeHeader(wire.Encode(header))
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func FuzzDecodeVersion(f *testing.F) {
	fixture := newFixture(f, 4)
	f.Add(wire.Encode(fixture.encryptValue()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		version := &wire.EscrowVersion{}
		if wire.DecodeBounded(encoded, version) != nil {
			return
		}
		header, err := DecodeVersion(version)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		fixture.TB = t
		_, shares := fixture.openShares(version, 1<<4-1)
		if value, err := header.decryptValue(shares, version.Ciphertext); err == nil {
			require.Equal(t, testValue, string(value))
		}
	})
}
