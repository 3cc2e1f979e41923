package config

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ParseDescription decodes a company's public file.
func ParseDescription(content []byte) (*wire.CompanyDescription, error) {
	description := &wire.CompanyDescription{}
	if err := protojson.Unmarshal(content, description); err != nil {
		return nil, err
	}
	if description.FormatVersion != wire.FormatVersion {
		return nil, fmt.Errorf("%w: got %d, expected %d", wire.ErrFormatVersion, description.FormatVersion, wire.FormatVersion)
	}
	member := description.Member
	if member == nil || description.Keys == nil || description.Parameters == nil {
		return nil, errors.New("member, keys and parameters are required")
	}
	isVoter := member.Standing == wire.Standing_STANDING_VOTER && !member.IsExpelled
	if !isVoter || member.RemovalSequence != 0 || member.ReplacedCompany != "" {
		return nil, errors.New("member must not have standing, is_expelled, removal_sequence or replaced_company")
	}
	return description, errors.Join(CheckAddress(member.ClientAddress), CheckAddress(member.PeerAddress))
}

// SaveDescription writes a company's public file.
func SaveDescription(path string, description *wire.CompanyDescription) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(description)
	if err != nil {
		return err
	}
	return WriteFile(path, append(encoded, '\n'), PublicFileMode)
}
