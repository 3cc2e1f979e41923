// Package localcluster runs the server processes of a system other than Heptad: all of them on loopback, or one on each machine.
package localcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

const (
	startTimeout = 90 * time.Second
	pollInterval = 50 * time.Millisecond
)

// Node is one server process and its addresses.
type Node struct {
	*devcluster.Process
	ClientAddress, PeerAddress, HTTPAddress string
	isExpectedToRun                         bool
}

// Cluster holds one Node per replica of a workload.
type Cluster struct {
	Nodes        []*Node
	Credentials  *Credentials
	releasePorts func()
	listenHost   string
	// isRemote is set if other machines run the nodes.
	isRemote bool
}

// BuildCommand returns the arguments with which the running executable becomes the server of node.
type BuildCommand func(cluster *Cluster, node *Node) []string

// New reserves ports on loopback, and creates credentials and directories.
func New(environment runner.Environment) (*Cluster, error) {
	addresses := manifest{Hosts: slices.Repeat([]string{"127.0.0.1"}, environment.Workload.ReplicaCount)}
	if err := createCredentials(environment.Directory, addresses.Hosts); err != nil {
		return nil, err
	}
	basePort, releasePorts, err := devcluster.ReserveFreePorts(len(addresses.Hosts))
	if err != nil {
		return nil, err
	}
	addresses.BasePort = basePort
	cluster, err := buildCluster(environment.Directory, addresses)
	if err != nil {
		releasePorts()
		return nil, err
	}
	cluster.releasePorts = releasePorts
	for index, cores := range environment.ReplicaCores {
		cluster.Nodes[index].CPUs = cores
	}
	return cluster, nil
}

func buildCluster(directory string, addresses manifest) (*Cluster, error) {
	credentials, err := loadCredentials(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Credentials: credentials, releasePorts: func() {}, listenHost: addresses.ListenHost}
	for index, host := range addresses.Hosts {
		name := fmt.Sprintf("server%d", index)
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(path, 0o700); err != nil {
			return nil, err
		}
		getAddress := func(offset int) string {
			return net.JoinHostPort(host, strconv.Itoa(addresses.BasePort+index*devcluster.PortsPerCompany+offset))
		}
		process := &devcluster.Process{Name: name, DataDirectory: path, ConfigPath: path + ".json", LogPath: path + ".log", PIDPath: path + ".pid"}
		cluster.Nodes = append(cluster.Nodes, &Node{Process: process, ClientAddress: getAddress(0), PeerAddress: getAddress(1), HTTPAddress: getAddress(2)})
	}
	return cluster, nil
}

func (c *Cluster) setCommand(node *Node, buildCommand BuildCommand) error {
	executable, err := os.Executable()
	node.Command = append([]string{executable}, buildCommand(c, node)...)
	return err
}

// StartServers is StartNodes for servers that the running executable contains. It starts nothing if
// other machines run them.
func (c *Cluster) StartServers(buildCommand BuildCommand) error {
	if c.isRemote {
		return nil
	}
	for _, node := range c.Nodes {
		if err := c.setCommand(node, buildCommand); err != nil {
			return err
		}
	}
	return c.StartNodes()
}

// StartNodes starts every process, and does not wait for it to listen.
func (c *Cluster) StartNodes() error {
	for index := range c.Nodes {
		if err := c.StartReplica(index); err != nil {
			return err
		}
	}
	return nil
}

// StartReplica implements fault.Cluster.
func (c *Cluster) StartReplica(replica int) error {
	err := c.Nodes[replica].Start()
	c.Nodes[replica].isExpectedToRun = err == nil
	return err
}

// KillReplica implements fault.Cluster.
func (c *Cluster) KillReplica(replica int) error {
	c.Nodes[replica].isExpectedToRun = false
	return c.Nodes[replica].Kill()
}

// PauseReplica implements fault.Cluster.
func (c *Cluster) PauseReplica(replica int) error { return c.Nodes[replica].Pause() }

// ResumeReplica implements fault.Cluster.
func (c *Cluster) ResumeReplica(replica int) error { return c.Nodes[replica].Resume() }

// GetReplicaPIDs implements runner.System.
func (c *Cluster) GetReplicaPIDs() (pids []int) {
	for _, node := range c.Nodes {
		pids = append(pids, node.GetPID())
	}
	return pids
}

// Close kills the processes, and returns an error for each that had exited by itself.
func (c *Cluster) Close() (exits []error) {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		if node.isExpectedToRun && !node.IsRunning() {
			exits = append(exits, DescribeExit(node.Process))
		}
		group.Go(func() { _ = node.Kill() }) // Kill fails only if the process is not running.
	}
	group.Wait()
	c.releasePorts()
	return exits
}

// DescribeExit returns an error with the end of the log of a process that has exited.
func DescribeExit(process *devcluster.Process) error {
	return fmt.Errorf("%s exited; %s ends with:\n%s", process.Name, process.LogPath, process.ReadLogTail())
}

// IsStopped reports whether a process of this machine is not running. That of another machine has no command.
func IsStopped(process *devcluster.Process) bool {
	return process.Command != nil && !process.IsRunning()
}

// WaitForSuccess repeats attempt until it returns nil, process exits, or the start timeout expires.
func WaitForSuccess(ctx context.Context, process *devcluster.Process, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		switch {
		case err == nil:
			return nil
		case IsStopped(process):
			return DescribeExit(process)
		case ctx.Err() != nil:
			return fmt.Errorf("wait for %s: %w: %w", process.Name, ctx.Err(), err)
		}
		time.Sleep(pollInterval)
	}
}
