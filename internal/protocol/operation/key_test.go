package operation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestParseKeyAcceptsPrintableNames(t *testing.T) {
	const prefix = "org1/default/"
	for _, name := range []string{"a", "a/b", "x%2Fy", "rate 5%1", "q?a#b", "...", "clé/密", strings.Repeat("x", wire.MaxKeyBytes-len(prefix))} {
		key, err := ParseKey(prefix + name)
		require.NoError(t, err)
		require.Equal(t, Key{Company: "org1", Namespace: "org1/default", Name: name}, key)
	}
}

func TestParseKeyRefusesAmbiguousNames(t *testing.T) {
	for _, key := range []string{
		"", "o", "o/n", "o/n/", "/o/n/a", "o//a", "o/n/a/", "o/n/a//b", "o/n/../a", "o/n/.", "o/n/a\tb", "o/n/a\n",
		"o/n/\x00", "o/n/\x7f", "o/n/\u0085", "o/n/\u2028", "o/n/\xff", "o/n/" + strings.Repeat("x", wire.MaxKeyBytes),
	} {
		_, err := ParseKey(key)
		require.ErrorIs(t, err, ErrInvalidName, "key=%q", key)
	}
}

func TestParseNamespaceAndPrefix(t *testing.T) {
	_, err := ParseNamespace("o/n")
	require.NoError(t, err)
	_, err = ParseNamespace("o/n/a")
	require.ErrorIs(t, err, ErrInvalidName)
	for input, expected := range map[string]string{"o/n": "o/n/", "o/n/": "o/n/", "o/n/pay": "o/n/pay/"} {
		prefix, err := NormalizePrefix(input)
		require.NoError(t, err)
		require.Equal(t, expected, prefix)
	}
	for _, input := range []string{"", "o", "o/", "o/n//"} {
		_, err := NormalizePrefix(input)
		require.ErrorIs(t, err, ErrInvalidName, "prefix=%q", input)
	}
}

func TestParsePrincipal(t *testing.T) {
	for _, principal := range []string{"spiffe://a.example/", "spiffe://a.example/pay", "spiffe://a.example/pay/"} {
		trustDomain, err := ParsePrincipal(principal)
		require.NoError(t, err)
		require.Equal(t, "a.example", trustDomain)
	}
	for _, principal := range []string{"", "spiffe://", "spiffe://a.example", "spiffe://a.example//", "spiffe://a.example/*", "https://a.example/pay"} {
		_, err := ParsePrincipal(principal)
		require.ErrorIs(t, err, ErrInvalidName, "principal=%q", principal)
	}
}
