package cli

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/gateway"
)

func newGatewayCommand() *cobra.Command {
	return newServerCommand(config.LoadGateway, gateway.Prepare, &cobra.Command{
		Use:   "gateway",
		Short: "Run one of a company's gateways",
		Long: `Run a gateway until SIGINT or SIGTERM. It merges the traffic of many hosts into one link to each
replica. Hosts verify every answer themselves, so a faulty gateway can only delay them until they use another.

"heptad company create-gateway" writes its files. List it in gateway_address of client.toml and issuer.toml.`,
		Example: "  heptad gateway --config .heptad/org1/gateway-1.toml",
	})
}

func newCreateGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create-gateway",
		Short: "Write a gateway's credential and configuration",
		Long: `Sign a gateway's credential with the root, and write it to a new directory with gateway.toml and the
trust file. The credential is valid for 5 years, and permits no read or write.`,
		Example: "  heptad company create-gateway --dir org1 --root /mnt/offline/root.pem --listen-address :7407 --output gateway-1",
		Args:    cobra.NoArgs,
	}
	var directory, rootPath, listenAddress, outputDirectory string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addRequiredFlag(command, &rootPath, "root", "`FILE` with the company's root key")
	addRequiredFlag(command, &listenAddress, "listen-address", "`HOST:PORT` on which the gateway accepts hosts")
	addRequiredFlag(command, &outputDirectory, "output", "output `DIR`; must not exist")
	return setOfflineAction(command, func([]string) (string, error) {
		message := fmt.Sprintf("Created %s. Keep a copy of %s, which `heptad company revoke-certificate` needs.",
			filepath.Join(outputDirectory, provisioning.GatewayConfigFile), filepath.Join(outputDirectory, provisioning.GatewayCertificateFile))
		return message, provisioning.CreateGateway(directory, rootPath, listenAddress, outputDirectory, time.Now())
	})
}
