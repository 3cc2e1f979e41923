package cli

import (
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSyncExitsWithSuccessAtSIGTERMDuringFirstLogin(t *testing.T) {
	// No server answers. The first connection shows that the login has begun, and that the signal has a handler.
	sendSignal := sync.OnceFunc(func() { assert.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM)) })
	startSilentServer := func() (address string) {
		listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			if connection, err := listener.Accept(); err == nil {
				defer connection.Close()
				sendSignal()
				<-t.Context().Done()
			}
		}()
		return listener.Addr().String()
	}
	cluster := pkitest.NewCluster(pkitest.Options{Time: time.Now(), EditMember: func(_ int, member *wire.Member) { member.ClientAddress = startSilentServer() }})
	directory := t.TempDir()
	configPath := filepath.Join(directory, "client.toml")
	file := config.Client{
		TrustFile: filepath.Join(directory, "trust.toml"), JWTFile: filepath.Join(directory, "token"), IssuerAddress: config.AddressList{startSilentServer()}, Company: "org1",
	}
	require.NoError(t, config.Save(configPath, &file))
	require.NoError(t, config.SaveTrust(file.TrustFile, &config.Trust{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList}))
	require.NoError(t, os.WriteFile(file.JWTFile, []byte("a.b.c"), config.PrivateFileMode))

	status := Run([]string{"sync", "org1/default", t.TempDir(), "--config", configPath, "--timeout", "1m"})
	require.NotEqual(t, exitUsage, status)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, exitSuccess, status) })
}
