package envelope

import (
	"fmt"
)

// WrapShare is WrapDataKey for a share of an escrowed key, which is as unpredictable as a data key. info must be in a
// domain of its own.
func WrapShare(share DataKey, info, publicKey []byte) ([]byte, error) {
	wrap, err := sealDataKey(share, info, publicKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidWrappingKey, err)
	}
	return wrap, nil
}

// UnwrapShare returns the content of a result of WrapShare, if one of the keys opens it.
func (keys PrivateWrappingKeys) UnwrapShare(info, wrap []byte) (share DataKey, isOpened bool) {
	if len(wrap) != WrapSize || wrap[0] != formatVersion {
		return DataKey{}, false
	}
	for _, key := range keys {
		if opened, err := key.openWrap(info, wrap); err == nil {
			return DataKey(opened), true
		}
	}
	return DataKey{}, false
}

// CheckPublicKey returns ErrInvalidWrappingKey unless a wrap to publicKey is possible.
func CheckPublicKey(publicKey []byte) error {
	if err := checkPublicKey(publicKey); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidWrappingKey, err)
	}
	return nil
}
