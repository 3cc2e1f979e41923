package issuer

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyOwnersAdmittedOperatorUnwrapsKeyThatClusterHasDeleted(t *testing.T) {
	f := newFixture(t)
	key, err := envelope.NewDataKey(rand.Reader)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		role                       pki.Role
		wrappedScope, claimedScope string
		admission                  wire.Code
		expected                   error
	}{
		"operator":         {pki.RoleOperator, "org1/own", "org1/own", wire.Code_CODE_OK, nil},
		"workload":         {pki.RoleWorkload, "org1/own", "org1/own", wire.Code_CODE_OK, issuerapi.ErrDenied},
		"revoked operator": {pki.RoleOperator, "org1/own", "org1/own", wire.Code_CODE_NOT_ADMITTED, issuerapi.ErrDenied},
		"other company":    {pki.RoleOperator, "org10/shared", "org10/shared", wire.Code_CODE_OK, issuerapi.ErrDenied},
		"wrong scope":      {pki.RoleOperator, "org10/shared", "org1/own", wire.Code_CODE_OK, envelope.ErrInvalidWrap},
	} {
		f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
			switch {
			case query.GetWrappingKeys() != nil:
				return buildWrappingKeysResult(f.company.IssuerWrappingKey), nil
			case query.GetAdmission() != nil:
				return &wire.QueryResult{Code: test.admission}, nil
			default:
				return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}, nil
			}
		})
		id := envelope.DataKeyID{ClusterID: f.cluster.Genesis.ClusterID, Namespace: test.wrappedScope, Version: 1}
		recipient := envelope.Recipient{Company: "org1", Role: pki.RoleIssuer}
		wrap, err := envelope.WrapDataKey(id, key, recipient, f.company.IssuerWrappingKey.GetPublicKey())
		require.NoError(t, err)
		id.Namespace = test.claimedScope
		commitment := envelope.ComputeCommitment(id, key)
		actual, err := f.caller.UnwrapBackupKey(t.Context(), f.company.Issue(test.role, "ann", time.Now()).Credential,
			&wire.UnwrapBackupCall{Scope: test.claimedScope, Version: 1, Commitment: commitment[:], Wrap: wrap})
		require.ErrorIs(t, err, test.expected, name)
		require.Equal(t, test.expected == nil, actual == key, name)
	}
}
