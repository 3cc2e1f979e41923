package frontend

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
)

func TestIdentityThatSpoilsBatchIsLeftOutOfLaterOnes(t *testing.T) {
	f := newFixture(t)
	f.server.config.RequestVerifier = signature.NewVerifier(1024)
	operator := f.Companies[0].Operator
	forger, hosts := f.connectClient(f.issueWorkload(0, "forger")), make([]*testClient, submission.SignatureBatchSize+3)
	for index := range hosts {
		hosts[index] = f.connectClient(operator)
	}
	waiting := &forger.connection.account.company.unverifiedWrites
	for _, expectedCount := range []int{len(hosts) + 1, len(hosts)} {
		forged := f.signRequest(operator, buildPut([]byte(testValue)))
		forged.Encoded = bytes.Clone(forged.Encoded)
		forged.Encoded[len(forged.Encoded)-2] ^= 1
		for index, host := range hosts {
			host.queueMessage(wrapWrite(f.signRequest(operator, buildPut([]byte(testValue)))))
			if index == 0 {
				forger.queueMessage(wrapWrite(forged))
			}
		}
		unverifiedCount, _ := waiting.GetCounts()
		require.Equal(t, expectedCount, unverifiedCount)
		f.submitted = nil
		f.runJobs()
		forger.requireRefusal(reasonInvalid)
		require.Len(t, f.submitted, len(hosts))
		unverifiedCount, retainedCount := waiting.GetCounts()
		require.Zero(t, retainedCount)
		require.Zero(t, unverifiedCount)
	}
}
