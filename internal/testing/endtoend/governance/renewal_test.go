package governance_test

import (
	"crypto/rand"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// renewCredential returns the result of renewing a credential twice.
func (c *cluster) renewCredential(member int, pair pki.KeyPair) pki.KeyPair {
	company := c.Companies[member]
	caller := issuerapi.NewCaller(issuerapi.Config{Address: company.IssuerAddress, ClusterID: c.Genesis.ClusterID, Members: c.Genesis.Epoch.MemberList, Company: company.Name})
	defer caller.Close()
	for range 2 {
		credential, err := membership.NewCredential(pair)
		require.NoError(c.t, err)
		key := signature.GenerateKey(rand.Reader)
		endtoend.WaitUntil(c.t, func() error { // The issuer may still be starting.
			renewed, err := caller.Renew(endtoend.NewContext(c.t), credential, signature.NewEd25519Signer(key))
			pair = pki.KeyPair{PrivateKey: key, Chain: renewed.Chain}
			return err
		})
	}
	return pair
}

func testRenewalsEndWithTheirOrigin(c *cluster) {
	const member, key = 4, "org5/default/key"
	t, company := c.t, c.Companies[member]
	endtoend.PutValue(t, c.OpenSession(member), key, []byte("value"))
	openSession := func(pair pki.KeyPair) *client.Session {
		session := c.openCredentialSession(member, client.Credential{PrivateKey: pair.PrivateKey, Chain: pair.Chain.Certificates}, c.loadTrust(member), client.Options{})
		endtoend.PutValue(t, session, key, []byte("value")) // The log now holds the signer.
		return session
	}
	revokeCertificate := func(pair pki.KeyPair) {
		path := filepath.Join(t.TempDir(), "revoked.pem")
		require.NoError(t, config.SaveKeyPair(path, pair))
		c.RequireCommand(member, "company", "revoke-certificate", path)
	}
	stolenAuthority, err := provisioning.GetKeyDecrypter().LoadAuthority(c.getPath(member, provisioning.IssuerAuthorityFile))
	require.NoError(t, err)
	mintOperator := func(name string) pki.KeyPair {
		pair, err := stolenAuthority.IssueKeyPair(pki.RoleOperator, name, signature.GenerateKey(rand.Reader), pki.NewValidity(time.Now(), time.Hour, time.Minute))
		require.NoError(t, err)
		return pair
	}

	stolenKey := c.renewCredential(member, mintOperator("stolen"))
	thief := openSession(c.renewCredential(member, stolenKey))
	revokeCertificate(stolenKey)
	requireDenied(t, thief, key)

	minted := mintOperator("unlisted")
	token, err := openSession(minted).CreateEnrollmentToken(endtoend.NewContext(t), "unlisted", time.Hour)
	require.NoError(t, err)
	c.RequireCommand(member, "company", "reissue", "--dir", company.Directory, "--root", c.getPath(member, provisioning.RootFile))
	c.restartCompany(member)
	thief = openSession(c.renewCredential(member, minted))
	_, err = client.Enroll(endtoend.NewContext(t), c.loadTrust(member), company.IssuerAddress, token)
	require.ErrorContains(t, err, "unknown enrollment token")
	_, err = thief.CreateEnrollmentToken(endtoend.NewContext(t), "unlisted", time.Hour)
	require.ErrorContains(t, err, "replaced CA")
	revokeCertificate(stolenAuthority.GetKeyPair())
	requireDenied(t, thief, key)
	c.RequireCommand(member, "member", "rotate")
	c.WaitUntilServing(member)
}
