package upgrade

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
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
	// With three or four companies upgraded, each quorum has both builds. So a different result or answer fails a command.
	clientBinaryByUpgradedCount := map[int]string{3: f.oldBinary, 4: currentBinary}
	for _, member := range endtoend.AllMembers {
		f.installBinary(member, currentBinary)
		if clientBinary, isMixed := clientBinaryByUpgradedCount[member+1]; isMixed {
			f.runOperations(clientBinary, fmt.Sprint("mixed-", member))
			f.requireEqualStates()
		}
	}
	for version := uint32(2); version <= rules.MaxProtocolVersion; version++ {
		for member := range f.Genesis.Epoch.GetQuorumSize() {
			f.RequireCommand(member, "proposal", "protocol", fmt.Sprint(version))
		}
	}
	f.runOperations(f.oldBinary, "upgraded")
	f.requireEqualStates()
	endtoend.RequireSavedWrites(t, f.session, f.load.Stop())
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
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
	endtoend.PutValue(t, f.OpenSession(1), "org2/default/upgraded", []byte("value"))

	// A suspension removes the member's fingerprints from the epoch, which the released client then accepts.
	for _, member := range correctMembers[:3] {
		f.RequireCommand(member, "member", "suspend", "org7", "--timeout", "30s")
	}
	f.requireOutput(f.oldBinary, 0, "kv", "get", releasedKey)
}
