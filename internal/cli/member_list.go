package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

// newMemberListCommands returns the subcommands of `heptad member` that read or change the member list.
func newMemberListCommands() []*cobra.Command {
	return []*cobra.Command{newListMembersCommand(), newAddMemberCommand(), newRemoveMemberCommand(), newSetAddressCommand(), newReplaceRootCommand()}
}

func newListMembersCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "list",
		Short:   "Show the verified member list, and update the trust file",
		Example: "  heptad member list",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		governance, err := session.GetGovernance(ctx)
		if err != nil {
			return err
		}
		var text strings.Builder
		fmt.Fprintf(&text, "Member list version %d with digest %s\nQuorum %d, protocol version %d\n\n",
			governance.MemberListVersion, governance.MemberListDigest, governance.QuorumSize, governance.ProtocolVersion)
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "COMPANY\tSTANDING\tTRUST DOMAIN\tCLIENT ADDRESS\tPEER ADDRESS\tROOT")
		for _, member := range governance.Members {
			fmt.Fprintf(table, "\n%s\t%s\t%s\t%s\t%s\t%.16s", member.Company, member.Standing, member.TrustDomain, member.ClientAddress, member.PeerAddress, member.RootDigest)
		}
		_ = table.Flush() // A strings.Builder does not fail.
		return call.printResult(governance, "%s", text.String())
	})
}

func newAddMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add DESCRIPTION",
		Short: "Approve a new company, or the return of a removed one",
		Long: `Approve a company by its company.json. It becomes a candidate, runs "heptad company enter", and votes
as soon as its replica has caught up.`,
		Example: "  heptad member add org8.json\n  heptad member add org8.json --replace org3",
		Args:    cobra.ExactArgs(1),
	}
	replaced := command.Flags().String("replace", "", "remove this `COMPANY` in the step in which the new one starts to vote")
	return newChangeCommand(command, func(call *invocation) (client.ClusterChange, error) {
		description, err := call.readInput(call.arguments[0], maxDescriptionBytes)
		if err != nil {
			return client.ClusterChange{}, err
		}
		return client.NewAdditionChange(description, *replaced)
	})
}

func newRemoveMemberCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "remove COMPANY",
		Short: "Approve the removal of a company",
		Long: `Approve the removal of a company. Its replica, operators and workloads then count for nothing, and it
loses its grants. At least four voters must remain.` + proposalHelp,
		Example: "  heptad member remove org3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		company := call.arguments[0]
		change := client.NewRemovalChange(company)
		governance, err := session.GetGovernance(ctx)
		if err != nil {
			return err
		}
		// Companies approve independently, so those after the q-th find the removal in effect.
		if slices.ContainsFunc(governance.Members, func(member client.Member) bool {
			return member.Company == company && member.Standing == client.StandingRemoved
		}) {
			record := proposalRecord{approvalRecord: approvalRecord{IsDecided: true}, ID: change.GetID(), Description: change.String()}
			return call.printResult(record, "%s is already removed", company)
		}
		return approveChange(ctx, session, call, change)
	})
}

func newSetAddressCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-address COMPANY",
		Short:   "Approve new addresses for a company's replica",
		Long:    "Approve new addresses for a company's replica. It is unreachable until it listens on them.",
		Example: "  heptad member set-address org3 --client-address heptad.org3.example:7400 --peer-address heptad.org3.example:7401",
		Args:    cobra.ExactArgs(1),
	}
	var clientAddress, peerAddress string
	addRequiredFlag(command, &clientAddress, "client-address", "`HOST:PORT` for clients")
	addRequiredFlag(command, &peerAddress, "peer-address", "`HOST:PORT` for the other replicas")
	return newChangeCommand(command, func(call *invocation) (client.ClusterChange, error) {
		return client.NewAddressChange(call.arguments[0], clientAddress, peerAddress), nil
	})
}

func newReplaceRootCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:   "replace-root DESCRIPTION",
		Short: "Approve a company's new root",
		Long: `Approve the root in a company.json from "heptad company create-root". Every certificate under the previous
root is revoked, and the member counts as one of the f faults until it restarts with the new ones.`,
		Example: "  heptad member replace-root org3-new.json",
		Args:    cobra.ExactArgs(1),
	}, func(call *invocation) (client.ClusterChange, error) {
		description, err := call.readInput(call.arguments[0], maxDescriptionBytes)
		if err != nil {
			return client.ClusterChange{}, err
		}
		return client.NewRootChange(description)
	})
}
