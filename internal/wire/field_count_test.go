package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransactionWithTooManyFieldsIsRefusedBeforeDecoding(t *testing.T) {
	const count = maxTransactionFieldCount
	encodeOperations := func(operationCount int, kind isOperation_Kind) []byte {
		return Encode(&Transaction{Operations: slices.Repeat([]*Operation{{Kind: kind}}, operationCount)})
	}
	largePut := encodeOperations(1, &Operation_Put{Put: &Put{Ciphertext: make([]byte, MaxCiphertextBytes)}})
	for name, encoded := range map[string][]byte{
		"operations":   encodeOperations(count+1, nil),
		"wraps":        encodeOperations(1, &Operation_RepairWraps{RepairWraps: &RepairWraps{Wraps: slices.Repeat([]*KeyWrap{{}}, count)}}),
		"versions":     encodeOperations(1, &Operation_Delete{Delete: &VersionSelection{Versions: make([]uint64, count)}}),
		"certificates": encodeOperations(1, &Operation_PublishWrappingKeys{PublishWrappingKeys: &PublishWrappingKeys{IssuerKey: &WrappingKey{Chain: &CertificateChain{Certificates: make([][]byte, count)}}}}),
		"truncated":    largePut[:len(largePut)-1],
	} {
		require.False(t, IsTransactionCheapToDecode(encoded), name)
	}
	require.True(t, IsTransactionCheapToDecode(largePut))
	require.True(t, IsTransactionCheapToDecode(encodeOperations(MaxOperationCount/2, &Operation_UpdateMetadata{UpdateMetadata: &UpdateMetadata{
		Key: "key", RemoveCustomMetadata: slices.Repeat([]string{"name"}, MaxMetadataEntryCount),
		SetCustomMetadata: slices.Repeat([]*MetadataEntry{{Name: "name", Value: "value"}}, MaxMetadataEntryCount),
	}})))
}
