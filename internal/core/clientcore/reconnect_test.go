package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

func TestBacklogOfReconnectedSessionsGoesThroughRelay(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	var sessions []*clientcore.Session
	for index := range 20 {
		sessions = append(sessions, f.openSession(0, fmt.Sprint("operator-", index)))
	}
	f.host.CloseConnections(f.now, clientcore.ErrClosed)
	var reads []*request
	for _, session := range sessions {
		reads = append(reads, f.startGet(session))
	}
	f.requireSuccess(reads...)
	lengths := f.listReadFrameLengths()
	for index, sent := range f.listReadFrames() {
		require.Equal(t, lengths[index] > 1, len(sent.GetRead().Tickets) > 0, "frame %d of %v", index, lengths)
	}
}

func TestOverloadIsRefusedEvenIfEveryFrameExpires(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.delayReplies(3 * time.Second)
	reads := f.startRepeatedly(600, 10*time.Millisecond, f.startDefaultGet)
	require.Less(t, len(listAdmitted(t, reads[len(reads)-50:])), 15)
	f.delayReplies(0)
	f.runFor(5 * time.Second)
	require.Less(t, len(listAdmitted(t, reads)), 50, "the backlog must be refused too")
	f.requireSuccess(f.startDefaultGet())
}
