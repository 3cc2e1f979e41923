package approle_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

// countSuccesses makes callCount concurrent calls, each of which must succeed or fail with refusal.
func countSuccesses(t *testing.T, callCount int, refusal error, call func(index int) error) (successCount int) {
	errs := make([]error, callCount)
	var calls sync.WaitGroup
	for index := range errs {
		calls.Go(func() { errs[index] = call(index) })
	}
	calls.Wait()
	for _, err := range errs {
		if err == nil {
			successCount++
		} else {
			require.ErrorIs(t, err, refusal)
		}
	}
	return successCount
}

// sendToIssuer sends the same request whenever it is called, as a caller does after a lost response.
func (f *fixture) sendToIssuer(t *testing.T, issuerIndex int, request approle.Request) *approle.Response {
	company := f.Companies[0]
	trust, err := config.LoadTrust(company.TrustPath)
	require.NoError(t, err)
	credential, err := config.LoadCredential(company.OperatorPath)
	require.NoError(t, err)
	caller := issuerapi.NewCaller(issuerapi.Config{
		Address: company.IssuerAddresses[issuerIndex], ClusterID: trust.ClusterID, Members: trust.Members, Company: "org1",
		CheckAdmission: func(context.Context, *wire.CertificateChain) error { return nil },
	})
	defer caller.Close()
	var response *approle.Response
	endtoend.WaitUntil(t, func() error {
		call := &issuerapi.AppRoleCall{Request: &request, Credential: &credential}
		if response, _, err = caller.CallAppRole(endtoend.NewContext(t), call); errors.Is(err, issuerapi.ErrUnavailable) {
			return err
		}
		return nil
	})
	require.NoError(t, err)
	return response
}

func (f *fixture) testRepeatedRequests(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "repeated", SecretIDUseCount: 2})
	creation := approle.Request{
		Action: approle.ActionCreateSecretID, RoleName: role.Name, SecretID: approle.SecretIDPrefix + rand.Text(),
	}
	created := f.sendToIssuer(t, 0, creation)

	// The attempts with one key spend one use, also the last one.
	for range role.SecretIDUseCount {
		key := signature.GenerateKey(rand.Reader)
		require.Equal(t, 6, countSuccesses(t, 6, client.ErrDenied, func(index int) error {
			login := f.buildLogin(index, role, creation.SecretID)
			login.AppRole.PrivateKey = key
			return f.tryLogin(t, login)
		}))
	}
	require.ErrorIs(t, f.tryLogin(t, f.buildLogin(0, role, creation.SecretID)), client.ErrDenied)

	// A late repetition neither revives the secret ID, nor deletes the role's successor.
	require.Equal(t, created, f.sendToIssuer(t, 1, creation))
	require.ErrorIs(t, f.tryLogin(t, f.buildLogin(0, role, creation.SecretID)), client.ErrDenied)
	deletion := approle.Request{Action: approle.ActionDeleteRole, RoleName: role.Name}
	f.sendToIssuer(t, 0, deletion)
	secretID := f.createSecretID(t, f.createRole(t, role), client.SecretIDOptions{})
	f.sendToIssuer(t, 1, deletion)
	require.NoError(t, f.tryLogin(t, f.buildLogin(0, role, secretID.Value)))
}

// testByzantineReplicas races logins and unwraps at both issuers, while two replicas repeat old answers or forge them.
func (f *fixture) testByzantineReplicas(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "contended"})
	setModes := func(mode string) (effectCount int) {
		for _, member := range byzantineMembers {
			outcome, err := byzantine.SetRemoteMode(t.Context(), f.getControlPath(member), mode)
			require.NoError(t, err)
			effectCount += outcome.EffectCount
		}
		return effectCount
	}
	defer setModes("")
	secondAgent := agenttest.StartConfiguredAgent(t, f.buildAgentConfig())
	for _, mode := range []string{workload.StaleRead, workload.ForgeReply} {
		setModes(mode)
		f.raceAgentLogins(t, role, f.agent, secondAgent)
		setModes(mode)
		// A host can read from five correct replicas alone, so the races repeat until a Byzantine one has answered.
		endtoend.WaitUntil(t, func() error {
			f.raceRequests(t, role)
			if setModes(mode) == 0 {
				return errors.New("no replica has given a false answer in mode " + mode)
			}
			return nil
		})
	}
}

func (f *fixture) raceRequests(t *testing.T, role client.AppRole) {
	for _, options := range []client.SecretIDOptions{
		{UseCount: new(int64(1))}, {UseCount: new(int64(5)), TTL: new(time.Hour), CustomValue: rand.Text()},
	} {
		secretID := f.createSecretID(t, role, options).Value
		successCount := countSuccesses(t, 12, client.ErrDenied, func(index int) error {
			return f.tryLogin(t, f.buildLogin(index, role, secretID))
		})
		require.EqualValues(t, *options.UseCount, successCount)
	}

	wrapped := f.createSecretID(t, role, client.SecretIDOptions{WrapTTL: time.Hour})
	var secretID string
	require.Equal(t, 1, countSuccesses(t, 8, client.ErrNotFound, func(index int) error {
		issuers := f.buildLogin(index, role, "")
		unwrapped, err := f.operator.GetClient().UnwrapSecretID(endtoend.NewContext(t), issuers, wrapped.Value)
		if err == nil {
			secretID = unwrapped.Value
		}
		return err
	}))
	logInAtBoth := func(index int) error { return f.tryLogin(t, f.buildLogin(index, role, secretID)) }
	require.Equal(t, 2, countSuccesses(t, 2, client.ErrDenied, logInAtBoth))
	_, err := f.operator.DestroyAccessor(endtoend.NewContext(t), role.Name, wrapped.Info.Accessor)
	require.NoError(t, err)
	require.Zero(t, countSuccesses(t, 2, client.ErrDenied, logInAtBoth))
}

// testSecrecy searches the files and logs of all servers for each credential and its plain digest.
func (f *fixture) testSecrecy(t *testing.T) {
	role := f.createRole(t, client.AppRole{Name: "visible-name"})
	f.createSecretID(t, role, client.SecretIDOptions{})
	f.Stop()
	nameCount := 0
	require.NoError(t, filepath.WalkDir(f.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte("roles/approle/"+role.Name)) {
			nameCount++
		}
		for _, credential := range append(f.credentials, role.RoleID) {
			digest := sha256.Sum256([]byte(credential))
			for _, pattern := range []string{credential, hex.EncodeToString(digest[:])} {
				require.False(t, bytes.Contains(content, []byte(pattern)), "%s contains %s", path, pattern)
			}
		}
		return err
	}))
	require.GreaterOrEqual(t, nameCount, 5, "names are not encrypted, so the search must find one on a quorum of replicas")
}
