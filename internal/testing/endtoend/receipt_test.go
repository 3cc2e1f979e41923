package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// receiptFile has the fields of a receipt file, with its messages decoded.
type receiptFile struct {
	fields  map[string]json.RawMessage
	receipt *wire.Receipt
	// framed is nil if the write had a request of its own.
	framed *wire.FramedWrite
}

func decodeReceiptFile(t *testing.T, content []byte) receiptFile {
	file := receiptFile{receipt: &wire.Receipt{}}
	require.NoError(t, json.Unmarshal(content, &file.fields))
	require.NoError(t, file.receipt.UnmarshalVT(file.getBytes(t, "receipt")))
	if file.fields["framed_write"] != nil {
		file.framed = &wire.FramedWrite{}
		require.NoError(t, file.framed.UnmarshalVT(file.getBytes(t, "framed_write")))
	}
	return file
}

func (f receiptFile) getBytes(t *testing.T, name string) (content []byte) {
	require.NoError(t, json.Unmarshal(f.fields[name], &content))
	return content
}

func (f receiptFile) encodeFile(t *testing.T) []byte {
	fields := map[string]any{}
	for name, value := range f.fields {
		fields[name] = value
	}
	fields["receipt"], fields["framed_write"] = wire.Encode(f.receipt), wire.Encode(f.framed)
	content, err := json.Marshal(fields)
	require.NoError(t, err)
	return content
}

// writeFramedReceipts returns the receipt files of writes that shared the longest frame, by key.
func writeFramedReceipts(t *testing.T, session *client.Session) (longestFrame map[string][]byte) {
	const writeCount = 64
	ctx, contents := NewContext(t), make([][]byte, writeCount)
	buildKey := func(index int) string { return fmt.Sprintf("org1/default/framed-%03d", index) }
	var writers errgroup.Group
	for index := range writeCount {
		writers.Go(func() error {
			result, err := session.Put(ctx, buildKey(index), []byte("value"))
			if err == nil {
				contents[index], err = session.MarshalReceipt(ctx, result.Receipt)
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	frames := map[string]map[string][]byte{}
	for index, content := range contents {
		if framed := decodeReceiptFile(t, content).framed; framed != nil {
			signature := string(framed.Signature)
			if frames[signature] == nil {
				frames[signature] = map[string][]byte{}
			}
			if frames[signature][buildKey(index)] = content; len(frames[signature]) > len(longestFrame) {
				longestFrame = frames[signature]
			}
		}
	}
	require.Greater(t, len(longestFrame), 1, "no two of %d concurrent writes shared a frame", writeCount)
	return longestFrame
}

func TestReceiptOfFramedWriteProvesOnlyThatWrite(t *testing.T) {
	cluster := StartCluster(t, Options{})
	session := cluster.OpenSession(0)
	PutValue(t, session, "org1/default/first", nil) // It installs the data key.
	trust, contents := session.GetClient().GetTrust(), writeFramedReceipts(t, session)
	keys := slices.Sorted(maps.Keys(contents))
	for key, content := range contents {
		info, err := client.VerifyReceiptFile(trust, content)
		require.NoError(t, err)
		require.Equal(t, []string{key}, info.Keys)
		require.Equal(t, []uint64{1}, info.Versions)
		require.Empty(t, info.UndatedSigners)
		require.NoError(t, session.CheckReceiptEpoch(NewContext(t), info))

		file := decodeReceiptFile(t, content)
		require.ElementsMatch(t, []string{"format_version", "receipt", "framed_write", "member_list", "signer_chains"}, slices.Collect(maps.Keys(file.fields)))
		disclosed := string(file.getBytes(t, "receipt")) + string(file.getBytes(t, "framed_write"))
		for otherKey, otherContent := range contents {
			other, body := decodeReceiptFile(t, otherContent), &wire.RequestBody{}
			require.NoError(t, body.UnmarshalVT(other.framed.Write))
			for _, part := range []string{otherKey, string(body.SessionId), string(other.receipt.Proof.Result)} {
				require.Equal(t, otherKey == key, strings.Contains(disclosed, part), "key=%s other_key=%s part=%q", key, otherKey, part)
			}
		}
	}

	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(path, decodeReceiptFile(t, contents[keys[0]]).encodeFile(t), 0o600))
	output := cluster.RequireCommand(1, "receipt", "verify", path)
	require.Contains(t, output, "Valid receipt")
	require.Contains(t, output, keys[0])

	neighbor := decodeReceiptFile(t, contents[keys[1]])
	editBody := func(edit func(*wire.RequestBody)) func(*receiptFile) {
		return func(file *receiptFile) {
			body := &wire.RequestBody{}
			require.NoError(t, body.UnmarshalVT(file.framed.Write))
			edit(body)
			file.framed.Write = wire.Encode(body)
		}
	}
	for name, edit := range map[string]func(*receiptFile){
		"neighbor's write":   func(file *receiptFile) { file.framed = neighbor.framed },
		"neighbor's result":  func(file *receiptFile) { file.receipt.Proof.Result = neighbor.receipt.Proof.Result },
		"neighbor's index":   func(file *receiptFile) { file.receipt.Proof.Index = neighbor.receipt.Proof.Index },
		"index in the frame": func(file *receiptFile) { file.framed.Index = neighbor.framed.Index },
		"write count":        func(file *receiptFile) { file.framed.WriteCount++ },
		"merkle path":        func(file *receiptFile) { file.framed.MerklePath[0][0]++ },
		"no merkle path":     func(file *receiptFile) { file.framed.MerklePath = nil },
		"host key":           func(file *receiptFile) { file.framed.HostKey[0]++ },
		"host signature":     func(file *receiptFile) { file.framed.Signature[0]++ },
		"no write":           func(file *receiptFile) { file.framed = &wire.FramedWrite{} },
		"q-1 signatures":     func(file *receiptFile) { file.receipt.Signatures = file.receipt.Signatures[1:] },
		"key": editBody(func(body *wire.RequestBody) {
			body.Transaction = bytes.ReplaceAll(body.Transaction, []byte(keys[0]), []byte(keys[1]))
		}),
		"delegation": editBody(func(body *wire.RequestBody) { body.Delegation[0]++ }),
		"signer":     editBody(func(body *wire.RequestBody) { body.SignerKey[0]++ }),
	} {
		file := decodeReceiptFile(t, contents[keys[0]])
		edit(&file)
		_, err := client.VerifyReceiptFile(trust, file.encodeFile(t))
		require.ErrorIs(t, err, client.ErrInvalidReceipt, name)
		require.NoError(t, os.WriteFile(path, file.encodeFile(t), 0o600))
		result := cluster.RunCommand(1, "receipt", "verify", path)
		require.NotZero(t, result.ExitStatus, name)
		require.Contains(t, result.Stderr, "invalid receipt", name)
	}
}
