package client_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/testing/channeltest"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testKey     = "org1/default/password"
	testTimeout = time.Minute
	// expiryTimeout ends requests that are expected to get no answer.
	expiryTimeout = 300 * time.Millisecond
)

// testCluster is seven scripted replicas on loopback, and real issuers on demand.
type testCluster struct {
	*replicatest.Cluster
	t               testing.TB
	ctx             context.Context
	trust           *client.Trust
	trustFile       string
	issuerAddresses map[int]string
	enrollments     map[int]pkitest.Key
	jwtLogins       []config.JWTLogin
	wrappingKeyFile []byte // If not nil, the content for issuers that start later.
	hasBaseRules    bool
	conns           sync.Map
	goroutines      sync.WaitGroup
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func startCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, issuerAddresses: map[int]string{}, enrollments: map[int]pkitest.Key{}}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(context.Background(), racetest.Slowdown*testTimeout)
	var listeners []net.Listener
	var err error
	c.Cluster, err = replicatest.NewCluster(time.Now, func(index int, member *wire.Member) {
		listeners = append(listeners, listenOnLoopback(t))
		member.ClientAddress = listeners[index].Addr().String()
	})
	require.NoError(t, err)
	gateway := &channeltest.Gateway{Reachable: 1<<len(c.Replicas) - 1, GetCertificate: c.getChannelCertificate, ServeChannel: c.serveChannel}
	for member, listener := range listeners {
		c.goroutines.Go(func() { c.serveGateway(gateway, member, listener) })
	}
	c.trustFile = filepath.Join(t.TempDir(), "trust.toml")
	require.NoError(t, config.SaveTrust(c.trustFile, &config.Trust{ClusterID: c.Genesis.ClusterID, Members: c.Genesis.Epoch.MemberList}))
	c.trust, err = client.LoadTrust(c.trustFile)
	require.NoError(t, err)
	t.Cleanup(func() {
		cancel()
		for _, listener := range listeners {
			_ = listener.Close()
		}
		c.goroutines.Wait()
	})
	return c
}

// getIssuerAddress starts the company's issuer at the first call.
func (c *testCluster) getIssuerAddress(member int) string {
	if address, isRunning := c.issuerAddresses[member]; isRunning {
		return address
	}
	company, directory := c.Companies[member], c.t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(c.t, config.WriteFile(path, content, config.PrivateFileMode))
		return path
	}
	authority, err := company.Issuer.GetKeyPair().Encode()
	require.NoError(c.t, err)
	settings := config.NewIssuer()
	settings.Company, settings.DataDirectory, settings.ListenAddress = company.Name, filepath.Join(directory, "data"), porttest.ReserveAddress(c.t)
	settings.GenesisFile = writeFile("genesis", c.Genesis.Encoded)
	settings.AuthorityFile = writeFile("authority.pem", authority)
	settings.WrappingKeyFile = writeFile("wrapping.pem", company.IssuerWrappingKey.Encode())
	if c.wrappingKeyFile != nil {
		settings.WrappingKeyFile = writeFile("other-wrapping.pem", c.wrappingKeyFile)
	}
	c.enrollments[member] = company.Issue(pki.RoleReplicaEnrollment, "", time.Now())
	settings.EnrollmentCertificateFile = writeFile("enrollment.pem", pki.EncodeChain(c.enrollments[member].Chain))
	settings.JWTLogins = c.jwtLogins
	ctx, cancel := context.WithCancel(c.ctx)
	exitErr := make(chan error, 1)
	go func() { exitErr <- issuer.Run(ctx, settings, slog.New(slog.DiscardHandler)) }()
	c.t.Cleanup(func() {
		cancel()
		require.NoError(c.t, <-exitErr)
	})
	c.issuerAddresses[member] = settings.ListenAddress
	return settings.ListenAddress
}

func convertKey(key pkitest.Key) client.Credential {
	return client.Credential{PrivateKey: key.PrivateKey, Chain: key.Chain.Certificates}
}

// openSession returns a session on a Client of its own, so that it shares no data key.
func (c *testCluster) openSession(member int, credential client.Credential) *client.Session {
	return c.openSessionWithOptions(member, credential, client.Options{})
}

func (c *testCluster) openSessionWithOptions(member int, credential client.Credential, options client.Options) *client.Session {
	host, err := client.New(c.trust, options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close()) })
	if c.hasBaseRules {
		host.AssumeProtocolVersion(rules.MinServingProtocolVersion)
	}
	session, err := host.NewSession(client.SessionConfig{Credential: credential, IssuerAddress: c.getIssuerAddress(member)})
	require.NoError(c.t, err)
	return session
}

// selectRules is SetRules. Under rules.Base, sessions that open later write as those of an earlier release did.
func (c *testCluster) selectRules(revision rules.Revision) {
	c.SetRules(revision)
	c.hasBaseRules = revision == rules.Base
}

func (c *testCluster) openOperator(member int) *client.Session {
	return c.openSession(member, convertKey(c.Companies[member].Operator))
}

func (c *testCluster) openWorkload(member int) *client.Session {
	return c.openSession(member, convertKey(c.Companies[member].Issue(pki.RoleWorkload, "billing", time.Now())))
}

func (c *testCluster) newExpiringContext() context.Context {
	ctx, cancel := context.WithTimeout(c.ctx, expiryTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) requirePut(session *client.Session, value string) client.WriteResult {
	c.t.Helper()
	result, err := session.Put(c.ctx, testKey, []byte(value))
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) requireValue(session *client.Session, expected string) client.Secret {
	c.t.Helper()
	secret, err := session.Get(c.ctx, testKey)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, string(secret.Value))
	return secret
}

// requireWritten adapts a write's two results: requireWritten(session.Grant(...)).
func (c *testCluster) requireWritten(_ client.WriteResult, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
}
