package wire

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestIsThatOfTheConcatenationForAnyLengthsOfParts(t *testing.T) {
	data := make([]byte, 600)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for firstLength := range 300 {
		for _, secondLength := range []int{0, 1, 100, 242, 243, 300} {
			first, second, third := data[:firstLength], data[300:][:secondLength], data[:7]
			expected := sha256.Sum256(slices.Concat([]byte("heptad/1/test\x00"), first, second, third))
			require.Equal(t, Digest(expected), ComputeDigest("test", first, second, third))
		}
	}
}
