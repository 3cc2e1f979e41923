package approle

import (
	"crypto/ed25519"
	"fmt"
)

const (
	// MaxLoginCount bounds Request.Logins.
	MaxLoginCount = 64
	// maxBatchedIDBytes bounds the two IDs of a Login together, so that a batch fits an issuer's call in any escaping.
	maxBatchedIDBytes = 384
)

// Login is one entry of a batch of logins, which need no certificate because their server has the workloads' sessions.
type Login struct {
	Mount    string `json:"mount,omitempty"`
	RoleID   string `json:"role_id"`
	SecretID string `json:"secret_id"`
	// PublicKey identifies the spend of a use, as the key to certify does for ActionLogIn.
	PublicKey []byte `json:"public_key,omitempty"`
}

// BuildRequest returns the ordinary login with the same credentials.
func (l *Login) BuildRequest() *Request {
	return &Request{Action: ActionLogIn, Mount: l.Mount, RoleID: l.RoleID, SecretID: l.SecretID}
}

// Check returns an error unless a request for action can hold l.
func (l *Login) Check(action Action) error {
	if byteCount := len(l.RoleID) + len(l.SecretID); byteCount > maxBatchedIDBytes {
		return fmt.Errorf("role_id and secret_id have %d bytes, limit %d in a batch", byteCount, maxBatchedIDBytes)
	}
	if action == ActionSpendUses && len(l.PublicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("public_key has %d bytes, expected %d", len(l.PublicKey), ed25519.PublicKeySize)
	}
	return l.BuildRequest().Normalize()
}

func (r *Request) checkLogins() error {
	if len(r.Logins) == 0 || len(r.Logins) > MaxLoginCount {
		return fmt.Errorf("%d logins, expected 1 to %d", len(r.Logins), MaxLoginCount)
	}
	for _, login := range r.Logins {
		if err := login.Check(r.Action); err != nil {
			return err
		}
	}
	return nil
}
