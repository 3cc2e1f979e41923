package knownbugtest

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureAcceptsOnlyTheNamedFailure(t *testing.T) {
	const pattern = `^Not equal: expected: 1 actual : 2$`
	showBug := func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("require did not end the check")
	}
	for name, test := range map[string]struct {
		pattern    string
		check      func(t require.TestingT)
		isAccepted bool
	}{
		"open bug":      {pattern, showBug, true},
		"fixed bug":     {pattern, func(t require.TestingT) { require.Equal(t, 1, 1) }, false},
		"other failure": {pattern, func(t require.TestingT) { require.Equal(t, 1, 3) }, false},
		"further failure": {pattern, func(t require.TestingT) {
			assert.Equal(t, 1, 2)
			assert.Equal(t, 1, 3)
		}, false},
		"match in the stack trace": {`expect_failure_test`, showBug, false},
		"empty pattern":            {`.*`, showBug, false},
		"invalid pattern":          {`(`, showBug, false},
	} {
		recorder := &recordingTest{TB: t}
		ExpectFailure(recorder, test.pattern, test.check)
		require.Equal(t, test.isAccepted, !recorder.hasFailed, name)
	}
}
