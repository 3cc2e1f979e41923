package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// BackupDataKey is a data key as a backup holds it.
type BackupDataKey struct {
	// Scope is the namespace, prefix or key to which the data key belongs.
	Scope      string
	Version    uint64
	Commitment []byte
	// Wraps are addressed to the issuer of the scope's owner.
	Wraps [][]byte
}

// DecryptFunc returns the value in the ciphertext of key.
type DecryptFunc func(key string, ciphertext []byte) ([]byte, error)

// OpenBackupDataKey returns a function that decrypts a backup's values under stored, even if the cluster has deleted
// that data key since. It needs an operator of the scope's owner.
func (s *Session) OpenBackupDataKey(ctx context.Context, stored BackupDataKey) (DecryptFunc, error) {
	dataKey, err := s.unwrapBackupKey(ctx, stored)
	if errors.Is(err, envelope.ErrInvalidWrap) { // The wrapping key is lost, but the cluster may hold a repaired wrap.
		dataKey, err = s.getDataKey(ctx, issuerapi.DataKeyName{Namespace: stored.Scope, Version: stored.Version})
	}
	if err != nil {
		return nil, fmt.Errorf("unwrap the backup's data key %d of %s: %w", stored.Version, stored.Scope, err)
	}
	return func(key string, ciphertext []byte) ([]byte, error) {
		return envelope.DecryptValue(dataKey, key, bytes.Clone(ciphertext))
	}, nil
}

func (s *Session) unwrapBackupKey(ctx context.Context, stored BackupDataKey) (envelope.DataKey, error) {
	for _, wrap := range stored.Wraps {
		message := &wire.UnwrapBackupCall{Scope: stored.Scope, Version: stored.Version, Commitment: stored.Commitment, Wrap: wrap}
		dataKey, err := callIssuer(ctx, s.issuer, func() (envelope.DataKey, error) {
			return s.issuer.UnwrapBackupKey(ctx, s.replicas.GetCredential(), message)
		})
		if !errors.Is(err, envelope.ErrInvalidWrap) {
			return dataKey, err
		}
	}
	return envelope.DataKey{}, envelope.ErrInvalidWrap
}
