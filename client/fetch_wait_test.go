package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

func TestD1WaitForAFetchDependsOnItsSessionAndIssuer(t *testing.T) {
	const fetchDuration = time.Minute
	waiting := &Session{issuer: &issuerapi.Caller{}}
	for _, testCase := range []struct {
		fetching         *Session
		expectedDuration time.Duration
	}{
		{waiting, fetchDuration},
		{&Session{issuer: waiting.issuer}, time.Second},
		{&Session{issuer: &issuerapi.Caller{}}, 250 * time.Millisecond},
		{nil, 250 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			running, startTime := &fetch{session: testCase.fetching, done: make(chan struct{})}, time.Now()
			defer time.AfterFunc(fetchDuration, func() { close(running.done) }).Stop()
			require.NoError(t, running.waitForEnd(t.Context(), waiting))
			require.Equal(t, testCase.expectedDuration, time.Since(startTime))
		})
	}
}
