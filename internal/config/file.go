package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// File modes.
const (
	PrivateFileMode      os.FileMode = 0o600
	PublicFileMode       os.FileMode = 0o644
	PrivateDirectoryMode os.FileMode = 0o700

	// maxFileBytes exceeds the first genesis record of the largest cluster with the largest chains.
	maxFileBytes = 8 << 20
)

// ReadFile reads a configuration or key file, whose size is bounded.
func ReadFile(path string) ([]byte, error) { return ReadBoundedFile(path, maxFileBytes) }

// ReadBoundedFile fails if the file is larger than maxBytes.
func ReadBoundedFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%w: %s is larger than %d bytes", ErrInvalid, path, maxBytes)
	}
	return content, nil
}

// DecodeText returns UTF-8 without a byte order mark, which Windows tools put before UTF-8 or UTF-16.
// It refuses invalid UTF-16, for which the decoder substitutes U+FFFD.
func DecodeText(content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	before, _, hasReplacement := bytes.Cut(text, []byte("\uFFFD"))
	if hasReplacement && !isEncodingOf(content, text) {
		return nil, fmt.Errorf("line %d: invalid UTF-16 (an odd byte count or an unpaired surrogate); "+
			"check the line, and save the file as UTF-8", bytes.Count(before, []byte("\n"))+1)
	}
	return text, nil
}

// isEncodingOf reports whether content is exactly text in UTF-8 or UTF-16.
func isEncodingOf(content, text []byte) bool {
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encoded, err := unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().Bytes(text)
		if err == nil && bytes.Equal(encoded, content) {
			return true
		}
	}
	return bytes.Equal(bytes.TrimPrefix(content, []byte("\uFEFF")), text)
}

// LoadFile reads a file and decodes it. A decoding error names the path and matches ErrInvalid.
func LoadFile[T any](path string, decode func(content []byte) (T, error)) (T, error) {
	return loadBoundedFile(path, maxFileBytes, decode)
}

func loadBoundedFile[T any](path string, maxBytes int, decode func(content []byte) (T, error)) (T, error) {
	var zero T
	content, err := ReadBoundedFile(path, maxBytes)
	if err != nil {
		return zero, err
	}
	value, err := decode(content)
	if err != nil {
		return zero, fmt.Errorf("%w: %s: %w", ErrInvalid, path, err)
	}
	return value, nil
}

// CreateFile writes a public file. It fails if path exists with other content, which may be a key.
func CreateFile(path string, content []byte) error {
	if _, err := os.Lstat(path); err == nil {
		if existing, err := ReadFile(path); err != nil || !bytes.Equal(existing, content) {
			return fmt.Errorf("%w: %s", os.ErrExist, path)
		}
	}
	return WriteFile(path, content, PublicFileMode)
}

// SyncDirectory makes the creation, renaming or removal of a directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// LoadGenesis reads a genesis file, which holds an encoded wire.Genesis.
func LoadGenesis(path string) (*membership.Genesis, error) {
	return loadBoundedFile(path, membership.MaxGenesisBytes, membership.DecodeGenesis)
}

// LoadKeyPair reads a PEM file with a private key and its certificate chain.
func LoadKeyPair(path string) (pki.KeyPair, error) { return LoadFile(path, pki.DecodeKeyPair) }

// LoadCredential is LoadKeyPair for a caller that only signs.
func LoadCredential(path string) (membership.Credential, error) {
	pair, err := LoadKeyPair(path)
	if err != nil {
		return membership.Credential{}, err
	}
	return membership.NewCredential(pair)
}

// SaveKeyPair writes a key pair that only the owner can read.
func SaveKeyPair(path string, pair pki.KeyPair) error {
	encoded, err := pair.Encode()
	if err != nil {
		return err
	}
	return ReplaceFile(path, encoded, PrivateFileMode)
}

// NewFieldError reports that the file which a configuration field names cannot be used.
func NewFieldError(field string, cause error) error {
	if errors.Is(cause, ErrInvalid) {
		return fmt.Errorf("%s: %w", field, cause)
	}
	return fmt.Errorf("%w: %s: %w", ErrInvalid, field, cause)
}
