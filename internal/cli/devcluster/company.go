package devcluster

import (
	"cmp"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Company is one member of a Cluster.
type Company struct {
	// Index is the member index. Name is "org1" for index 0, and TrustDomain is "org1.example".
	Index             int
	Name, TrustDomain string
	// Directory has the layout of package provisioning.
	Directory string
	// ClientConfigPath configures the company's operator, whose key pair is in OperatorPath.
	ClientConfigPath, OperatorPath, TrustPath string

	ClientAddress, PeerAddress, IssuerAddress, MetricsAddress, IssuerMetricsAddress string

	// Issuer and IssuerAddress are the first of these.
	Issuers         []*Process
	IssuerAddresses config.AddressList

	Gateways         []*Process
	GatewayAddresses config.AddressList

	Replica, Issuer *Process
}

// newCompany places the replica on the first of hosts, and the issuers and gateways on each in turn.
func newCompany(clusterDirectory string, hosts []string, basePort, index int, settings manifest, options Options) *Company {
	host := hosts[0]
	name := formatCompanyName(index)
	directory := filepath.Join(clusterDirectory, name)
	company := &Company{
		Index:            index,
		Name:             name,
		TrustDomain:      name + ".example",
		Directory:        directory,
		ClientConfigPath: filepath.Join(directory, provisioning.ClientConfigFile),
		OperatorPath:     filepath.Join(directory, provisioning.OperatorFile),
		TrustPath:        filepath.Join(directory, provisioning.TrustFile),
		ClientAddress:    formatAddress(host, basePort, index, clientPortOffset),
		PeerAddress:      formatAddress(host, basePort, index, peerPortOffset),
		IssuerAddress:    formatAddress(host, basePort, index, issuerPortOffset),
		MetricsAddress:   formatAddress(host, basePort, index, metricsPortOffset),

		IssuerMetricsAddress: formatAddress(host, basePort, index, issuerMetricsPortOffset),
	}
	newProcess := func(subcommand, baseName, listenAddress string) *Process {
		configPath := filepath.Join(directory, baseName+".toml")
		return &Process{
			Name:          name + "/" + baseName,
			Command:       []string{options.Binary, subcommand, "--config", configPath},
			ConfigPath:    configPath,
			DataDirectory: filepath.Join(directory, baseName),
			LogPath:       filepath.Join(directory, baseName+".log"),
			PIDPath:       filepath.Join(directory, baseName+".pid"),
			listenAddress: listenAddress,
			onExit:        options.OnExit,
		}
	}
	company.Replica = newProcess("replica", "replica", company.ClientAddress)
	for issuerIndex := range settings.getIssuerCount() {
		listenOffset, metricsOffset := getIssuerPortOffsets(issuerIndex)
		host := cmp.Or(settings.ProcessHosts[name+"/"+FormatIssuerName(issuerIndex)], hosts[issuerIndex%len(hosts)])
		issuer := newProcess("issuer", FormatIssuerName(issuerIndex), formatAddress(host, basePort, index, listenOffset))
		issuer.metricsAddress = formatAddress(host, basePort, index, metricsOffset)
		company.Issuers, company.IssuerAddresses = append(company.Issuers, issuer), append(company.IssuerAddresses, issuer.listenAddress)
	}
	company.Issuer = company.Issuers[0]
	company.IssuerAddress, company.IssuerMetricsAddress = company.Issuer.listenAddress, company.Issuer.metricsAddress
	for gatewayIndex, ports := range assignGatewayPorts(hosts, settings.getIssuerCount(), settings.GatewayCount) {
		ports.host = cmp.Or(settings.ProcessHosts[name+"/"+FormatGatewayName(gatewayIndex)], ports.host)
		address := formatAddress(ports.host, basePort, index, ports.listenOffset)
		gateway := newProcess("gateway", FormatGatewayName(gatewayIndex), address)
		if ports.metricsOffset >= 0 {
			gateway.metricsAddress = formatAddress(ports.host, basePort, index, ports.metricsOffset)
		}
		company.Gateways = append(company.Gateways, gateway)
		company.GatewayAddresses = append(company.GatewayAddresses, gateway.listenAddress)
	}
	return company
}

// GetProcesses returns the issuers, the gateways, and then the replica.
func (c *Company) GetProcesses() []*Process {
	return append(slices.Concat(c.Issuers, c.Gateways), c.Replica)
}

func (c *Company) createDirectory(parameters *wire.Parameters, now time.Time) error {
	options := provisioning.CompanyOptions{
		Name:          c.Name,
		TrustDomain:   c.TrustDomain,
		ClientAddress: c.ClientAddress,
		PeerAddress:   c.PeerAddress,
		IssuerAddress: c.IssuerAddress,
		Parameters:    parameters,

		ReplicaMonitoring: buildMonitoring(c.MetricsAddress),
		IssuerMonitoring:  buildMonitoring(c.IssuerMetricsAddress),
	}
	if err := provisioning.CreateCompany(c.Directory, options, now); err != nil {
		return err
	}
	return errors.Join(c.configureIssuers(1), c.configureGateways())
}

// buildMonitoring serves profiles beside the metrics, or else on the same port of loopback.
func buildMonitoring(metricsAddress string) config.Monitoring {
	monitoring := config.Monitoring{MetricsAddress: metricsAddress, PprofAddress: metricsAddress}
	if !config.IsLoopbackAddress(metricsAddress) {
		host, port, _ := net.SplitHostPort(metricsAddress)
		monitoring.PprofAddress = net.JoinHostPort(loopbackHost, port)
		if host == "localhost" {
			monitoring.MetricsAddress = monitoring.PprofAddress
		}
	}
	return monitoring
}

// EditReplicaConfig changes the replica's configuration file, for its next start.
func (c *Company) EditReplicaConfig(edit func(*config.Replica)) error {
	return copyConfig(c.Replica.ConfigPath, c.Replica.ConfigPath, &config.Replica{}, edit)
}

// EditIssuerConfig changes each issuer's configuration file, for its next start.
func (c *Company) EditIssuerConfig(edit func(*config.Issuer)) error {
	for _, issuer := range c.Issuers {
		if err := copyConfig(issuer.ConfigPath, issuer.ConfigPath, config.NewIssuer(), edit); err != nil {
			return err
		}
	}
	return nil
}

// EditClientConfig changes the operator's configuration file.
func (c *Company) EditClientConfig(edit func(*config.Client)) error {
	return copyConfig(c.ClientConfigPath, c.ClientConfigPath, &config.Client{}, edit)
}

// copyConfig does not resolve paths, so that the directory can still be moved.
func copyConfig[T any](sourcePath, outputPath string, document *T, edit func(*T)) error {
	_, err := config.LoadFile(sourcePath, func(content []byte) (*T, error) { return document, config.DecodeTOML(content, document) })
	if err != nil {
		return err
	}
	edit(document)
	return config.Save(outputPath, document)
}
