package operation

import (
	"encoding/binary"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const checkpointDomain wire.Domain = "checkpoint"

// BuildCheckpointBytes returns what a replica signs, in epoch, about one of its checkpoints.
func BuildCheckpointBytes(epoch *membership.Epoch, sequence uint64, stateDigest wire.Digest) []byte {
	return wire.BuildSignedBytes(checkpointDomain, epoch.ClusterID, epoch.Digest[:], binary.BigEndian.AppendUint64(nil, sequence), stateDigest[:])
}

// VerifyCheckpointCertificate checks offline that certified keys of a quorum signed a checkpoint, under
// trusted or a predecessor of it. Like a receipt, the result is only as good as those keys.
func VerifyCheckpointCertificate(certificate *wire.CheckpointCertificate, clusterID wire.Digest, trusted *membership.MemberList, sequence uint64, stateDigest wire.Digest) (*membership.Epoch, error) {
	members, err := trusted.DecodeIncludedList(certificate.GetMemberList())
	if err != nil {
		return nil, err
	}
	epoch, err := membership.DecodeEpoch(certificate.GetEpoch(), clusterID, members)
	if err != nil {
		return nil, err
	}
	if err := epoch.VerifySignatures(nil, BuildCheckpointBytes(epoch, sequence, stateDigest), certificate.Signatures); err != nil {
		return nil, err
	}
	return epoch, verifySigners(certificate.Signatures, epoch, certificate.Chains)
}

// VerifyCheckpointSignature checks one entry of a future certificate, so that one faulty member cannot void it.
func VerifyCheckpointSignature(epoch *membership.Epoch, sequence uint64, stateDigest wire.Digest, signed *wire.MemberSignature, chain *wire.CertificateChain) error {
	message := membership.SignedMessage{Member: signed.Member, Message: BuildCheckpointBytes(epoch, sequence, stateDigest), Signature: signed.Signature}
	if err := epoch.VerifySignature(nil, message); err != nil {
		return err
	}
	return verifySigners([]*wire.MemberSignature{signed}, epoch, []*wire.CertificateChain{chain})
}
