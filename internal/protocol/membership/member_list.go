// Package membership defines who votes: the member list, epochs, channel bindings, and the one
// verifier of quorum certificates.
package membership

import (
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const memberListDomain wire.Domain = "member-list"

// ErrInvalidMemberList reports a member list that cannot be used.
var ErrInvalidMemberList = errors.New("invalid member list")

var memberNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// MemberList is an immutable, validated list of members. A member is named by its index, which is
// the same in every later list: candidates are appended, and removed members keep their entries.
type MemberList struct {
	Members []*wire.Member
	// Version orders the member lists of a cluster.
	Version uint64
	// EarlierDigests holds the digest of every earlier version, so a list vouches for its history.
	EarlierDigests [][]byte
	Encoded        []byte
	Digest         wire.Digest
	roots          []memberRoot
	voters         []int
	expelledCount  int
	// hasOriginalRules is set only in the result of WithOriginalRules.
	hasOriginalRules bool
	// allowsAnyKeyUsage is set only in the results of WithAnyKeyUsage and WithOriginalRules.
	allowsAnyKeyUsage bool
}

type memberRoot struct {
	certificate *x509.Certificate
	fingerprint wire.Digest
}

// Identity is a verified identity and the index of the member whose root vouches for it.
type Identity struct {
	pki.Identity
	Member int
}

// ComputeFaultCount returns f, the number of faulty members that memberCount members tolerate.
func ComputeFaultCount(memberCount int) int { return (memberCount - 1) / 3 }

// ComputeQuorumSize returns the smallest size at which any two quorums share f+1 members.
func ComputeQuorumSize(memberCount int) int {
	return (memberCount+ComputeFaultCount(memberCount))/2 + 1
}

// CheckMemberName returns an error unless name can be a company's name.
func CheckMemberName(name string) error {
	if !memberNamePattern.MatchString(name) {
		return fmt.Errorf("name %q does not match %s", name, memberNamePattern)
	}
	return nil
}

// NewMemberList encodes and validates members.
func NewMemberList(members []*wire.Member) (*MemberList, error) {
	return DecodeMemberList(wire.Encode(&wire.MemberList{FormatVersion: wire.FormatVersion, Members: members}))
}

// BuildNextList returns the successor of this list, in which no member has changed its index.
func (l *MemberList) BuildNextList(members []*wire.Member) (*MemberList, error) {
	hasSameName := func(first, second *wire.Member) bool { return first.Name == second.Name }
	if len(members) < len(l.Members) || !slices.EqualFunc(l.Members, members[:len(l.Members)], hasSameName) {
		return nil, fmt.Errorf("%w: a member has changed its index", ErrInvalidMemberList)
	}
	return DecodeMemberList(wire.Encode(&wire.MemberList{FormatVersion: wire.FormatVersion, Members: members, Version: l.Version + 1, EarlierDigests: append(slices.Clip(l.EarlierDigests), l.Digest[:])}))
}

// DecodeMemberList decodes and validates a member list.
func DecodeMemberList(encoded []byte) (*MemberList, error) {
	var message wire.MemberList
	if err := wire.DecodeVersioned(encoded, &message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidMemberList, err)
	}
	if count := len(message.Members); count < wire.MinMemberCount || count > wire.MaxMemberCount {
		return nil, fmt.Errorf("%w: %d members, expected %d to %d", ErrInvalidMemberList, count, wire.MinMemberCount, wire.MaxMemberCount)
	}
	if uint64(len(message.EarlierDigests)) != message.Version {
		return nil, fmt.Errorf("%w: version %d has %d earlier digests", ErrInvalidMemberList, message.Version, len(message.EarlierDigests))
	}
	list := &MemberList{Members: message.Members, Version: message.Version, EarlierDigests: message.EarlierDigests, Encoded: encoded, Digest: wire.ComputeDigest(memberListDomain, encoded)}
	for index, member := range list.Members {
		if err := CheckMemberName(member.Name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidMemberList, err)
		}
		if list.FindMember(member.Name) != index || list.findTrustDomain(member.TrustDomain) != index {
			return nil, fmt.Errorf("%w: the name or trust domain of %s occurs twice", ErrInvalidMemberList, member.Name)
		}
		root, err := pki.ParseCertificate(member.RootCertificate)
		if err != nil {
			return nil, fmt.Errorf("%w: root certificate of %s: %w", ErrInvalidMemberList, member.Name, err)
		}
		list.roots = append(list.roots, memberRoot{certificate: root, fingerprint: pki.ComputeFingerprint(root)})
		if _, isKnown := wire.Standing_name[int32(member.Standing)]; !isKnown {
			return nil, fmt.Errorf("%w: %s has standing %d", ErrInvalidMemberList, member.Name, member.Standing)
		}
	}
	list.countStandings()
	if err := list.checkSize(); err != nil {
		return nil, err
	}
	return list, nil
}

func (l *MemberList) countStandings() {
	for index, member := range l.Members {
		if l.IsVoter(index) {
			l.voters = append(l.voters, index)
		} else if member.IsExpelled {
			l.expelledCount++
		}
	}
}

func (l *MemberList) checkSize() error {
	switch {
	case l.GetSize() < wire.MinMemberCount:
		return fmt.Errorf("%w: %d voters, expected at least %d", ErrInvalidMemberList, l.GetSize(), wire.MinMemberCount)
	case l.GetVoterFaultCount() < 0:
		return fmt.Errorf("%w: %d expelled members, limit f=%d", ErrInvalidMemberList, l.expelledCount, l.GetFaultCount())
	}
	return nil
}

// GetMemberCount returns the number of entries, which bounds the member indexes.
func (l *MemberList) GetMemberCount() int { return len(l.Members) }

// GetSize returns n: the voters and the expelled members.
func (l *MemberList) GetSize() int { return len(l.voters) + l.expelledCount }

// GetVoterCount returns the number of members that can vote.
func (l *MemberList) GetVoterCount() int { return len(l.voters) }

// IsVoter reports whether an index names a member that is neither a candidate nor removed.
func (l *MemberList) IsVoter(member int) bool {
	return l.hasStanding(member, wire.Standing_STANDING_VOTER)
}

// IsCandidate reports whether an index names an approved company that has not installed keys yet.
func (l *MemberList) IsCandidate(member int) bool {
	return l.hasStanding(member, wire.Standing_STANDING_CANDIDATE)
}

// GetVoters returns the indexes of the voters in ascending order. The caller does not change them.
func (l *MemberList) GetVoters() []int { return l.voters }

// GetRootFingerprint identifies the key of a member's root.
func (l *MemberList) GetRootFingerprint(member int) wire.Digest { return l.roots[member].fingerprint }

// IsRemoved reports whether an index names a removed member.
func (l *MemberList) IsRemoved(member int) bool {
	return l.hasStanding(member, wire.Standing_STANDING_REMOVED)
}

func (l *MemberList) hasStanding(member int, standing wire.Standing) bool {
	return member >= 0 && member < len(l.Members) && l.Members[member].Standing == standing
}

// GetFaultCount returns f.
func (l *MemberList) GetFaultCount() int { return ComputeFaultCount(l.GetSize()) }

// GetVoterFaultCount returns how many voters may be faulty: f, less the expelled members.
func (l *MemberList) GetVoterFaultCount() int { return l.GetFaultCount() - l.expelledCount }

// GetQuorumSize returns q.
func (l *MemberList) GetQuorumSize() int { return ComputeQuorumSize(l.GetSize()) }

// GetConfirmationSize returns n-q+1: the direct statements that confirm a block, a checkpoint or a later list to a
// party that lags on this list. A hand-over leaves that many correct members (M2). It is f+1, except that it also
// exceeds the f of a list with one more voter, to which the cluster may have grown since.
func (l *MemberList) GetConfirmationSize() int { return l.GetSize() - l.GetQuorumSize() + 1 }

// GetCertificationSize returns c+f: any set of that many voters has c correct ones.
func (l *MemberList) GetCertificationSize() int { return l.GetConfirmationSize() + l.GetFaultCount() }

// GetPrimary returns the primary of a view (O1).
func (l *MemberList) GetPrimary(view uint64) int { return l.voters[view%uint64(len(l.voters))] }

// FindMember returns the index of the member with this name, or -1.
func (l *MemberList) FindMember(name string) int {
	return slices.IndexFunc(l.Members, func(member *wire.Member) bool { return member.Name == name })
}

func (l *MemberList) findTrustDomain(trustDomain string) int {
	return slices.IndexFunc(l.Members, func(member *wire.Member) bool { return member.TrustDomain == trustDomain })
}

// VerifyChain verifies a chain at now against the root of its own trust domain (K1) and requires
// one of roles. It does not know about revocations. A company that does not vote has no clients:
// its root vouches only for what its replica needs to follow the log.
func (l *MemberList) VerifyChain(encoded *wire.CertificateChain, now time.Time, roles ...pki.Role) (*Identity, error) {
	return l.checkStanding(l.VerifyChainOfAnyStanding(encoded, now, roles...))
}

// VerifySigningChainAtIssuance verifies the chain of a replica's signing key at the first instant at which both it and its
// root are valid. It thus accepts, at any later time, every chain that the log has admitted.
func (l *MemberList) VerifySigningChainAtIssuance(encoded *wire.CertificateChain) (*Identity, error) {
	chain, err := pki.ParseChain(encoded)
	if err != nil {
		return nil, err
	}
	issuanceTime := chain.GetNotBefore()
	if member := l.findTrustDomain(chain.TrustDomain); member >= 0 && issuanceTime.Before(l.roots[member].certificate.NotBefore) {
		issuanceTime = l.roots[member].certificate.NotBefore
	}
	return l.WithAnyKeyUsage().VerifyChain(encoded, issuanceTime, pki.RoleReplicaSigning)
}

// HasFirstReleaseRoot reports whether the first release created the member's root.
func (l *MemberList) HasFirstReleaseRoot(member int) bool {
	return member >= 0 && pki.IsFirstReleaseRoot(l.roots[member].certificate)
}

// WithOriginalRules returns a copy that verifies chains as a block of rules revision 0 requires.
func (l *MemberList) WithOriginalRules() *MemberList {
	list := *l
	list.hasOriginalRules, list.allowsAnyKeyUsage = true, true
	return &list
}

// WithAnyKeyUsage returns a copy that does not check a leaf's key usage, for what an earlier release has accepted.
func (l *MemberList) WithAnyKeyUsage() *MemberList {
	list := *l
	list.allowsAnyKeyUsage = true
	return &list
}

func (l *MemberList) checkStanding(identity *Identity, err error) (*Identity, error) {
	if err == nil && !l.IsVoter(identity.Member) && (identity.Role == pki.RoleOperator || identity.Role == pki.RoleWorkload) {
		return nil, fmt.Errorf("%w: %s is not a voting member", pki.ErrUntrustedChain, l.Members[identity.Member].Name)
	}
	return identity, err
}

// VerifyChainOfAnyStanding is VerifyChain for an issuer, which leaves admission to the cluster. The
// identity's last fingerprint is that of the root.
func (l *MemberList) VerifyChainOfAnyStanding(encoded *wire.CertificateChain, now time.Time, roles ...pki.Role) (*Identity, error) {
	return l.verifyChain(encoded, nil, now, roles)
}

func (l *MemberList) verifyChain(encoded *wire.CertificateChain, issuers []pki.IssuerCache, now time.Time, roles []pki.Role) (*Identity, error) {
	chain, err := pki.ParseChain(encoded)
	if err != nil {
		return nil, err
	}
	member := l.findTrustDomain(chain.TrustDomain)
	if member < 0 {
		return nil, fmt.Errorf("%w: no member has trust domain %q", pki.ErrUntrustedChain, chain.TrustDomain)
	}
	if err := chain.CheckKeyUsage(); err != nil && !l.allowsAnyKeyUsage {
		return nil, err
	}
	var issuer *pki.IssuerCache
	if issuers != nil {
		issuer = &issuers[member]
	}
	var identity *pki.Identity
	if l.hasOriginalRules {
		identity, err = chain.VerifyUnderOriginalRules(l.roots[member].certificate, now, roles...)
	} else {
		identity, err = chain.Verify(l.roots[member].certificate, issuer, now, roles...)
	}
	if err != nil {
		return nil, err
	}
	return l.packIdentity(identity, member), nil
}

// packIdentity returns a copy of verified with the fingerprint of the member's root. Its usual parts share one
// allocation, because each garbage collection visits those of all open sessions.
func (l *MemberList) packIdentity(verified *pki.Identity, member int) *Identity {
	packed := &struct {
		Identity
		rootSigned   wire.RootSigned
		fingerprints [4]wire.Digest
		publicKey    [32]byte
	}{Identity: Identity{Identity: *verified, Member: member}}
	packed.PublicKey = slices.Clip(append(packed.publicKey[:0], verified.PublicKey...))
	packed.Fingerprints = append(packed.fingerprints[:0], verified.Fingerprints...)
	packed.Fingerprints = slices.Clip(append(packed.Fingerprints, l.roots[member].fingerprint))
	if signed := verified.RootSigned; signed != nil {
		index := slices.Index(packed.Fingerprints, wire.Digest(signed.Fingerprint))
		packed.RootSigned = &packed.rootSigned
		packed.rootSigned.Fingerprint, packed.rootSigned.NotBeforeS = packed.Fingerprints[index][:], signed.NotBeforeS
	}
	return &packed.Identity
}
