package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
)

// The wait for shares starts with minSharePollInterval, which grows by an eighth up to maxSharePollInterval.
const (
	minSharePollInterval = 25 * time.Millisecond
	maxSharePollInterval = time.Second
)

// ErrEscrowInconsistent reports an escrowed version that no set of shares decrypts. Its writer is at fault.
var ErrEscrowInconsistent = escrow.ErrInconsistent

// missingSharesError matches ErrNoQuorum without its text, which blames the replicas.
type missingSharesError struct{ error }

func (missingSharesError) Unwrap() error { return ErrNoQuorum }

// EscrowKey is the private key of one release request. With it, any replica's state or backup after the decision
// yields the value, so it must be kept like the value itself.
type EscrowKey struct {
	redact.Marker
	key *envelope.PrivateWrappingKey
}

func generateEscrowKey() (*EscrowKey, error) {
	key, err := envelope.NewPrivateWrappingKey(rand.Reader)
	return &EscrowKey{key: key}, err
}

// ParseEscrowKey is the inverse of EscrowKey.EncodePEM.
func ParseEscrowKey(encoded []byte) (*EscrowKey, error) {
	key, err := envelope.DecodePrivateWrappingKey(encoded)
	if err != nil {
		return nil, newInvalidError(err)
	}
	return &EscrowKey{key: key}, nil
}

// EncodePEM returns the key, unencrypted.
func (k *EscrowKey) EncodePEM() []byte { return k.key.Encode() }

// GetEscrowValue returns the value of a decided release, whose key is key. It returns ErrEscrowPending until the
// request has its approvals and its delay has ended. Then it waits for the issuers' shares, and returns ErrNoQuorum if
// ctx ends first. It may be repeated until the request expires.
func (s *Session) GetEscrowValue(ctx context.Context, id string, key *EscrowKey) ([]byte, error) {
	var waitErr error
	for interval := minSharePollInterval; ; interval = min(interval+interval/8, maxSharePollInterval) {
		request, err := s.readEscrowRequest(ctx, id)
		if err != nil && waitErr != nil && ctx.Err() != nil {
			return nil, waitErr
		}
		if err == nil {
			err = request.checkRelease(key)
		}
		if err != nil {
			return nil, err
		}
		value, err := request.RecoverValue(key.key, request.ciphertext)
		if err == nil {
			return value, nil
		}
		if !errors.Is(err, escrow.ErrTooFewShares) {
			return nil, fmt.Errorf("%s version %d: %w", request.Body.Name, request.Header.Version, err)
		}
		waitErr = missingSharesError{fmt.Errorf("request %s: %w; shares came from the issuers of %v",
			id, err, request.described.ReleasedBy)}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return nil, waitErr
		}
	}
}

// checkRelease returns nil if the request is a release for key that is decided, or is about to be.
func (r verifiedEscrowRequest) checkRelease(key *EscrowKey) error {
	switch described := r.described; {
	case !r.IsRelease():
		return fmt.Errorf("%w: request %s is to %s the secret, and releases nothing", ErrInvalid, described.ID,
			described.Action)
	case described.Status == EscrowPending:
		return fmt.Errorf("request %s: %w: it has %d of %d approvals",
			described.ID, ErrEscrowPending, len(described.ApprovedBy), described.RequiredApprovalCount)
	case described.Status == EscrowApproved && time.Now().Before(described.DueAt):
		return fmt.Errorf("request %s: %w: its delay ends at %s",
			described.ID, ErrEscrowPending, described.DueAt.Format(time.RFC3339))
	case described.Status != EscrowApproved && described.Status != EscrowDecided:
		return r.newClosedError()
	case key == nil || key.key == nil || !bytes.Equal(key.key.GetPublicKey(), r.Body.PublicKey):
		return fmt.Errorf("request %s: %w: only the key that %s created for it can use its shares",
			described.ID, ErrDenied, described.Requester)
	}
	return nil
}
