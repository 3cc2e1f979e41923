package pki

import (
	"crypto/ed25519"
	"crypto/x509/pkix"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newLoginIssuer(t testing.TB, trustDomain string) (issuer *Authority, publicKey []byte, validity Validity) {
	buildKey := func(seed string) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed([]byte(strings.Repeat(seed, ed25519.SeedSize)))
	}
	validity = NewValidity(time.Unix(1e9, 0), time.Hour, 0)
	root, err := NewRoot(trustDomain, buildKey("r"), validity)
	require.NoError(t, err)
	issuer, err = root.IssueAuthority(buildKey("i"), validity)
	require.NoError(t, err)
	return issuer, buildKey("w")[ed25519.SeedSize:], validity
}

func TestLargestLoginCertificateHoldsItsOmittedGroups(t *testing.T) {
	longestName := strings.Repeat("x", MaxNameBytes)
	issuer, publicKey, validity := newLoginIssuer(t, longestName)
	var names []string
	for index := range maxOmittedGroupCount + 1 {
		names = append(names, fmt.Sprintf("%0*d", MaxTotalGroupBytes/MaxGroupCount, index))
	}
	for omittedCount, expectedCount := range map[int]int{maxOmittedGroupCount: maxOmittedGroupCount, len(names): 1} {
		encoded, err := issuer.IssuePartialLogin(
			longestName, publicKey, validity, names[:MaxGroupCount], names[:omittedCount])
		require.NoError(t, err)
		chain, err := ParseChain(encoded)
		require.NoError(t, err)
		digests := chain.GetUnverifiedIdentity().OmittedGroups
		require.Len(t, digests, expectedCount)
		require.Contains(t, ListBlockedGroupDigests(BuildGroupID(longestName, names[0])), digests[0])
	}
}

func FuzzOmittedGroupsAreBoundedAndNeverDropped(f *testing.F) {
	issuer, publicKey, validity := newLoginIssuer(f, "org1.example")
	for _, text := range []string{"AAAAAA", "AAAA", "!", strings.Repeat("A", 1600)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		subject := pkix.Name{OrganizationalUnit: []string{loginUnitName, omittedGroupsPrefix + text}}
		encoded, _ := issuer.issueLeaf(RoleWorkload, "ann", publicKey, validity, subject)
		if chain, err := ParseChain(encoded); err == nil {
			digests := chain.GetUnverifiedIdentity().OmittedGroups
			require.LessOrEqual(t, len(digests), maxOmittedGroupCount)
			require.Equal(t, strings.Trim(text, "\r\n") == "", len(digests) == 0)
		}
	})
}
