package devcluster

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/config"
)

// MaxIssuerCount is what a company's range of ports allows.
const MaxIssuerCount = 3

// getIssuerPortOffsets returns the offsets of the listener and the metrics of a company's issuer.
func getIssuerPortOffsets(issuerIndex int) (listenOffset, metricsOffset int) {
	if issuerIndex == 0 {
		return issuerPortOffset, issuerMetricsPortOffset
	}
	listenOffset = issuerMetricsPortOffset + 2*issuerIndex - 1
	return listenOffset, listenOffset + 1
}

// FormatIssuerName returns the base name of an issuer's files: issuer, issuer2, ...
// FormatIssuerName returns the base name of the files of the process with this index.
func FormatIssuerName(issuerIndex int) string {
	if issuerIndex == 0 {
		return "issuer"
	}
	return fmt.Sprintf("issuer%d", issuerIndex+1)
}

// configureIssuers adds the issuers from firstIndex on. Each has the first one's configuration and
// keys, but its own addresses and data directory.
func (c *Company) configureIssuers(firstIndex int) error {
	if firstIndex >= len(c.Issuers) {
		return nil
	}
	for _, added := range c.Issuers[firstIndex:] {
		err := copyConfig(c.Issuer.ConfigPath, added.ConfigPath, config.NewIssuer(), func(issuer *config.Issuer) {
			issuer.DataDirectory, issuer.ListenAddress, issuer.Monitoring = filepath.Base(added.DataDirectory), added.listenAddress, buildMonitoring(added.metricsAddress)
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(
		c.EditClientConfig(func(client *config.Client) { client.IssuerAddress = c.IssuerAddresses }),
		c.EditReplicaConfig(func(replica *config.Replica) { replica.IssuerAddress = c.IssuerAddresses }),
	)
}

// addProcesses gives each company of an existing cluster the issuers and gateways that the stored manifest lacks.
func (c *Cluster) addProcesses() error {
	stored, err := readManifest(c.Directory)
	isComplete := stored.getIssuerCount() == c.settings.getIssuerCount() && stored.GatewayCount == c.settings.GatewayCount
	if err != nil || isComplete {
		return err
	}
	for _, company := range c.Companies {
		if err := errors.Join(company.configureIssuers(stored.getIssuerCount()), company.configureGateways()); err != nil {
			return err
		}
	}
	return config.Save(filepath.Join(c.Directory, manifestFile), c.settings)
}

func (m manifest) getIssuerCount() int { return max(1, m.IssuerCount) }
