package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBrowserReceivesLocationAsOneLiteralArgument(t *testing.T) {
	t.Setenv("BROWSER", "touch")
	location := filepath.Join(t.TempDir(), "authorize?a=$HOME&b=c d")
	startBrowser(location)
	require.Eventually(t, func() bool {
		_, err := os.Stat(location)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}
