package issuerapi

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// UnwrapBackupKey returns the data key in a wrap from a backup. credential is an operator's of the key's owner.
func (c *Caller) UnwrapBackupKey(
	ctx context.Context, credential membership.Credential, message *wire.UnwrapBackupCall,
) (envelope.DataKey, error) {
	buildMessage := func(Channel) *wire.IssuerCall {
		return &wire.IssuerCall{Kind: &wire.IssuerCall_UnwrapBackup{UnwrapBackup: message}}
	}
	results, err := c.callAnyIssuer(ctx, pendingCall{credential: &credential, resultCount: 1, buildMessage: buildMessage})
	if err != nil {
		return envelope.DataKey{}, err
	}
	if size := len(results[0].GetDataKey()); size != envelope.DataKeySize {
		return envelope.DataKey{}, fmt.Errorf("%w: data key has %d bytes, expected %d", ErrUnavailable, size, envelope.DataKeySize)
	}
	return envelope.DataKey(results[0].GetDataKey()), nil
}
