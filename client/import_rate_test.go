package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestImportFitsBatchesToRequestRate(t *testing.T) {
	const maxRequestsPerSecond, entryCount = 20, 50
	c := startCluster(t)
	session := c.openOperator(0)
	var isRateExceeded atomic.Bool
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		if len(read.Query.GetMultiGet().GetGets()) > maxRequestsPerSecond {
			isRateExceeded.Store(true)
		}
		result.Code, result.Quota = wire.Code_CODE_OK, &wire.QuotaStatus{Quota: &wire.Quota{MaxRequestsPerSecond: maxRequestsPerSecond}}
		return read.Query.GetQuota() != nil
	}), allMembers...)
	var entries []secretfile.Entry
	for index := range entryCount {
		entries = append(entries, secretfile.Entry{Name: fmt.Sprint(index), Value: []byte("value")})
	}
	importer := &importexport.Importer{Store: importexport.Store{Session: session, Prefix: "org1/default/", Timeout: testTimeout}, OnOutcome: func(importexport.Outcome) {}}
	require.NoError(t, importer.ImportEntries(c.ctx, entries))
	require.False(t, isRateExceeded.Load())
	snapshot, err := session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, entryCount)
}
