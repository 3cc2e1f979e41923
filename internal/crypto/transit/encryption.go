package transit

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
)

// nonceBytes and tagBytes are the same for all symmetric types. A payload is the nonce, the ciphertext and the tag.
const nonceBytes, tagBytes = 12, 16

var (
	errAuthentication = errors.New("cipher: message authentication failed")
	// A convergent nonce depends only on the plaintext, so other associated data would repeat it and permit forgeries.
	errConvergentAssociatedData = errors.New(
		"associated_data is not supported for convergent encryption, where it would repeat a nonce")
)

// Binding holds the inputs that a decryption must repeat. Only a derived key uses Context.
type Binding struct{ Context, AssociatedData []byte }

func (k *Key) checkEncryption(binding Binding) error {
	switch spec := k.record.Spec; {
	case !spec.SupportsEncryption():
		return fmt.Errorf("encryption is not supported for the key type %s", spec.Type)
	case len(binding.AssociatedData) > 0 && spec.getFamily() != familyAEAD:
		return fmt.Errorf("associated_data is not supported for the key type %s", spec.Type)
	}
	return nil
}

// loadAEAD returns the cipher of v for context, and for a convergent key the HMAC key of its nonces.
func (s Spec) loadAEAD(v *version, context []byte) (aead cipher.AEAD, nonceKey []byte, err error) {
	if !s.IsDerived {
		primitives, err := s.loadPrimitives(v)
		return primitives.aead, nil, err
	}
	keyBytes, nonceKeyBytes := len(v.Material), 0
	if s.IsConvergent {
		nonceKeyBytes = sha256.Size
	}
	derived, err := v.deriveBytes(context, keyBytes+nonceKeyBytes)
	if err != nil {
		return nil, nil, err
	}
	aead, err = keyTypes[s.Type].newAEAD(derived[:keyBytes])
	return aead, derived[keyBytes:], err
}

// AppendCiphertext encrypts plaintext under requestedVersion, or the latest for 0, and also returns that version.
func (k *Key) AppendCiphertext(
	destination, plaintext []byte, requestedVersion int, binding Binding,
) (_ []byte, number int, err error) {
	if err := k.checkEncryption(binding); err != nil {
		return nil, 0, err
	}
	number, v, err := k.selectVersion(requestedVersion)
	if err != nil {
		return nil, 0, err
	}
	var payload []byte
	if k.record.getFamily() == familyRSA {
		payload, err = k.record.encryptWithRSA(v, plaintext)
	} else {
		payload, err = k.record.encryptWithAEAD(v, plaintext, binding)
	}
	if err != nil {
		return nil, 0, err
	}
	return appendEnvelope(destination, number, base64.StdEncoding, payload), number, nil
}

func (s Spec) encryptWithRSA(v *version, plaintext []byte) ([]byte, error) {
	primitives, err := s.loadPrimitives(v)
	if err != nil {
		return nil, err
	}
	return rsa.EncryptOAEP(sha256.New(), rand.Reader, primitives.signer.Public().(*rsa.PublicKey), plaintext, nil)
}

func (s Spec) encryptWithAEAD(v *version, plaintext []byte, binding Binding) ([]byte, error) {
	aead, nonceKey, err := s.loadAEAD(v, binding.Context)
	nonce := make([]byte, nonceBytes, nonceBytes+len(plaintext)+tagBytes)
	switch {
	case err != nil:
		return nil, err
	case v.SampleCount >= MaxSampleCount:
		return nil, errors.New("this key_version has reached its limit of encryptions: use a later one")
	case !s.IsConvergent:
		rand.Read(nonce)
	case len(binding.AssociatedData) > 0:
		return nil, errConvergentAssociatedData
	default:
		mac := hmac.New(sha256.New, nonceKey)
		mac.Write(plaintext)
		copy(nonce, mac.Sum(nil))
	}
	return aead.Seal(nonce, nonce, plaintext, binding.AssociatedData), nil
}

// Decrypt returns the plaintext of a result of AppendCiphertext.
func (k *Key) Decrypt(ciphertext []byte, binding Binding) ([]byte, error) {
	if err := k.checkEncryption(binding); err != nil {
		return nil, err
	}
	v, payload, err := k.parseEnvelope("ciphertext", base64.StdEncoding, ciphertext)
	if err != nil {
		return nil, err
	}
	if k.record.getFamily() == familyRSA {
		primitives, err := k.record.loadPrimitives(v)
		if err != nil {
			return nil, err
		}
		return rsa.DecryptOAEP(sha256.New(), nil, primitives.signer.(*rsa.PrivateKey), payload, nil)
	}
	aead, _, err := k.record.loadAEAD(v, binding.Context)
	if err != nil {
		return nil, err
	}
	if len(payload) < nonceBytes+tagBytes {
		return nil, errors.New("invalid ciphertext length")
	}
	sealed := payload[nonceBytes:]
	plaintext, err := aead.Open(sealed[:0], payload[:nonceBytes], sealed, binding.AssociatedData)
	if err != nil {
		return nil, errAuthentication
	}
	return plaintext, nil
}
