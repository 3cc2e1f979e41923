package client_test

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/transport"
)

const firstClientProtocol transport.Protocol = "heptad-client/1"

func TestClientOfFirstProtocolVersionGetsVersionError(t *testing.T) {
	members := startCluster(t).Genesis.Epoch.MemberList
	_, err := transport.Dial(t.Context(), members.Members[0].ClientAddress, transport.NewClientConfig(firstClientProtocol, members, 0), transport.Options{})
	// That client does not translate a TLS alert, so the error must come from its check of the negotiated protocol.
	require.ErrorContains(t, err, `does not speak this protocol version: got "", expected "heptad-client/1"`)
}

func TestReplicasOfFirstProtocolVersionCauseVersionError(t *testing.T) {
	c := startCluster(t)
	listener, key := listenOnLoopback(t), c.Replicas[0].ChannelKey
	defer listener.Close()
	config := &tls.Config{NextProtos: []string{string(firstClientProtocol)}, Certificates: []tls.Certificate{*transport.NewCertificate(key.PrivateKey, key.Chain)}}
	c.goroutines.Go(func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			_ = tls.Server(tcp, config).HandshakeContext(c.ctx)
			_ = tcp.Close()
		}
	})
	addresses := map[string]string{}
	for _, company := range c.trust.GetCompanies() {
		addresses[company] = listener.Addr().String()
	}
	session := c.openSessionWithOptions(0, convertKey(c.Companies[0].Operator), client.Options{ReplicaAddresses: addresses})
	status, err := session.GetStatus(c.ctx) // It waits for every handshake.
	require.NoError(t, err)
	require.False(t, status.HasQuorum)
	_, err = session.Get(c.newExpiringContext(), testKey)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	require.ErrorContains(t, err, "does not speak this protocol version")
}
