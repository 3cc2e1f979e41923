package client

import (
	"crypto/sha256"
	"fmt"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ClusterChange is a change that takes effect when q companies have approved it. Companies that build
// it from the same arguments approve the same proposal. That of a Proposal may also be a suspension or its lift,
// which need f+1.
type ClusterChange struct {
	encoded []byte
	// These are set instead for a suspension or its lift.
	suspendedCompany string
	isLift           bool
}

func newClusterChange(message *wire.ClusterChange) ClusterChange {
	return ClusterChange{encoded: wire.Encode(message)}
}

func parseCompanyEntry(description []byte) (*wire.CompanyEntry, error) {
	parsed, err := config.ParseDescription(description)
	if err != nil {
		return nil, fmt.Errorf("%w: company description: %w", ErrInvalid, err)
	}
	return &wire.CompanyEntry{Member: parsed.Member, IssuerWrappingKey: parsed.Keys.IssuerWrappingKey, RecoveryWrappingKey: parsed.Keys.RecoveryWrappingKey}, nil
}

// NewAdditionChange makes the company in description, the content of its company.json, a candidate. It
// becomes a voter when its replica has caught up.
func NewAdditionChange(description []byte) (ClusterChange, error) {
	entry, err := parseCompanyEntry(description)
	if err != nil {
		return ClusterChange{}, err
	}
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}}), nil
}

// NewRemovalChange removes a voter, a candidate or an expelled company, with its grants in other companies'
// namespaces. See Member.RequiresExpulsion.
func NewRemovalChange(company string) ClusterChange {
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: company}})
}

// NewExpulsionChange ends a voter's vote and access as a removal does, but keeps the size of the quorum. The company
// counts as one of the f faulty members until it is removed or returns.
func NewExpulsionChange(company string) ClusterChange {
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_ExpelMember{ExpelMember: company}})
}

// NewAddressChange replaces the addresses at which clients and peers reach a company's replica.
func NewAddressChange(company, clientAddress, peerAddress string) ClusterChange {
	member := &wire.Member{Name: company, ClientAddress: clientAddress, PeerAddress: peerAddress}
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_SetAddresses{SetAddresses: member}})
}

// NewRootChange replaces a company's root and wrapping keys with those in description. That revokes
// every certificate under the previous root.
func NewRootChange(description []byte) (ClusterChange, error) {
	entry, err := parseCompanyEntry(description)
	if err != nil {
		return ClusterChange{}, err
	}
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_ReplaceRoot{ReplaceRoot: entry}}), nil
}

// NewProtocolChange switches to a later protocol version. Replicas that do not support it stop.
func NewProtocolChange(version uint32) ClusterChange {
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_ProtocolVersion{ProtocolVersion: version}})
}

// NewQuotaChange replaces a company's whole quota. A zero field selects its default.
func NewQuotaChange(company string, quota Quota) ClusterChange {
	return newClusterChange(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: company, Quota: &wire.Quota{
		MaxBytes: quota.MaxBytes, MaxKeys: quota.MaxKeys, MaxRequestsPerSecond: quota.MaxRequestsPerSecond, MaxWorkPerSecond: quota.MaxWorkPerSecond,
	}}}})
}

func (c ClusterChange) decode() *wire.ClusterChange {
	message, err := membership.DecodeChange(c.encoded)
	if err != nil {
		message.Reset()
	}
	return message
}

// String describes the change. It shows a root by the SHA-256 digest of its certificate.
func (c ClusterChange) String() string {
	if c.isLift {
		return "lift the suspension of " + c.suspendedCompany
	}
	if c.suspendedCompany != "" {
		return "suspend " + c.suspendedCompany
	}
	describeEntry := func(member *wire.Member) string {
		return fmt.Sprintf("trust_domain=%s client_address=%s peer_address=%s root=%s", member.GetTrustDomain(), member.GetClientAddress(), member.GetPeerAddress(), formatRootDigest(member))
	}
	switch kind := c.decode().Kind.(type) {
	case *wire.ClusterChange_AddMember:
		member := kind.AddMember.GetMember()
		if replaced := member.GetReplacedCompany(); replaced != "" {
			return fmt.Sprintf("replace %s with %s: %s", replaced, member.Name, describeEntry(member))
		}
		return fmt.Sprintf("add %s: %s", member.GetName(), describeEntry(member))
	case *wire.ClusterChange_RemoveMember:
		return "remove " + kind.RemoveMember
	case *wire.ClusterChange_ExpelMember:
		return "expel " + kind.ExpelMember
	case *wire.ClusterChange_SetAddresses:
		member := kind.SetAddresses
		return fmt.Sprintf("set the addresses of %s: client_address=%s peer_address=%s", member.GetName(), member.GetClientAddress(), member.GetPeerAddress())
	case *wire.ClusterChange_ReplaceRoot:
		member := kind.ReplaceRoot.GetMember()
		return fmt.Sprintf("replace the root of %s: root=%s", member.GetName(), formatRootDigest(member))
	case *wire.ClusterChange_ProtocolVersion:
		return fmt.Sprintf("switch to protocol version %d", kind.ProtocolVersion)
	case *wire.ClusterChange_SetQuota:
		return describeQuotaChange(kind.SetQuota)
	default:
		return "a change that this build does not know"
	}
}

func formatRootDigest(member *wire.Member) string {
	return fmt.Sprintf("%x", sha256.Sum256(member.GetRootCertificate()))
}
