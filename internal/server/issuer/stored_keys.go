package issuer

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// unwrapStoredKeys is unwrapDataKey for the stored versions of a namespace's key. It omits those that it cannot
// open; a call for that version reports why.
func (c *call) unwrapStoredKeys(ctx context.Context, namespace string) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleWorkload, pki.RoleOperator); err != nil {
		return nil, err
	}
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	query := &wire.WrapsQuery{Namespace: namespace, Subject: c.buildSubject(), SelectsStoredVersions: true}
	result, err := c.readForSubject(ctx, query.Subject, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}})
	if err != nil {
		return nil, fmt.Errorf("%w: namespace=%s", err, namespace)
	}
	keys := &wire.DataKeySet{}
	for _, wrapped := range result.StoredDataKeys {
		id := envelope.DataKeyID{ClusterID: c.originID, Namespace: namespace, Version: wrapped.GetDataKey().GetVersion()}
		if key, err := c.openWraps(id, wrapped); err == nil {
			keys.Entries = append(keys.Entries, &wire.DataKeySet_Entry{Version: id.Version, DataKey: key[:]})
		}
	}
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_DataKeys{DataKeys: keys}}}, nil
}
