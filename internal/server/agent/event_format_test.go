package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestEventHasTheVersionNumberThatReadsReturn(t *testing.T) {
	mounts := []mount{{path: "secret", target: "org1/default"}}
	metadata := client.KeyMetadata{BaseVersion: 3, LastOffsetVersion: 4, OldestVersion: 4, CurrentVersion: 1001}
	for version, expected := range map[uint64]string{2: "0", 4: "1", 1001: "1001"} {
		put := client.Change{Key: "org1/default/key", Kind: client.ChangePut, Version: version}
		change := keyChange{Change: put, currentVersion: version, metadata: &metadata}
		require.Contains(t, string(encodeEvents("", mounts, change)[0]), `"current_version":"`+expected+`"`)
	}
}
