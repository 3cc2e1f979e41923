package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
)

// listAskedMembers makes one get, and returns the recipients of its requests.
func (f *fixture) listAskedMembers() (members []int) {
	f.sent = nil
	get := f.startDefaultGet()
	f.requireSuccess(get)
	require.Less(f.t, findMaxLatency([]*request{get}), 3*siteRoundTrip)
	for _, message := range f.sent {
		if message.GetRead() != nil {
			members = append(members, message.member)
		}
	}
	return members
}

func TestR2DistantHostAsksAllMembersOnlyAfterAFault(t *testing.T) {
	for name, script := range map[string]replicatest.Script{"silent": replicatest.DropReplies, "forging": replicatest.ForgeReplies} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, siteRoundTrip)
			var asked []int
			for range 4 {
				asked = f.listAskedMembers()
			}
			require.Len(t, asked, 5)
			f.SetScript(script, asked[3:]...)
			require.Subset(t, f.listAskedMembers(), allMembers)
			f.runFor(10 * siteRoundTrip)
			get := f.startDefaultGet()
			f.requireSuccess(get)
			require.Equal(t, siteRoundTrip, findMaxLatency([]*request{get}))
		})
	}
}

func TestR2SomeFramesOfADistantHostAskAllMembers(t *testing.T) {
	f := newFixture(t, siteRoundTrip)
	frameCounts := map[int]int{}
	for range 4 {
		f.listAskedMembers()
	}
	for range 64 {
		frameCounts[len(f.listAskedMembers())]++
	}
	require.Equal(t, map[int]int{5: 62, 7: 2}, frameCounts)
}

func TestR2DistantHostAsksNoMoreMembersBesideASilentOne(t *testing.T) {
	f := newFixture(t, siteRoundTrip)
	var asked []int
	for range 4 {
		asked = f.listAskedMembers()
	}
	f.SetScript(replicatest.DropReplies, asked[0]) // It is also the source of the results.
	f.listAskedMembers()
	later := f.listAskedMembers()
	require.Len(t, later, 5)
	require.NotContains(t, later, asked[0])
}
