package config

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// GenesisSignaturesSuffix follows the path of a genesis file to give the path of its signatures.
const GenesisSignaturesSuffix = ".signatures"

// signatureDocument is the public file in which one company, or all, sign a genesis record.
type signatureDocument struct {
	FormatVersion uint32                        `json:"format_version"`
	Signatures    []membership.GenesisSignature `json:"signatures"`
}

// LoadGenesisSignatures reads signature files and concatenates their entries, without verifying them.
func LoadGenesisSignatures(paths ...string) (signatures []membership.GenesisSignature, err error) {
	for _, path := range paths {
		document, err := LoadFile(path, func(content []byte) (document signatureDocument, err error) {
			if json.Unmarshal(content, &document) != nil {
				return document, errors.New("expected the output of `heptad company sign`")
			}
			if document.FormatVersion != wire.FormatVersion {
				return document, fmt.Errorf("%w: got %d, expected %d", wire.ErrFormatVersion, document.FormatVersion, wire.FormatVersion)
			}
			return document, nil
		})
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, document.Signatures...)
	}
	return signatures, nil
}

// EncodeGenesisSignatures returns the content of a signature file.
func EncodeGenesisSignatures(signatures ...membership.GenesisSignature) ([]byte, error) {
	encoded, err := json.MarshalIndent(signatureDocument{FormatVersion: wire.FormatVersion, Signatures: signatures}, "", "  ")
	return append(encoded, '\n'), err
}

// LoadSignedGenesis is LoadGenesis for a record that every founding company has signed. The record
// of a restored cluster holds its q approvals itself, and decoding verifies them.
func LoadSignedGenesis(path string) (*membership.Genesis, error) {
	genesis, err := LoadGenesis(path)
	if err != nil || genesis.Restore != nil {
		return genesis, err
	}
	signatures, err := LoadGenesisSignatures(path + GenesisSignaturesSuffix)
	if err != nil {
		return nil, fmt.Errorf("read the signatures that `heptad company join` stores: %w", err)
	}
	if err := genesis.VerifyFounderSignatures(signatures); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalid, path+GenesisSignaturesSuffix, err)
	}
	genesis.Signatures = signatures
	return genesis, nil
}

// SaveSignedGenesis writes the signatures first, so a genesis file never exists without them.
func SaveSignedGenesis(path string, genesis *membership.Genesis) error {
	encoded, err := EncodeGenesisSignatures(genesis.Signatures...)
	if err != nil {
		return err
	}
	if err := WriteFile(path+GenesisSignaturesSuffix, encoded, PublicFileMode); err != nil {
		return err
	}
	return WriteFile(path, genesis.Encoded, PublicFileMode)
}
