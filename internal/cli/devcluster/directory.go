package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	manifestFile = "cluster.toml"
	lockFile     = "cluster.lock"
)

// manifest records how a directory's cluster was created.
type manifest struct {
	ReplicaCount     int             `toml:"replica_count"`
	BasePort         int             `toml:"base_port"`
	RotationInterval config.Duration `toml:"rotation_interval"`
	// IssuerCount is per company. Zero means 1.
	IssuerCount int `toml:"issuer_count,omitempty"`
	// GatewayCount is per company.
	GatewayCount int `toml:"gateway_count,omitempty"`
	// Hosts holds each company's host, or is empty if all are on loopback.
	Hosts []string `toml:"hosts,omitempty"`
	// SecondHosts, if not empty, holds the host of each company's second issuer and gateway.
	SecondHosts []string `toml:"second_hosts,omitempty"`
	// ProcessHosts is Options.ProcessHosts.
	ProcessHosts map[string]string `toml:"process_hosts,omitempty"`
	// AddedBasePorts holds the first port of each company from AddCompany.
	AddedBasePorts []int `toml:"added_base_ports,omitempty"`
	// IsProvisioned is false while the company directories are being created. No process has used
	// them then, so an interrupted creation can start over.
	IsProvisioned bool `toml:"is_provisioned"`
}

// lockDirectory holds a lock until the returned file is closed or the process ends.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, config.PrivateDirectoryMode); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFile), os.O_RDWR|os.O_CREATE, config.PrivateFileMode)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrDirectoryInUse
		}
		return nil, errors.Join(fmt.Errorf("%w: %s", err, directory), file.Close())
	}
	return file, nil
}

func readManifest(directory string) (manifest, error) {
	return config.LoadFile(filepath.Join(directory, manifestFile), func(content []byte) (decoded manifest, err error) {
		if err := config.DecodeTOML(content, &decoded); err != nil {
			return manifest{}, err
		}
		return decoded, checkReplicaCount(decoded.ReplicaCount)
	})
}

// loadManifest returns the stored manifest if options agree with it, or else that of a new cluster.
func loadManifest(directory string, options Options) (manifest, error) {
	stored, err := readManifest(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return manifest{}, err
	}
	if stored.IsProvisioned {
		stored.IssuerCount = max(stored.IssuerCount, options.IssuerCount)
		stored.GatewayCount = max(stored.GatewayCount, options.GatewayCount)
		return stored, stored.checkOptions(directory, options)
	}
	for index := range stored.ReplicaCount {
		if err := os.RemoveAll(filepath.Join(directory, formatCompanyName(index))); err != nil {
			return manifest{}, err
		}
	}
	return manifest{
		ReplicaCount:     cmp.Or(options.ReplicaCount, DefaultReplicaCount),
		BasePort:         options.BasePort,
		IssuerCount:      options.IssuerCount,
		GatewayCount:     options.GatewayCount,
		RotationInterval: config.Duration{Duration: cmp.Or(options.RotationInterval, DefaultRotationInterval)},
	}, nil
}

func (m manifest) checkOptions(directory string, options Options) error {
	return errors.Join(
		checkSetting("replica count", options.ReplicaCount, m.ReplicaCount, directory),
		checkSetting("issuer count", options.IssuerCount, m.getIssuerCount(), directory),
		checkSetting("gateway count", options.GatewayCount, m.GatewayCount, directory),
		checkSetting("base port", options.BasePort, m.BasePort, directory),
		checkSetting("rotation interval", options.RotationInterval, m.RotationInterval.Duration, directory),
	)
}

func checkSetting[T comparable](name string, requested, stored T, directory string) error {
	var zero T
	if requested != zero && requested != stored {
		return fmt.Errorf("%w: the cluster in %s has %s %v, not %v", ErrInvalidOptions, directory, name, stored, requested)
	}
	return nil
}

func checkReplicaCount(count int) error {
	if count < wire.MinMemberCount || count > wire.MaxMemberCount {
		return fmt.Errorf("%w: replica count is %d, expected %d to %d", ErrInvalidOptions, count, wire.MinMemberCount, wire.MaxMemberCount)
	}
	return nil
}

func (m manifest) validate() error {
	if err := checkReplicaCount(m.ReplicaCount); err != nil {
		return err
	}
	if m.IssuerCount < 0 || m.IssuerCount > MaxIssuerCount {
		return fmt.Errorf("%w: issuer count is %d, expected 1 to %d", ErrInvalidOptions, m.IssuerCount, MaxIssuerCount)
	}
	for _, hosts := range [][]string{m.Hosts, m.SecondHosts} {
		if len(hosts) != 0 && len(hosts) != m.ReplicaCount {
			return fmt.Errorf("%w: %d hosts, expected %d, one per replica", ErrInvalidOptions, len(hosts), m.ReplicaCount)
		}
	}
	if limit := maxPort + 1 - m.ReplicaCount*PortsPerCompany; m.BasePort < 0 || m.BasePort > limit {
		return fmt.Errorf("%w: base port is %d, expected 1 to %d", ErrInvalidOptions, m.BasePort, limit)
	}
	if m.RotationInterval.Duration < provisioning.MinRotationInterval {
		return fmt.Errorf("%w: rotation interval is %s, expected at least %s", ErrInvalidOptions, m.RotationInterval, provisioning.MinRotationInterval)
	}
	return m.checkGatewayCount()
}

func formatCompanyName(index int) string { return fmt.Sprintf("org%d", index+1) }

// provisionCompanies takes every company through the steps that it would run on its own machine.
func (c *Cluster) provisionCompanies(settings manifest, options Options) error {
	for _, company := range c.Companies {
		if _, err := os.Lstat(company.Directory); err == nil {
			return fmt.Errorf("%w: %s exists, but %s does not", ErrInvalidOptions, company.Directory, manifestFile)
		}
	}
	manifestPath := filepath.Join(c.Directory, manifestFile)
	if err := config.Save(manifestPath, settings); err != nil {
		return err
	}
	parameters := membership.NewParameters(settings.RotationInterval.Duration)
	if options.EditParameters != nil {
		options.EditParameters(parameters)
	}
	now := time.Now()
	var descriptionPaths []string
	var creations, joins errgroup.Group
	for _, company := range c.Companies {
		descriptionPaths = append(descriptionPaths, filepath.Join(company.Directory, provisioning.DescriptionFile))
		creations.Go(func() error {
			return company.createDirectory(parameters, now)
		})
	}
	if err := creations.Wait(); err != nil {
		return err
	}
	genesis, err := provisioning.AssembleGenesis(descriptionPaths)
	if err == nil && options.HasBaseRules {
		genesis.Message.ProtocolVersion = 0
		genesis, err = membership.DecodeGenesis(wire.Encode(genesis.Message))
	}
	if err != nil {
		return err
	}
	for _, company := range c.Companies {
		signed, err := provisioning.SignGenesis(company.Directory, filepath.Join(company.Directory, provisioning.RootFile), genesis)
		if err != nil {
			return err
		}
		genesis.Signatures = append(genesis.Signatures, signed)
	}
	for _, company := range c.Companies {
		joins.Go(func() error { return provisioning.JoinCluster(company.Directory, genesis) })
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	settings.IsProvisioned = true
	return config.Save(manifestPath, settings)
}
