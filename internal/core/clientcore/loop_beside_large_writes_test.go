package clientcore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestRefusalsOfLoopBesideLargeWritesEndAfterFlood(t *testing.T) {
	const largeWriteCount, valueBytes = 200, 200 << 10 // 39 MiB
	f := newFixture(t, localRoundTrip)
	large, value := f.openSession(0, "large"), strings.Repeat("v", valueBytes)
	var startNextWrite func()
	startNextWrite = func() {
		f.sent = nil
		write := f.startWrite(large, testKey, value)
		if write.onCompletion = startNextWrite; write.isDone {
			f.scheduleEvent(250*time.Millisecond, startNextWrite)
		}
	}
	for range largeWriteCount {
		f.scheduleEvent(time.Second, startNextWrite)
	}
	duration := f.measureRefusalsAfterFlood(500, func(session *clientcore.Session) *request { return f.startWrite(session, testKey, "value") })
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Less(t, duration, 10*time.Second) })
}
