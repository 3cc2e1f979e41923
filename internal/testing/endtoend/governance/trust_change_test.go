package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestOnTrustChangeCanCloseItsClient(t *testing.T) {
	c := startCluster(t, endtoend.Options{})
	trust := c.loadTrust(0)
	c.decide("member", "remove", "org7")
	sessions, done := make(chan *client.Session, 1), make(chan error, 1)
	session := c.openSessionWith(0, trust, client.Options{OnTrustChange: func(*client.Trust) error {
		done <- (<-sessions).GetClient().Close()
		return nil
	}})
	sessions <- session
	ctx := endtoend.NewContext(t)
	go func() { _ = session.CheckAdmission(ctx) }() // It learns the new list, and may then fail with ErrClosed.
	select {
	case err := <-done:
		require.NoError(t, err)
	case <-ctx.Done():
		require.FailNow(t, "Close did not return")
	}
}
