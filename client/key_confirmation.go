package client

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newUnconfirmedKeyError(company string) error {
	return fmt.Errorf("%w: %s has not run `heptad company publish-keys` since the upgrade", errUnusableWrappingKey, company)
}

// checkUnconfirmedKeys fails if a new data key would need a wrap to a key that an earlier release may have reinstated.
// The owner and the writer need a wrap, and buildInstall omits that of any other such company. For the owner's own
// writers, its issuer can confirm the key.
func (s *Session) checkUnconfirmedKeys(ctx context.Context, namespace string, record *wire.Namespace) error {
	owner, _ := operation.ParseScope(namespace)
	for _, recipient := range record.GetRecipients() {
		isOwner, isWriter := recipient.Company == owner.Company, recipient.Company == s.company
		switch {
		case !recipient.IsUnconfirmed:
		case isOwner && isWriter:
			if err := s.confirmOwnKey(ctx, namespace, recipient); err != nil {
				return err
			}
		case isOwner || isWriter:
			return fmt.Errorf("%s: %w", namespace, newUnconfirmedKeyError(recipient.Company))
		}
	}
	return nil
}

// confirmOwnKey fails if recipient is the session's own issuer with a key that the issuer lacks or has replaced.
// Wraps to such a key would overwrite those that the issuer opens, or give a thief of that key later versions.
func (s *Session) confirmOwnKey(ctx context.Context, namespace string, recipient *wire.Recipient) error {
	if recipient.Company != s.company || recipient.IsRecovery {
		return nil
	}
	_, err := callIssuer(ctx, s.issuer, func() (struct{}, error) {
		return struct{}{}, s.issuer.ConfirmWrappingKey(ctx, s.replicas.GetCredential(), recipient.Key.GetPublicKey())
	})
	if err != nil {
		return fmt.Errorf("%s: confirm the wrapping key of %s: %w", namespace, recipient.Company, err)
	}
	return nil
}
