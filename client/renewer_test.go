package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func (c *testCluster) issueDueCredential() client.Credential {
	return convertKey(c.Companies[0].IssueFor(pki.RoleWorkload, "billing", time.Now().Add(-50*time.Minute), time.Hour))
}

func (c *testCluster) requireNoErrorFrom(done <-chan error) {
	c.t.Helper()
	select {
	case err := <-done:
		require.NoError(c.t, err)
	case <-c.ctx.Done():
		require.FailNow(c.t, "the call did not return")
	}
}

func TestCloseDoesNotWaitForEachSessionInTurn(t *testing.T) {
	t.Parallel()
	const sessionCount = 8
	c := startCluster(t)
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci")
	rule.CertificateLifetime = &config.Duration{Duration: time.Second}
	c.jwtLogins = []config.JWTLogin{rule}
	host, err := client.New(c.trust, client.Options{})
	require.NoError(t, err)

	// Every renewal blocks until the test ends.
	var blockedRenewals sync.WaitGroup
	for range sessionCount {
		var isLoggedIn atomic.Bool
		token := provider.SignToken(nil)
		blockedRenewals.Add(1)
		_, err := host.LogIn(c.ctx, client.LoginConfig{Company: "org1", IssuerAddress: c.getIssuerAddress(0), GetJWT: func() (string, error) {
			if isLoggedIn.Swap(false) {
				blockedRenewals.Done()
				<-c.ctx.Done()
			}
			return token, nil
		}})
		require.NoError(t, err)
		isLoggedIn.Store(true)
	}
	blockedRenewals.Wait()
	startTime := time.Now()
	require.NoError(t, host.Close())
	require.Less(t, time.Since(startTime), sessionCount*3*time.Second, "3 s for each session")
}

func TestOnRenewCanCallItsSession(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*client.Session, client.Credential) error{
		"Session.Close": func(session *client.Session, _ client.Credential) error { return session.Close() },
		"Client.Close":  func(session *client.Session, _ client.Credential) error { return session.GetClient().Close() },
		"SetCredential": (*client.Session).SetCredential,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			host, err := client.New(c.trust, client.Options{})
			require.NoError(t, err)
			sessions, done := make(chan *client.Session, 1), make(chan error, 1)
			session, err := host.NewSession(client.SessionConfig{Credential: c.issueDueCredential(), IssuerAddress: c.getIssuerAddress(0), OnRenew: func(renewed client.Credential) error {
				done <- call(<-sessions, renewed)
				return nil
			}})
			require.NoError(t, err)
			sessions <- session
			c.requireNoErrorFrom(done)
			require.NoError(t, host.Close())
		})
	}
}

func TestSessionLogsInAgainOnceItsAuthorityIsRevoked(t *testing.T) {
	c := startCluster(t)
	provider := jwtlogintest.NewProvider(t)
	c.jwtLogins = []config.JWTLogin{provider.BuildRule("ci")}
	oldAuthority, oldAddress := c.replaceIssuer()
	owner := c.openOperator(0)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org1.example/ci", Permission: client.PermissionReadWrite}))

	// The sessions log in at the old issuer, and later reach the new one at the same address.
	forwarder := startForwarder(t, oldAddress)
	logIn := func() *client.Session {
		session, err := owner.GetClient().LogIn(c.ctx, client.LoginConfig{Company: "org1", IssuerAddress: forwarder.address, GetJWT: func() (string, error) { return provider.SignToken(nil), nil }})
		require.NoError(t, err)
		return session
	}
	writer, reader, deleter, unwrapper := logIn(), logIn(), logIn(), logIn()

	// One session has read a value, and waits for an issuer, when the CA is revoked.
	c.requirePut(c.openOperator(0), "earlier")
	forwarder.target.Store(nil)
	forwarder.closeConnections()
	done := make(chan error, 1)
	go func() {
		_, err := unwrapper.Get(c.ctx, testKey)
		done <- err
	}()
	require.Eventually(t, func() bool { return forwarder.discardedCount.Load() > 0 }, testTimeout, time.Millisecond)
	c.requireWritten(owner.RevokeCertificate(c.ctx, oldAuthority.Certificate))
	forwarder.target.Store(new(c.getIssuerAddress(0)))
	forwarder.closeConnections()
	c.requireNoErrorFrom(done)

	c.requirePut(writer, "value")
	c.requireValue(reader, "value")
	_, err := deleter.Delete(c.ctx, testKey)
	require.Error(t, err)
	c.requireWritten(deleter.Delete(c.ctx, testKey))

	c.requireWritten(owner.RevokeWorkload(c.ctx, reader.GetID()))
	_, err = reader.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDenied)
}

func TestLoginThatExceedsFirstTimeoutGetsLongerOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	provider := jwtlogintest.NewProvider(t)
	rule := provider.BuildRule("ci")
	rule.CertificateLifetime = &config.Duration{Duration: time.Second}
	c.jwtLogins = []config.JWTLogin{rule}
	token := provider.SignToken(nil)
	var callCount atomic.Int64
	session, err := c.newHost().LogIn(c.ctx, client.LoginConfig{Company: "org1", IssuerAddress: c.getIssuerAddress(0), GetJWT: func() (string, error) {
		if callCount.Add(1) > 1 {
			time.Sleep(3100 * time.Millisecond) // It stands for a slow link.
		}
		return token, nil
	}})
	require.NoError(t, err)
	firstExpiry := session.GetExpiryTime()
	require.Eventually(t, func() bool { return session.GetExpiryTime().After(firstExpiry) }, testTimeout/2, 10*time.Millisecond)
}
