package client_test

import (
	"crypto/tls"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

var releasedClientProtocols = []string{"heptad-client/1", "heptad-client/2", "heptad-client/3"}

func TestClientsOfReleasedProtocolVersionsGetVersionError(t *testing.T) {
	members := startCluster(t).Genesis.Epoch.MemberList
	for _, protocol := range releasedClientProtocols {
		// The first client does not translate a TLS alert, so the error must come from its check of the negotiated protocol.
		config := &tls.Config{NextProtos: []string{protocol}, InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
			return fmt.Errorf("negotiated %q", state.NegotiatedProtocol)
		}}
		_, err := transport.Dial(t.Context(), members.Members[0].ClientAddress, config, transport.Options{})
		require.ErrorContains(t, err, `negotiated ""`)
	}
}

func TestReplicasOfReleasedProtocolVersionsCauseVersionError(t *testing.T) {
	c := startCluster(t)
	listener, key := listenOnLoopback(t), c.Replicas[0].ChannelKey
	defer listener.Close()
	config := &tls.Config{NextProtos: releasedClientProtocols[:2], Certificates: []tls.Certificate{*transport.NewCertificate(key.PrivateKey, key.Chain)}}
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
