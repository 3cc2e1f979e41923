package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
)

// BlockEmbeddedGateways makes every replica unreachable for a member's issuer and for its operator's later
// sessions, so that an answer proves the use of gateway_address.
func (c *Cluster) BlockEmbeddedGateways(member int) {
	c.t.Helper()
	closedAddress, addresses := porttest.ReserveAddress(c.t), map[string]string{}
	for _, company := range c.Companies {
		addresses[company.Name] = closedAddress
	}
	company := c.Companies[member]
	require.NoError(c.t, company.EditClientConfig(func(client *config.Client) { client.DialAddresses = addresses }))
	require.NoError(c.t, company.EditIssuerConfig(func(issuer *config.Issuer) { issuer.DialAddresses = addresses }))
	company.Issuer.Stop()
	c.StartIssuers(member)
}

// blockOtherCompaniesGateways implements Options.HasOneGatewayPerHost. It must precede the start of the issuers.
func (c *Cluster) blockOtherCompaniesGateways() {
	closedAddress := porttest.ReserveAddress(c.t)
	for _, company := range c.Companies {
		addresses := map[string]string{}
		for _, other := range c.Companies {
			if other != company {
				addresses[other.Name] = closedAddress
			}
		}
		require.NoError(c.t, company.EditClientConfig(func(client *config.Client) { client.DialAddresses = addresses }))
		require.NoError(c.t, company.EditIssuerConfig(func(issuer *config.Issuer) { issuer.DialAddresses = addresses }))
	}
}

// FetchGatewayPage returns a page from a gateway's metrics_address, and an error unless its status is 200.
func FetchGatewayPage(gateway *devcluster.Process, path string) (string, error) {
	settings, err := config.LoadGateway(gateway.ConfigPath)
	if err != nil {
		return "", err
	}
	return fetchPage(gateway.Name, settings.MetricsAddress, path)
}

func fetchPage(processName, metricsAddress, path string) (string, error) {
	response, err := (&http.Client{Timeout: OperationTimeout}).Get("http://" + metricsAddress + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s: %s", processName, path, response.Status, body)
	}
	return string(body), err
}

// SumGatewayMetric returns the sum of all series of the metric heptad_gateway_NAME.
func SumGatewayMetric(gateway *devcluster.Process, name string) (sum float64, err error) {
	page, err := FetchGatewayPage(gateway, "/metrics")
	if err != nil {
		return 0, err
	}
	return sumMetric(page, "heptad_gateway_"+name)
}

// SumReplicaMetric returns the sum of all series of a replica's metric.
func (c *Cluster) SumReplicaMetric(member int, name string) (sum float64, err error) {
	page, err := fetchPage(c.Companies[member].Replica.Name, c.Companies[member].MetricsAddress, "/metrics")
	if err != nil {
		return 0, err
	}
	return sumMetric(page, name)
}

func sumMetric(page, name string) (sum float64, err error) {
	for line := range strings.Lines(page) {
		series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if metric, _, _ := strings.Cut(series, "{"); metric == name {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return 0, err
			}
			sum += value
		}
	}
	return sum, nil
}

// WaitForGatewayLinks waits until each gateway has links to exactly expectedCount voters.
func (c *Cluster) WaitForGatewayLinks(expectedCount int, gateways ...*devcluster.Process) {
	c.t.Helper()
	for _, gateway := range gateways {
		WaitUntil(c.t, func() error {
			linkCount, err := SumGatewayMetric(gateway, "member_linked")
			if err == nil && int(linkCount) != expectedCount {
				err = fmt.Errorf("%s has %v links, expected %d", gateway.Name, linkCount, expectedCount)
			}
			return err
		})
	}
}
