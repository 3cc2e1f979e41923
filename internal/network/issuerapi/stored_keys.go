package issuerapi

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// UnwrapStoredKeys is UnwrapDataKeys for a caller that does not yet know which version it needs. It returns up to
// wire.MaxStoredDataKeyCount keys of a namespace, or of a key's innermost scope, by version.
func (c *Caller) UnwrapStoredKeys(
	ctx context.Context, credential membership.Credential, namespaceOrKey string,
) (map[uint64]envelope.DataKey, error) {
	call := pendingCall{credential: &credential, allowsSession: true, resultCount: 1}
	call.buildMessage = func(Channel) *wire.IssuerCall {
		return &wire.IssuerCall{Kind: &wire.IssuerCall_UnwrapStored{UnwrapStored: namespaceOrKey}}
	}
	results, err := c.callAnyIssuer(ctx, call)
	if err != nil {
		return nil, err
	}
	keys := map[uint64]envelope.DataKey{}
	for _, entry := range results[0].GetDataKeys().GetEntries() {
		if size := len(entry.GetDataKey()); size != envelope.DataKeySize {
			return nil, fmt.Errorf("%w: data key has %d bytes, expected %d", ErrUnavailable, size, envelope.DataKeySize)
		}
		keys[entry.Version] = envelope.DataKey(entry.DataKey)
	}
	return keys, nil
}
