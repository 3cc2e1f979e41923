package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const siteRoundTrip = 40 * time.Millisecond

func TestSilentSourceCostsOneRoundTripBetweenSites(t *testing.T) {
	f := newFixture(t, siteRoundTrip)
	f.SetScript(replicatest.DropReplies, 0)
	get := f.startDefaultGet()
	f.requireSuccess(get)
	require.Less(t, findMaxLatency([]*request{get}), 5*siteRoundTrip/2)
}

func TestDataKeyQueriesDoNotWaitForBulkReads(t *testing.T) {
	f := newFixture(t, siteRoundTrip)
	f.getReplyDelay = func(_ int, message *wire.ClientMessage) time.Duration {
		if frame := message.GetRead(); frame != nil && frame.IsBulk() {
			return 5 * siteRoundTrip
		}
		return 0
	}
	f.startRepeatedly(20, 0, func() *request {
		return f.startRead(f.session, &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}}})
	})
	commitments := &wire.CommitmentsQuery{StoredNamespace: "org1/default"}
	reads := []*request{
		f.startRead(f.session, &wire.Query{Kind: &wire.Query_Commitments{Commitments: commitments}}),
		f.startRead(f.session, &wire.Query{Kind: &wire.Query_Wraps{Wraps: &wire.WrapsQuery{Namespace: "org1/default"}}}),
	}
	f.requireSuccess(reads...)
	require.Equal(t, siteRoundTrip, findMaxLatency(reads))
}
