package heptadtarget

import (
	"context"
	"os"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// ConfigureGateway runs a company's first gateway as `heptad-harness gateway` if the workload has a Byzantine
// gateway, because a target is resolved only when its fault fires.
func (c *Control) ConfigureGateway(company, gatewayIndex int) error {
	if gatewayIndex > 0 || !c.Workload.HasAction(workload.ByzantineGateway) {
		return nil
	}
	harnessBinary, err := os.Executable()
	gateway := c.cluster.Companies[company].Gateways[0]
	gateway.Command = []string{harnessBinary, "gateway", "--config", gateway.ConfigPath, "--control-file", c.getGatewayControlPath(company)}
	return err
}

func (c *Control) getGatewayControlPath(company int) string {
	return filepath.Join(c.cluster.Companies[company].Directory, "gateway.control")
}

// SetGatewayMode switches the mode of a company's first gateway, which shares the network namespace of its replica.
func (c *Control) SetGatewayMode(ctx context.Context, company int, mode string) (byzantine.Outcome, error) {
	remote := c.getRemote(company)
	remote.ControlPath = c.getGatewayControlPath(company)
	return remote.SetMode(ctx, mode)
}
