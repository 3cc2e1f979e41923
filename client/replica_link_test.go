package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestReadOutlastsHandshakesThatWereSilentlyDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	members, options := c.Genesis.Epoch.Members, client.Options{ReplicaAddresses: map[string]string{}}
	var links []*forwarder
	for _, member := range members {
		link := startForwarder(t, member.ClientAddress)
		link.target.Store(nil)
		links, options.ReplicaAddresses[member.Name] = append(links, link), link.address
	}
	reader := c.openSessionWithOptions(0, convertKey(c.Companies[0].Operator), options)
	ctx, cancel := context.WithTimeout(c.ctx, 9900*time.Millisecond) // The first handshakes time out after 10 s.
	defer cancel()
	done := make(chan error, 1)
	go func() {
		_, err := reader.Get(ctx, testKey)
		done <- err
	}()
	require.Eventually(t, func() bool {
		dialed := slices.DeleteFunc(slices.Clone(links), func(link *forwarder) bool { return link.discardedCount.Load() == 0 })
		return len(dialed) > c.Genesis.Epoch.GetFaultCount() // A host dials no more gateways at first.
	}, testTimeout, time.Millisecond)
	for index, link := range links {
		link.target.Store(&members[index].ClientAddress)
	}
	require.ErrorIs(t, <-done, client.ErrNotFound)
}
