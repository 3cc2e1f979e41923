package delivery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) testImportReplacesAnExpiringValue(t *testing.T) {
	const prefix = "org1/default/temporary/"
	_, err := f.session.Commit(endtoend.NewContext(t), client.NewPut(prefix+"A", []byte("1")).WithExpiry(time.Now().Add(time.Hour)))
	require.NoError(t, err)
	require.Contains(t, f.requireStatus(t, 0, "kv", "import", prefix, writeFile(t, "A=1")), "1 updated")
	secret, err := f.session.Get(endtoend.NewContext(t), prefix+"A")
	require.NoError(t, err)
	require.Zero(t, secret.DeletionTime)
}

func (f *fixture) testImportOverLargeMetadata(t *testing.T) {
	const prefix, keyCount = "org1/default/annotated/", 400
	metadata, content := map[string]string{}, ""
	for index := range 64 {
		metadata[fmt.Sprintf("%0128d", index)] = strings.Repeat("x", 512)
	}
	var updates []client.Operation
	for index := range keyCount {
		updates = append(updates, client.NewUpdateMetadata(fmt.Sprint(prefix, "K", index), client.MetadataUpdate{SetCustomMetadata: metadata}))
		content += fmt.Sprintf("K%d=1\n", index)
	}
	for batch := range slices.Chunk(updates, 40) {
		_, err := f.session.Commit(endtoend.NewContext(t), batch...)
		require.NoError(t, err)
	}
	require.Contains(t, f.requireStatus(t, 0, "kv", "import", prefix, writeFile(t, content)), fmt.Sprint(keyCount, " created"))
	f.requireStatus(t, 0, "kv", "delete", "--recursive", prefix)
}
