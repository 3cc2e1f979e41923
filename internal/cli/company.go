package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

func newCompanyCommand() *cobra.Command {
	return newGroupCommand("company", "Create a company's keys, form a cluster, and replace keys",
		append([]*cobra.Command{newCreateCompanyCommand(), newAssembleCommand(), newSignGenesisCommand(), newJoinCommand(), newReissueCommand()}, newCompanyKeyCommands()...)...)
}

func newCreateCompanyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Generate a company's keys and configuration",
		Long: `Generate a company's keys, its configuration files, and company.json: the public description
that it sends to the other founding companies.`,
		Example: `  heptad company create org1 --dir org1 --trust-domain org1.example --client-address heptad.org1.example:7400 --peer-address heptad.org1.example:7401 --issuer-address issuer.org1.example:7402`,
		Args:    cobra.ExactArgs(1),
	}
	var directory string
	var options provisioning.CompanyOptions
	addRequiredFlag(command, &directory, "dir", "output `DIR`; must be empty or not exist")
	addRequiredFlag(command, &options.TrustDomain, "trust-domain", "the company's SPIFFE trust `DOMAIN`")
	addRequiredFlag(command, &options.ClientAddress, "client-address", "`HOST:PORT` at which all clients reach the replica")
	addRequiredFlag(command, &options.PeerAddress, "peer-address", "`HOST:PORT` at which the other replicas reach the replica")
	addRequiredFlag(command, &options.IssuerAddress, "issuer-address", "`HOST:PORT` at which this company reaches its issuer")
	rotationInterval := command.Flags().Duration("rotation-interval", devcluster.DefaultRotationInterval, "how often each replica replaces its keys; the same for all companies")
	encryption := addEncryptionFlags(command)
	return setOfflineAction(command, func(arguments []string) (_ string, err error) {
		if options.KeyEncrypter, err = encryption.buildEncrypter(); err != nil {
			return "", err
		}
		options.Name, options.Parameters = arguments[0], membership.NewParameters(*rotationInterval)
		message := fmt.Sprintf("Created %s. Send %s to the other companies, run `heptad company assemble` and `sign`, then move %s to offline storage.",
			options.Name, filepath.Join(directory, provisioning.DescriptionFile), filepath.Join(directory, provisioning.OfflineDirectory))
		return message, provisioning.CreateCompany(directory, options, time.Now())
	})
}

// classifyProvisioningError marks the errors that a command's arguments or input files caused.
func classifyProvisioningError(err error) error {
	for _, sentinel := range []error{provisioning.ErrInvalidOptions, membership.ErrInvalidGenesis, config.ErrInvalid, fs.ErrExist, fs.ErrNotExist} {
		if errors.Is(err, sentinel) {
			return usageError{err}
		}
	}
	return err
}

// setOfflineAction makes run the action of a command that changes only local files.
func setOfflineAction(command *cobra.Command, run func(arguments []string) (message string, err error)) *cobra.Command {
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		message, err := run(arguments)
		if err != nil {
			return classifyProvisioningError(err)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	}
	return command
}
