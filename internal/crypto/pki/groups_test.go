package pki

import (
	"crypto/ed25519"
	"crypto/x509/pkix"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyAnIssuersLoginCertificateHasGroups(t *testing.T) {
	buildKey := func(seed string) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed([]byte(strings.Repeat(seed, ed25519.SeedSize)))
	}
	validity, publicKey := NewValidity(time.Unix(1e9, 0), time.Hour, 0), buildKey("w")[ed25519.SeedSize:]
	longestName := strings.Repeat("x", MaxNameBytes)
	root, err := NewRoot(longestName, buildKey("r"), validity)
	require.NoError(t, err)
	issuer, err := root.IssueAuthority(buildKey("i"), validity)
	require.NoError(t, err)
	external, err := root.signAuthority(buildAuthorityTemplate("external", root.trustDomain, buildKey("e"), validity), buildKey("e"))
	require.NoError(t, err)
	parseGroups := func(encoded *wire.CertificateChain, err error) []string {
		require.NoError(t, err)
		chain, err := ParseChain(encoded)
		require.NoError(t, err)
		return chain.GetUnverifiedIdentity().Groups
	}

	var groups []string
	for index := range MaxGroupCount {
		groups = append(groups, fmt.Sprintf("%0*d", MaxTotalGroupBytes/MaxGroupCount, index))
	}
	require.Equal(t, groups, parseGroups(issuer.IssueLogin(longestName, publicKey, validity, groups...)))

	subject := pkix.Name{Organization: []string{"sre"}, OrganizationalUnit: []string{loginUnitName}}
	require.Empty(t, parseGroups(external.issueLeaf(RoleWorkload, "ann", publicKey, validity, subject)))
	require.Empty(t, parseGroups(issuer.issueLeaf(RoleOperator, "ann", publicKey, validity, subject)))
	require.Empty(t, parseGroups(issuer.issueLeaf(RoleWorkload, "ann", publicKey, validity, pkix.Name{Organization: groups})))
	for _, subject.Organization = range [][]string{append(groups, "x"), {"sre", "a//b"}} {
		_, err := issuer.IssueLogin("ann", publicKey, validity, subject.Organization...)
		require.Error(t, err)
		require.Empty(t, parseGroups(issuer.issueLeaf(RoleWorkload, "ann", publicKey, validity, subject)))
	}
}
