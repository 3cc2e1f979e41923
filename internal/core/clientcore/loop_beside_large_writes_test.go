package clientcore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

func TestRefusalsOfLoopBesideLargeWritesEndAfterFlood(t *testing.T) {
	const largeWriteCount, valueBytes = 200, 200 << 10 // 39 MiB
	f := newFixture(t, localRoundTrip)
	large, value := f.openSession(0, "large"), strings.Repeat("v", valueBytes)
	var startNextWrite func()
	startNextWrite = func() {
		f.sent = nil
		f.startWrite(large, testKey, value).onCompletion = startNextWrite
	}
	for range largeWriteCount {
		f.scheduleEvent(time.Second, startNextWrite)
	}
	f.requireLoopIsServedAfterFlood(500, func(session *clientcore.Session) *request { return f.startWrite(session, testKey, "value") })
}
