package operation

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrInvalidReceipt reports a receipt that does not prove its result.
var ErrInvalidReceipt = errors.New("invalid receipt")

// VerifyReceipt checks that a quorum of the receipt's own epoch record signed its result (W3).
// Anyone can invent such a record, so a caller that did not receive the signatures directly must
// also call VerifyReceiptSigners or compare the epoch with the epoch chain. verifier may be nil.
func VerifyReceipt(receipt *wire.Receipt, clusterID wire.Digest, members *membership.MemberList, verifier *signature.Verifier) (*wire.Result, *membership.Epoch, error) {
	if version := receipt.GetFormatVersion(); version != wire.FormatVersion {
		return nil, nil, fmt.Errorf("%w: %w: got %d, expected %d", ErrInvalidReceipt, wire.ErrFormatVersion, version, wire.FormatVersion)
	}
	result, err := VerifyResultProof(receipt.Proof)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	epoch, err := membership.DecodeEpoch(receipt.Epoch, clusterID, members)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	executed := receipt.Proof.Executed
	if !bytes.Equal(executed.EpochDigest, epoch.Digest[:]) || executed.Sequence <= epoch.ParentSequence {
		return nil, nil, fmt.Errorf("%w: sequence=%d was not executed in epoch=%d", ErrInvalidReceipt, executed.Sequence, epoch.Number)
	}
	if err := epoch.VerifySignatures(verifier, BuildExecutedBytes(clusterID, executed), receipt.Signatures); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	return result, epoch, nil
}

// VerifyReceiptSigners checks that chains[i] certifies the key behind receipt.Signatures[i] as a
// signing key of that member. The receipt and epoch must come from VerifyReceipt. Each chain is
// verified as of its issuance, because a receipt outlives its certificates (K4).
func VerifyReceiptSigners(receipt *wire.Receipt, epoch *membership.Epoch, chains []*wire.CertificateChain) error {
	if err := verifySigners(receipt.Signatures, epoch, chains); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	return nil
}

func verifySigners(signatures []*wire.MemberSignature, epoch *membership.Epoch, chains []*wire.CertificateChain) error {
	if len(chains) != len(signatures) {
		return fmt.Errorf("%d certificate chains for %d signatures", len(chains), len(signatures))
	}
	// The first release let any CA certify a signing key. Such a chain counts if f+1 others meet the current rules: one of
	// those members is correct, and has signed the digest of the epoch, which lists every key.
	originalChainBudget := len(chains) - epoch.GetFaultCount() - 1
	originDigests := map[string]bool{}
	for index, encodedChain := range chains {
		member := int(signatures[index].Member)
		if epoch.GetAwaitedKey(member) != nil {
			continue // The signature was verified with the chain that it carries (M7).
		}
		identity, err := epoch.VerifySigningChainAtIssuance(encodedChain)
		if err != nil && originalChainBudget > 0 && !pki.HasWorkloadAuthority(encodedChain) {
			originalChainBudget--
			identity, err = epoch.WithOriginalRules().VerifySigningChainAtIssuance(encodedChain)
		}
		if err != nil {
			return fmt.Errorf("member=%d: %w", member, err)
		}
		if identity.Member != member || !bytes.Equal(identity.PublicKey, epoch.GetActiveKey(member)) {
			return fmt.Errorf("the certificate of %s is not for the active key of member=%d", identity.ID, member)
		}
		if err := membership.CheckEpochClaim(identity, epoch.ClusterID, epoch.Keys); err != nil {
			return err
		}
		if digest := identity.EpochClaim.GetOriginDigest(); len(digest) > 0 {
			originDigests[string(digest)] = true
		}
	}
	if len(originDigests) > 1 {
		return fmt.Errorf("%w: the keys are from %d genesis records", membership.ErrEpochClaim, len(originDigests))
	}
	return nil
}

// ListUndatedSigners returns the companies whose certificate in a verified file has no epoch claim, like those of
// v0.3.0 and earlier. Such a key may have been retired long before the other signers' keys existed.
func ListUndatedSigners(
	signatures []*wire.MemberSignature, epoch *membership.Epoch, chains []*wire.CertificateChain,
) (companies []string) {
	for index, signed := range signatures {
		encodedChain := chains[index]
		if _, interimChain, err := membership.SplitInterimSignature(signed.Signature); err == nil {
			encodedChain = interimChain
		}
		if chain, err := pki.ParseChain(encodedChain); err != nil || chain.GetUnverifiedIdentity().EpochClaim == nil {
			companies = append(companies, epoch.Members[signed.Member].Name)
		}
	}
	return companies
}
