package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
)

func FuzzDecodeReads(f *testing.F) {
	var encoder audit.ReadEncoder
	encoder.Append(&audit.Read{Kind: audit.KindGet, TimeMs: 1, Reader: []byte("spiffe://org1.example/app"), Target: []byte("org1/default/key")})
	encoder.Append(&audit.Read{Kind: audit.KindGap, TimeMs: 2, Number: 3})
	encoder.Append(&audit.Read{Kind: audit.KindGet, TimeMs: 3, ID: 1 << 60})
	f.Add(encoder.Output)
	f.Add(audit.CompressFrame(encoder.Output))
	f.Fuzz(func(t *testing.T, content []byte) {
		if decompressed, err := audit.DecompressFrame(content); err == nil {
			content = decompressed
		}
		_ = audit.DecodeReads(content, func(read *audit.Read) {
			require.LessOrEqual(t, max(len(read.Reader), len(read.Target)), audit.MaxNameBytes)
			require.NotEmpty(t, read.Kind.String())
		})
	})
}
