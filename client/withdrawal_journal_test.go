package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyBlockThatMayCoverWorkloadIsJournaledBeforeItsWrite(t *testing.T) {
	session := &Session{id: "spiffe://org1.example/team/lead", issuer: &issuerapi.Caller{}}
	for principal, expected := range map[string]bool{
		session.id: true, "spiffe://org1.example/team/": true, pki.BuildGroupID("org1.example", "leads"): true,
		session.id + "2": false, "spiffe://org2.example/": false, pki.BuildGroupID("org2.example", "leads"): false,
	} {
		changes := []*wire.TrustChange{{Kind: wire.TrustKind_TRUST_KIND_BLOCK, Principal: principal}}
		require.Equal(t, expected, session.mayBlockSession(changes[0]), principal)
		if !expected {
			require.Equal(t, changes, session.journalBeforeWrite(t.Context(), changes))
		}
	}
}
