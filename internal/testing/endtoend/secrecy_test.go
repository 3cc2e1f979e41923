package endtoend

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/node"
)

func generateRandomBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content) // Documented to never fail.
	return content
}

// findFilesContaining returns the regular files under directory that contain any of patterns.
func findFilesContaining(t *testing.T, directory string, patterns ...[]byte) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, pattern := range patterns {
			if bytes.Contains(content, pattern) {
				paths = append(paths, path)
				break
			}
		}
		return err
	}))
	return paths
}

func TestNoPlaintextReachesAnyServerFile(t *testing.T) {
	cluster := StartCluster(t, Options{})
	session := cluster.OpenSession(0)
	// Random content cannot be hidden from the search by the storage engine's compression.
	name, marker := rand.Text(), generateRandomBytes(48)
	key := "org1/default/" + name
	PutValue(t, session, key, marker)
	// More bytes than a checkpoint interval, so that values reach the state store as well as the WAL.
	var last SavedWrite
	for index := range 36 {
		value := append(bytes.Clone(marker), generateRandomBytes(client.MaxValueBytes-len(marker))...)
		last = PutValue(t, session, fmt.Sprintf("%s-%d", key, index), value)
	}
	RequireValue(t, session, key, marker)
	cluster.WaitUntilExecuted(last.Receipt.Sequence, AllMembers...)
	cluster.WaitForMembers("a checkpoint", AllMembers, func(_ int, status client.MemberStatus) bool {
		return CountNotices(status, node.NoticeCheckpointSaved) > 0
	})
	cluster.Stop()

	for member := range ReplicaCount {
		// Names are not encrypted, so finding one shows that the search covers the files with this write.
		require.NotEmpty(t, findFilesContaining(t, cluster.Companies[member].Replica.DataDirectory, []byte(name)), "member=%d", member)
	}
	require.Empty(t, findFilesContaining(t, cluster.Directory,
		marker[:16], []byte(hex.EncodeToString(marker[:16])), []byte(base64.StdEncoding.EncodeToString(marker[:15]))))
}

func TestCompanyWithoutGrantIsDenied(t *testing.T) {
	const namespace, key = "org1/default", "org1/default/shared"
	cluster := StartCluster(t, Options{})
	owner, grantee, outsider := cluster.OpenSession(0), cluster.OpenSession(1), cluster.OpenSession(2)
	saved := PutValue(t, owner, key, []byte("first"))

	requireWritesDenied := func(session *client.Session) {
		t.Helper()
		_, err := session.Put(NewContext(t), key, []byte("overwritten"))
		require.ErrorIs(t, err, client.ErrDenied)
		_, err = session.Delete(NewContext(t), key)
		require.ErrorIs(t, err, client.ErrDenied)
		_, err = session.Grant(NewContext(t), namespace, client.Grant{Grantee: session.GetID(), Permission: client.PermissionReadWrite})
		require.ErrorIs(t, err, client.ErrDenied)
	}
	requireAllDenied := func(session *client.Session) {
		t.Helper()
		requireWritesDenied(session)
		// An absent key gives the same answer, so that names cannot be probed.
		for _, candidate := range []string{key, key + "-absent"} {
			secret, err := session.Get(NewContext(t), candidate)
			require.ErrorIs(t, err, client.ErrDenied)
			require.Empty(t, secret.Value)
		}
	}
	requireAllDenied(grantee)

	_, err := owner.Grant(NewContext(t), namespace, client.Grant{Grantee: grantee.GetID(), Permission: client.PermissionRead})
	require.NoError(t, err)
	RequireValue(t, grantee, key, saved.Value)
	requireWritesDenied(grantee)
	requireAllDenied(outsider)

	_, err = owner.RevokeGrant(NewContext(t), namespace, grantee.GetID())
	require.NoError(t, err)
	requireAllDenied(grantee)
	RequireValue(t, owner, key, saved.Value)
}
