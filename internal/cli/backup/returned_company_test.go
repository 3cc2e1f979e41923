package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildStep(change *wire.ClusterChange) *wire.MemberListStep {
	return &wire.MemberListStep{Sequence: 2, Change: wire.Encode(change)}
}

// buildReturnSteps returns the removal, the addition and the promotion of member.
func (c *testCluster) buildReturnSteps(member int) []*wire.MemberListStep {
	entry := &wire.CompanyEntry{Member: c.genesis.Epoch.Members[member]}
	return []*wire.MemberListStep{
		buildStep(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: entry.Member.Name}}),
		buildStep(&wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}}),
		{PromotedMember: uint32(member)},
	}
}

// It applies every valid sequence of up to five of these steps.
func TestFindReturnsMissesNoReturnAndAttestsNoOther(t *testing.T) {
	c := newTestCluster(t)
	source := c.genesis.Epoch.MemberList
	moved := &wire.Member{Name: "org4", ClientAddress: "moved.example:1", PeerAddress: "moved.example:2"}
	steps := append(c.buildReturnSteps(3), c.buildReturnSteps(lastMember)...)
	steps = append(steps, buildStep(&wire.ClusterChange{Kind: &wire.ClusterChange_SetAddresses{SetAddresses: moved}}))
	replacing := source.Members[3].CloneVT()
	replacing.ReplacedCompany = "org5"
	addition := &wire.ClusterChange_AddMember{AddMember: &wire.CompanyEntry{Member: replacing}}
	steps = append(steps, buildStep(&wire.ClusterChange{Kind: addition}))

	counts := map[wire.TrustBasis]int{}
	var checkLists func(latest *membership.MemberList, wasRemoved [lastMember + 1]bool)
	checkLists = func(latest *membership.MemberList, wasRemoved [lastMember + 1]bool) {
		returns := restore.FindReturns(source, latest)
		for member := range latest.Members {
			wasRemoved[member] = wasRemoved[member] || latest.IsRemoved(member)
			counts[returns[member]]++
			if wasRemoved[member] && !latest.IsRemoved(member) {
				require.Contains(t, returns, member, "%v", latest.Members)
			} else {
				require.NotEqual(t, wire.TrustBasis_TRUST_BASIS_ATTESTED, returns[member])
			}
		}
		if latest.Version < 3 {
			require.NotContains(t, returns, 0)
		}
		for _, step := range steps {
			if next, err := latest.ApplyStep(step); err == nil && next.Version <= 5 {
				checkLists(next, wasRemoved)
			}
		}
	}
	checkLists(source, [lastMember + 1]bool{})
	require.Positive(t, counts[wire.TrustBasis_TRUST_BASIS_ATTESTED])
	require.Positive(t, counts[wire.TrustBasis_TRUST_BASIS_UNVERIFIED])
}
