package proxy

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

// Attach starts a proxy on the links that possibleFaults can affect, and on no others. It changes
// the replicas' dial addresses, so call it before the cluster starts.
func Attach(cluster *devcluster.Cluster, possibleFaults []Fault) (*Process, error) {
	settings := Config{
		GenesisPath: filepath.Join(cluster.Companies[0].Directory, provisioning.GenesisFile),
		Links:       listLinks(len(cluster.Companies), possibleFaults),
		CopiesKeys:  slices.ContainsFunc(possibleFaults, Fault.UsesKeys),
	}
	for _, company := range cluster.Companies {
		settings.Companies = append(settings.Companies, Company{ReplicaConfigPath: company.Replica.ConfigPath, OperatorPath: company.OperatorPath})
	}
	process, err := StartProcess(settings)
	if err != nil {
		return nil, err
	}
	if err := process.addresses.redirectReplicas(cluster); err != nil {
		return nil, errors.Join(err, process.Close())
	}
	return process, nil
}

// linkAddresses holds the proxy's address for each link that passes through it.
type linkAddresses map[Link]string

func (a linkAddresses) redirectReplicas(cluster *devcluster.Cluster) error {
	for member, company := range cluster.Companies {
		err := company.EditReplicaConfig(func(replica *config.Replica) {
			replica.DialAddresses = a.getDialAddresses(cluster, Link{Source: member})
			replica.GatewayDialAddresses = a.getDialAddresses(cluster, Link{Source: member, IsGateway: true})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func listLinks(memberCount int, faults []Fault) []Link {
	hostCount := 0
	for _, fault := range faults {
		hostCount = max(hostCount, fault.HostCount)
	}
	var links []Link
	for destination := range memberCount {
		for member := range memberCount {
			if member != destination {
				links = append(links, Link{Source: member, Destination: destination}, Link{Source: member, IsGateway: true, Destination: destination})
			}
		}
		for host := range hostCount {
			links = append(links, Link{Source: host, IsHost: true, Destination: destination})
		}
	}
	return slices.DeleteFunc(links, func(link Link) bool {
		return !slices.ContainsFunc(faults, func(fault Fault) bool { return fault.Includes(link) })
	})
}

// GetHostAddresses returns client.Options.ReplicaAddresses for a host. It is empty for a host that
// no fault affects.
func (p *Process) GetHostAddresses(cluster *devcluster.Cluster, host int) map[string]string {
	return p.addresses.getDialAddresses(cluster, Link{Source: host, IsHost: true})
}

func (a linkAddresses) getDialAddresses(cluster *devcluster.Cluster, link Link) map[string]string {
	addresses := map[string]string{}
	for member, company := range cluster.Companies {
		link.Destination = member
		if address, isProxied := a[link]; isProxied {
			addresses[company.Name] = address
		}
	}
	return addresses
}
