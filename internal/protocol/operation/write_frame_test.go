package operation

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

var frameClusterID = wire.Digest{7}

func newRandomSigner() signature.Signer {
	return signature.NewEd25519Signer(signature.GenerateKey(rand.Reader))
}

func buildFrameBodies(host signature.Signer, count int) []*wire.RequestBody {
	notAfter, bodies := time.Unix(2000, 0), make([]*wire.RequestBody, count)
	delegations := []Delegation{SignDelegation(frameClusterID, newRandomSigner(), host.GetPublicKey(), notAfter), SignDelegation(frameClusterID, newRandomSigner(), host.GetPublicKey(), notAfter)}
	for index := range bodies {
		bodies[index] = &wire.RequestBody{SessionId: make([]byte, SessionIDSize), RequestNumber: uint64(index), DeadlineNs: notAfter.UnixNano(), Transaction: []byte{10, 0}}
		delegations[index/2%2].ApplyTo(bodies[index])
	}
	return bodies
}

func TestFrameDecodesAndEachWriteVerifiesAlone(t *testing.T) {
	host := newRandomSigner()
	frame := SignFrame(frameClusterID, host, buildFrameBodies(host, 5))
	decoded, err := DecodeRequest(frame.Encoded, frameClusterID, nil)
	require.NoError(t, err)
	require.Equal(t, frame.Digest, decoded.Digest)
	for index, expected := range frame.Writes {
		require.Equal(t, expected.Digest, decoded.Writes[index].Digest)
		framed := decoded.BuildFramedWrite(index)
		write, err := VerifyFramedWrite(framed, frameClusterID)
		require.NoError(t, err)
		require.Equal(t, expected.Digest, write.Digest)
		_, err = VerifyFramedWrite(framed, wire.Digest{8})
		require.ErrorIs(t, err, ErrInvalidRequest)
		framed.Write = decoded.BuildFramedWrite((index + 1) % 5).Write
		_, err = VerifyFramedWrite(framed, frameClusterID)
		require.ErrorIs(t, err, ErrInvalidRequest)
	}
}

func TestFrameWithOneInvalidWriteIsRefused(t *testing.T) {
	host := newRandomSigner()
	for name, change := range map[string]func(body *wire.RequestBody){
		"delegation to another host": func(body *wire.RequestBody) {
			other := buildFrameBodies(newRandomSigner(), 1)[0]
			body.SignerKey, body.Delegation = other.SignerKey, other.Delegation
		},
		"another signer":            func(body *wire.RequestBody) { body.SignerKey = newRandomSigner().GetPublicKey() },
		"no signer":                 func(body *wire.RequestBody) { body.SignerKey, body.Delegation = nil, nil },
		"extended delegation":       func(body *wire.RequestBody) { body.DelegationNotAfterNs++ },
		"deadline after delegation": func(body *wire.RequestBody) { body.DeadlineNs += int64(MaxDeadlineDistance) + 1 },
		"membership command":        func(body *wire.RequestBody) { body.MembershipCommand = []byte{1} },
		"too many operations":       func(body *wire.RequestBody) { body.Transaction = bytes.Repeat([]byte{10, 0}, wire.MaxOperationCount) },
	} {
		for index := range 4 {
			bodies := buildFrameBodies(host, 4)
			change(bodies[index])
			valid := SignFrame(frameClusterID, host, buildFrameBodies(host, 3)).Encoded
			decoded := DecodeRequests([][]byte{valid, SignFrame(frameClusterID, host, bodies).Encoded, valid}, frameClusterID, nil)
			require.ErrorIs(t, decoded[1].Err, ErrInvalidRequest, "%s at index %d", name, index)
			require.NoError(t, errors.Join(decoded[0].Err, decoded[2].Err))
		}
	}
}

func TestEveryRangeProvesTheSamePathsAsTheWholeTree(t *testing.T) {
	for count := 1; count <= 19; count++ {
		writes, results := make([]Write, count), make([][]byte, count)
		for index := range writes {
			writes[index].Digest, results[index] = wire.Digest{byte(index)}, wire.Encode(&wire.Result{Index: uint32(index)})
		}
		for first := range count {
			for end := first + 1; end <= count; end++ {
				request := &Request{Writes: writes[first:end]}
				whole := NewBlockResults(wire.Digest{}, &Block{Requests: []*Request{{Writes: writes[:first]}, request, {Writes: writes[end:]}}}, results)
				rangeProof, name := whole.BuildRangeProof(1), fmt.Sprintf("count=%d first=%d end=%d", count, first, end)
				part, err := VerifyRangeProof(request, rangeProof)
				require.NoError(t, err, name)
				for index := first; index < end; index++ {
					require.True(t, whole.BuildProof(index).EqualVT(part.BuildProof(index-first)), name)
					_, err := VerifyResultProof(whole.BuildProof(index))
					require.NoError(t, err, name)
				}
				shifted, padded, changed := rangeProof.CloneVT(), rangeProof.CloneVT(), rangeProof.CloneVT()
				shifted.FirstIndex, padded.MerkleBoundary, changed.Results[0] = shifted.FirstIndex+1, append(padded.MerkleBoundary, make([]byte, 32)), []byte{8, 1}
				for _, invalid := range []*wire.RangeProof{shifted, padded, changed} {
					_, err = VerifyRangeProof(request, invalid)
					require.ErrorIs(t, err, ErrInvalidProof, name)
				}
			}
		}
	}
}
