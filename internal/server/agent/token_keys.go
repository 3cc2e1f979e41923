package agent

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/rivenmoor/heptad/internal/config"
)

const (
	minTokenKeyLength = 32
	// maxTokenKeyCount bounds the work for an invalid token, which is tried under each key.
	maxTokenKeyCount = 4
)

// tokenKeys encrypts with its first key, and decrypts with any.
type tokenKeys []cipher.AEAD

// parseTokenKeys derives one key from each line. The keys are specific to clusterID, so a restore ends all tokens.
func parseTokenKeys(content []byte, clusterID string) (keys tokenKeys, err error) {
	if content, err = config.DecodeText(content); err != nil {
		return nil, err
	}
	isUnprintable := func(character rune) bool { return character <= ' ' || character > '~' }
	for index, line := range strings.Split(string(content), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		if len(line) < minTokenKeyLength || strings.ContainsFunc(line, isUnprintable) {
			return nil, fmt.Errorf("line %d: expected at least %d random ASCII characters without spaces, "+
				"such as the output of `openssl rand -hex 32`", index+1, minTokenKeyLength)
		}
		if len(keys) == maxTokenKeyCount {
			return nil, fmt.Errorf("line %d: expected at most %d keys", index+1, maxTokenKeyCount)
		}
		derived, err := hkdf.Key(sha256.New, []byte(line), nil, "heptad/1/agent-batch-token\x00"+clusterID, chacha20poly1305.KeySize)
		if err != nil {
			return nil, err
		}
		key, err := chacha20poly1305.NewX(derived)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("the file has no key")
	}
	return keys, nil
}

// encryptPayload returns a random nonce followed by the ciphertext.
func (k tokenKeys) encryptPayload(payload []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	rand.Read(nonce)
	return k[0].Seal(nonce, nonce, payload, nil)
}

// decryptPayload returns nil unless sealed is a result of encryptPayload under one of the keys.
func (k tokenKeys) decryptPayload(sealed []byte) []byte {
	const nonceBytes = chacha20poly1305.NonceSizeX
	if len(sealed) < nonceBytes {
		return nil
	}
	for _, key := range k {
		if payload, err := key.Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], nil); err == nil {
			return payload
		}
	}
	return nil
}
