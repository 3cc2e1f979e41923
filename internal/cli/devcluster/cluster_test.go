package devcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

// TestMain lets the test binary stand in for heptad, as a child that only listens.
func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[2] == "--config" {
		if err := runChild(os.Args[1], os.Args[3]); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

func runChild(subcommand, configPath string) error {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	var address string
	if subcommand == "issuer" {
		settings, err := config.LoadIssuer(configPath)
		if err != nil {
			return err
		}
		address = settings.ListenAddress
	} else {
		settings, err := config.LoadReplica(configPath)
		if err != nil {
			return err
		}
		address = settings.ClientListenAddress
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	<-ctx.Done()
	fmt.Println("terminated")
	return listener.Close()
}

func openCluster(t *testing.T, options Options) *Cluster {
	cluster, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func TestOpenResumesTheSameCluster(t *testing.T) {
	directory := t.TempDir()
	first := openCluster(t, Options{Directory: directory, ReplicaCount: 11, RotationInterval: 2 * time.Second,
		EditParameters: func(parameters *wire.Parameters) { parameters.CheckpointIntervalBlocks = 5 }})
	require.False(t, first.IsResumed)
	require.Equal(t, 10, first.Genesis.Epoch.FindMember("org11"))
	_, endPort := getSearchedPorts()
	require.LessOrEqual(t, first.BasePort+11*PortsPerCompany, endPort)
	_, err := Open(Options{Directory: directory})
	require.ErrorIs(t, err, ErrDirectoryInUse)
	_, err = Open(Options{Directory: t.TempDir(), BasePort: first.BasePort + PortsPerCompany})
	require.ErrorIs(t, err, ErrPortInUse)
	require.NoError(t, first.Close())

	_, err = Open(Options{Directory: directory, ReplicaCount: 4})
	require.ErrorIs(t, err, ErrInvalidOptions)
	second := openCluster(t, Options{Directory: directory})
	require.True(t, second.IsResumed)
	require.Equal(t, first.Genesis.ClusterID, second.Genesis.ClusterID)
	require.Equal(t, first.BasePort, second.BasePort)
	require.EqualValues(t, 5, second.Genesis.Message.Parameters.CheckpointIntervalBlocks)
}

func TestOpenRefusesInvalidOptions(t *testing.T) {
	for _, options := range []Options{{ReplicaCount: 3}, {ReplicaCount: -1}, {BasePort: 65530}, {BasePort: -1}, {RotationInterval: time.Millisecond}} {
		options.Directory = t.TempDir()
		_, err := Open(options)
		require.ErrorIs(t, err, ErrInvalidOptions, "%+v", options)
	}
}

func TestOpenDeletesOnlyItsOwnInterruptedCreation(t *testing.T) {
	directory := t.TempDir()
	existing := filepath.Join(directory, "org2", "existing")
	require.NoError(t, os.MkdirAll(existing, config.PrivateDirectoryMode))
	for range 2 {
		_, err := Open(Options{Directory: directory})
		require.ErrorIs(t, err, ErrInvalidOptions)
		require.DirExists(t, existing)
	}
	require.NoError(t, config.Save(filepath.Join(directory, manifestFile), manifest{ReplicaCount: 4}))
	require.Len(t, openCluster(t, Options{Directory: directory}).Companies, DefaultReplicaCount)
	require.NoDirExists(t, existing)
}

func TestProcessLifecycle(t *testing.T) {
	exits := make(chan *Process, 16)
	cluster := openCluster(t, Options{Directory: t.TempDir(), ReplicaCount: 4, OnExit: func(process *Process, _ error) { exits <- process }})
	require.NoError(t, cluster.Start(t.Context()))
	replica, issuer := cluster.Companies[0].Replica, cluster.Companies[0].Issuer
	require.ErrorIs(t, replica.Start(), ErrAlreadyRunning)

	require.NoError(t, replica.Pause())
	require.NoError(t, replica.Wipe())
	require.NoDirExists(t, replica.DataDirectory)
	require.Zero(t, replica.GetPID())
	require.ErrorIs(t, replica.Kill(), ErrNotRunning)
	require.ErrorIs(t, replica.Resume(), ErrNotRunning)
	require.NoError(t, replica.Restart())
	require.NoError(t, replica.WaitUntilListening(t.Context()))
	pidFile, err := os.ReadFile(replica.PIDPath)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(replica.GetPID()), string(pidFile))

	pid := issuer.GetPID()
	require.Positive(t, pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.Same(t, issuer, <-exits)

	require.NoError(t, replica.Pause())
	require.NoError(t, cluster.Close())
	require.Equal(t, "terminated", replica.ReadLogTail())
	require.NoFileExists(t, replica.PIDPath)
	require.Empty(t, exits)
}

func TestStartReportsTheLogOfAFailedProcess(t *testing.T) {
	cluster := openCluster(t, Options{Directory: t.TempDir(), ReplicaCount: 4})
	require.NoError(t, cluster.Companies[2].EditReplicaConfig(func(settings *config.Replica) { settings.IssuerAddress = nil }))
	require.ErrorContains(t, cluster.Start(t.Context()), "issuer_address: is required")
}

func TestIssuerCountCanBeRaisedForExistingCluster(t *testing.T) {
	directory := t.TempDir()
	for _, step := range []struct{ requestedCount, expectedCount int }{{0, 1}, {3, 3}, {0, 3}} {
		cluster, err := Open(Options{Directory: directory, ReplicaCount: 4, IssuerCount: step.requestedCount})
		require.NoError(t, err)
		company := cluster.Companies[3]
		replica, err := config.LoadReplica(company.Replica.ConfigPath)
		require.NoError(t, err)
		require.Len(t, replica.IssuerAddress, step.expectedCount)
		for index, process := range company.Issuers {
			issuer, err := config.LoadIssuer(process.ConfigPath)
			require.NoError(t, err)
			require.Equal(t, []string{replica.IssuerAddress[index], process.DataDirectory}, []string{issuer.ListenAddress, issuer.DataDirectory})
		}
		require.NoError(t, cluster.Close())
	}
	for _, count := range []int{2, MaxIssuerCount + 1} {
		_, err := Open(Options{Directory: directory, IssuerCount: count})
		require.ErrorIs(t, err, ErrInvalidOptions)
	}
}
