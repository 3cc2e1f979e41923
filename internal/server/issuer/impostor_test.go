package issuer

import (
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// recordCall returns what a server with a certificate from the issuer's CA receives from makeCall. A caller
// cannot tell whether that CA is revoked.
func (f *fixture) recordCall(makeCall func(*issuerapi.Caller) error) *wire.IssuerCall {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	defer listener.Close()
	caller := issuerapi.NewCaller(issuerapi.Config{Address: listener.Addr().String(), ClusterID: f.cluster.Genesis.ClusterID, Members: f.cluster.Genesis.Epoch.MemberList, Company: "org1"})
	defer caller.Close()
	done := make(chan error, 1)
	go func() { done <- makeCall(caller) }()
	accepted, err := listener.Accept()
	require.NoError(f, err)
	connection, err := transport.Accept(f.Context(), accepted, transport.NewServerConfig(transport.IssuerProtocol, f.service.certificate.Load), transport.NewHandshakeLimiter(1), transport.Options{MaxFrameBytes: issuerapi.MaxRequestBytes})
	require.NoError(f, err)
	frame, err := connection.ReadFrame()
	connection.Close()
	require.Error(f, <-done)
	request, message := &wire.IssuerRequest{}, &wire.IssuerCall{}
	if err == nil {
		require.NoError(f, request.UnmarshalVT(frame))
		require.NoError(f, message.UnmarshalVT(request.Call))
	}
	return message
}

func TestServerLearnsNoUsableEnrollmentToken(t *testing.T) {
	f := newFixture(t)
	token := f.createToken("web", time.Hour)
	received := f.recordCall(func(caller *issuerapi.Caller) error {
		_, err := caller.Enroll(t.Context(), token, f.generateSigner())
		return err
	}).GetEnroll().Entries[0].Token
	_, err := f.caller.Enroll(t.Context(), received, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)
	connection := f.dialIssuer()
	_, _, err = f.service.tokens.verifyToken(received, issuerapi.NewChannel(f.cluster.Genesis.ClusterID, connection), time.Now())
	require.ErrorIs(t, err, issuerapi.ErrDenied, "the proof was accepted on another connection")
	_, err = f.caller.Enroll(t.Context(), token, f.generateSigner())
	require.NoError(t, err)
}

func TestIssuerOfAnotherClusterStopsNeitherCallsNorTheReplicasStart(t *testing.T) {
	f := newFixture(t)
	outdated := f.startSecondIssuer()
	outdated.stopService()
	outdated.editService = func(s *service) { s.clusterID[0]++ }
	outdated.disk = vfs.NewCrashableMem()
	outdated.startService(maxConnectionCount)
	_, err := outdated.caller.GetPosition(t.Context(), f.enrollment)
	require.ErrorContains(t, err, "genesis_file")
	for range 8 { // Each caller starts at a random issuer.
		caller := f.newListCaller(outdated.settings.ListenAddress)
		_, err = caller.GetPosition(t.Context(), f.enrollment)
		require.NoError(t, err)
		_, err = caller.Renew(t.Context(), f.operator, f.generateSigner())
		require.NoError(t, err)
	}
}
