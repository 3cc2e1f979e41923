package envelope

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrAmbiguousKeyOrder reports a concatenation of key files whose order may be wrong.
var ErrAmbiguousKeyOrder = errors.New("the first wrapping key has no later creation time than another one, " +
	"so either may be the replaced one")

// PrivateWrappingKeys is a recipient's current key, then the earlier ones that old wraps still need.
type PrivateWrappingKeys []*PrivateWrappingKey

// DecodePrivateWrappingKeys decodes one or more concatenated results of PrivateWrappingKey.Encode.
func DecodePrivateWrappingKeys(encoded []byte) (PrivateWrappingKeys, error) {
	var keys PrivateWrappingKeys
	markerCount := bytes.Count(encoded, []byte(wrappingKeyBlockType))
	for len(keys) == 0 || len(bytes.TrimSpace(encoded)) > 0 {
		key, err := DecodePrivateWrappingKey(encoded)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
		_, encoded = pem.Decode(encoded)
	}
	// pem.Decode skips a malformed block, and each block names its type twice.
	if markerCount != 2*len(keys) {
		return nil, fmt.Errorf("%w: a PEM %s block is damaged", ErrInvalidWrappingKey, wrappingKeyBlockType)
	}
	return keys, nil
}

// DecodeIntactWrappingKeys returns each key in encoded once, and skips damaged blocks.
func DecodeIntactWrappingKeys(encoded []byte) (keys PrivateWrappingKeys) {
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if key, err := DecodePrivateWrappingKey(pem.EncodeToMemory(block)); err == nil && keys.findIndex(key.GetPublicKey()) < 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// IsCurrent reports whether keys has publicKey and no replacement of it. One copy with replacedHeader excludes a key, and
// so does another key's replacesHeader, which also excludes all keys that have neither it nor newRootHeader. Of the other keys,
// the first is current, and so is one whose first copy has newRootHeader.
// It returns ErrAmbiguousKeyOrder unless the first key has a later createdHeader than the others, which v0.2.0 and
// earlier did not write. That time alone selects no key, because a clock may have been wrong.
func (keys PrivateWrappingKeys) IsCurrent(publicKey []byte) (bool, error) {
	isReplaced, hasReplacement := map[string]bool{}, false
	for _, key := range keys {
		if key.predecessor != "" && key.predecessor != noPredecessor {
			isReplaced[key.predecessor], hasReplacement = true, true
		}
		if key.isReplaced {
			isReplaced[key.encodePublicKey()] = true
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(keys), func(key *PrivateWrappingKey) bool {
		return isReplaced[key.encodePublicKey()] || hasReplacement && key.predecessor == "" && !key.isOfNewRoot
	})
	index := candidates.findIndex(publicKey)
	if index < 0 || candidates[index].isOfNewRoot {
		return index >= 0, nil
	}
	ordered := slices.DeleteFunc(candidates, func(key *PrivateWrappingKey) bool { return key.isOfNewRoot })
	mayBeLater := func(key *PrivateWrappingKey) bool {
		return !bytes.Equal(key.seed, ordered[0].seed) && !key.creationTime.Before(ordered[0].creationTime)
	}
	if slices.ContainsFunc(ordered, mayBeLater) {
		return false, ErrAmbiguousKeyOrder
	}
	return index == 0, nil
}

func (keys PrivateWrappingKeys) findIndex(publicKey []byte) int {
	return slices.IndexFunc(keys, func(key *PrivateWrappingKey) bool { return bytes.Equal(key.GetPublicKey(), publicKey) })
}

// UnwrapAny opens the first wrap that matches the commitment. Its error names each wrap's author.
func (keys PrivateWrappingKeys) UnwrapAny(id DataKeyID, recipient Recipient, wrapped *wire.WrappedDataKey) (DataKey, error) {
	var errs []error
	for _, wrap := range wrapped.GetWraps() {
		for _, privateKey := range keys {
			key, err := privateKey.UnwrapDataKey(id, recipient, wrap.GetCiphertext(), wrapped.GetDataKey().GetCommitment())
			if err == nil {
				return key, nil
			}
			errs = append(errs, fmt.Errorf("%w author=%s", err, wrap.GetAuthor()))
		}
	}
	if len(errs) == 0 {
		return DataKey{}, fmt.Errorf("%w: none is addressed to %s: namespace=%s version=%d", ErrInvalidWrap, recipient.Company, id.Namespace, id.Version)
	}
	return DataKey{}, errors.Join(errs...)
}
