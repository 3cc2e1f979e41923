// Package knownbugtest marks the test of an open bug as expected to fail.
package knownbugtest

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// failureRecorder is a require.TestingT that records failures instead of reporting them.
type failureRecorder struct {
	mutex    sync.Mutex
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }

// ExpectFailure runs check, which asserts the promised behavior. It fails t if every assertion holds, or if a failure
// does not match the regular expression failurePattern. The pattern sees testify's message without its stack trace,
// with each run of white space replaced by one space.
//
// The test's set-up belongs before the call, so that its failure is not taken for the bug. So does a limit on a
// measured value, unless failurePattern states it, so that a bug that worsens fails the test.
func ExpectFailure(t testing.TB, failurePattern string, check func(t require.TestingT)) {
	t.Helper()
	expectedFailure, err := regexp.Compile(failurePattern)
	if err != nil || expectedFailure.MatchString("") {
		t.Errorf("failurePattern=%q is invalid or matches the empty string: error=%v", failurePattern, err)
		return
	}
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("%s is expected to fail, but passes: remove ExpectFailure and its row in docs/known-issues.md", t.Name())
	}
	for _, message := range recorder.messages {
		if failure := normalizeMessage(message); expectedFailure.MatchString(failure) {
			t.Logf("expected failure: %s", failure)
		} else {
			t.Errorf("the failure does not match failurePattern `%s`: %s", failurePattern, message)
		}
	}
}

var stackTracePattern = regexp.MustCompile(`(?s)^\s*Error Trace:.*?\n\s*Error:`)

func normalizeMessage(message string) string {
	return strings.Join(strings.Fields(stackTracePattern.ReplaceAllString(message, "")), " ")
}
