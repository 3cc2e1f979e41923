package knownbugtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureInvertsTheCheck(t *testing.T) {
	openBug := &recordingTest{TB: t}
	ExpectFailure(openBug, func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("require did not end the check")
	})
	require.False(t, openBug.hasFailed)

	fixedBug := &recordingTest{TB: t}
	ExpectFailure(fixedBug, func(t require.TestingT) { require.Equal(t, 1, 1) })
	require.True(t, fixedBug.hasFailed)
}
