package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildPreparedPut(deadline time.Time) *PreparedWrites {
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: "org1/default/key"}}}
	body := &wire.RequestBody{DeadlineNs: deadline.UnixNano(), Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{put}})}
	writes := &PreparedWrites{maxClockSkew: time.Second}
	writes.AddBlock(&operation.Block{
		BlockHeader: operation.BlockHeader{Sequence: 1, Time: deadline.Add(-time.Minute).UnixNano()},
		Requests:    []*operation.Request{{Body: body, Writes: []operation.Write{{Body: body}}}},
	}, nil, time.Time{})
	return writes
}

func TestW7AuditHeadWaitsForOverdueWrite(t *testing.T) {
	deadline := time.Unix(1_800_000_000, 0)
	writes := buildPreparedPut(deadline)
	reader, head := &membership.Identity{}, &wire.Query{Kind: &wire.Query_Audit{Audit: &wire.AuditQuery{}}}
	require.NoError(t, writes.CheckRead(reader, head, 0, deadline))
	require.ErrorIs(t, writes.CheckRead(reader, head, 0, deadline.Add(2*time.Second)), ErrWriteUndecided)
}

// A new kind of query must name what it reads, or be added to these.
func TestW7ExemptsOnlyQueriesForKeysAndVerification(t *testing.T) {
	var exemptKinds []string
	fields := (&wire.Query{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range fields.Len() {
		query, field := &wire.Query{}, fields.Get(index)
		query.ProtoReflect().Mutable(field)
		if query.GetMultiGet() != nil {
			query.GetMultiGet().Gets = []*wire.GetQuery{{}}
		}
		if len(listReadNames(query)) == 0 && query.GetAudit() == nil {
			exemptKinds = append(exemptKinds, string(field.Name()))
		}
	}
	require.ElementsMatch(t, []string{"data_key_status", "commitments", "data_key_list", "wrap_digests", "wraps", "admission", "epoch", "head"}, exemptKinds)
}

// A frame that was held through the repair is still answered as of the block before the write (R5).
func TestW7StateBeforeExecutedOverdueWriteIsNotRead(t *testing.T) {
	deadline := time.Unix(1_800_000_000, 0)
	reader, get := &membership.Identity{}, &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: "org1/default/key"}}}
	for delay, expected := range map[time.Duration]error{0: nil, 2 * time.Second: ErrWriteUndecided} {
		writes, now := buildPreparedPut(deadline), deadline.Add(delay)
		writes.removeDecided(0, consensus.Reference{Sequence: 1}, now)
		require.Empty(t, writes.listBlocks())
		require.ErrorIs(t, writes.CheckRead(reader, get, 0, now), expected)
		require.NoError(t, writes.CheckRead(reader, get, 1, now))
	}
}
