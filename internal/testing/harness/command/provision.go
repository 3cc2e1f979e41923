package command

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const defaultBasePort = 7100

// LoadSharedWorkload loads a workload that can run on separate machines.
func LoadSharedWorkload(path string) (*workload.Workload, error) {
	definition, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	return definition, errors.Join(fault.CheckSupport(definition), definition.CheckSeparateMachines())
}

// RequireFlags marks flags of command as required.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// ProvisionCluster creates, in directory, what the machines of one run need. listenHost may be empty.
type ProvisionCluster func(definition *workload.Workload, directory string, hosts []string, listenHost string, basePort int) error

// NewProvisionCommand returns the subcommand "provision".
func NewProvisionCommand(provisionCluster ProvisionCluster) *cobra.Command {
	var directory, listenHost string
	var hosts []string
	var basePort int
	provision := &cobra.Command{
		Use:   "provision WORKLOAD.json --cluster DIRECTORY --hosts HOST,...",
		Short: "Create the keys and configuration of a cluster on separate machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			definition, err := LoadSharedWorkload(arguments[0])
			if err != nil {
				return err
			}
			return provisionCluster(definition, directory, hosts, listenHost, basePort)
		},
	}
	flags := provision.Flags()
	flags.StringVar(&directory, "cluster", "", "create the cluster in this `directory`")
	flags.StringSliceVar(&hosts, "hosts", nil, "the name or IP address of each replica's machine")
	flags.StringVar(&listenHost, "listen-host", "", "listen on this `address` instead of the one in --hosts")
	flags.IntVar(&basePort, "base-port", defaultBasePort, "replica i uses the 10 ports from this `port` plus 10*i")
	RequireFlags(provision, "cluster", "hosts")
	return provision
}
