package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetsFromManifestReadEachChunkOnce(t *testing.T) {
	source := buildSourceSnapshot(t)
	require.Greater(t, source.GetChunkCount(), 1)
	manifest, err := DecodeManifest(source.ReadManifest())
	require.NoError(t, err)
	readCount := 0
	reader := manifest.NewReader(func(index int) ([]byte, error) {
		readCount++
		return source.ReadChunk(index)
	})
	requireValue := func(key, expected []byte) {
		value, err := reader.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected, value)
		clear(value) // Decryption overwrites a value.
	}
	require.NoError(t, reader.Scan(nil, nil, func(key, expected []byte) bool {
		requireValue(key, expected)
		requireValue(key, expected)
		requireValue([]byte(string(key)+"absent"), nil)
		return true
	}))
	require.Equal(t, 2*source.GetChunkCount(), readCount, "expected one read for the scan and one for the gets")
}
