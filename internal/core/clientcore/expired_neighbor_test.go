package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// Replicas stop reading a connection that sends many refused proofs, which delays its valid sessions too.
func TestBacklogOfExpiredSessionsIsProvedOnce(t *testing.T) {
	const sessionCount = 100
	f := newFixture(t, localRoundTrip)
	var sessions []*clientcore.Session
	for index := range sessionCount {
		sessions = append(sessions, f.host.NewSession(f.Companies[0].Issue(pki.RoleOperator, fmt.Sprint(index), f.now.Add(-time.Hour)).Credential))
	}
	var expired []*request
	for _, session := range sessions {
		expired = append(expired, f.startGet(session))
	}
	f.requireSuccess(f.startDefaultGet())
	f.waitForCompletion(expired...)
	for _, read := range expired {
		require.ErrorIs(t, read.err, clientcore.ErrNotAdmitted)
	}
	proofCount := 0
	for _, message := range f.sent {
		if message.member == 0 && message.GetOpenSession() != nil {
			proofCount++
		}
	}
	require.Equal(t, sessionCount, proofCount)
}
