package operation_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

func FuzzParseNames(fuzz *testing.F) {
	for _, name := range []string{"org1/default", "org1/default/", "org1/default/a/b", "spiffe://org1.example/workload/a", "spiffe://org1.example/"} {
		fuzz.Add(name)
	}
	fuzz.Fuzz(func(t *testing.T, name string) {
		key, keyErr := operation.ParseKey(name)
		if keyErr == nil {
			require.Equal(t, name, key.Namespace+"/"+key.Name)
			require.True(t, strings.HasPrefix(key.Namespace, key.Company+"/"))
			require.NotContains(t, name, "\x00")
		}
		if namespace, err := operation.ParseNamespace(name); err == nil {
			require.Equal(t, name, namespace.Namespace)
			require.Error(t, keyErr)
		}
		if prefix, err := operation.ParsePrefix(name); err == nil {
			require.True(t, strings.HasPrefix(name, prefix.Namespace+"/"))
			require.Error(t, keyErr)
		}
		if trustDomain, err := operation.ParsePrincipal(name); err == nil {
			require.True(t, strings.HasPrefix(name, "spiffe://"+trustDomain+"/"))
		}
	})
}

func TestParseKeyChecksEveryByteAtEveryOffset(t *testing.T) {
	const prefix = "org1/default/"
	for offset := range 16 {
		for character := range 256 {
			name := []byte(prefix + " ~ ~ ~ ~ ~ ~ ~ ~")
			name[len(prefix)+offset] = byte(character)
			if _, err := operation.ParseKey(string(name)); character != '/' {
				require.Equal(t, ' ' <= character && character <= '~', err == nil, "offset=%d character=%d", offset, character)
			}
		}
	}
}
