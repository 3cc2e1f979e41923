package approle_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// startVaultMock serves one role, whose secret IDs are the keys of creationTimes.
func startVaultMock(t *testing.T, role client.AppRole, creationTimes map[string]time.Time) client.VaultServer {
	path := "/v1/auth/approle/role/" + role.Name
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body map[string]string
		_ = json.NewDecoder(request.Body).Decode(&body) // A GET has no body.
		creationTime, isKnown := creationTimes[body["secret_id"]]
		data := object{"role_id": role.RoleID, "secret_id_accessor": "of-" + body["secret_id"], "creation_time": creationTime}
		if request.URL.Path == path+"/secret-id/lookup" && !isKnown {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		_ = json.NewEncoder(writer).Encode(object{"data": data}) // The issuer reports a failure.
	}))
	t.Cleanup(server.Close)
	return client.VaultServer{Address: server.URL, Token: "token"}
}

// testAdoptionAfterRoleDeletion checks that a role's second creation adopts only the secret IDs from after its
// deletion.
func (f *fixture) testAdoptionAfterRoleDeletion(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "adopting"})
	vault := startVaultMock(t, role, map[string]time.Time{"earlier": time.Now(), "later": time.Now().Add(time.Hour)})
	recreateRole := func() {
		require.NoError(t, f.operator.DeleteAppRole(endtoend.NewContext(t), role.Name))
		f.createRole(t, role)
		_, err := f.operator.StartAdoption(endtoend.NewContext(t), vault)
		require.NoError(t, err)
	}
	recreateRole() // A deletion before the first adoption ends none of Vault's secret IDs.
	require.NoError(t, f.tryLogin(t, f.buildLogin(0, role, "earlier")))
	_, err := f.operator.DestroySecretID(endtoend.NewContext(t), role.Name, "earlier")
	require.NoError(t, err)
	require.NoError(t, f.operator.StopAdoption(endtoend.NewContext(t)))
	for range 2 { // The second deletion is during an adoption.
		recreateRole()
		require.ErrorIs(t, f.tryLogin(t, f.buildLogin(1, role, "earlier")), client.ErrDenied)
		require.NoError(t, f.tryLogin(t, f.buildLogin(1, role, "later")))
	}
	require.NoError(t, f.operator.StopAdoption(endtoend.NewContext(t)))
	require.ErrorIs(t, f.operator.StopAdoption(endtoend.NewContext(t)), client.ErrNotFound)
}
