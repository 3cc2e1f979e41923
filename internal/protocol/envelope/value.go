// Package envelope encrypts values under a namespace's data key, and wraps data keys to the companies
// that may use them (S2, S3).
package envelope

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/rivenmoor/heptad/internal/base/redact"
)

const (
	// formatVersion is the first byte of an encrypted value, a wrap and a stored private wrapping key.
	formatVersion = 1

	// DataKeySize is the length of a data key.
	DataKeySize = chacha20poly1305.KeySize
	// ValueOverhead is how much longer a ciphertext is than its value.
	ValueOverhead = valueHeaderSize + chacha20poly1305.Overhead

	valueHeaderSize = 1 + chacha20poly1305.NonceSizeX
)

// ErrInvalidCiphertext reports a value that was not encrypted under this data key and key name.
var ErrInvalidCiphertext = errors.New("value cannot be decrypted")

// DataKey is one version of a namespace's symmetric key.
type DataKey [DataKeySize]byte

// Format keeps the key out of logs and errors, whatever the verb.
func (DataKey) Format(state fmt.State, _ rune) { redact.WritePlaceholder(state, "DataKey") }

// MarshalText keeps the key out of log/slog and encoding/json.
func (DataKey) MarshalText() ([]byte, error) { return redact.MarshalPlaceholder("DataKey") }

// NewDataKey reads a data key from random.
func NewDataKey(random io.Reader) (DataKey, error) {
	var key DataKey
	if _, err := io.ReadFull(random, key[:]); err != nil {
		return DataKey{}, fmt.Errorf("generate a data key: %w", err)
	}
	return key, nil
}

// EncryptValue returns version || nonce || XChaCha20-Poly1305(value), with keyName as associated
// data. The nonce has 192 random bits, so any number of writers share a key without coordination.
func EncryptValue(random io.Reader, key DataKey, keyName string, value []byte) ([]byte, error) {
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		return nil, err
	}
	header := make([]byte, valueHeaderSize, len(value)+ValueOverhead)
	header[0] = formatVersion
	if _, err := io.ReadFull(random, header[1:]); err != nil {
		return nil, fmt.Errorf("generate a nonce: %w", err)
	}
	return aead.Seal(header, header[1:], value, buildAssociatedData(keyName)), nil
}

// DecryptValue is the inverse of EncryptValue. It overwrites ciphertext, which the value then aliases.
func DecryptValue(key DataKey, keyName string, ciphertext []byte) ([]byte, error) {
	if len(ciphertext) < ValueOverhead {
		return nil, fmt.Errorf("%w: %d bytes, expected at least %d", ErrInvalidCiphertext, len(ciphertext), ValueOverhead)
	}
	if ciphertext[0] != formatVersion {
		return nil, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidCiphertext, ciphertext[0], formatVersion)
	}
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		return nil, err
	}
	sealed := ciphertext[valueHeaderSize:]
	value, err := aead.Open(sealed[:0], ciphertext[1:valueHeaderSize], sealed, buildAssociatedData(keyName))
	if err != nil {
		return nil, fmt.Errorf("%w: authentication failed", ErrInvalidCiphertext)
	}
	return slices.Clip(value), nil
}

func buildAssociatedData(keyName string) []byte {
	return append(append(make([]byte, 0, 1+len(keyName)), formatVersion), keyName...)
}
