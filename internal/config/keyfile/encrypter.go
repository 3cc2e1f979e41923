package keyfile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/rivenmoor/heptad/internal/base/redact"
)

// minPassphraseLength only catches mistakes. Whoever has a copy of the file can guess without limit.
const minPassphraseLength = 12

// Encrypter encrypts keys under one secret. A nil Encrypter leaves them unencrypted.
type Encrypter struct {
	redact.Marker
	secret, wrappedSecret []byte
}

// NewPassphraseEncrypter refuses a short passphrase.
func NewPassphraseEncrypter(passphrase []byte) (*Encrypter, error) {
	passphrase = normalizePassphrase(passphrase)
	if utf8.RuneCount(passphrase) < minPassphraseLength {
		return nil, fmt.Errorf("expected a passphrase of at least %d characters", minPassphraseLength)
	}
	return &Encrypter{secret: passphrase}, nil
}

// NewCommandEncrypter has encryptCommand wrap a random secret, and requires that decryptCommand returns it.
func NewCommandEncrypter(encryptCommand, decryptCommand []string) (*Encrypter, error) {
	secret := []byte(rand.Text() + rand.Text())
	wrappedSecret, err := runCommand(encryptCommand, secret)
	if err != nil {
		return nil, fmt.Errorf("encryption command: %w", err)
	}
	if bytes.Contains(wrappedSecret, secret) {
		return nil, errors.New("the output of the encryption command contains its input")
	}
	unwrapped, err := runCommand(decryptCommand, wrappedSecret)
	if err != nil {
		return nil, fmt.Errorf("decryption command: %w", err)
	}
	if !bytes.Equal(bytes.TrimSpace(unwrapped), secret) {
		return nil, errors.New("the decryption command does not return the input of the encryption command; check for a missing base64 step")
	}
	return &Encrypter{secret: secret, wrappedSecret: wrappedSecret}, nil
}

// EncryptKeys replaces each unencrypted key in content, and keeps all other bytes.
func (e *Encrypter) EncryptKeys(content []byte) []byte {
	if e == nil {
		return content
	}
	return plainBlockPattern.ReplaceAllFunc(content, func(block []byte) []byte { return encryptBlock(block, e.secret, e.wrappedSecret) })
}
