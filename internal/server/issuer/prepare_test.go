package issuer

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreparedIssuerRunsAgainWithoutItsKeyFiles(t *testing.T) {
	settings := *newFixture(t).settings
	settings.DataDirectory, settings.ListenAddress = t.TempDir(), "127.0.0.1:0"
	run, err := Prepare(&settings, discardLogger)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Dir(settings.AuthorityFile)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		require.NoError(t, run(ctx))
	}
}
