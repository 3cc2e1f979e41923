package endtoend

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
)

const (
	// OperationTimeout bounds everything that is expected to succeed. It is no latency target: it
	// allows for 14 processes on two busy cores.
	OperationTimeout = 30 * time.Second
	// waitTimeout is OperationTimeout, unless the race detector slows the servers.
	waitTimeout = racetest.Slowdown * OperationTimeout
	// refusalTimeout is how long a request that must get no answer is left outstanding.
	refusalTimeout = 2 * time.Second
	pollInterval   = 20 * time.Millisecond
)

// NewContext returns a context that ends after waitTimeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls check on the test's goroutine until it returns nil, for at most waitTimeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			require.NoError(t, err, "condition not met within %s", waitTimeout)
		}
		time.Sleep(pollInterval)
	}
}

// PutValue saves a value.
func PutValue(t testing.TB, session *client.Session, key string, value []byte) SavedWrite {
	t.Helper()
	result, err := session.Put(NewContext(t), key, value)
	require.NoError(t, err, "put %s", key)
	return SavedWrite{Key: key, Value: value, Receipt: result.Receipt.GetInfo()}
}

// RequireValue requires that a verified read of key returns expected.
func RequireValue(t *testing.T, session *client.Session, key string, expected []byte) {
	t.Helper()
	secret, err := session.Get(NewContext(t), key)
	require.NoError(t, err, "get %s", key)
	require.Equal(t, expected, secret.Value, "get %s", key)
}

// RequireNoAnswer requires that a read of key and a write of a sibling key both time out with no verdict.
func RequireNoAnswer(t *testing.T, session *client.Session, key string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	// A delete needs no data key, so it reaches the replicas without a quorum read before it (S4).
	writeErrors := make(chan error, 1)
	go func() {
		_, err := session.Delete(ctx, key+"-absent")
		writeErrors <- err
	}()
	_, err := session.Get(ctx, key)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	err = <-writeErrors
	require.True(t, errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrNoQuorum), "write returned %v", err)
	require.NotErrorIs(t, err, client.ErrRejected)
}

// FindSigningKey returns the public key with which company signed a receipt, or "" if it did not sign.
func FindSigningKey(receipt client.ReceiptInfo, company string) string {
	for _, signer := range receipt.Signers {
		if signer.Company == company {
			return signer.PublicKey
		}
	}
	return ""
}
