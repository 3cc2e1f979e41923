package agent_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/agent/agenttest"
)

// sendUntilAdmitted repeats a request only after the refusal of an overloaded client, which a burst can get on a
// machine without spare CPU. A refusal for one of the agent's limits has another body.
func sendUntilAdmitted(t *testing.T, caller agenttest.Caller, method, path, body string) (agenttest.Response, error) {
	const maxAttemptCount = 120
	overloadBody := fmt.Sprintf("{\"errors\":[%q]}\n", client.ErrOverloaded)
	for attemptCount := 1; ; attemptCount++ {
		response, err := caller.Send(t.Context(), method, path, body)
		if err != nil || response.Status != http.StatusTooManyRequests || string(response.Body) != overloadBody || attemptCount == maxAttemptCount {
			return response, err
		}
		time.Sleep(time.Second)
	}
}
