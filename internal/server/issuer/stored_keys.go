package issuer

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// unwrapStoredKeys is unwrapDataKey for the stored versions of the data key of a namespace, or of a key's innermost
// scope. It omits those that it cannot open; a call for that version reports why.
func (c *call) unwrapStoredKeys(ctx context.Context, namespaceOrKey string) ([]*wire.IssuerResult, error) {
	if err := c.authenticateUnwrapCaller(); err != nil {
		return nil, err
	}
	name, err := operation.ParseAnyName(namespaceOrKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	query := &wire.WrapsQuery{Namespace: name.Namespace, Subject: c.buildSubject(), SelectsStoredVersions: true}
	if name.Name != "" {
		query.Key = namespaceOrKey
	}
	result, err := c.readForSubject(ctx, query.Subject, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}})
	if err != nil {
		return nil, fmt.Errorf("%w: namespace=%s", err, name.Namespace)
	}
	keys := &wire.DataKeySet{}
	scope := operation.GetDataKeyScope(query.Key, name.Namespace, result.ScopeLength)
	for _, wrapped := range result.StoredDataKeys {
		id := envelope.DataKeyID{ClusterID: c.originID, Namespace: scope, Version: wrapped.GetDataKey().GetVersion()}
		if key, err := c.openWraps(id, wrapped); err == nil {
			keys.Entries = append(keys.Entries, &wire.DataKeySet_Entry{Version: id.Version, DataKey: key[:]})
		}
	}
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_DataKeys{DataKeys: keys}}}, nil
}
