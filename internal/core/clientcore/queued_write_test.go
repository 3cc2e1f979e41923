package clientcore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// At 10 Mbit/s, a primary needs about 5 s per put of 1 MiB. Each further attempt would be ordered too (O9).
func TestLargeWriteBehindSlowPrimaryIsNotSignedAgain(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.delayReplies(completionTimeout - time.Second)
	write := f.startWrite(f.session, sharedKey, strings.Repeat("v", largeValueBytes))
	f.waitForCompletion(write)
	require.NoError(t, write.err)
	require.Equal(t, 1, len(f.listWriteFrames()))
}
