package membership

import (
	"crypto/x509"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const genesisSignatureDomain wire.Domain = "genesis-signature"

// GenesisSignature is a founding company's signature, by its root, on a cluster ID.
type GenesisSignature struct {
	Company   string `json:"company"`
	Signature []byte `json:"signature"`
}

// Sign returns company's signature on the genesis record.
func (g *Genesis) Sign(company string, root signature.Signer) GenesisSignature {
	return GenesisSignature{Company: company, Signature: root.Sign(wire.BuildSignedBytes(genesisSignatureDomain, g.ClusterID))}
}

// VerifyFounderSignatures requires a valid signature of every member, and no invalid one.
func (g *Genesis) VerifyFounderSignatures(signatures []GenesisSignature) error {
	members := g.Epoch.MemberList
	hasSigned := make([]bool, members.GetMemberCount())
	for _, entry := range signatures {
		member := members.FindMember(entry.Company)
		if member < 0 {
			return fmt.Errorf("%w: signer %.64q is not a member", ErrInvalidGenesis, entry.Company)
		}
		root, err := x509.ParseCertificate(members.Members[member].RootCertificate)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidGenesis, err)
		}
		publicKey, err := signature.EncodePublicKey(root.PublicKey)
		if err != nil || !signature.Verify(publicKey, wire.BuildSignedBytes(genesisSignatureDomain, g.ClusterID), entry.Signature) {
			return fmt.Errorf("%w: the signature of %s is not valid for cluster ID %s", ErrInvalidGenesis, entry.Company, g.ClusterID)
		}
		hasSigned[member] = true
	}
	var missing []string
	for member, entry := range members.Members {
		if !hasSigned[member] {
			missing = append(missing, entry.Name)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%w: no signature of %s", ErrInvalidGenesis, strings.Join(missing, ", "))
	}
	return nil
}
