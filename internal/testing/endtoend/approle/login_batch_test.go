package approle_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) getRemainingUseCount(t *testing.T, role client.AppRole, secretID client.SecretID) int64 {
	info, err := f.operator.LookUpAccessor(endtoend.NewContext(t), role.Name, secretID.Info.Accessor)
	require.NoError(t, err)
	return info.RemainingUseCount
}

// listAccessors returns "" for each result that is nil.
func listAccessors(results []*client.AcceptedSecretID) []string {
	accessors := make([]string, len(results))
	for index, result := range results {
		if result != nil {
			accessors[index] = result.Info.Accessor
		}
	}
	return accessors
}

// testLoginBatches checks that each entry gets its own verdict, and that one key spends one use on every path.
func (f *fixture) testLoginBatches(t *testing.T) {
	role, other := f.createRole(t, client.AppRole{Name: "batched"}), f.createRole(t, client.AppRole{Name: "batched-other"})
	unlimited := f.createSecretID(t, other, client.SecretIDOptions{})
	single := f.createSecretID(t, role, client.SecretIDOptions{UseCount: new(int64(1))})
	several := f.createSecretID(t, role, client.SecretIDOptions{UseCount: new(int64(5))})
	configs := []client.LoginConfig{
		f.buildLogin(0, role, strings.Repeat("a", 4096)), f.buildLogin(0, role, single.Value),
		f.buildLogin(0, role, unlimited.Value), f.buildLogin(0, other, unlimited.Value),
		f.buildLogin(1, role, several.Value), f.buildLogin(1, role, single.Value),
	}
	var logins []client.AppRoleLogin
	for _, config := range configs {
		config.AppRole.PrivateKey = signature.GenerateKey(rand.Reader)
		logins = append(logins, *config.AppRole)
	}
	host, singleID, severalID := f.operator.GetClient(), single.Info.Accessor, several.Info.Accessor
	var results []*client.AcceptedSecretID
	endtoend.WaitUntil(t, func() (err error) {
		results, err = host.CheckSecretIDs(endtoend.NewContext(t), configs[0], logins)
		return err
	})
	require.Equal(t, []string{"", singleID, "", unlimited.Info.Accessor, severalID, singleID}, listAccessors(results))
	require.EqualValues(t, 5, f.getRemainingUseCount(t, role, several))

	attemptCount := 0
	for issuerIndex, expected := range [][]string{{"", singleID, "", "", severalID, ""}, make([]string, len(logins))} {
		endtoend.WaitUntil(t, func() (err error) {
			attemptCount++
			results, err = host.SpendSecretIDs(endtoend.NewContext(t), f.buildLogin(issuerIndex, role, ""), logins)
			return err
		})
		if attemptCount == issuerIndex+1 { // A failed attempt may have spent the uses.
			require.Equal(t, expected, listAccessors(results))
		}
	}
	require.NoError(t, f.tryLogin(t, configs[1]))
	require.NoError(t, f.tryLogin(t, configs[4]))
	require.ErrorIs(t, f.tryLogin(t, configs[5]), client.ErrDenied)
	require.EqualValues(t, 4, f.getRemainingUseCount(t, role, several))
}

// raceAgentLogins spends several secret IDs at once, through the batches of agents and through certificates.
func (f *fixture) raceAgentLogins(t *testing.T, role client.AppRole, agents ...agenttest.Caller) {
	unlimited := f.createSecretID(t, role, client.SecretIDOptions{}).Value
	for _, server := range agents {
		logIn(t, server, role.RoleID, unlimited)
	}
	var secretIDs []string
	for _, useCount := range []int64{1, 1, 3} {
		secretIDs = append(secretIDs, f.createSecretID(t, role, client.SecretIDOptions{UseCount: &useCount}).Value)
	}
	const attemptCount = 5
	require.Equal(t, 5, countSuccesses(t, attemptCount*len(secretIDs), client.ErrDenied, func(index int) error {
		secretID, attempt := secretIDs[index/attemptCount], index%attemptCount
		if attempt == 0 {
			return f.tryLogin(t, f.buildLogin(index, role, secretID))
		}
		body := fmt.Sprintf(`{"role_id":%q,"secret_id":%q}`, role.RoleID, secretID)
		switch response, err := agents[attempt%len(agents)].WithToken("").Send(
			t.Context(), "POST", "auth/approle/login", body); {
		case err != nil || response.Status == http.StatusOK:
			return err
		case response.Status == http.StatusBadRequest:
			return client.ErrDenied
		default:
			return fmt.Errorf("status=%d body=%s", response.Status, response.Body)
		}
	}))
}
