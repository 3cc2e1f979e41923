package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

func TestReconnectKeepsEachResultWithItsReadBesideLiarsAndExpiredSessions(t *testing.T) {
	const sessionCount = 20
	f := newFixture(t, localRoundTrip)
	getKey := func(index int) string { return fmt.Sprint(testKey, index) }
	for index := range sessionCount {
		f.requireSuccess(f.startWrite(f.session, getKey(index), fmt.Sprint(index)))
	}
	f.SetScript(replicatest.ForgeReplies, 0, 1)
	f.host.CloseConnections(f.now, clientcore.ErrClosed)
	startRead := func(index int, issueTime time.Time) *request {
		f.session = f.host.NewSession(f.Companies[0].Issue(pki.RoleOperator, fmt.Sprint("operator-", index), issueTime).Credential)
		return f.startValueRead(getKey(index))
	}
	var reads, expiredReads []*request
	for index := range sessionCount {
		expiredReads, reads = append(expiredReads, startRead(index, f.now.Add(-time.Hour))), append(reads, startRead(index, f.now))
	}
	f.waitForCompletion(expiredReads...)
	for index := range sessionCount {
		f.requireValue(reads[index], fmt.Sprint(index))
		require.ErrorIs(t, expiredReads[index].err, clientcore.ErrNotAdmitted)
	}
}
