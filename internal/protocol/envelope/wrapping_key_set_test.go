package envelope

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateWrappingKey(t *testing.T) *PrivateWrappingKey {
	key, err := NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	return key
}

func checkCurrent(t *testing.T, key *PrivateWrappingKey, blocks ...[]byte) (bool, error) {
	keys, err := DecodePrivateWrappingKeys(slices.Concat(blocks...))
	require.NoError(t, err)
	return keys.IsCurrent(key.GetPublicKey())
}

// Earlier releases stored a replaced key after its replacement, without a header.
func TestContradictoryOrderOfUnmarkedKeysMakesNoKeyCurrent(t *testing.T) {
	earlier, later, ofNewRoot := generateWrappingKey(t), generateWrappingKey(t), generateWrappingKey(t)
	earlierFile, laterFile := earlier.Encode(), slices.Concat(later.Encode(), earlier.Encode())
	for _, key := range []*PrivateWrappingKey{earlier, later} {
		_, err := checkCurrent(t, key, earlierFile, laterFile)
		require.ErrorIs(t, err, ErrAmbiguousKeyOrder)
		_, err = checkCurrent(t, key, laterFile, earlierFile)
		require.ErrorIs(t, err, ErrAmbiguousKeyOrder)
	}
	for key, blocks := range map[*PrivateWrappingKey][][]byte{
		earlier:   {earlierFile, ofNewRoot.EncodeForNewRoot(), earlierFile},
		ofNewRoot: {earlierFile, laterFile, ofNewRoot.EncodeForNewRoot()},
	} {
		isCurrent, err := checkCurrent(t, key, blocks...)
		require.NoError(t, err)
		require.True(t, isCurrent)
	}
}

// An earlier release wrote the same bytes if the first key had replaced the second.
func TestFoundKeyBeforeReplacementByEarlierReleaseIsNotCurrent(t *testing.T) {
	found, replacement := generateWrappingKey(t), generateWrappingKey(t)
	isCurrent, err := checkCurrent(t, found, found.Encode(), replacement.Encode())
	require.ErrorIs(t, err, ErrAmbiguousKeyOrder)
	require.False(t, isCurrent)
}
