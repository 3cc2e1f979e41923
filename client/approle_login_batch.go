package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// MaxSecretIDBatchLength bounds the logins of CheckSecretIDs and SpendSecretIDs.
const MaxSecretIDBatchLength = approle.MaxLoginCount

// CheckSecretIDs asks the issuers of loginConfig once which of logins have valid secret IDs, and spends no use. It is
// for a server that has sessions of their workloads: it obtains no certificate, and so does not check for a workload's
// revocation. A result is nil if only ObtainAppRoleCredential can decide, as for a wrong, unadopted or very long secret
// ID. Role.TokenMaxTTL is the lifetime that a certificate would have.
func (c *Client) CheckSecretIDs(
	ctx context.Context, loginConfig LoginConfig, logins []AppRoleLogin,
) ([]*AcceptedSecretID, error) {
	return c.sendLoginBatch(ctx, loginConfig, approle.ActionCheckLogins, logins)
}

// SpendSecretIDs is CheckSecretIDs for limited secret IDs, and spends one use for each result that is not nil. Each
// login needs a PrivateKey. After a nil result or an error a use may have been spent, and ObtainAppRoleCredential with
// that key then spends no other.
func (c *Client) SpendSecretIDs(
	ctx context.Context, loginConfig LoginConfig, logins []AppRoleLogin,
) ([]*AcceptedSecretID, error) {
	return c.sendLoginBatch(ctx, loginConfig, approle.ActionSpendUses, logins)
}

func (c *Client) sendLoginBatch(
	ctx context.Context, loginConfig LoginConfig, action approle.Action, logins []AppRoleLogin,
) ([]*AcceptedSecretID, error) {
	issuer, company, err := c.getLoginIssuer(loginConfig)
	if err != nil {
		return nil, err
	}
	if len(logins) > MaxSecretIDBatchLength {
		return nil, fmt.Errorf("%w: %d logins, limit %d", ErrInvalid, len(logins), MaxSecretIDBatchLength)
	}
	request, results := &approle.Request{Action: action}, make([]*AcceptedSecretID, len(logins))
	var sourceIndexes []int
	for index, login := range logins {
		entry, err := login.readCredentials()
		if action == approle.ActionSpendUses && len(login.PrivateKey) == ed25519.PrivateKeySize {
			entry.PublicKey = login.PrivateKey.Public().(ed25519.PublicKey)
		}
		if err == nil && entry.Check(action) == nil {
			request.Logins, sourceIndexes = append(request.Logins, entry), append(sourceIndexes, index)
		}
	}
	if len(sourceIndexes) == 0 {
		return results, nil
	}
	response, _, err := issuer.CallAppRole(ctx, &issuerapi.AppRoleCall{Request: request})
	if err == nil && len(response.Logins) != len(sourceIndexes) {
		err = errors.New("the response has another number of logins than the request")
	}
	if err != nil {
		return nil, fmt.Errorf("log in at the issuer of %s: %w", company, convertIssuerError(err))
	}
	for index, login := range response.Logins {
		if login.Role != nil {
			accepted := convertAccepted(&login)
			accepted.Role.TokenMaxTTL = login.Lifetime
			results[sourceIndexes[index]] = &accepted
		}
	}
	return results, nil
}
