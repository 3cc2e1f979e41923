// Package devcluster provisions a cluster in one directory and runs its replicas, issuers and gateways as child
// processes on loopback, for `heptad dev`, the harness and tests. Provision and Attach spread a
// cluster over several machines.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Defaults of a new cluster.
const (
	DefaultReplicaCount     = 7
	DefaultRotationInterval = 15 * time.Minute
)

// Errors of Open.
var (
	ErrInvalidOptions = errors.New("invalid cluster options")
	ErrDirectoryInUse = errors.New("another process runs the cluster in this directory")
)

// Options configures Open. Only Directory is required.
type Options struct {
	Directory string
	// Binary is the heptad executable, by default the running one.
	Binary string

	// These three are fixed when the cluster is created. Zero selects the stored value, or else the
	// default, which for BasePort is any free range. Another value than the stored one is an error.
	ReplicaCount     int
	BasePort         int
	RotationInterval time.Duration
	// IssuerCount is the number of issuers per company, by default the stored one or 1. It can be raised.
	IssuerCount int
	// GatewayCount is the number of gateways per company, by default the stored one or 0. It can be raised.
	GatewayCount int
	// SecondHosts, which only Provision reads, optionally holds the host of each company's second issuer and gateway.
	SecondHosts []string
	// ProcessHosts, which only Provision reads, replaces the hosts of gateways and issuers, by names such as
	// "org1/gateway-1".
	ProcessHosts map[string]string
	// HasBaseRules starts a new cluster under protocol version 1, as v0.4.0 did.
	HasBaseRules bool
	// EditParameters, if set, may change the genesis parameters of a new cluster.
	EditParameters func(*wire.Parameters)

	// OnExit, if set, is called on a new goroutine when a process ends other than through its methods.
	OnExit func(process *Process, err error)
}

// Cluster owns a directory, a range of ports and the processes that use them.
type Cluster struct {
	// Directory is absolute.
	Directory        string
	BasePort         int
	RotationInterval time.Duration
	// IsResumed reports that the cluster existed before Open.
	IsResumed bool
	Genesis   *membership.Genesis
	// Companies is in member list order.
	Companies []*Company

	options   Options
	settings  manifest
	lock      *os.File
	ports     *portReservation
	closeOnce sync.Once
}

// Open creates the cluster in options.Directory, or resumes the one that is there. It starts no
// process, so the caller can first adjust configuration files and each Process.
func Open(options Options) (*Cluster, error) {
	if options.Directory == "" {
		return nil, fmt.Errorf("%w: the directory is required", ErrInvalidOptions)
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cluster := &Cluster{Directory: directory, options: options}
	if cluster.lock, err = lockDirectory(directory); err != nil {
		return nil, err
	}
	if err := cluster.load(options); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) load(options Options) error {
	settings, err := loadManifest(c.Directory, options)
	if err != nil {
		return err
	}
	if err := settings.validate(); err != nil {
		return err
	}
	if c.ports, err = reservePorts(settings.BasePort, settings.ReplicaCount); err != nil {
		return err
	}
	settings.BasePort = c.ports.basePort
	c.addCompanies(settings, options)
	if !c.IsResumed {
		if err := c.provisionCompanies(settings, options); err != nil {
			return err
		}
	}
	c.settings = settings
	c.settings.IsProvisioned = true
	for _, basePort := range settings.AddedBasePorts {
		if _, _, err := c.appendCompany(basePort); err != nil {
			return err
		}
	}
	if err := c.addProcesses(); err != nil {
		return err
	}
	c.Genesis, err = config.LoadSignedGenesis(filepath.Join(c.Companies[0].Directory, provisioning.GenesisFile))
	return err
}

func (c *Cluster) addCompanies(settings manifest, options Options) {
	c.BasePort, c.RotationInterval, c.IsResumed = settings.BasePort, settings.RotationInterval.Duration, settings.IsProvisioned
	for index := range settings.ReplicaCount {
		c.Companies = append(c.Companies, newCompany(c.Directory, settings.getHosts(index), c.BasePort, index, settings, options))
	}
}

// Start starts every process that is not running, and waits until each accepts connections. Issuers
// come first, because a replica does nothing before it has reached its issuer (C3).
func (c *Cluster) Start(ctx context.Context) error {
	var issuers, replicas, gateways []*Process
	for _, company := range c.Companies {
		issuers, replicas = append(issuers, company.Issuers...), append(replicas, company.Replica)
		gateways = append(gateways, company.Gateways...)
	}
	for _, processes := range [][]*Process{issuers, replicas, gateways} {
		if err := startProcesses(ctx, processes); err != nil {
			return err
		}
	}
	return nil
}

func startProcesses(ctx context.Context, processes []*Process) error {
	for _, process := range processes {
		if err := process.Start(); err != nil && !errors.Is(err, ErrAlreadyRunning) {
			return err
		}
	}
	for _, process := range processes {
		if err := process.WaitUntilListening(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Stop stops every process. The cluster keeps its directory and ports, and can be started again.
func (c *Cluster) Stop() {
	var stops sync.WaitGroup
	for _, company := range c.Companies {
		stops.Go(func() {
			company.Replica.Stop()
			for _, process := range slices.Concat(company.Issuers, company.Gateways) {
				process.Stop()
			}
		})
	}
	stops.Wait()
}

// Close stops every process and releases the directory and ports. The data stays. Later calls do nothing.
func (c *Cluster) Close() (err error) {
	c.closeOnce.Do(func() {
		c.Stop()
		if c.lock == nil {
			return // After Attach, the files may belong to other processes.
		}
		for _, company := range c.Companies {
			for _, process := range company.GetProcesses() {
				if removeErr := os.Remove(process.PIDPath); !errors.Is(removeErr, fs.ErrNotExist) {
					err = errors.Join(err, removeErr)
				}
			}
		}
		if c.ports != nil {
			c.ports.release()
		}
		err = errors.Join(err, c.lock.Close())
	})
	return err
}
