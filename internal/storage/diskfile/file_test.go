package diskfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeEnvelope(fuzz *testing.F) {
	const magic = "FUZZFILE"
	fuzz.Add(EncodeEnvelope(magic, FormatVersion, []byte("payload")))
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		if payload, length, err := DecodeEnvelope(magic, data); err == nil {
			require.Equal(t, data[:length], EncodeEnvelope(magic, FormatVersion, payload))
		}
	})
}
