package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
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
	// RecoveryWraps are addressed to the owner's recovery key.
	RecoveryWraps [][]byte
}

// DecryptFunc returns the value in the ciphertext of key.
type DecryptFunc func(key string, ciphertext []byte) ([]byte, error)

// OpenBackupDataKey returns a function that decrypts a backup's values under stored, even if the cluster has deleted
// that data key since. It needs an operator of the scope's owner. IsUndecryptable holds for its error if no wrap opens.
func (s *Session) OpenBackupDataKey(ctx context.Context, stored BackupDataKey) (DecryptFunc, error) {
	return s.OpenBackupDataKeyWithRecoveryKey(ctx, stored, nil)
}

// OpenBackupDataKeyWithRecoveryKey is OpenBackupDataKey that also tries recoveryKey, the content of the owner's
// recovery key file, unless that is nil.
func (s *Session) OpenBackupDataKeyWithRecoveryKey(
	ctx context.Context, stored BackupDataKey, recoveryKey []byte,
) (DecryptFunc, error) {
	if !s.isOwnerOperator(stored.Scope) {
		return nil, fmt.Errorf("%s: %w: only the owner's operator can open a backup's data key", stored.Scope, ErrDenied)
	}
	dataKey, err := s.unwrapBackupKey(ctx, stored)
	if errors.Is(err, envelope.ErrInvalidWrap) {
		dataKey, err = s.recoverBackupKey(ctx, stored, recoveryKey)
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

// recoverBackupKey follows the loss of the issuer's wrapping key. It tries the recovery key, and then the cluster,
// which may hold a repaired wrap.
func (s *Session) recoverBackupKey(
	ctx context.Context, stored BackupDataKey, recoveryKey []byte,
) (envelope.DataKey, error) {
	names := []issuerapi.DataKeyName{{Namespace: stored.Scope, Version: stored.Version}}
	commitments, originID, err := s.readCommitments(ctx, names)
	if err != nil {
		return envelope.DataKey{}, err
	}
	problem := "the issuer opens none of its wraps, so it needs the recovery key"
	if recoveryKey != nil {
		dataKey, err := stored.openRecoveryWraps(recoveryKey, originID, s.company)
		if !errors.Is(err, envelope.ErrInvalidWrap) {
			return dataKey, err
		}
		problem = "neither the issuer nor the recovery key opens one of its wraps"
	}
	if bytes.Equal(commitments[0], stored.Commitment) {
		dataKeys, err := s.getDataKeys(ctx, names)
		if err == nil {
			return dataKeys[0], nil
		}
		if !isWrapUnusable(err) {
			return envelope.DataKey{}, err
		}
	}
	return envelope.DataKey{}, fmt.Errorf("%w: %w: %s", ErrDataKey, envelope.ErrInvalidWrap, problem)
}

func (k BackupDataKey) openRecoveryWraps(recoveryKey, originID []byte, company string) (envelope.DataKey, error) {
	recoveryKeys, err := decodeRecoveryKeys(recoveryKey)
	if err != nil {
		return envelope.DataKey{}, err
	}
	id, err := buildDataKeyID(originID, issuerapi.DataKeyName{Namespace: k.Scope, Version: k.Version})
	if err != nil {
		return envelope.DataKey{}, err
	}
	wrapped := &wire.WrappedDataKey{DataKey: &wire.DataKey{Commitment: k.Commitment}}
	for _, wrap := range k.RecoveryWraps {
		wrapped.Wraps = append(wrapped.Wraps, &wire.KeyWrap{Ciphertext: wrap})
	}
	return recoveryKeys.UnwrapAny(id, envelope.Recipient{Company: company, Role: pki.RoleRecovery}, wrapped)
}

func decodeRecoveryKeys(content []byte) (envelope.PrivateWrappingKeys, error) {
	keys, err := envelope.DecodePrivateWrappingKeys(content)
	if err != nil {
		return nil, fmt.Errorf("%w: recovery key: %w", ErrInvalid, err)
	}
	return keys, nil
}
