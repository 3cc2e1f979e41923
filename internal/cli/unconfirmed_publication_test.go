package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/wire"
)

// holdListCluster answers only the query for holds.
type holdListCluster struct {
	backup.Cluster
	isConfirmed bool
	err         error
}

func (h holdListCluster) ReadHoldPage(context.Context, []byte) ([]byte, error) {
	return wire.Encode(&wire.HoldList{IsConfirmed: h.isConfirmed}), h.err
}

func TestRefusedPublicationIsAttributedOnlyToMissingConfirmation(t *testing.T) {
	for _, err := range []error{client.ErrInvalid, &client.PartialWriteError{Cause: client.ErrInvalid}} {
		require.True(t, isRefusedBeforeConfirmation(t.Context(), holdListCluster{}, err))
		require.False(t, isRefusedBeforeConfirmation(t.Context(), holdListCluster{isConfirmed: true}, err))
		require.False(t, isRefusedBeforeConfirmation(t.Context(), holdListCluster{err: client.ErrNoQuorum}, err))
	}
	for _, err := range []error{nil, client.ErrNoQuorum, &client.PartialWriteError{Cause: client.ErrNoQuorum}} {
		require.False(t, isRefusedBeforeConfirmation(t.Context(), holdListCluster{}, err))
	}
}
