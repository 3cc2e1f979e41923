package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	manifestFile          = "cluster.json"
	manifestFormatVersion = 1
)

// manifest holds the addresses of a cluster.
type manifest struct {
	FormatVersion int      `json:"format_version"`
	Hosts         []string `json:"hosts"`
	ListenHost    string   `json:"listen_host"`
	BasePort      int      `json:"base_port"`
}

func (m manifest) validate(replicaCount int) error {
	switch {
	case m.FormatVersion != manifestFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", m.FormatVersion, manifestFormatVersion)
	case len(m.Hosts) != replicaCount:
		return fmt.Errorf("the cluster has %d hosts, expected %d", len(m.Hosts), replicaCount)
	case m.BasePort < 1 || m.BasePort+replicaCount*devcluster.PortsPerCompany > math.MaxUint16:
		return fmt.Errorf("the base port is %d, expected room for %d ports from it", m.BasePort, replicaCount*devcluster.PortsPerCompany)
	}
	return nil
}

// Provision implements command.ProvisionCluster. directory must not exist.
func Provision(definition *workload.Workload, directory string, hosts []string, listenHost string, basePort int) error {
	addresses := manifest{FormatVersion: manifestFormatVersion, Hosts: hosts, ListenHost: listenHost, BasePort: basePort}
	content, err := json.Marshal(addresses)
	if err := errors.Join(err, addresses.validate(definition.ReplicaCount)); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(createCredentials(directory, hosts), os.WriteFile(filepath.Join(directory, manifestFile), content, 0o644))
}

// Attach describes a cluster from a copy of the directory that Provision created. It starts no process.
func Attach(directory string, replicaCount int) (*Cluster, error) {
	path := filepath.Join(directory, manifestFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var addresses manifest
	if err = json.Unmarshal(content, &addresses); err == nil {
		err = addresses.validate(replicaCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return buildCluster(directory, addresses)
}

// Open is New on one machine. On separate machines it attaches a generator to clusterDirectory.
func Open(environment runner.Environment, clusterDirectory string) (*Cluster, error) {
	switch {
	case environment.Share.IsSet() != (clusterDirectory != ""):
		return nil, errors.New("--cluster and --machine-count require each other")
	case clusterDirectory == "":
		return New(environment)
	}
	cluster, err := Attach(clusterDirectory, environment.Workload.ReplicaCount)
	if err != nil {
		return nil, err
	}
	cluster.isRemote = true
	return cluster, nil
}

// GetListenAddress returns the address on which a server listens that others reach at address.
func (c *Cluster) GetListenAddress(address string) string {
	if c.listenHost == "" {
		return address
	}
	_, port, _ := net.SplitHostPort(address) // buildCluster has joined it.
	return net.JoinHostPort(c.listenHost, port)
}

// Serve runs the node with index replica until ctx ends, with its log in logDirectory.
func (c *Cluster) Serve(ctx context.Context, replica int, logDirectory string, buildCommand BuildCommand) error {
	if replica < 0 || replica >= len(c.Nodes) {
		return fmt.Errorf("--replica is %d, expected 0 to %d", replica, len(c.Nodes)-1)
	}
	node := c.Nodes[replica]
	node.LogPath, node.PIDPath = filepath.Join(logDirectory, node.Name+".log"), filepath.Join(logDirectory, node.Name+".pid")
	if err := errors.Join(os.MkdirAll(logDirectory, 0o700), c.setCommand(node, buildCommand)); err != nil {
		return err
	}
	if err := c.StartReplica(replica); err != nil {
		return err
	}
	for ctx.Err() == nil && node.IsRunning() {
		time.Sleep(pollInterval)
	}
	return errors.Join(c.Close()...)
}
