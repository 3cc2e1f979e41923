package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

func TestF3AccountOfAnIssuerIsMarked(t *testing.T) {
	f := newFixture(t)
	get := f.link.connectHost(f.Companies[1].Issue(pki.RoleIssuer, "", f.Now)).buildGet()
	get.row.AsksForAccount = true
	account := exchange.Account(get.sendRow().takeReply().Account)
	require.NotZero(t, account&exchange.IssuerAccountFlag)
	require.Equal(t, 1, account.GetCompany())
}
