package agent

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestOnlyUnappliedWritesGetRetriedStatuses(t *testing.T) {
	for err, expectedStatus := range map[error]int{
		client.ErrOutcomeUnknown:                                424,
		errors.Join(client.ErrClosed, client.ErrOutcomeUnknown): 424,
		errors.Join(client.ErrDenied, client.ErrOutcomeUnknown): 424,
		client.ErrNoQuorum:                                      503,
		client.ErrDataKey:                                       503,
		client.ErrRateLimited:                                   429,
		client.ErrInvalid:                                       400,
	} {
		require.Equal(t, expectedStatus, classifyError(fmt.Errorf("key: %w", err)).status, "%v", err)
	}
}
