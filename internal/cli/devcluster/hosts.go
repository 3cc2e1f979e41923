package devcluster

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

const loopbackHost = "127.0.0.1"

// Provision creates a cluster whose company i runs on hosts[i], and starts nothing. It requires
// options.BasePort, because it cannot search the ports of other machines. If listenHost is not empty,
// the processes listen on it instead of on their own host's address.
func Provision(options Options, hosts []string, listenHost string) error {
	settings, err := loadManifest(options.Directory, options)
	switch {
	case err != nil:
		return err
	case settings.IsProvisioned:
		return fmt.Errorf("%w: %s already holds a cluster", ErrInvalidOptions, options.Directory)
	case settings.BasePort == 0 || len(hosts) == 0:
		return fmt.Errorf("%w: the base port and the hosts are required", ErrInvalidOptions)
	}
	settings.Hosts, settings.SecondHosts, settings.ProcessHosts = hosts, options.SecondHosts, options.ProcessHosts
	if err := settings.validate(); err != nil {
		return err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	cluster := &Cluster{Directory: options.Directory}
	cluster.addCompanies(settings, options)
	if err := cluster.provisionCompanies(settings, options); err != nil || listenHost == "" {
		return err
	}
	replaceHost := func(address *string) {
		_, port, _ := net.SplitHostPort(*address) // CreateCompany has checked the address.
		*address = net.JoinHostPort(listenHost, port)
	}
	for _, company := range cluster.Companies {
		err = errors.Join(err,
			company.EditIssuerConfig(func(issuer *config.Issuer) { replaceHost(&issuer.ListenAddress) }),
			company.EditGatewayConfig(func(gateway *config.Gateway) { replaceHost(&gateway.ListenAddress) }),
			company.EditReplicaConfig(func(replica *config.Replica) {
				replaceHost(&replica.ClientListenAddress)
				replaceHost(&replica.PeerListenAddress)
			}))
	}
	return err
}

// Attach describes a cluster that Provision created, from a copy of its directory. The copy needs only
// the manifest and the directory of the company with index member. Attach takes no lock and reserves
// no port, because each machine runs only some of the processes.
func Attach(options Options, member int) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	settings, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	if !settings.IsProvisioned {
		return nil, fmt.Errorf("%w: %s holds no provisioned cluster", ErrInvalidOptions, directory)
	}
	if err := errors.Join(settings.validate(), settings.checkOptions(directory, options)); err != nil {
		return nil, err
	}
	if member < 0 || member >= settings.ReplicaCount {
		return nil, fmt.Errorf("%w: replica index is %d, expected 0 to %d", ErrInvalidOptions, member, settings.ReplicaCount-1)
	}
	cluster := &Cluster{Directory: directory}
	cluster.addCompanies(settings, options)
	cluster.Genesis, err = config.LoadGenesis(filepath.Join(cluster.Companies[member].Directory, provisioning.GenesisFile))
	return cluster, err
}

func (m manifest) getHosts(index int) []string {
	if len(m.Hosts) == 0 {
		return []string{loopbackHost}
	}
	if len(m.SecondHosts) == 0 {
		return []string{m.Hosts[index]}
	}
	return []string{m.Hosts[index], m.SecondHosts[index]}
}
