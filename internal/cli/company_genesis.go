package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

func newAssembleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "assemble DESCRIPTION...",
		Short: "Build the genesis record from the descriptions of all founding companies",
		Long: `Verify the company.json of every founding company, write the genesis record and print the cluster ID.
This needs no key, and gives the same bytes for any order of the arguments.`,
		Example: "  heptad company assemble --output genesis.bin descriptions/*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	var outputPath string
	addOutputFlag(command, &outputPath, "genesis `FILE` to write")
	return setOfflineAction(command, func(descriptionPaths []string) (string, error) {
		genesis, err := provisioning.AssembleGenesis(descriptionPaths)
		if err != nil {
			return "", usageError{err}
		}
		return genesis.ClusterID.String(), config.CreateFile(outputPath, genesis.Encoded)
	})
}

func newSignGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign",
		Short: "Sign the genesis record with your company's root",
		Long: `Sign the genesis record, if it holds your company's description unchanged. First confirm the cluster ID
with every other company, over a channel that you trust. The output is public.`,
		Example: "  heptad company sign --dir org1 --root org1/offline/root.pem --genesis genesis.bin --cluster-id CLUSTER_ID --output signatures/org1.json",
		Args:    cobra.NoArgs,
	}
	var directory, rootPath, genesisPath, clusterID, outputPath string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addRequiredFlag(command, &rootPath, "root", "`FILE` with the company's root key")
	addRequiredFlag(command, &genesisPath, "genesis", "the assembled genesis `FILE`")
	addRequiredFlag(command, &clusterID, "cluster-id", "the `ID` that all companies have confirmed")
	addOutputFlag(command, &outputPath, "signature `FILE` to write")
	return setOfflineAction(command, func([]string) (string, error) {
		genesis, err := config.LoadGenesis(genesisPath)
		if err != nil {
			return "", err
		}
		if genesis.ClusterID.String() != clusterID {
			return "", addHint(newUsageError("%s has cluster ID %s, but --cluster-id is %q", genesisPath, genesis.ClusterID, clusterID),
				"The companies may hold different descriptions. Compare the files before anyone signs.")
		}
		signed, err := provisioning.SignGenesis(directory, rootPath, genesis)
		if err != nil {
			return "", err
		}
		encoded, err := config.EncodeGenesisSignatures(signed)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("Signed. Send %s to the other companies, then run `heptad company join`.", outputPath), config.CreateFile(outputPath, encoded)
	})
}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join SIGNATURE...",
		Short: "Install the genesis record that all founding companies have signed",
		Long: `Verify the signature file of every founding company, your own included, write the genesis and trust
files into your company's directory, and print the cluster ID.`,
		Example: "  heptad company join --dir org1 --genesis genesis.bin signatures/*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	var directory, genesisPath string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addRequiredFlag(command, &genesisPath, "genesis", "the assembled genesis `FILE`")
	return setOfflineAction(command, func(signaturePaths []string) (string, error) {
		genesis, err := config.LoadGenesis(genesisPath)
		if err != nil {
			return "", err
		}
		if genesis.Signatures, err = config.LoadGenesisSignatures(signaturePaths...); err != nil {
			return "", err
		}
		return genesis.ClusterID.String(), provisioning.JoinCluster(directory, genesis)
	})
}
