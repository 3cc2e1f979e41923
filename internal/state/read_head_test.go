package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Clients name a member whose answer differs from a quorum's for the same state, so later blocks must not affect it.
func TestHeadQueryDependsOnlyOnTheStateThatIsRead(t *testing.T) {
	f := newFixture(t)
	reader, query := f.issueKey(1, pki.RoleWorkload, "no-grants"), &wire.Query{Kind: &wire.Query_Head{}}
	sequence := f.machine.GetExecutedSequence()
	result, answer := f.readAt(reader, query, mvcc.Latest)
	require.Equal(t, sequence, result.GetHead().GetSequence())

	f.advanceTime(time.Millisecond)
	_, later := f.readAt(reader, query, mvcc.Latest)
	require.Equal(t, sequence+1, later.LastChange)
	require.NotEqual(t, answer.ResultDigest, later.ResultDigest)
	_, repeated := f.readAt(reader, query, sequence)
	require.Equal(t, sequence, repeated.LastChange)
	require.Equal(t, answer.ResultDigest, repeated.ResultDigest)
}
