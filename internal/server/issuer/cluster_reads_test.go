package issuer

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestCallOutlastsReadsThatAreRefusedForOverload(t *testing.T) {
	f := newFixture(t)
	var readCount atomic.Int32
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps() != nil && readCount.Add(1) < 3 {
			return nil, hostapi.ErrOverloaded
		}
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	})
	_, err := f.caller.UnwrapStoredKeys(t.Context(), f.operator, "org1/default")
	require.NoError(t, err)
	require.EqualValues(t, 3, readCount.Load())
}

// A reader may ask for a data key just after its inner scope was deleted.
func TestMissingScopeIsNoInvalidCall(t *testing.T) {
	f := newFixture(t)
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetWraps() != nil {
			return &wire.QueryResult{Code: wire.Code_CODE_NAMESPACE_NOT_FOUND}, nil
		}
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	})
	_, err := f.caller.UnwrapStoredKeys(t.Context(), f.operator, "org1/default")
	require.ErrorIs(t, err, issuerapi.ErrNotFound)
}
