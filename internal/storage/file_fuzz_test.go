package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeEnvelope(fuzz *testing.F) {
	const magic = "FUZZFILE"
	fuzz.Add(encodeEnvelope(magic, formatVersion, []byte("payload")))
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		if payload, length, err := decodeEnvelope(magic, data); err == nil {
			require.Equal(t, data[:length], encodeEnvelope(magic, formatVersion, payload))
		}
	})
}

func FuzzDecodeIndexFile(f *testing.F) {
	f.Add(make([]byte, 17), []byte{4, 0, 1, 0, 'a', 0, 0})
	f.Fuzz(func(t *testing.T, header, lists []byte) {
		if _, err := decodeIndexFile(append(encodeEnvelope(indexFileMagic, formatVersion, header), appendChecksum(lists)...)); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
