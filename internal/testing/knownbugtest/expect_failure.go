// Package knownbugtest marks the test of an open bug as expected to fail.
package knownbugtest

import (
	"fmt"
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

// ExpectFailure runs check, which asserts the promised behavior, and fails t if every assertion holds.
// The test's set-up belongs before the call, so that its failure is not taken for the bug.
func ExpectFailure(t testing.TB, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("%s is expected to fail, but passes: remove ExpectFailure and its row in README.md", t.Name())
		return
	}
	t.Logf("expected failure: %s", strings.Join(recorder.messages, "\n"))
}
