// Package keyfile encrypts the private keys in PEM files under a passphrase, or under a random secret that an
// external command protects. Each key becomes one PEM block of its own, so certificates stay readable and files
// can still be concatenated. docs/internals/encryption-formats.md has the format.
package keyfile

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"
)

const (
	blockType     = "HEPTAD ENCRYPTED KEY"
	formatVersion = 1
	saltBytes     = 16
	// publicKeyHeader is copied from a wrapping key's block, so that install-files can compare encrypted key files.
	publicKeyHeader = "Public-Key"
	// These are the second recommended option of RFC 9106.
	argonPassCount, argonMemoryKiB, argonLaneCount = 3, 64 << 10, 4
)

var (
	encryptedBlockPattern = compileBlockPattern(blockType)
	plainBlockPattern     = compileBlockPattern("(?:PRIVATE|HEPTAD WRAPPING) KEY")
	errDamagedBlock       = fmt.Errorf("a PEM %s block is damaged, or not in format version %d", blockType, formatVersion)
	// zeroNonce is safe because the random salt gives each block its own key.
	zeroNonce [chacha20poly1305.NonceSize]byte
)

func compileBlockPattern(typePattern string) *regexp.Regexp {
	return regexp.MustCompile(`(?s)-----BEGIN ` + typePattern + `-----.*?-----END ` + typePattern + `-----\r?\n?`)
}

// IsEncrypted reports whether content has an encrypted key.
func IsEncrypted(content []byte) bool { return bytes.Contains(content, []byte(blockType)) }

type encryptedBlock struct {
	// header is the encoding of the version, salt and wrappedSecret, and is authenticated.
	header, salt []byte
	// wrappedSecret is the output of an encryption command, or empty for a passphrase.
	wrappedSecret []byte
	ciphertext    []byte
}

func deriveCipher(secret, salt []byte) cipher.AEAD {
	key := argon2.IDKey(secret, salt, argonPassCount, argonMemoryKiB, argonLaneCount, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.New(key) // Fails only for another key size.
	return aead
}

func encryptBlock(plainBlock, secret, wrappedSecret []byte) []byte {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	var builder cryptobyte.Builder
	builder.AddUint8(formatVersion)
	builder.AddBytes(salt)
	builder.AddUint16LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(wrappedSecret) })
	header := builder.BytesOrPanic() // runCommand bounds wrappedSecret.
	ciphertext := deriveCipher(secret, salt).Seal(nil, zeroNonce[:], plainBlock, header)
	encrypted := &pem.Block{Type: blockType, Bytes: slices.Concat(header, ciphertext)}
	if plain, _ := pem.Decode(plainBlock); plain != nil && plain.Headers[publicKeyHeader] != "" {
		encrypted.Headers = map[string]string{publicKeyHeader: plain.Headers[publicKeyHeader]}
	}
	return pem.EncodeToMemory(encrypted)
}

func parseBlock(encoded []byte) (parsed encryptedBlock, err error) {
	block, _ := pem.Decode(encoded)
	// pem.Decode skips a block without an end, which would lose its key.
	if block == nil || bytes.Count(encoded, []byte("-----BEGIN")) != 1 {
		return parsed, errDamagedBlock
	}
	input, version := cryptobyte.String(block.Bytes), uint8(0)
	isComplete := input.ReadUint8(&version) && input.ReadBytes(&parsed.salt, saltBytes) &&
		input.ReadUint16LengthPrefixed((*cryptobyte.String)(&parsed.wrappedSecret))
	if !isComplete || version != formatVersion {
		return parsed, errDamagedBlock
	}
	parsed.header, parsed.ciphertext = block.Bytes[:len(block.Bytes)-len(input)], input
	return parsed, nil
}

// decryptWith returns nil for a wrong secret, and for a block that was altered.
func (b encryptedBlock) decryptWith(secret []byte) []byte {
	plainBlock, _ := deriveCipher(secret, b.salt).Open(nil, zeroNonce[:], b.ciphertext, b.header)
	return plainBlock
}
