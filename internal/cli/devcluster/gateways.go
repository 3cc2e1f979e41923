package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

// gatewayPorts holds a gateway's offsets within its company's range. An offset is -1 if no port is left for it.
type gatewayPorts struct {
	host                        string
	listenOffset, metricsOffset int
}

// assignGatewayPorts places the gateways on each of hosts in turn. They take the highest ports that the company's
// other processes on that host leave: first for all listeners, and then for metrics.
func assignGatewayPorts(hosts []string, issuerCount, gatewayCount int) []gatewayPorts {
	type port struct {
		host   string
		offset int
	}
	isUsed := map[port]bool{{hosts[0], clientPortOffset}: true, {hosts[0], peerPortOffset}: true, {hosts[0], metricsPortOffset}: true}
	for index := range issuerCount {
		host := hosts[index%len(hosts)]
		listenOffset, metricsOffset := getIssuerPortOffsets(index)
		isUsed[port{host, listenOffset}], isUsed[port{host, metricsOffset}] = true, true
	}
	takeOffset := func(host string) int {
		offset := reservationPortOffset - 1
		for offset >= 0 && isUsed[port{host, offset}] {
			offset--
		}
		isUsed[port{host, offset}] = true
		return offset
	}
	gateways := make([]gatewayPorts, gatewayCount)
	for index := range gateways {
		host := hosts[index%len(hosts)]
		gateways[index] = gatewayPorts{host: host, listenOffset: takeOffset(host)}
	}
	for index := range gateways {
		gateways[index].metricsOffset = takeOffset(gateways[index].host)
	}
	return gateways
}

func (m manifest) checkGatewayCount() error {
	if m.GatewayCount < 0 || m.GatewayCount > config.MaxAddressCount {
		return fmt.Errorf("%w: gateway count is %d, expected 0 to %d", ErrInvalidOptions, m.GatewayCount, config.MaxAddressCount)
	}
	for index := range m.ReplicaCount {
		for _, ports := range assignGatewayPorts(m.getHosts(index), m.getIssuerCount(), m.GatewayCount) {
			if ports.listenOffset < 0 {
				return fmt.Errorf("%w: %d gateways and %d issuers need more than a company's %d ports",
					ErrInvalidOptions, m.GatewayCount, m.getIssuerCount(), PortsPerCompany)
			}
		}
	}
	return nil
}

// FormatGatewayName returns the base name of a gateway's files: gateway-1, gateway-2, ...
// FormatGatewayName returns the base name of the files of the process with this index.
func FormatGatewayName(gatewayIndex int) string { return fmt.Sprintf("gateway-%d", gatewayIndex+1) }

// configureGateways writes each gateway's configuration, and lists all gateways in that of the operator and the issuers.
func (c *Company) configureGateways() error {
	if len(c.Gateways) == 0 {
		return nil
	}
	for index, process := range c.Gateways {
		settings := &config.Gateway{
			Company: c.Name, ListenAddress: process.listenAddress, TrustFile: provisioning.TrustFile,
			CredentialFile: filepath.Join(filepath.Dir(provisioning.OperatorFile), FormatGatewayName(index)+".pem"),
		}
		if process.metricsAddress != "" {
			settings.Monitoring = buildMonitoring(process.metricsAddress)
		}
		if err := errors.Join(c.createGatewayCredential(settings.CredentialFile), config.Save(process.ConfigPath, settings)); err != nil {
			return err
		}
	}
	for index, process := range c.Issuers {
		err := copyConfig(process.ConfigPath, process.ConfigPath, config.NewIssuer(), func(issuer *config.Issuer) {
			issuer.GatewayAddress = c.ListGatewaysFrom(index)
		})
		if err != nil {
			return err
		}
	}
	return c.EditClientConfig(func(client *config.Client) { client.GatewayAddress = c.GatewayAddresses })
}

// createGatewayCredential keeps a credential that exists at relativePath.
func (c *Company) createGatewayCredential(relativePath string) error {
	path := filepath.Join(c.Directory, relativePath)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	pair, _, err := provisioning.IssueGatewayKeyPair(c.Directory, filepath.Join(c.Directory, provisioning.RootFile), time.Now())
	if err != nil {
		return err
	}
	return config.SaveKeyPair(path, pair)
}

// ListGatewaysFrom returns GatewayAddresses, rotated so that the gateway with firstIndex modulo their count is preferred.
func (c *Company) ListGatewaysFrom(firstIndex int) (addresses config.AddressList) {
	for offset := range c.GatewayAddresses {
		addresses = append(addresses, c.GatewayAddresses[(firstIndex+offset)%len(c.GatewayAddresses)])
	}
	return addresses
}

// EditGatewayConfig changes each gateway's configuration file, for its next start.
func (c *Company) EditGatewayConfig(edit func(*config.Gateway)) error {
	for _, gateway := range c.Gateways {
		if err := copyConfig(gateway.ConfigPath, gateway.ConfigPath, &config.Gateway{}, edit); err != nil {
			return err
		}
	}
	return nil
}
