package client

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReceiptFileOfLargestClusterDecodes(t *testing.T) {
	signerCount := membership.ComputeQuorumSize(wire.MaxMemberCount)
	signed := &wire.MemberSignature{Signature: make([]byte, wire.MaxMemberSignatureBytes)}
	chain := slices.Repeat([][]byte{make([]byte, wire.MaxCertificateBytes)}, wire.MaxChainLength)
	content, err := json.MarshalIndent(receiptFile{
		FormatVersion: wire.FormatVersion,
		Receipt: wire.Encode(&wire.Receipt{
			Epoch: make([]byte, wire.MaxEpochBytes), Signatures: slices.Repeat([]*wire.MemberSignature{signed}, signerCount),
		}),
		Request:      make([]byte, wire.MaxRequestBytes),
		MemberList:   make([]byte, wire.MaxMemberCount*wire.MaxCertificateBytes),
		SignerChains: slices.Repeat([][][]byte{chain}, signerCount),
	}, "", "  ")
	require.NoError(t, err)
	_, _, err = decodeReceiptFile(content)
	require.NoError(t, err)
}
