package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestW7AuditHeadWaitsForOverdueWrite(t *testing.T) {
	deadline := time.Unix(1_800_000_000, 0)
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: "org1/default/key"}}}
	body := &wire.RequestBody{DeadlineNs: deadline.UnixNano(), Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{put}})}
	writes := &PreparedWrites{maxClockSkew: time.Second}
	writes.addBlock(&operation.Block{
		BlockHeader: operation.BlockHeader{Sequence: 1, Time: deadline.Add(-time.Minute).UnixNano()},
		Requests:    []*operation.Request{{Body: body, Writes: []operation.Write{{Body: body}}}},
	})
	reader, head := &membership.Identity{}, &wire.Query{Kind: &wire.Query_Audit{Audit: &wire.AuditQuery{}}}
	require.NoError(t, writes.CheckRead(reader, head, deadline))
	require.ErrorIs(t, writes.CheckRead(reader, head, deadline.Add(2*time.Second)), ErrWriteUndecided)
}
