package wire

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// MaxLogResponseBlockCount bounds the blocks of one LogResponse.
	MaxLogResponseBlockCount = 2048
	// MaxMissingBodyCount and MaxMissingBodyBytes bound a MissingBodies, which votes do not overtake.
	MaxMissingBodyCount = 128
	MaxMissingBodyBytes = 128 << 10
	// maxControlMessageBytes bounds messages without blocks, requests or chunks, apart from their certificates.
	maxControlMessageBytes = 40 << 10
	// maxQuorumSignatureBytes bounds the signatures of one certificate, if every member has an interim key.
	maxQuorumSignatureBytes = MaxMemberCount * MaxMemberSignatureBytes
	// maxEnvelopeBytes bounds what a Proposal or Forward holds besides its block or requests.
	maxEnvelopeBytes = 512
)

// Field numbers of the messages that may exceed maxControlMessageBytes.
const (
	proposalField         = 4
	viewChangeField       = 7
	newViewField          = 8
	forwardField          = 10
	blockResponseField    = 13
	logResponseField      = 15
	snapshotResponseField = 19
	missingBodiesField    = 21
	nextMemberListField   = 30
	repairRequestField    = 40
	repairResponseField   = 41
)

// ErrMalformedPeerMessage reports a frame that is not one PeerMessage within its size limit.
var ErrMalformedPeerMessage = errors.New("malformed peer message")

// DecodePeerMessage decodes a frame, which the result aliases.
func DecodePeerMessage(frame []byte) (*PeerMessage, error) {
	message := &PeerMessage{}
	err := checkFrameSize(frame)
	if err == nil {
		// Even the longest message has few elements, because its blocks and chunks stay encoded.
		err = decodeWithinLimit(frame, message, nil, baseDecodedBytes)
	}
	if err == nil {
		err = checkRetainedFrame(message, len(frame))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedPeerMessage, err)
	}
	return message, nil
}

func checkFrameSize(frame []byte) error {
	field, _, length := protowire.ConsumeField(frame)
	if length != len(frame) {
		return errors.New("expected exactly one field")
	}
	limit := maxControlMessageBytes
	switch field {
	case proposalField, forwardField, blockResponseField:
		limit += MaxBlockBytes
	case missingBodiesField:
		limit += MaxMissingBodyBytes
	case viewChangeField, newViewField:
		limit += 2 * maxQuorumSignatureBytes
	case nextMemberListField:
		limit += MaxMemberCount * MaxChainLength * MaxCertificateBytes
	case logResponseField, snapshotResponseField, repairRequestField, repairResponseField:
		limit = MaxPeerMessageBytes
	}
	if len(frame) > limit {
		return fmt.Errorf("field %d has %d bytes, limit %d", field, len(frame), limit)
	}
	return nil
}

// checkRetainedFrame refuses padding. Replicas retain blocks and requests, and with them the frame, but
// budget only for their size.
func checkRetainedFrame(message *PeerMessage, frameBytes int) error {
	var payloads [][]byte
	limit := maxEnvelopeBytes
	switch body := message.Body.(type) {
	case *PeerMessage_Proposal:
		payloads = [][]byte{body.Proposal.GetBlock()}
		limit += min(len(body.Proposal.GetVote().GetSignature()), MaxMemberSignatureBytes)
	case *PeerMessage_Forward:
		payloads = slices.Concat(body.Forward.GetRequests(), body.Forward.GetDigests())
	case *PeerMessage_LogResponse:
		if payloads, limit = body.LogResponse.GetBlocks(), maxControlMessageBytes; len(payloads) > MaxLogResponseBlockCount {
			return fmt.Errorf("%d blocks, limit %d", len(payloads), MaxLogResponseBlockCount)
		}
		signatures := body.LogResponse.GetCommit().GetSignatures()
		for _, entry := range signatures[:min(len(signatures), MaxMemberCount)] {
			limit += min(len(entry.Signature), MaxMemberSignatureBytes)
		}
	default:
		return nil
	}
	envelopeBytes := frameBytes
	for _, payload := range payloads {
		envelopeBytes -= len(payload)
	}
	if envelopeBytes > limit {
		return fmt.Errorf("%d bytes around a payload of %d, limit %d", envelopeBytes, frameBytes-envelopeBytes, limit)
	}
	return nil
}
