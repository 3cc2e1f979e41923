package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsLeaveDescriptorsForTheDisk(t *testing.T) {
	for _, fileLimit := range []int{256, 512, 1024, 4096, 131072} {
		require.GreaterOrEqual(t, fileLimit-computeConnectionLimit(fileLimit)-computeUnboundPeerLimit(fileLimit), 96, "file_limit=%d", fileLimit)
	}
}
