package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newMemberListCommands returns the subcommands of `heptad member` that read or change the member list.
func newMemberListCommands() []*cobra.Command {
	return []*cobra.Command{
		newListMembersCommand(), newAddMemberCommand(), newRemoveMemberCommand(), newExpelMemberCommand(),
		newSetAddressCommand(), newReplaceRootCommand(),
	}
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
		for _, member := range governance.Members {
			if member.IsExpelled {
				fmt.Fprintf(&text, "\n\n%s is expelled, and counts as a faulty member until `heptad member remove %[1]s` is "+
					"approved.", member.Company)
				if member.RequiresExpulsion {
					text.WriteString(" Add another company first.")
				}
			}
		}
		return call.printResult(governance, "%s", text.String())
	})
}

func newAddMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add DESCRIPTION",
		Short: "Approve a new company, or the return of a removed one",
		Long: `Approve a company by its company.json. It becomes a candidate, runs "heptad company enter", and votes
as soon as its replica has caught up. A company that returns with its directory keeps its last addresses.` + proposalHelp,
		Example: "  heptad member add org8.json",
		Args:    cobra.ExactArgs(1),
	}
	return newClientCommand(command, func(call *invocation) error {
		description, err := call.readInput(call.arguments[0], maxDescriptionBytes)
		if err != nil {
			return err
		}
		if _, err := client.NewAdditionChange(description); err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			governance, err := session.GetGovernance(ctx)
			if err != nil {
				return err
			}
			current, err := keepListedAddresses(description, governance.Members, command.ErrOrStderr())
			if err != nil {
				return err
			}
			change, err := client.NewAdditionChange(current)
			if err != nil {
				return err
			}
			return approveChange(ctx, session, call, change)
		})
	})
}

// keepListedAddresses returns description with the addresses of the member that it describes, unless that member has run `company create` again.
// A description has the addresses of its creation, which `member set-address` may have replaced.
func keepListedAddresses(description []byte, members []client.Member, notices io.Writer) ([]byte, error) {
	parsed, err := config.ParseDescription(description)
	if err != nil {
		return nil, err
	}
	own := parsed.Member
	rootDigest := fmt.Sprintf("%x", sha256.Sum256(own.RootCertificate))
	// `company create-root` takes no addresses, and writes no signing keys.
	isFromCreateRoot := parsed.Keys.GetActiveKey() == nil
	for _, listed := range members {
		if listed.Company == own.Name && (listed.RootDigest == rootDigest || isFromCreateRoot) && (listed.ClientAddress != own.ClientAddress || listed.PeerAddress != own.PeerAddress) {
			fmt.Fprintf(notices, "%s keeps its addresses in the member list, which differ from its description's. `heptad member set-address` changes them.\n", own.Name)
			own.ClientAddress, own.PeerAddress = listed.ClientAddress, listed.PeerAddress
			return protojson.Marshal(parsed)
		}
	}
	return description, nil
}

func newRemoveMemberCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "remove COMPANY",
		Short: "Approve the removal of a company",
		Long: `Approve the removal of a company. Its replica, operators and workloads then count for nothing, and it
loses its grants. At least four members must remain. Unless there are 5, 8 or more generally 3f+2 members, this
first approves "heptad member expel". Run it again afterward, or among 3f+1 once another company has
been added.` + proposalHelp,
		Example: "  heptad member remove org3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		return approveExclusion(ctx, session, call, false)
	})
}

func newExpelMemberCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "expel COMPANY",
		Short: "Approve the immediate end of a company's vote and access",
		Long: `Approve the expulsion of a company. It loses its vote, access and grants, however far other replicas lag.
The quorum keeps its size, so the company counts as one of the f faulty members until it is removed.` + proposalHelp,
		Example: "  heptad member expel org3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		return approveExclusion(ctx, session, call, true)
	})
}

// approveExclusion approves a removal, or an expulsion if isExpulsion is set or the list requires one.
func approveExclusion(ctx context.Context, session *client.Session, call *invocation, isExpulsion bool) error {
	company := call.arguments[0]
	governance, err := session.GetGovernance(ctx)
	if err != nil {
		return err
	}
	var member client.Member
	hasName := func(other client.Member) bool { return other.Company == company }
	if index := slices.IndexFunc(governance.Members, hasName); index >= 0 {
		member = governance.Members[index]
	}
	// With four members, an expulsion leaves no tolerance for faults, so it must be explicit.
	isExpulsion = isExpulsion || member.RequiresExpulsion && (governance.Size > wire.MinMemberCount || member.IsExpelled)
	change := client.NewRemovalChange(company)
	if isExpulsion {
		change = client.NewExpulsionChange(company)
	}
	// Companies approve independently, so those after the q-th find the change in effect.
	if member.Standing == client.StandingRemoved && (isExpulsion || !member.IsExpelled) {
		record := proposalRecord{ID: change.GetID(), Description: change.String()}
		record.IsDecided = true
		if member.IsExpelled {
			return call.printResult(record, "%s is already removed from the voters. It counts as a faulty member until the "+
				"removal is finished: see `heptad member list`", company)
		}
		return call.printResult(record, "%s is already removed", company)
	}
	return approveChange(ctx, session, call, change)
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
		if err := provisioning.CheckMemberAddresses(clientAddress, peerAddress); err != nil {
			return client.ClusterChange{}, usageError{err}
		}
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
