package governance_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func (c *cluster) stopCompanies(members ...int) {
	c.KillReplicas(members...)
	c.KillIssuers(members...)
}

func (c *cluster) startCompanies(members ...int) {
	c.StartIssuers(members...)
	c.StartReplicas(members...)
}

// saveImages copies the directories of running companies. Once they are stopped, swapImages exchanges
// directories and copies.
func (c *cluster) saveImages(members ...int) (swapImages func()) {
	images := c.t.TempDir()
	c.stopCompanies(members...)
	for _, member := range members {
		// Unlike os.CopyFS, this keeps the modes of the key files.
		output, err := exec.CommandContext(c.t.Context(), "cp", "-a", c.Companies[member].Directory, images).CombinedOutput()
		require.NoError(c.t, err, "%s", output)
	}
	c.startCompanies(members...)
	return func() {
		for _, member := range members {
			company, spare := c.Companies[member], filepath.Join(images, "spare")
			require.NoError(c.t, os.Rename(company.Directory, spare))
			require.NoError(c.t, os.Rename(filepath.Join(images, company.Name), company.Directory))
			require.NoError(c.t, os.Rename(spare, filepath.Join(images, company.Name)))
		}
	}
}

// forkLog forks the log of members 5 and 6, calls a function on each side, and leaves only 0 to 4 running.
// Three rolled-back companies exceed f, so they can fork the log of two that have missed a change of the member list.
func (c *cluster) forkLog(extendCluster, extendFork func()) {
	c.stopCompanies(5, 6)
	swapImages := c.saveImages(0, 1, 2)
	candidate, err := c.AddCompany()
	require.NoError(c.t, err)
	c.approveAddition(candidate.Index)
	extendCluster()

	c.stopCompanies(0, 1, 2, 3, 4)
	swapImages()
	c.startCompanies(0, 1, 2, 5, 6)
	c.RequireCommand(5, "member", "rotate")
	c.WaitForMembers("an epoch of the fork", []int{5, 6}, func(_ int, status client.MemberStatus) bool {
		return status.Epoch > 0
	})
	extendFork()

	// The forked members return last, or the three would learn of their images' votes and distrust their keys (C3).
	c.stopCompanies(0, 1, 2, 5, 6)
	swapImages()
	c.startCompanies(0, 1, 2, 3, 4)
}

func TestC9ReplicasOnForkRecover(t *testing.T) {
	const key = "org6/default/password"
	for name, testCase := range map[string]struct {
		longerSide  string
		hasShortLog bool
	}{"short fork": {"cluster", false}, "long fork": {"fork", false}, "fork before the log": {"cluster", true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, endtoend.Options{HasShortLog: testCase.hasShortLog})
			putValues := func(side string, member int, key string) {
				session, count := c.OpenSession(member), 1
				if side == testCase.longerSide {
					count = 100
				}
				for range count {
					endtoend.PutValue(t, session, key, []byte(side))
				}
			}
			saved := endtoend.PutValue(t, c.OpenSession(5), key, []byte("old"))
			c.WaitUntilExecuted(saved.Receipt.Sequence, endtoend.AllMembers...)
			c.forkLog(func() { putValues("cluster", 3, "org4/default/password") }, func() { putValues("fork", 5, key) })
			c.WaitUntilServing(0, 1, 2, 3, 4)
			c.startCompanies(5, 6)
			c.WaitUntilServing(endtoend.AllMembers...)
			c.stopCompanies(3, 4)
			endtoend.RequireValue(t, c.OpenSession(5), key, []byte("old"))
			endtoend.PutValue(t, c.OpenSession(5), key, []byte("new"))
			for _, member := range []int{5, 6} {
				movedPaths, err := filepath.Glob(c.getPath(member, "*/corrupt-*"))
				require.NoError(t, err)
				require.Len(t, movedPaths, 1, "member %d did not keep the fork's disk", member)
			}
		})
	}
}

func TestM11RemovalGivesNoEarlierListItsQuorumBack(t *testing.T) {
	c := startCluster(t, endtoend.Options{})
	c.stopCompanies(4, 5)
	company, err := c.AddCompany()
	require.NoError(t, err)
	for _, member := range []int{0, 1, 2, 3, 6} {
		c.RequireCommand(member, "member", "add", c.getPath(company.Index, provisioning.DescriptionFile))
	}
	c.enterCluster(company)

	// org5, org6, org7 and two Byzantine members would be five of the first seven.
	require.Contains(t, c.requireExitStatus(exitConflict, 0, "member", "remove", "org7"), "[org5 org6]")
	c.RequireCommand(0, "member", "expel", "org7")

	c.startCompanies(4, 5)
	c.WaitUntilServing(4, 5)
	c.RequireCommand(0, "member", "remove", "org7")
}

func TestM11SecondCandidateWaitsForTheFirst(t *testing.T) {
	c := startCluster(t, endtoend.Options{})
	first, err := c.AddCompany()
	require.NoError(t, err)
	second, err := c.AddCompany()
	require.NoError(t, err)
	c.approveAddition(first.Index)
	addition := []string{"member", "add", c.getPath(second.Index, provisioning.DescriptionFile)}
	require.Contains(t, c.requireExitStatus(exitConflict, 0, addition...), "still a candidate: org8")
	c.enterCluster(first)
	c.RequireCommand(0, addition...)
}

func TestM11VoterEndsOnlyAfterSwitchOfRules(t *testing.T) {
	c := startCluster(t, endtoend.Options{HasBaseRules: true})
	c.addNewCompany()
	require.Contains(t, c.requireExitStatus(exitUsage, 0, "member", "remove", "org7"), "needs protocol version 3")
	c.decide("proposal", "protocol", "3")
	c.decide("member", "remove", "org7")
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 7}, c.listVoters())
}

func TestC9ReplicaOnForkWithOwnMemberListRecovers(t *testing.T) {
	const forked = 5
	c := startCluster(t, endtoend.Options{})
	c.forkLog(func() {}, func() {
		for _, member := range []int{0, 1, 2, 5, 6} {
			c.RequireCommand(member, "member", "remove", "org5")
		}
		require.Len(t, c.listVoters(), 6)
		// The put needs both forked members' votes under the new list.
		c.RequireCommand(forked, "kv", "put", "org6/default/password", "fork", "--timeout", "30s")
	})
	// The session of WaitUntilServing may have followed the fork's list. This put needs all five running members.
	endtoend.PutValue(t, c.OpenSession(3), "org4/default/password", []byte("cluster"))
	c.startCompanies(forked, 6)
	knownbugtest.ExpectFailure(t, `has not left the fork`, func(t require.TestingT) {
		require.Eventually(t, func() bool {
			movedPaths, err := filepath.Glob(c.getPath(forked, "*/corrupt-*"))
			return err == nil && len(movedPaths) > 0
		}, 3*time.Second, 50*time.Millisecond, "member %d has not left the fork", forked)
	})
}
