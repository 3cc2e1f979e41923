package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestIssuerUnderRevokedAuthorityReceivesNoJWT(t *testing.T) {
	c := startCluster(t)
	// The issuer contacts the provider only for a JWT that names it.
	var isJWTReceived atomic.Bool
	unusedProvider := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isJWTReceived.Store(true) }))
	defer unusedProvider.Close()
	provider := jwtlogintest.NewProvider(t)
	c.jwtLogins = []config.JWTLogin{provider.BuildRule("ci"), {Issuer: unusedProvider.URL, Audience: jwtlogintest.Audience, AllowsAnySubject: true, Workload: "other"}}
	revokedAuthority, revokedAddress := c.replaceIssuer()
	owner := c.openOperator(0)

	// An earlier login leaves a connection and a verdict, and neither may cover the next.
	host := c.newHost()
	require.NoError(t, logIn(c.ctx, host, revokedAddress, provider.SignToken(nil)))
	c.requireWritten(owner.RevokeCertificate(c.ctx, revokedAuthority.Certificate))
	for _, host := range []*client.Client{host, c.newHost()} {
		ctx, cancel := context.WithTimeout(c.ctx, testTimeout/4)
		var checkCount atomic.Int64
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if request.GetIssuerCheck() != nil && checkCount.Add(1) > 3*int64(len(c.Replicas)) {
				cancel()
			}
			return reply
		}, replicatest.AllMembers...)
		err := logIn(ctx, host, revokedAddress, provider.SignToken(map[string]any{"iss": unusedProvider.URL}))
		cancel()
		require.False(t, isJWTReceived.Load())
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, client.ErrRejected, "a login outlasts the replacement of its issuer")
		require.NoError(t, logIn(c.ctx, host, revokedAddress+","+c.getIssuerAddress(0), provider.SignToken(nil)))
	}
}

func TestR10LoginNeedsQuorumWithActiveKeys(t *testing.T) {
	c := startCluster(t)
	provider := jwtlogintest.NewProvider(t)
	c.jwtLogins = []config.JWTLogin{provider.BuildRule("ci")}
	address, token := c.getIssuerAddress(0), provider.SignToken(nil)
	editChecks := func(edit replicatest.Script, members ...int) {
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if request.GetIssuerCheck() == nil {
				return reply
			}
			return edit(request, reply)
		}, members...)
	}
	for _, edit := range []replicatest.Script{replicatest.RefuseRequests, replicatest.DropReplies, replicatest.OmitReplyBodies} {
		c.SetScript(nil, 2)
		editChecks(edit, 0, 1)
		require.NoError(t, logIn(c.ctx, c.newHost(), address, token))
		editChecks(edit, 2)
		err := logIn(c.newExpiringContext(), c.newHost(), address, token)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotRegexp(t, "issuer unavailable.*no quorum", err.Error())
	}
	c.SetScript(nil, 2)
	c.Replicas[2].BindingKey.Store(&c.Companies[2].StandbyKey)
	require.ErrorIs(t, logIn(c.newExpiringContext(), c.newHost(), address, token), context.DeadlineExceeded)

	editChecks(func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
		return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED)
	}, replicatest.AllMembers...)
	err := logIn(c.ctx, c.newHost(), address, token)
	require.ErrorIs(t, err, client.ErrHistoryChanged)
	require.ErrorContains(t, err, "new trust file")

	host := c.newHost()
	editChecks(func(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage {
		_ = host.Close()
		return nil
	}, replicatest.AllMembers...)
	require.ErrorIs(t, logIn(c.ctx, host, address, token), client.ErrClosed)
	require.NoError(t, c.ctx.Err())
}

func (c *testCluster) newHost() *client.Client {
	host, err := client.New(c.trust, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close()) })
	return host
}

func logIn(ctx context.Context, host *client.Client, issuerAddress, token string) error {
	_, err := host.LogIn(ctx, client.LoginConfig{Company: "org1", IssuerAddress: issuerAddress, GetJWT: func() (string, error) { return token, nil }})
	return err
}

// replaceIssuer gives org1 a new CA and operator. It returns the previous CA, and an issuer that runs with it.
func (c *testCluster) replaceIssuer() (oldAuthority *pki.Authority, oldAddress string) {
	company, oldAuthority, oldAddress := c.Companies[0], c.Companies[0].Issuer, c.getIssuerAddress(0)
	var err error
	company.Issuer, err = company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(time.Now(), pkitest.LongLifetime/2, time.Hour))
	require.NoError(c.t, err)
	company.Operator = company.IssueFor(pki.RoleOperator, "admin", time.Now(), time.Hour)
	delete(c.issuerAddresses, 0)
	return oldAuthority, oldAddress
}
