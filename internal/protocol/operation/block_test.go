package operation_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	merkleproof "github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	requestClusterID = wire.Digest{1}
	requestSigner    = signature.NewEd25519Signer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	blockHeader      = operation.BlockHeader{Rules: rules.Current, Epoch: 1, Sequence: 2, Parent: wire.Digest{3}, Time: 4}
)

func signEditedRequest(edit func(*wire.RequestBody)) *operation.Request {
	body := &wire.RequestBody{SessionId: make([]byte, operation.SessionIDSize), Transaction: []byte("transaction")}
	edit(body)
	return operation.SignRequest(requestClusterID, requestSigner, body)
}

func signNumberedRequests(count int) (requests []*operation.Request) {
	for number := range count {
		requests = append(requests, signEditedRequest(func(body *wire.RequestBody) { body.RequestNumber = uint64(number) }))
	}
	return requests
}

func TestRequestSignatureCoversEveryByte(t *testing.T) {
	request, verifier := signNumberedRequests(1)[0], signature.NewVerifier(16)
	decoded, err := operation.DecodeRequest(request.Encoded, requestClusterID, verifier)
	require.NoError(t, err)
	require.Equal(t, request.Digest, decoded.Digest)
	for index := range request.Encoded {
		altered := bytes.Clone(request.Encoded)
		altered[index] ^= 1
		for _, invalid := range [][]byte{altered, request.Encoded[:index]} {
			_, err := operation.DecodeRequest(invalid, requestClusterID, verifier)
			require.ErrorIs(t, err, operation.ErrInvalidRequest, "index=%d", index)
		}
	}
	_, err = operation.DecodeRequest(request.Encoded, wire.Digest{2}, verifier)
	require.ErrorIs(t, err, operation.ErrInvalidRequest)
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	valid := signNumberedRequests(1)[0].Encoded
	for name, encoded := range map[string][]byte{
		"unknown field":    slices.Concat(valid, []byte{0x78, 1}),
		"repeated fields":  slices.Concat(valid, valid),
		"short session ID": signEditedRequest(func(body *wire.RequestBody) { body.SessionId = []byte{1} }).Encoded,
		"no payload":       signEditedRequest(func(body *wire.RequestBody) { body.Transaction = nil }).Encoded,
		"both payloads":    signEditedRequest(func(body *wire.RequestBody) { body.MembershipCommand = []byte{1} }).Encoded,
		"oversized":        signEditedRequest(func(body *wire.RequestBody) { body.Transaction = make([]byte, wire.MaxRequestBytes) }).Encoded,
	} {
		_, err := operation.DecodeRequest(encoded, requestClusterID, nil)
		require.ErrorIs(t, err, operation.ErrInvalidRequest, name)
	}
}

func TestBlockDigestCoversHeaderAndRequestOrder(t *testing.T) {
	requests := signNumberedRequests(2)
	blocks := []*operation.Block{
		operation.NewBlock(blockHeader, requests),
		operation.NewBlock(blockHeader, nil),
		operation.NewBlock(blockHeader, []*operation.Request{requests[1], requests[0]}),
	}
	for _, header := range []operation.BlockHeader{{}, {Epoch: 1}, {Sequence: 1}, {Parent: wire.Digest{1}}, {Time: 1}} {
		blocks = append(blocks, operation.NewBlock(header, requests))
	}
	digests := map[wire.Digest]bool{}
	for _, block := range blocks {
		decoded, err := operation.DecodeProposedBlock(block.Encoded, requestClusterID, nil, nil)
		require.NoError(t, err)
		require.Equal(t, block.BlockHeader, decoded.BlockHeader)
		require.Equal(t, block.Digest, decoded.Digest)
		require.Len(t, decoded.Requests, len(block.Requests))
		digests[block.Digest] = true
	}
	require.Len(t, digests, len(blocks))
}

func TestInvalidBlocksAreRefused(t *testing.T) {
	request := signNumberedRequests(1)[0]
	command := signEditedRequest(func(body *wire.RequestBody) { body.Transaction, body.MembershipCommand = nil, []byte{1} })
	large := signEditedRequest(func(body *wire.RequestBody) { body.Transaction = make([]byte, wire.MaxValueBytes) })
	wrongSignature := &operation.Request{Encoded: bytes.Clone(request.Encoded)}
	wrongSignature.Encoded[len(request.Encoded)-1] ^= 1
	for name, requests := range map[string][]*operation.Request{
		"command after request": {request, command},
		"request after command": {command, request},
		"wrong signature":       {request, wrongSignature},
		"too many requests":     slices.Repeat([]*operation.Request{request}, wire.MaxBlockRequestCount+1),
		"too many bytes":        slices.Repeat([]*operation.Request{large}, wire.MaxBlockBytes/wire.MaxValueBytes+1),
	} {
		encoded := operation.NewBlock(blockHeader, requests).Encoded
		block, err := operation.DecodeProposedBlock(encoded, requestClusterID, signature.NewVerifier(16), nil)
		if name == "wrong signature" {
			require.True(t, block.HasInvalidSignature)
		} else {
			require.ErrorIs(t, err, operation.ErrInvalidBlock, name)
		}
		_, err = operation.DecodeCommittedBlock(encoded, requestClusterID)
		require.Equal(t, name == "wrong signature", err == nil, name)
	}
}

// buildNumberedResults gives each result its own index.
func buildNumberedResults(count int) *operation.BlockResults {
	var results [][]byte
	for index := range count {
		results = append(results, wire.Encode(&wire.Result{Code: wire.Code_CODE_OK, Index: uint32(index)}))
	}
	return operation.NewBlockResults(wire.Digest{9}, operation.NewBlock(blockHeader, signNumberedRequests(count)), results)
}

func TestEveryResultOfEveryTreeSizeHasAProof(t *testing.T) {
	for count := range 35 {
		results := buildNumberedResults(count)
		require.Len(t, results.Executed.ResultRoot, len(wire.Digest{}))
		for index := range count {
			result, err := operation.VerifyResultProof(results.BuildProof(index))
			require.NoError(t, err, "count=%d index=%d", count, index)
			require.EqualValues(t, index, result.Index)
			// The library's own hasher shows that the tree is RFC 6962's.
			leaf := rfc6962.DefaultHasher.HashLeaf(slices.Concat(results.WriteDigests[index][:], results.Results[index]))
			path := results.BuildProof(index).MerklePath
			require.NoError(t, merkleproof.VerifyInclusion(rfc6962.DefaultHasher, uint64(index), uint64(count), leaf, path, results.Executed.ResultRoot))
		}
	}
}

func TestAlteredResultProofsAreRefused(t *testing.T) {
	results := buildNumberedResults(5)
	other := results.BuildProof(3)
	for name, edit := range map[string]func(*wire.ResultProof){
		"another request":    func(proof *wire.ResultProof) { proof.RequestDigest = other.RequestDigest },
		"another result":     func(proof *wire.ResultProof) { proof.Result = other.Result },
		"another index":      func(proof *wire.ResultProof) { proof.Index = other.Index },
		"index out of range": func(proof *wire.ResultProof) { proof.Index = 5 },
		"another block":      func(proof *wire.ResultProof) { proof.Executed = buildNumberedResults(6).Executed },
		"short path":         func(proof *wire.ResultProof) { proof.MerklePath = proof.MerklePath[1:] },
		"no statement":       func(proof *wire.ResultProof) { proof.Executed = nil },
		"shifted boundary": func(proof *wire.ResultProof) {
			proof.RequestDigest, proof.Result = slices.Concat(proof.RequestDigest, proof.Result[:2]), proof.Result[2:]
		},
	} {
		proof := results.BuildProof(2).CloneVT()
		edit(proof)
		_, err := operation.VerifyResultProof(proof)
		require.ErrorIs(t, err, operation.ErrInvalidProof, name)
	}
}

func TestExecutedSignatureCoversEveryField(t *testing.T) {
	valid := buildNumberedResults(1).Executed
	expected := operation.BuildExecutedBytes(requestClusterID, valid)
	require.NotEqual(t, expected, operation.BuildExecutedBytes(wire.Digest{2}, valid))
	for index, edit := range []func(*wire.Executed){
		func(executed *wire.Executed) { executed.EpochDigest[0]++ },
		func(executed *wire.Executed) { executed.Sequence++ },
		func(executed *wire.Executed) { executed.BlockDigest[0]++ },
		func(executed *wire.Executed) { executed.ResultRoot[0]++ },
		func(executed *wire.Executed) { executed.ResultCount++ },
	} {
		executed := valid.CloneVT()
		edit(executed)
		require.NotEqual(t, expected, operation.BuildExecutedBytes(requestClusterID, executed), fmt.Sprint("edit ", index))
	}
}

func TestProposedBlockReusesOnlyIdenticalCachedRequests(t *testing.T) {
	requests, cache := signNumberedRequests(2), &operation.RequestCache{}
	cache.AddRequest(requests[0])
	cache.AddRequest(requests[1])
	changed := &operation.Request{Encoded: bytes.Clone(requests[1].Encoded)}
	changed.Encoded[len(changed.Encoded)-1] ^= 1
	block, err := operation.DecodeProposedBlock(operation.NewBlock(blockHeader, []*operation.Request{requests[0], changed}).Encoded, requestClusterID, nil, cache)
	require.NoError(t, err)
	require.Same(t, requests[0], block.Requests[0])
	require.Equal(t, changed.Encoded, block.Requests[1].Encoded)
	require.True(t, block.HasInvalidSignature)
}

func FuzzDecodeBlock(f *testing.F) {
	requests, verifier := signNumberedRequests(2), signature.NewVerifier(16)
	f.Add(operation.NewBlock(blockHeader, requests).Encoded)
	f.Add(requests[0].Encoded)
	signedDigests := []wire.Digest{requests[0].Digest, requests[1].Digest}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := operation.DecodeRequest(encoded, requestClusterID, verifier); err == nil {
			require.Contains(t, signedDigests, request.Digest)
		}
		if block, err := operation.DecodeProposedBlock(encoded, requestClusterID, verifier, nil); err == nil && !block.HasInvalidSignature {
			for _, request := range block.Requests {
				require.Contains(t, signedDigests, request.Digest)
			}
		}
	})
}

func FuzzVerifyResultProof(f *testing.F) {
	results := buildNumberedResults(5)
	f.Add(wire.Encode(results.BuildProof(2)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var proof wire.ResultProof
		if proof.UnmarshalVT(encoded) != nil {
			return
		}
		if _, err := operation.VerifyResultProof(&proof); err == nil && proof.Executed.EqualVT(results.Executed) {
			require.Equal(t, results.Results[proof.Index], proof.Result)
			require.Equal(t, results.WriteDigests[proof.Index][:], proof.RequestDigest)
		}
	})
}
