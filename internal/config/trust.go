package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Trust is what a client pins: the cluster ID and a recent member list.
type Trust struct {
	ClusterID wire.Digest
	Members   *membership.MemberList
	// Company, if set, is the member that distributes this file to its clients.
	Company string
}

// NewTrust returns the trust in the cluster of genesis under members.
func NewTrust(genesis *membership.Genesis, members *membership.MemberList) *Trust {
	return &Trust{ClusterID: genesis.ClusterID, Members: members}
}

type trustDocument struct {
	ClusterID string `toml:"cluster_id"`
	// OriginID is ignored. Earlier releases wrote it, and clients now read it from the cluster.
	OriginID string `toml:"origin_cluster_id,omitempty"`
	Company  string `toml:"company,omitempty"`
	// EarlierMemberLists holds the digest of each earlier version of the member list.
	EarlierMemberLists []string      `toml:"earlier_member_lists,multiline,omitempty"`
	Members            []trustMember `toml:"members"`
}

type trustMember struct {
	Name            string `toml:"name"`
	TrustDomain     string `toml:"trust_domain"`
	ClientAddress   string `toml:"client_address"`
	PeerAddress     string `toml:"peer_address"`
	IsCandidate     bool   `toml:"is_candidate,omitempty"`
	ReplacedCompany string `toml:"replaced_company,omitempty"`
	RemovalSequence uint64 `toml:"removal_sequence,omitempty"`
	IsExpelled      bool   `toml:"is_expelled,omitempty"`
	RootCertificate string `toml:"root_certificate,multiline"`
}

func (m trustMember) getStanding() wire.Standing {
	switch {
	case m.RemovalSequence != 0:
		return wire.Standing_STANDING_REMOVED
	case m.IsCandidate:
		return wire.Standing_STANDING_CANDIDATE
	default:
		return wire.Standing_STANDING_VOTER
	}
}

// LoadTrust reads a trust file.
func LoadTrust(path string) (*Trust, error) { return LoadFile(path, ParseTrust) }

// ParseTrust decodes the content of a trust file.
func ParseTrust(content []byte) (*Trust, error) {
	var document trustDocument
	if err := DecodeTOML(content, &document); err != nil {
		return nil, err
	}
	clusterID, err := hex.DecodeString(document.ClusterID)
	fields := &validator{}
	fields.requireCondition("cluster_id", err == nil && len(clusterID) == len(wire.Digest{}), "expected 64 hexadecimal digits")
	message := &wire.MemberList{FormatVersion: wire.FormatVersion, Version: uint64(len(document.EarlierMemberLists))}
	for _, text := range document.EarlierMemberLists {
		digest, err := hex.DecodeString(text)
		fields.requireCondition("earlier_member_lists", err == nil && len(digest) == len(wire.Digest{}), "expected 64 hexadecimal digits each")
		message.EarlierDigests = append(message.EarlierDigests, digest)
	}
	for index, member := range document.Members {
		prefix := fmt.Sprintf("members[%d].", index)
		fields.requireText(prefix+"trust_domain", member.TrustDomain)
		fields.requireAddress(prefix+"client_address", member.ClientAddress)
		fields.requireAddress(prefix+"peer_address", member.PeerAddress)
		root, err := pki.DecodeChain([]byte(member.RootCertificate))
		if fields.requireCondition(prefix+"root_certificate", err == nil && len(root.Certificates) == 1, "expected one PEM certificate") {
			message.Members = append(message.Members, &wire.Member{
				Name:            member.Name,
				TrustDomain:     member.TrustDomain,
				RootCertificate: root.Certificates[0],
				ClientAddress:   member.ClientAddress,
				PeerAddress:     member.PeerAddress,
				Standing:        member.getStanding(),
				RemovalSequence: member.RemovalSequence,
				IsExpelled:      member.IsExpelled,
				ReplacedCompany: member.ReplacedCompany,
			})
		}
	}
	if err := errors.Join(fields.errs...); err != nil {
		return nil, err
	}
	memberList, err := membership.DecodeMemberList(wire.Encode(message))
	if err != nil {
		return nil, fmt.Errorf("members: %w", err)
	}
	return &Trust{ClusterID: wire.Digest(clusterID), Members: memberList, Company: document.Company}, nil
}

// Encode returns the content of a trust file.
func (t *Trust) Encode() ([]byte, error) {
	document := trustDocument{ClusterID: t.ClusterID.String(), Company: t.Company}
	for _, digest := range t.Members.EarlierDigests {
		document.EarlierMemberLists = append(document.EarlierMemberLists, hex.EncodeToString(digest))
	}
	for index, member := range t.Members.Members {
		document.Members = append(document.Members, trustMember{
			Name:            member.Name,
			TrustDomain:     member.TrustDomain,
			ClientAddress:   member.ClientAddress,
			PeerAddress:     member.PeerAddress,
			IsCandidate:     t.Members.IsCandidate(index),
			ReplacedCompany: member.ReplacedCompany,
			RemovalSequence: member.RemovalSequence,
			IsExpelled:      member.IsExpelled,
			RootCertificate: string(pki.EncodeChain(&wire.CertificateChain{Certificates: [][]byte{member.RootCertificate}})),
		})
	}
	return EncodeTOML(document)
}

// SaveTrust writes a trust file. If trust names no company, the file keeps the one that it names.
func SaveTrust(path string, trust *Trust) error {
	saved := *trust
	if stored, err := LoadTrust(path); err == nil && saved.Company == "" {
		saved.Company = stored.Company
	}
	encoded, err := saved.Encode()
	if err != nil {
		return err
	}
	return ReplaceFile(path, encoded, PublicFileMode)
}

// UpdateTrust is SaveTrust unless the file already holds this member list or a later one, which
// another process that shares it may have written. It never replaces another cluster's file.
func UpdateTrust(path string, trust *Trust) error {
	switch stored, err := LoadTrust(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case stored.ClusterID != trust.ClusterID:
		return fmt.Errorf("%w: %s belongs to cluster %s, expected %s", ErrInvalid, path, stored.ClusterID, trust.ClusterID)
	case stored.Members.Version >= trust.Members.Version:
		return nil
	}
	return SaveTrust(path, trust)
}

// LoadServerMembers returns the member list in a server's trust_file, or the genesis list if that
// file is not configured or does not exist yet.
func LoadServerMembers(path string, genesis *membership.Genesis) (*membership.MemberList, error) {
	if path == "" {
		return genesis.Epoch.MemberList, nil
	}
	switch trust, err := LoadTrust(path); {
	case errors.Is(err, fs.ErrNotExist):
		return genesis.Epoch.MemberList, nil
	case err != nil:
		return nil, fmt.Errorf("trust_file: %w", err)
	case trust.ClusterID != genesis.ClusterID || !trust.Members.Includes(genesis.Epoch.MemberList):
		return nil, fmt.Errorf("%w: trust_file: %s does not belong to the cluster of genesis_file", ErrInvalid, path)
	default:
		return trust.Members, nil
	}
}
