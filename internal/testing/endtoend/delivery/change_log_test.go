package delivery

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/csi/csitest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	comparedNamespace = "org1/compared"
	comparedPrefix    = comparedNamespace + "/app/"
	comparedReaderID  = "spiffe://org1.example/pod/reader"
	roundCount        = 6
	roundWriteCount   = 30
)

var (
	comparedNames = []string{"a", "b", "inner/a", "inner/b", "inner/deep/a"}
	eventTypes    = map[client.ChangeKind]string{
		client.ChangePut: "data-write", client.ChangeDelete: "delete", client.ChangeUndelete: "undelete",
		client.ChangeDestroy: "destroy", client.ChangePurge: "metadata-delete", client.ChangeMetadata: "metadata-write",
	}
)

// changeLogModel is what the change log of comparedPrefix implies. Its maps are by the key's name under that prefix.
type changeLogModel struct {
	// events are "TYPE NAME", and puts are "KEY VERSION".
	events, puts    []string
	currentVersions map[string]uint64
	hasValue        map[string]bool
}

func (f *fixture) replayChangeLog(t *testing.T, from client.Cursor) changeLogModel {
	model := changeLogModel{currentVersions: map[string]uint64{}, hasValue: map[string]bool{}}
	for change, err := range f.session.ListChanges(endtoend.NewContext(t), comparedPrefix, from) {
		require.NoError(t, err)
		name, eventType := strings.TrimPrefix(change.Key, comparedPrefix), eventTypes[change.Kind]
		switch {
		case change.Kind == client.ChangePut:
			model.currentVersions[name], model.hasValue[name] = change.Version, true
			model.puts = append(model.puts, fmt.Sprint(change.Key, " ", change.Version))
		case change.Kind == client.ChangePurge:
			model.currentVersions[name], model.hasValue[name] = 0, false
		case change.Kind != client.ChangeMetadata && change.Version == model.currentVersions[name]:
			model.hasValue[name] = change.Kind == client.ChangeUndelete
			if change.Kind == client.ChangeDelete {
				eventType = "data-delete"
			}
		}
		model.events = append(model.events, eventType+" "+name)
	}
	return model
}

// commitRandomTransaction changes one key twice, so the first change is outdated before any follower sees it.
func (f *fixture) commitRandomTransaction(t *testing.T, random *rand.Rand) {
	key := comparedPrefix + comparedNames[random.IntN(len(comparedNames))]
	secret, _ := f.session.Get(endtoend.NewContext(t), key) // An absent key has the version 0.
	earlierVersion := max(secret.CurrentVersion, 2) - 1
	put := client.NewPut(key, fmt.Append(nil, random.Uint64()))
	operations := []client.Operation{
		put, put, put, client.NewDelete(key), client.NewDelete(key, earlierVersion), client.NewUndelete(key),
		client.NewDestroy(key), client.NewPurge(key),
		client.NewUpdateMetadata(key, client.MetadataUpdate{MaxVersions: new(uint32(1000))}),
	}
	first, second := operations[random.IntN(len(operations))], operations[random.IntN(len(operations))]
	_, err := f.session.Commit(endtoend.NewContext(t), first, second)
	require.NoError(t, err)
}

// changeAccess adds inner scopes, and alternates the reader's widest grant between the namespace and the prefix.
func (f *fixture) changeAccess(t *testing.T, round int) {
	f.requireStatus(t, 0, "namespace", []string{"revoke", "grant"}[round%2], comparedNamespace, comparedReaderID)
	scope := comparedPrefix + []string{"inner/deep/", "b", "inner/"}[round%3]
	f.requireStatus(t, 0, "namespace", []string{"grant", "revoke"}[round/3], scope, "org3")
}

func readDirectory(directory string) (map[string]string, error) {
	contents := map[string]string{}
	return contents, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(name, ".") {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, name))
		contents[name] = string(content)
		return err
	})
}

func listAuditedPuts(t *testing.T, output string) (puts []string) {
	for line := range strings.Lines(output[:strings.LastIndex(output, "\n")+1]) {
		var entry client.AuditEntry
		if !strings.HasPrefix(line, "{") { // A notice on standard error.
			continue
		}
		require.NoError(t, json.Unmarshal([]byte(line), &entry))
		if entry.Action == "put" && strings.HasPrefix(entry.Target, comparedPrefix) {
			puts = append(puts, fmt.Sprint(entry.Target, " ", entry.Version))
		}
	}
	return puts
}

func waitUntilEqual[T any](t *testing.T, subject string, expected T, getActual func() (T, error)) {
	t.Helper()
	endtoend.WaitUntil(t, func() error {
		if actual, err := getActual(); err != nil || !assert.ObjectsAreEqual(expected, actual) {
			return fmt.Errorf("%s: actual=%v error=%v, expected %v", subject, actual, err, expected)
		}
		return nil
	})
}

// followers are one reader's ways of delivery for comparedPrefix, and the owner's audit stream.
type followers struct {
	caller      agenttest.Caller
	events      *websocket.Conn
	eventCount  int
	sync, audit *process
	directory   string
	mountVolume func() map[string]string
}

func (f *loginFixture) startFollowers(t *testing.T) *followers {
	jwt, company := f.provider.SignToken(map[string]any{"sub": "reader"}), f.Companies[0]
	caller := agenttest.StartAgent(t, agent.Config{
		ClientConfigPath: company.ClientConfigPath, Timeout: endtoend.OperationTimeout,
	})
	login := caller.WithToken("").Require(t, http.StatusOK, "POST", "auth/jwt/login", fmt.Sprintf(`{"jwt":%q}`, jwt))
	started := &followers{caller: caller.WithToken(login.GetString(t, "auth.client_token")), directory: t.TempDir()}
	options := &websocket.DialOptions{HTTPHeader: http.Header{"X-Vault-Token": {started.caller.Token}}}
	events, _, err := websocket.Dial(endtoend.NewContext(t), caller.URL+"/v1/sys/events/subscribe/*?json=true", options)
	require.NoError(t, err)
	started.events = events
	t.Cleanup(func() { _ = started.events.CloseNow() })

	settings := config.Client{TrustFile: company.TrustPath, IssuerAddress: company.IssuerAddresses}
	configPath, socketPath := filepath.Join(t.TempDir(), "csi.toml"), filepath.Join(t.TempDir(), "s")
	require.NoError(t, config.Save(configPath, &config.CSIProvider{
		Client: settings, Audience: "heptad", Timeout: config.Duration{Duration: endtoend.OperationTimeout},
	}))
	f.startCommand(t, "csi-provider", "--config", configPath, "--socket", socketPath)
	driver := csitest.ConnectDriver(t, socketPath)
	started.mountVolume = func() map[string]string {
		parameters := map[string]string{"objects": "- prefix: " + comparedPrefix}
		request := csitest.BuildMountRequest(t, jwt, time.Now().Add(time.Hour), parameters)
		response, err := driver.Mount(endtoend.NewContext(t), request)
		require.NoError(t, err)
		contents := csitest.GetContents(response)
		delete(contents, ".empty")
		return contents
	}

	configPath, settings.JWTFile = filepath.Join(t.TempDir(), "client.toml"), writeFile(t, jwt)
	require.NoError(t, config.Save(configPath, &settings))
	started.sync = f.startProcess(t, "sync", comparedPrefix, started.directory, "--config", configPath)
	started.audit = f.startProcess(t, "audit", "--follow", "--changes-only", "--json")
	return started
}

func (f *followers) sendSignal(t *testing.T, signal os.Signal) {
	require.NoError(t, f.sync.command.Process.Signal(signal))
	require.NoError(t, f.audit.command.Process.Signal(signal))
}

func (f *followers) requireAgreement(t *testing.T, model changeLogModel, values map[string]string) {
	for ; f.eventCount < len(model.events); f.eventCount++ {
		_, body, err := f.events.Read(endtoend.NewContext(t))
		require.NoError(t, err)
		event := agenttest.Response{Body: body}
		eventType := strings.TrimPrefix(event.GetString(t, "data.event_type"), "kv-v2/")
		name := strings.TrimPrefix(event.GetString(t, "data.event.metadata.data_path"), "org1/data/compared/app/")
		require.Equal(t, model.events[f.eventCount], eventType+" "+name, "event %d", f.eventCount)
	}
	var expectedNames, names []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		expectedNames = append(expectedNames, "compared/app/"+name)
	}
	response, err := f.caller.Send(t.Context(), "SCAN", "org1/metadata/?exclude_deleted=true", "")
	require.NoError(t, err)
	if response.Status != http.StatusNotFound {
		require.NoError(t, json.Unmarshal([]byte(response.GetJSON(t, "data.keys")), &names))
	}
	require.Equal(t, expectedNames, names)
	require.Equal(t, values, f.mountVolume())
	waitUntilEqual(t, "sync", values, func() (map[string]string, error) { return readDirectory(f.directory) })
	waitUntilEqual(t, "audit", model.puts, func() ([]string, error) {
		return listAuditedPuts(t, f.audit.getOutput()), nil
	})
}

// In each round the commands are paused, and the events unread, during some of the writes and a change of access.
func TestFollowersAgreeWithChangeLog(t *testing.T) {
	t.Parallel()
	f := &loginFixture{provider: jwtlogintest.NewProvider(t)}
	f.Cluster = endtoend.StartCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{f.provider.BuildRule("pod/{sub}")}})
	f.session = f.OpenSession(0)
	grant := client.Grant{Grantee: comparedReaderID, Permission: client.PermissionRead}
	created, err := f.session.CreateNamespace(endtoend.NewContext(t), comparedNamespace, grant)
	require.NoError(t, err)
	f.requireStatus(t, 0, "namespace", "grant", comparedPrefix, comparedReaderID)
	started, random := f.startFollowers(t), rand.New(rand.NewPCG(1, 2))
	for round := range roundCount {
		for index := range roundWriteCount {
			if f.commitRandomTransaction(t, random); index == roundWriteCount/3 {
				started.sendSignal(t, syscall.SIGSTOP)
			} else if index == 2*roundWriteCount/3 {
				f.changeAccess(t, round)
			}
		}
		started.sendSignal(t, syscall.SIGCONT)
		model, values := f.replayChangeLog(t, client.Cursor{Sequence: created.Sequence}), map[string]string{}
		for name, version := range model.currentVersions {
			if model.hasValue[name] {
				secret, err := f.session.GetVersion(endtoend.NewContext(t), comparedPrefix+name, version)
				require.NoError(t, err)
				values[name] = string(secret.Value)
			}
		}
		started.requireAgreement(t, model, values)
	}
}
