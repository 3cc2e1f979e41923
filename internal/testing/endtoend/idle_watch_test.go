package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// fetchReadCountLine returns the line of a replica's metrics that counts the reads that it has evaluated.
func fetchReadCountLine(t *testing.T, cluster *Cluster, member int) string {
	t.Helper()
	request, err := http.NewRequestWithContext(NewContext(t), http.MethodGet, "http://"+cluster.Companies[member].MetricsAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	line := regexp.MustCompile(`(?m)^heptad_(replica_)?reads_total .*$`).Find(page)
	require.NotEmpty(t, line)
	return string(line)
}

func TestR6IdleWatchAdvancesWithoutReadsAndEndsWithItsAccess(t *testing.T) {
	cluster := StartCluster(t, Options{GatewayCount: 1})
	writer, operator := cluster.OpenSession(0), cluster.OpenSession(1)
	removed, _ := openGrantedWorkload(t, cluster, operator.GetClient(), "removed")
	revoked, _ := openGrantedWorkload(t, cluster, operator.GetClient(), "revoked")
	cluster.KillIssuers(0, 1, 2, 3, 4, 5, 6) // They read periodically.
	removedWatcher, revokedWatcher := startWatch(t, removed, "org1/removed/", client.Cursor{}), startWatch(t, revoked, "org1/revoked/key", client.Cursor{})
	WaitUntil(t, func() error { // The first poll may cover the time before the subscriptions with a read.
		result, err := writer.Commit(NewContext(t), client.NewUpdateMetadata("org1/default/key", client.MetadataUpdate{}))
		require.NoError(t, err)
		before := fetchReadCountLine(t, cluster, 2)
		WaitUntil(t, func() error {
			if sequence := min(removedWatcher.GetCursor().Sequence, revokedWatcher.GetCursor().Sequence); sequence <= result.Sequence {
				return fmt.Errorf("a cursor has sequence=%d, expected more than %d", sequence, result.Sequence)
			}
			return nil
		})
		if after := fetchReadCountLine(t, cluster, 2); after != before {
			return fmt.Errorf("the poll has changed %q to %q", before, after)
		}
		return nil
	})

	_, err := writer.RevokeGrant(NewContext(t), "org1/removed", removed.GetID())
	require.NoError(t, err)
	_, err = removedWatcher.Next(NewContext(t))
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = operator.RevokeWorkload(NewContext(t), revoked.GetID())
	require.NoError(t, err)
	_, err = revokedWatcher.Next(NewContext(t))
	require.ErrorIs(t, err, client.ErrDenied)
}
