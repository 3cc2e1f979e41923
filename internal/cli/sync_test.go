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
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSyncExitsWithSuccessAtSIGTERMDuringFirstLogin(t *testing.T) {
	require.Equal(t, exitSuccess, runUntilFirstLogin(t, "sync", "org1/default", t.TempDir()))
}

// An agent that waited for its login would outlast the timeout of go test.
func TestAgentExitsWithSuccessAtSIGTERMDuringFirstLogin(t *testing.T) {
	require.Equal(t, exitSuccess, runUntilFirstLogin(t, "agent", "--listen", "127.0.0.1:0", "--token-file", filepath.Join(t.TempDir(), "token")))
}

// runUntilFirstLogin runs a command with a jwt_file, and sends SIGTERM during its login.
func runUntilFirstLogin(t *testing.T, arguments ...string) (status int) {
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

	return Run(append(arguments, "--config", configPath, "--timeout", "24h"))
}
