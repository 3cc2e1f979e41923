package kvstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

func FuzzDecodeIndexFile(f *testing.F) {
	f.Add(make([]byte, 17), []byte{4, 0, 1, 0, 'a', 0, 0})
	f.Fuzz(func(t *testing.T, header, lists []byte) {
		if _, err := decodeIndexFile(append(diskfile.EncodeEnvelope(indexFileMagic, diskfile.FormatVersion, header), diskfile.AppendChecksum(lists)...)); err != nil {
			require.ErrorIs(t, err, diskfile.ErrCorrupt)
		}
	})
}
