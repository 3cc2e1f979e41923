package checker

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"slices"
)

// getBarrierDigest returns the block that a member's interim keys must name, or nil if it awaits no key.
func (r receipt) getBarrierDigest(member uint64) []byte {
	return r.getMemberKeys(member).getMessage(5).getMessage(1)
}

// verifyInterimSignature checks a signature that is followed by the chain of its key.
func (v *receiptVerifier) verifyInterimSignature(member uint64, barrierDigest, signedBytes, signature []byte) error {
	chain := message(signature[min(len(signature), ed25519.SignatureSize):]).listMessages(1)
	var certificates [][]byte
	for _, encoded := range chain {
		certificates = append(certificates, encoded)
	}
	if len(certificates) == 0 {
		return fmt.Errorf("member=%d awaits a key, but its signature has no chain", member)
	}
	leaf, err := x509.ParseCertificate(certificates[0])
	if err != nil {
		return err
	}
	publicKey, _ := leaf.PublicKey.(ed25519.PublicKey)
	expectedUnit := "barrier:" + base64.RawURLEncoding.EncodeToString(barrierDigest)
	if !slices.Contains(leaf.Subject.OrganizationalUnit, expectedUnit) ||
		!v.verifySignature(string(publicKey), signedBytes, signature[:ed25519.SignatureSize]) {
		return fmt.Errorf("member=%d has an interim key of another barrier, or an invalid signature", member)
	}
	return v.verifyChain(signer{member, string(publicKey)}, certificates)
}
