package governance_test

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// byzantineMember votes in every member list of the test, and is the primary of view 0.
	byzantineMember = 0
	sharedKey       = "org1/shared/password"
)

// startByzantineReplica returns a function that switches the mode, and counts the effects of all modes.
func (c *cluster) startByzantineReplica() (setMode func(mode string) (effectCount int)) {
	binary, err := os.Executable()
	require.NoError(c.t, err)
	replica, controlPath := c.Companies[byzantineMember].Replica, c.getPath(byzantineMember, "replica.control")
	replica.Command = []string{binary, byzantineCommand, replica.ConfigPath, controlPath}
	c.KillReplicas(byzantineMember)
	c.StartReplicas(byzantineMember)
	c.WaitUntilServing(byzantineMember)
	effectCount := 0
	return func(mode string) int {
		outcome, err := byzantine.SetRemoteMode(endtoend.NewContext(c.t), controlPath, mode)
		require.NoError(c.t, err)
		effectCount += outcome.EffectCount
		return effectCount
	}
}

func TestMemberListChangesUnderLoadWithByzantineReplica(t *testing.T) {
	c := startCluster(t, endtoend.Options{HasShortLog: true})
	setMode, genesisTrust := c.startByzantineReplica(), c.loadTrust(0)
	owner, grantee := c.OpenSession(0), c.enrollWorkload(6, "billing")
	_, err := owner.CreateNamespace(endtoend.NewContext(t), "org1/shared", client.Grant{Grantee: grantee.GetID(), Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	endtoend.PutValue(t, grantee, sharedKey, []byte("first"))
	watch, err := owner.Watch(endtoend.NewContext(t), sharedKey, client.WatchOptions{})
	require.NoError(t, err)
	// These clients save no trust file, so the servers of org1 have to.
	recorder := startRecorder(t, c.openSessionWith(0, genesisTrust, client.Options{}), c.openSessionWith(0, genesisTrust, client.Options{}))
	var receiptFiles [][]byte
	requireVoters := func(expected ...int) {
		t.Helper()
		require.Equal(t, expected, c.listVoters())
		file, err := owner.MarshalReceipt(endtoend.NewContext(t), recorder.waitForWrite().Receipt)
		require.NoError(t, err)
		receiptFiles = append(receiptFiles, file)
	}
	requireVoters(endtoend.AllMembers...)

	setMode(workload.ForgeCatchUp)
	added := c.addNewCompany()
	requireVoters(0, 1, 2, 3, 4, 5, 6, 7)
	endtoend.PutValue(t, c.OpenSession(added), "org8/default/key", []byte("value"))

	setMode(workload.Equivocate)
	c.decide("member", "remove", "org7")
	requireVoters(0, 1, 2, 3, 4, 5, 7)
	c.requireExcluded(6, owner, grantee)

	// The first returns with the replica that it kept running, the second with its old disk, the third with none.
	setMode(workload.StaleRead)
	c.decide("member", "remove", "org5") // Among seven, this is an expulsion.
	requireVoters(0, 1, 2, 3, 5, 7)
	require.Equal(t, 5, c.getGovernance().QuorumSize)
	setMode(workload.ForgeReply)
	c.approveAddition(4)
	c.waitUntilVoting(4)
	setMode(workload.PartialVotes)
	c.decide("member", "expel", "org6")
	setMode(workload.ForgeReply)
	c.KillReplicas(5)
	c.WipeReplicas(6)
	for _, member := range []int{5, 6} {
		c.approveAddition(member)
		c.getGovernance()
		copyFile(t, c.Companies[0].TrustPath, c.Companies[member].TrustPath)
		c.StartReplicas(member)
		c.waitUntilVoting(member)
	}
	c.decide("member", "remove", "org8")
	requireVoters(endtoend.AllMembers...)
	requireDenied(t, grantee, sharedKey)

	setMode(workload.Equivocate)
	c.replaceRoot(2)
	requireVoters(endtoend.AllMembers...)
	require.Positive(t, setMode(workload.Silent))
	// The new member list tolerates a second fault only if every returned member votes.
	c.KillReplicas(3)
	recorder.waitForWrite()
	setMode("")
	recorder.requireValidHistory(c)

	changes, err := watch.Next(endtoend.NewContext(t))
	require.NoError(t, err)
	require.Len(t, changes, 1)
	c.requireValidReceipts(owner, genesisTrust, receiptFiles)
	c.requireOldClientsCatchUpOrFail(genesisTrust)
}

// requireExcluded checks a company that was just removed, whose processes still run.
func (c *cluster) requireExcluded(member int, owner, grantee *client.Session) {
	t, company := c.t, c.Companies[member]
	requireDenied(t, grantee, sharedKey)
	c.requireExitStatus(exitDenied, member, "kv", "get", company.Name+"/default/key")
	c.requireExitStatus(exitDenied, member, "member", "remove", "org2")
	c.requireExitStatus(exitDenied, member, "member", "revoke", "org2")
	endtoend.RequireValue(t, owner, sharedKey, []byte("first"))
	before, err := owner.GetNamespace(endtoend.NewContext(t), "org1/shared")
	require.NoError(t, err)
	require.Empty(t, before.Grants)
	require.True(t, before.IsDataKeyStale)
	_, err = owner.Grant(endtoend.NewContext(t), "org1/shared", client.Grant{Grantee: grantee.GetID(), Permission: client.PermissionRead})
	require.ErrorIs(t, err, client.ErrInvalid)
	require.Empty(t, endtoend.FindSigningKey(endtoend.PutValue(t, owner, sharedKey, []byte("second")).Receipt, company.Name))
	require.Empty(t, c.GetStatus().Members[member].ActiveKey)
	require.NotContains(t, c.RequireCommand(0, "status", "--json"), company.Name)
	require.Contains(t, c.RequireCommand(5, "member", "remove", company.Name), "already removed")
}

// replaceRoot follows the help text of `heptad company create-root`.
func (c *cluster) replaceRoot(member int) {
	t, company := c.t, c.Companies[member]
	key, previousOperator := company.Name+"/default/key", c.OpenSession(member)
	endtoend.PutValue(t, previousOperator, key, []byte("value"))
	outputDirectory := filepath.Join(t.TempDir(), "root")
	c.RequireCommand(member, "company", "create-root", "--dir", company.Directory, "--output", outputDirectory)
	c.decide("member", "replace-root", filepath.Join(outputDirectory, provisioning.DescriptionFile))
	requireDenied(t, previousOperator, key)
	recoveryKeyFiles, err := fs.Glob(os.DirFS(outputDirectory), provisioning.RecoveryKeyPattern)
	require.NoError(t, err)
	require.Len(t, recoveryKeyFiles, 1)
	issuerKeyFiles, err := fs.Glob(os.DirFS(outputDirectory), "keys/issuer-wrapping-key-*.pem")
	require.NoError(t, err)
	require.Len(t, issuerKeyFiles, 1)
	for _, name := range []string{
		provisioning.DescriptionFile, provisioning.RootFile, recoveryKeyFiles[0], issuerKeyFiles[0], provisioning.OperatorFile,
		provisioning.IssuerAuthorityFile, provisioning.EnrollmentFile, provisioning.EnrollmentCertificateFile,
	} {
		copyFile(t, filepath.Join(outputDirectory, name), c.getPath(member, name))
	}
	c.RequireCommand(member, "member", "list")
	c.restartCompany(member)
	c.waitUntilVoting(member)
	c.RequireCommand(member, "company", "rewrap")
	c.RequireCommand(member, "company", "rewrap", "--recovery-key", c.getPath(member, recoveryKeyFiles[0]))
	endtoend.RequireValue(t, c.OpenSession(member), key, []byte("value"))
	endtoend.PutValue(t, c.OpenSession(member), key, []byte("next value"))
}

func (c *cluster) requireValidReceipts(session *client.Session, genesisTrust *client.Trust, files [][]byte) {
	for index, file := range files {
		info, err := client.VerifyReceiptFile(c.loadTrust(0), file)
		require.NoError(c.t, err)
		require.NoError(c.t, session.CheckReceiptEpoch(endtoend.NewContext(c.t), info))
		_, err = client.VerifyReceiptFile(genesisTrust, file)
		require.Equal(c.t, index == 0, err == nil, "receipt %d under the genesis member list: %v", index, err)
	}
}

func (c *cluster) requireOldClientsCatchUpOrFail(genesisTrust *client.Trust) {
	t, trustPath := c.t, filepath.Join(c.t.TempDir(), provisioning.TrustFile)
	session := c.openSessionWith(0, genesisTrust, client.Options{OnTrustChange: func(trust *client.Trust) error { return trust.Save(trustPath) }})
	endtoend.RequireValue(t, session, sharedKey, []byte("second"))
	require.NoError(t, session.GetClient().Close())
	saved, err := client.LoadTrust(trustPath)
	require.NoError(t, err)
	require.Equal(t, c.getGovernance().MemberListVersion, saved.GetMemberListVersion())

	// Only f members of its list remain reachable.
	var paused []int
	for member := 2; member < len(genesisTrust.GetCompanies()); member++ {
		if c.Companies[member].Replica.IsRunning() {
			paused = append(paused, member)
		}
	}
	c.PauseReplicas(paused...)
	defer c.ResumeReplicas(paused...)
	session = c.openSessionWith(0, genesisTrust, client.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = session.Get(ctx, sharedKey)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	require.ErrorContains(t, err, "obtain a current trust file")
	require.Zero(t, session.GetClient().GetTrust().GetMemberListVersion())
}

func TestReplacementAndAddressChange(t *testing.T) {
	c := startCluster(t, endtoend.Options{})
	recorder := startRecorder(t, c.OpenSession(0), c.OpenSession(0))
	// This replica misses the changes, and has only its data directory to learn them from.
	c.KillReplicas(5)
	c.KillIssuers(5)
	c.WipeReplicas(6)
	c.KillIssuers(6)
	gateway := agenttest.StartAgent(t, agent.Config{ClientConfigPath: c.getPath(0, provisioning.ClientConfigFile)})
	gateway.Require(t, http.StatusForbidden, http.MethodGet, "sys/mounts/org8", "")
	added := c.addNewCompany()
	c.decide("member", "expel", "org7")
	gateway.Require(t, http.StatusOK, http.MethodGet, "auth/token/lookup-self", "")
	gateway.Require(t, http.StatusOK, http.MethodGet, "sys/mounts/org8", "")
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, added}, c.listVoters())
	c.StartIssuers(5)
	c.StartReplicas(5)
	c.waitUntilVoting(5)
	c.decide("member", "remove", "org7")
	endtoend.WaitUntil(t, func() error {
		_, err := c.loadTrust(5).GetTrustDomain("org8")
		return err
	})

	// The replica swaps its two ports, which the cluster has reserved.
	moved := c.Companies[4]
	c.decide("member", "set-address", moved.Name, "--client-address", moved.PeerAddress, "--peer-address", moved.ClientAddress)
	require.NoError(t, moved.EditReplicaConfig(func(settings *config.Replica) {
		settings.ClientListenAddress, settings.PeerListenAddress = moved.PeerAddress, moved.ClientAddress
	}))
	c.restartCompany(4)
	c.waitUntilVoting(4)
	c.KillReplicas(1, 2)
	for range 8 {
		receipt := recorder.waitForWrite().Receipt.GetInfo()
		require.NotEmpty(t, endtoend.FindSigningKey(receipt, moved.Name))
		require.NotEmpty(t, endtoend.FindSigningKey(receipt, "org8"))
	}
	recorder.requireValidHistory(c)
}
