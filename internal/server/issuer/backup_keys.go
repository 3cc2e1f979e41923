package issuer

import (
	"context"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// unwrapBackupKey opens a wrap that its caller supplies, because the cluster may have deleted that data key. A wrap
// opens only under its own scope's name, and only the owner's operators may call, who can read that whole scope (S3).
func (c *call) unwrapBackupKey(ctx context.Context, message *wire.UnwrapBackupCall) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleOperator); err != nil {
		return nil, err
	}
	scope := message.GetScope()
	if !strings.HasPrefix(scope, c.settings.Company+"/") || len(scope) > wire.MaxKeyBytes {
		return nil, fmt.Errorf("%w: %.200q is not a scope of %s", issuerapi.ErrDenied, scope, c.settings.Company)
	}
	if err := c.checkAdmission(ctx, c.buildSubject()); err != nil {
		return nil, err
	}
	key, err := c.wrappingKeys.UnwrapAny(
		envelope.DataKeyID{ClusterID: c.originID, Namespace: scope, Version: message.Version},
		envelope.Recipient{Company: c.settings.Company, Role: pki.RoleIssuer},
		&wire.WrappedDataKey{DataKey: &wire.DataKey{Commitment: message.Commitment}, Wraps: []*wire.KeyWrap{{Ciphertext: message.Wrap}}})
	if err != nil {
		return nil, err
	}
	c.logger.Info("unwrapped a data key from a backup", "operator", c.caller.ID, "scope", scope, "version", message.Version)
	return []*wire.IssuerResult{{Kind: &wire.IssuerResult_DataKey{DataKey: key[:]}}}, nil
}
