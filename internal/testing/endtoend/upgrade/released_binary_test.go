package upgrade

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/buildinfo"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startEarlierCluster returns a cluster whose processes all run v0.4.0.
func startEarlierCluster(t *testing.T) (f *releasedFixture, currentBinary string) {
	if buildinfo.UsesExchange {
		t.Skip("this build's clients cannot connect to v0.4.0")
	}
	f = startReleasedCluster(t, *earlierBinary)
	f.WaitUntilServing(endtoend.AllMembers...)
	return f, f.newBinary
}

func TestReleasedClusterUpgradesUnderLoad(t *testing.T) {
	f, currentBinary := startEarlierCluster(t)
	f.load = endtoend.StartLoad(t, 1, f.OpenSession(0))
	// The primary hands over to the next member, which refuses the clients' writes and must order the forwarded ones.
	primary := f.Genesis.Epoch.FindMember(f.GetStatus().Primary)
	earlyMembers := []int{(primary + 1) % endtoend.ReplicaCount, primary}
	for _, member := range earlyMembers {
		f.installBinary(member, currentBinary)
	}
	f.runOperations(f.oldBinary, "mixed")
	f.requireEqualStates()
	writes := f.load.Stop()
	f.load = nil
	exportArguments := []string{"kv", "export", "org1/mixed", "--format", "json"}
	expectedExport := f.requireOutput(f.oldBinary, 0, exportArguments...)
	for _, member := range endtoend.AllMembers {
		if slices.Contains(earlyMembers, member) {
			continue
		}
		f.installBinary(member, currentBinary)
		// With three or four companies upgraded, each quorum has both builds. So a different result fails a command.
		for index, binaryPath := range []string{f.oldBinary, currentBinary} {
			// A block is a write that protocol version 1 allows.
			workload := fmt.Sprintf("blocked-%d-%d", member, index)
			f.requireOutput(binaryPath, 0, "namespace", "block", "org1/mixed", "org2/"+workload)
			require.Contains(t, f.requireOutput(binaryPath, 0, "namespace", "show", "org1/mixed"), workload)
			require.JSONEq(t, expectedExport, f.requireOutput(binaryPath, 0, exportArguments...))
		}
	}
	f.requireEqualStates()
	f.switchFromVersion1(endtoend.AllMembers)
	for member := range f.Genesis.Epoch.GetQuorumSize() {
		f.RequireCommand(member, "proposal", "protocol", fmt.Sprint(rules.MaxProtocolVersion))
	}
	f.runOperations(f.oldBinary, "upgraded")
	f.runOperations(currentBinary, "current")
	f.requireEqualStates()
	endtoend.RequireSavedWrites(t, f.session, writes)
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
}

// switchFromVersion1 runs the command that the refusal of a put names, as q of members.
func (f *releasedFixture) switchFromVersion1(members []int) {
	_, err := runBinary(f.newBinary, f.Directory, 0, "kv", "put", "org1/default/refused", "value", "--timeout", "1m")
	require.ErrorContains(f.t, err, "`heptad proposal protocol 2`")
	for _, member := range members[:f.Genesis.Epoch.GetQuorumSize()] {
		f.requireOutput(f.newBinary, member, "proposal", "protocol", "2")
	}
}

// revokeAuthorities revokes as many new CAs of a member as an epoch lists.
func (f *releasedFixture) revokeAuthorities(member int, session *client.Session) {
	rootPath := filepath.Join(f.Companies[member].Directory, provisioning.RootFile)
	root, err := provisioning.GetKeyDecrypter().LoadAuthority(rootPath)
	require.NoError(f.t, err)
	var group errgroup.Group
	group.SetLimit(8)
	for range wire.MaxListedRevocationCount {
		validity := pki.NewValidity(time.Now(), time.Hour, time.Minute)
		authority, err := root.IssueAuthority(signature.GenerateKey(rand.Reader), validity)
		require.NoError(f.t, err)
		group.Go(func() error {
			_, err := session.RevokeCertificate(endtoend.NewContext(f.t), authority.Certificate)
			return err
		})
	}
	require.NoError(f.t, group.Wait())
}

func TestReleasedClusterWithLongEpochServesAgain(t *testing.T) {
	f, currentBinary := startEarlierCluster(t)
	correctMembers, faultyMembers := endtoend.AllMembers[:5], endtoend.AllMembers[5:]
	for _, member := range faultyMembers {
		f.revokeAuthorities(member, f.OpenSession(member))
	}
	f.KillReplicas(faultyMembers...)
	for range 2 {
		for _, member := range faultyMembers {
			f.RequireCommand(member, "member", "revoke", f.Companies[member].Name, "--timeout", "30s")
		}
	}
	_, err := runBinary(f.oldBinary, f.Directory, 0, "kv", "get", releasedKey, "--timeout", "3s")
	require.ErrorContains(t, err, "limit 16384")

	for _, member := range correctMembers {
		for _, process := range f.Companies[member].GetProcesses() {
			process.Stop()
			f.startProcess(process, currentBinary)
		}
	}
	f.WaitUntilServing(correctMembers...)
	endtoend.RequireValue(t, f.OpenSession(0), releasedKey, []byte("value"))
	f.switchFromVersion1(correctMembers)
	endtoend.PutValue(t, f.OpenSession(1), "org2/default/upgraded", []byte("value"))

	// A suspension removes the member's fingerprints from the epoch, which the released client then accepts.
	for _, member := range correctMembers[:3] {
		f.RequireCommand(member, "member", "suspend", "org7", "--timeout", "30s")
	}
	f.requireOutput(f.oldBinary, 0, "kv", "get", releasedKey)
}
