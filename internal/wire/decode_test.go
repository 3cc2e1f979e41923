package wire

import (
	"bytes"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func encodeBytesField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func measureAllocatedBytes(action func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func visitMessageTypes(t *testing.T, visit func(messageType protoreflect.MessageType)) {
	typeCount := 0
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if messageType.Descriptor().ParentFile().Package() == "heptad.v1" {
			typeCount++
			visit(messageType)
		}
		return true
	})
	require.Greater(t, typeCount, 100)
}

func TestOneReplicaCannotInflateClientMemory(t *testing.T) {
	const statusReportField, membersField = 7, 10
	frame := encodeBytesField(statusReportField, bytes.Repeat(encodeBytesField(membersField, nil), MaxReplicaMessageBytes/2-8))
	var err error
	require.Less(t, measureAllocatedBytes(func() { err = DecodeBounded(frame, &ReplicaMessage{}) }), 1<<20)
	require.ErrorIs(t, err, ErrDecodedSize)
}

// TestEveryRepeatedFieldIsBounded fills each repeated field of each message, at each depth, with empty elements.
func TestEveryRepeatedFieldIsBounded(t *testing.T) {
	const maxDecodedBytes, elementCount = baseDecodedBytes, baseDecodedBytes/wordBytes + 1
	visitMessageTypes(t, func(messageType protoreflect.MessageType) {
		var visitFields func(descriptor protoreflect.MessageDescriptor, path []protowire.Number)
		visitFields = func(descriptor protoreflect.MessageDescriptor, path []protowire.Number) {
			for index := range descriptor.Fields().Len() {
				field := descriptor.Fields().Get(index)
				if field.Message() != nil {
					visitFields(field.Message(), append(path, field.Number()))
				}
				if field.Cardinality() != protoreflect.Repeated {
					continue
				}
				encoded := bytes.Repeat(encodeBytesField(field.Number(), nil), elementCount)
				if field.IsPacked() {
					encoded = encodeBytesField(field.Number(), make([]byte, elementCount))
				}
				for _, number := range slices.Backward(path) {
					encoded = encodeBytesField(number, encoded)
				}
				err := decodeWithinLimit(encoded, messageType.New().Interface().(BoundedMessage), nil, maxDecodedBytes)
				require.ErrorIs(t, err, ErrDecodedSize, "%s in %s", field.FullName(), messageType.Descriptor().Name())
			}
		}
		visitFields(messageType.Descriptor(), nil)
	})
}

// TestLayoutsCoverTheGeneratedTypes fails if a message or the generator outgrows what decoded_size.go assumes.
func TestLayoutsCoverTheGeneratedTypes(t *testing.T) {
	const minFieldBytes = 2
	fixedKinds := []protoreflect.Kind{
		protoreflect.Fixed32Kind, protoreflect.Fixed64Kind, protoreflect.Sfixed32Kind, protoreflect.Sfixed64Kind, protoreflect.FloatKind, protoreflect.DoubleKind,
	}
	visitMessageTypes(t, func(messageType protoreflect.MessageType) {
		descriptor := messageType.Descriptor()
		require.LessOrEqual(t, int(reflect.TypeOf(messageType.Zero().Interface()).Elem().Size()),
			computeStructBytes(descriptor, nil)+sliceHeaderBytes, descriptor.Name())
		for number, entry := range getLayout(descriptor, nil) {
			require.LessOrEqual(t, entry.allocatedBytes*maxUncheckedBytes/minFieldBytes, baseDecodedBytes, descriptor.Name())
			if entry.isPackable {
				require.NotContains(t, fixedKinds, descriptor.Fields().ByNumber(protowire.Number(number)).Kind(), descriptor.Name())
			}
		}
	})
}

// TestUnusualEncodingsHideNoElements covers what the generated decoder reads differently from protowire.
func TestUnusualEncodingsHideNoElements(t *testing.T) {
	const elementCount = 1 << 18
	overlongTag := append(protowire.AppendVarint(nil, 1<<35|1<<3|uint64(protowire.BytesType)), 0)
	require.ErrorIs(t, decodeWithinLimit(bytes.Repeat(overlongTag, elementCount), &Transaction{}, nil, baseDecodedBytes),
		ErrDecodedSize)
	require.ErrorIs(t, DecodeBounded(bytes.Repeat(encodeBytesField(1, nil), elementCount), &Operation{}), ErrDecodedSize, "one oneof field, repeated")
	require.ErrorIs(t, decodeWithinLimit(encodeBytesField(99, make([]byte, baseDecodedBytes)),
		&Operation{}, nil, baseDecodedBytes), ErrDecodedSize, "unknown field")

	// The unfinished number takes the key's tag, so the generated decoder would read the key as fields.
	const keyField, versionsField = 1, 2
	unfinished := slices.Concat(encodeBytesField(versionsField, []byte{0x80}), encodeBytesField(keyField, make([]byte, 2*maxUncheckedBytes)))
	require.ErrorContains(t, DecodeBounded(unfinished, &VersionSelection{}), "decode VersionSelection")

	group := protowire.AppendGroup(protowire.AppendTag(nil, 99, protowire.StartGroupType), 99, encodeBytesField(1, make([]byte, maxUncheckedBytes)))
	require.NoError(t, DecodeBounded(group, &Block{}), "a committed block may have any unknown field")
}

// TestDensestValidMessagesAreAccepted gives each kind of message its most elements, each as short as it can be.
func TestDensestValidMessagesAreAccepted(t *testing.T) {
	digest, signature := make([]byte, len(Digest{})), make([]byte, 64)
	entries := slices.Repeat([]*MetadataEntry{{Name: "a"}}, MaxMetadataEntryCount)
	chain := &CertificateChain{Certificates: slices.Repeat([][]byte{make([]byte, 256)}, MaxChainLength)}
	wrap := &KeyWrap{Company: "a", Ciphertext: digest}
	vote := &Vote{Ballot: &Ballot{Phase: Phase_PHASE_COMMIT}, Signature: signature}
	certificate := &Certificate{Ballot: vote.Ballot, Signatures: slices.Repeat([]*MemberSignature{{Signature: signature}}, MaxMemberCount)}
	step := &MemberListStep{Approvals: slices.Repeat([]*SignedApproval{{Chain: chain, Signature: signature}}, MaxMemberCount)}
	buildTransaction := func(kind isOperation_Kind) *Transaction {
		return &Transaction{Operations: slices.Repeat([]*Operation{{Kind: kind}}, MaxOperationCount)}
	}
	for name, message := range map[string]interface {
		BoundedMessage
		Encodable
		MarshalVT() ([]byte, error)
	}{
		"purges":       buildTransaction(&Operation_Purge{Purge: &Purge{Key: "a/b/c"}}),
		"set metadata": buildTransaction(&Operation_UpdateMetadata{UpdateMetadata: &UpdateMetadata{Key: "a/b/c", SetCustomMetadata: entries}}),
		"replace metadata": buildTransaction(&Operation_UpdateMetadata{UpdateMetadata: &UpdateMetadata{
			Key: "a/b/c", SetCustomMetadata: entries, RemoveCustomMetadata: slices.Repeat([]string{"a"}, MaxMetadataEntryCount),
		}}),
		"versions":       buildTransaction(&Operation_Delete{Delete: &VersionSelection{Key: "a/b/c", Versions: slices.Repeat([]uint64{1}, MaxSelectedVersionCount/MaxOperationCount)}}),
		"wraps":          buildTransaction(&Operation_RepairWraps{RepairWraps: &RepairWraps{Wraps: slices.Repeat([]*KeyWrap{wrap}, MaxRequestBytes/MaxOperationCount/(wrap.SizeVT()+2))}}),
		"result":         &Result{Operations: slices.Repeat([]*OperationResult{{}}, MaxOperationCount)},
		"frame":          &Request{Writes: slices.Repeat([][]byte{signature}, MaxFrameLength)},
		"block":          &Block{Requests: slices.Repeat([][]byte{signature}, MaxBlockRequestCount)},
		"multi-get":      &Query{Kind: &Query_MultiGet{MultiGet: &MultiGetQuery{Gets: slices.Repeat([]*GetQuery{{Key: "a/b/c"}}, MaxMultiGetCount)}}},
		"values":         &QueryResult{Values: slices.Repeat([]*KeyValue{{Version: &VersionMetadata{}, CustomMetadata: entries}}, MaxMultiGetCount)},
		"key metadata":   &QueryResult{Metadata: &KeyMetadata{CustomMetadata: entries, Versions: slices.Repeat([]*VersionMetadata{{Version: 1}}, MaxVersionCount)}},
		"list":           &QueryResult{List: &ListPage{Names: slices.Repeat([]string{"a"}, MaxPageCount)}},
		"changes":        &QueryResult{Changes: &ChangePage{Suffixes: make([]string, MaxPageCount)}},
		"workloads":      &QueryResult{Workloads: slices.Repeat([]*Workload{{Id: "a"}}, MaxPageCount)},
		"namespace":      &QueryResult{Namespace: &Namespace{Grants: slices.Repeat([]*Grant{{Principal: "a"}}, MaxPrincipalCount), BlockedPrincipals: slices.Repeat([]string{"a"}, MaxPrincipalCount)}},
		"hints":          &ReplicaMessage{Body: &ReplicaMessage_Hints{Hints: &Hints{Subscriptions: make([]uint32, MaxSubscriptionsPerConnection), Sequences: make([]uint64, MaxSubscriptionsPerConnection)}}},
		"steps":          &MemberListUpdate{Steps: slices.Repeat([]*MemberListStep{step}, MaxReplicaMessageBytes/step.SizeVT())},
		"status report":  &StatusReport{EquivocationProofs: slices.Repeat([]*EquivocationProof{{NewViews: slices.Repeat([]*NewView{{ViewChanges: slices.Repeat([]*Vote{vote}, MaxMemberCount), Tip: certificate}}, 2)}}, MaxMemberCount)},
		"audit run":      &AuditRun{Entries: slices.Repeat([][]byte{make([]byte, 16)}, 1<<15)},
		"manifest, 1 TB": &SnapshotManifest{Chunks: slices.Repeat([]*SnapshotChunk{{StartKey: []byte("ka/b/cde"), ByteCount: 1 << 20, Digest: digest}}, 1<<20)},
	} {
		decoded := message.ProtoReflect().New().Interface().(BoundedMessage)
		require.NoError(t, DecodeBounded(Encode(message), decoded), name)
		require.Equal(t, message.SizeVT(), decoded.(Encodable).SizeVT(), name)
	}
	for _, body := range []isPeerMessage_Body{
		&PeerMessage_LogResponse{LogResponse: &LogResponse{Blocks: slices.Repeat([][]byte{make([]byte, 20<<10)}, MaxLogResponseBlockCount), Commit: certificate}},
		&PeerMessage_NewView{NewView: &NewView{ViewChanges: slices.Repeat([]*Vote{vote}, MaxMemberCount), Tip: certificate}},
		&PeerMessage_NextMemberList{NextMemberList: &NextMemberList{Step: step}},
		&PeerMessage_Status{Status: &Status{Checkpoints: slices.Repeat([]*Checkpoint{{StateDigest: digest}}, maxControlMessageBytes/40)}},
	} {
		_, err := DecodePeerMessage(Encode(&PeerMessage{Body: body}))
		require.NoError(t, err, "%T", body)
	}
}

// FuzzDecodeBounded requires the size check to accept whatever the generated decoder accepts, in a type without packed numbers.
func FuzzDecodeBounded(fuzz *testing.F) {
	fuzz.Add(Encode(&Receipt{Proof: &ResultProof{MerklePath: [][]byte{{1}}, Executed: &Executed{Sequence: 1}}, Signatures: []*MemberSignature{{Member: 1}}}))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		message := &Receipt{}
		remaining, err := getLayout(message.ProtoReflect().Descriptor(), nil).chargeFields(encoded, math.MaxInt32)
		if message.UnmarshalVTUnsafe(encoded) == nil {
			require.NoError(t, err)
			require.GreaterOrEqual(t, math.MaxInt32-remaining, sliceHeaderBytes*(len(message.Signatures)+len(message.GetProof().GetMerklePath())))
		}
	})
}

func BenchmarkDecodeBounded(b *testing.B) {
	for name, message := range map[string]*Request{
		"256 B":      {Body: make([]byte, 256)},
		"4 KiB":      {Body: make([]byte, 4<<10), Signature: make([]byte, 64)},
		"256 writes": {Writes: slices.Repeat([][]byte{make([]byte, 500)}, MaxFrameLength)},
	} {
		encoded := Encode(message)
		for variant, decode := range map[string]func([]byte) error{
			"bounded":   func(encoded []byte) error { return DecodeBounded(encoded, message) },
			"unbounded": message.UnmarshalVTUnsafe,
		} {
			b.Run(name+"/"+variant, func(b *testing.B) {
				for b.Loop() {
					*message = Request{}
					if err := decode(encoded); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
