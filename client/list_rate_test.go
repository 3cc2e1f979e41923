package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestListRepeatsLaterPagesThatExceedTheRate(t *testing.T) {
	t.Parallel()
	const keyCount = 4
	c := startCluster(t)
	session := c.openOperator(0)
	c.putKeys(session, keyCount)
	countNames := func(options client.ListOptions) (nameCount int, err error) {
		for _, err := range session.List(c.ctx, "org1/default", options) {
			if err != nil {
				return nameCount, err
			}
			nameCount++
		}
		return nameCount, nil
	}
	options := client.ListOptions{IsRecursive: true, Limit: keyCount / 2}

	// The refusals outnumber the answers to one attempt.
	var refusalCount atomic.Int64
	c.refuseForRate(func(query *wire.Query) bool {
		return query.GetList().GetAfter() != "" && refusalCount.Add(1) <= int64(3*len(allMembers))
	})
	nameCount, err := countNames(options)
	require.NoError(t, err)
	require.Equal(t, keyCount, nameCount)

	c.refuseForRate(func(query *wire.Query) bool { return query.GetList() != nil })
	_, err = countNames(options)
	require.ErrorIs(t, err, client.ErrRateLimited)
}
