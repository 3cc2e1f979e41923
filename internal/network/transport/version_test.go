package transport

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

type handshakeResult struct {
	conn *Conn
	err  error
}

func runHandshake(t *testing.T, dialerConfig *tls.Config, serverVersions versionRange) (dialer, server handshakeResult) {
	key := issueChannelKey(0)
	serverConfig := serverVersions.newServerConfig([]Protocol{LinkProtocol, PeerProtocol}, func() *tls.Certificate {
		return NewCertificate(key.PrivateKey, key.Chain)
	})
	clientTCP, serverTCP := connectTCP(t)
	accepted := make(chan handshakeResult, 1)
	go func() {
		conn, err := Accept(t.Context(), serverTCP, serverConfig, NewHandshakeLimiter(1), Options{})
		accepted <- handshakeResult{conn, err}
	}()
	dialer.conn, dialer.err = Connect(t.Context(), clientTCP, dialerConfig, Options{})
	return dialer, <-accepted
}

func buildPeerConfig(versions versionRange) *tls.Config {
	return versions.newClientConfig(PeerProtocol, testCluster.Genesis.Epoch.MemberList, 0)
}

func TestHandshakeSelectsNewestCommonWireVersion(t *testing.T) {
	for _, test := range []struct {
		dialer, server  versionRange
		expectedVersion int
	}{
		{versionRange{4, 4}, versionRange{4, 5}, 4},
		{versionRange{4, 5}, versionRange{4, 4}, 4},
		{versionRange{4, 5}, versionRange{4, 5}, 5},
		{versionRange{8, 10}, versionRange{9, 11}, 10},
	} {
		dialer, server := runHandshake(t, buildPeerConfig(test.dialer), test.server)
		for _, end := range []handshakeResult{dialer, server} {
			require.NoError(t, end.err)
			require.Equal(t, PeerProtocol, end.conn.GetProtocol())
			require.Equal(t, test.expectedVersion, end.conn.GetWireVersion())
		}
		require.Equal(t, dialer.conn.exporterValue, server.conn.exporterValue)
	}
}

func TestHandshakeErrorNamesEndThatIsTooOld(t *testing.T) {
	earlier, later := versionRange{4, 4}, versionRange{5, 6}
	dialer, server := runHandshake(t, buildPeerConfig(earlier), later)
	require.ErrorIs(t, dialer.err, ErrWrongProtocol)
	require.ErrorContains(t, dialer.err, "the server needs a later version than this process's wire version 4; upgrade this process")
	require.Error(t, server.err)

	dialer, server = runHandshake(t, buildPeerConfig(later), earlier)
	require.ErrorIs(t, dialer.err, ErrWrongProtocol)
	require.ErrorContains(t, dialer.err, "the server has only earlier versions than this process's wire versions 5 to 6; upgrade the server")
	require.Error(t, server.err)
}

func TestServerRefusesReleasedDialerThatIgnoresSelection(t *testing.T) {
	released := &tls.Config{NextProtos: []string{"heptad-peer/3"}, InsecureSkipVerify: true}
	_, server := runHandshake(t, released, PeerProtocol.getVersions())
	require.ErrorIs(t, server.err, ErrWrongProtocol)
	require.ErrorContains(t, server.err, "the dialer has wire version 3")
}

func TestRequestPathHasItsOwnWireVersion(t *testing.T) {
	for _, protocol := range []Protocol{ClientProtocol, GatewayProtocol, LinkProtocol, PeerProtocol, IssuerProtocol} {
		releasedOffer := versionRange{4, 4}.buildOffer(protocol)
		name, err := protocol.getVersions().selectName([]Protocol{protocol}, releasedOffer)
		if protocol != PeerProtocol && protocol != IssuerProtocol {
			require.ErrorContains(t, err, "this process has wire version 5; upgrade the dialer")
			require.Equal(t, dialerTooOldName, name)
		} else {
			require.NoError(t, err)
		}
	}
}

func FuzzSelectName(f *testing.F) {
	f.Add("heptad-peer/4", "heptad-peer/05", dialerTooOldName)
	f.Add("heptad-peer/0", "/", "heptad-peer/99999999999999999999")
	f.Fuzz(func(t *testing.T, first, second, third string) {
		offer := []string{first, second, third}
		name, err := versionRange{4, 5}.selectName([]Protocol{PeerProtocol}, offer)
		require.Contains(t, append(offer, ""), name)
		require.Equal(t, name == "heptad-peer/4" || name == "heptad-peer/5", err == nil)
	})
}
