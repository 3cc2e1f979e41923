package delivery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmptyUpdatesNeedNoCompletedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var updates []Update
		follower := &serialFollower{apply: func(update Update) { updates = append(updates, update) }}
		follower.applyUpdate(Update{IsComplete: true})
		time.Sleep(2*idleInterval + time.Second)
		follower.stop()
		time.Sleep(2 * idleInterval)
		require.Equal(t, []Update{{IsComplete: true}, {}, {}}, updates)
	})
}
