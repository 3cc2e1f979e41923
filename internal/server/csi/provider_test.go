package csi_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"sigs.k8s.io/secrets-store-csi-driver/provider/v1alpha1"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/csi/csitest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const passwordObject = "- key: org1/default/password\n"

func TestMain(m *testing.M) { endtoend.RunTests(m) }

// fixture is a cluster and a provider process. The workloads under pods/ may read org1/default.
type fixture struct {
	cluster          *endtoend.Cluster
	operator         *client.Session
	identityProvider *jwtlogintest.Provider
	driver           v1alpha1.CSIDriverProviderClient
	process          *os.Process
	configPath       string
}

func startFixture(t testing.TB) *fixture {
	f := &fixture{identityProvider: jwtlogintest.NewProvider(t), configPath: filepath.Join(t.TempDir(), "csi-provider.toml")}
	f.cluster = endtoend.StartCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{f.identityProvider.BuildRule("pods/{sub}")}})
	f.operator = f.cluster.OpenSession(0)
	f.cluster.RequireCommand(0, "namespace", "grant", "org1/default", "spiffe://org1.example/pods/")
	f.putValue(t, "password", "hunter2")
	f.saveConfig(t, "heptad", endtoend.OperationTimeout)
	socketPath := filepath.Join(t.TempDir(), "s")
	command := exec.Command("heptad", "csi-provider", "--config", f.configPath, "--socket", socketPath)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	})
	f.process, f.driver = command.Process, csitest.ConnectDriver(t, socketPath)
	version, err := f.driver.Version(endtoend.NewContext(t), &v1alpha1.VersionRequest{Version: "v1alpha1"})
	require.NoError(t, err)
	require.Equal(t, "v1alpha1", version.Version)
	info, err := os.Stat(socketPath)
	require.NoError(t, err)
	require.Equal(t, config.PrivateFileMode, info.Mode().Perm())
	return f
}

func (f *fixture) saveConfig(t testing.TB, audience string, timeout time.Duration) {
	company := f.cluster.Companies[0]
	require.NoError(t, config.Save(f.configPath, &config.CSIProvider{
		Client:   config.Client{TrustFile: company.TrustPath, IssuerAddress: company.IssuerAddresses},
		Audience: audience, Timeout: config.Duration{Duration: timeout},
	}))
}

func (f *fixture) putValue(t testing.TB, name, value string) {
	endtoend.PutValue(t, f.operator, "org1/default/"+name, []byte(value))
}

func (f *fixture) signToken(subject string) string {
	return f.identityProvider.SignToken(map[string]any{"sub": subject, "jti": time.Now().String()})
}

func (f *fixture) mountObjects(t testing.TB, jwt, objects string) (*v1alpha1.MountResponse, error) {
	request := csitest.BuildMountRequest(t, jwt, time.Now().Add(time.Hour), map[string]string{"objects": objects})
	return f.driver.Mount(endtoend.NewContext(t), request)
}

func (f *fixture) requireFiles(t *testing.T, jwt, objects string, expected map[string]string) *v1alpha1.MountResponse {
	t.Helper()
	response, err := f.mountObjects(t, jwt, objects)
	require.NoError(t, err)
	require.Equal(t, expected, csitest.GetContents(response))
	require.Len(t, response.ObjectVersion, len(expected))
	return response
}

func TestProvider(t *testing.T) {
	f := startFixture(t)
	t.Run("Objects", f.testObjects)
	t.Run("Rotation", f.testRotation)
	t.Run("ConcurrentTransactions", f.testConcurrentTransactions)
	t.Run("Errors", f.testErrors)
	t.Run("CachedSessions", f.testCachedSessions)
	t.Run("LargestVolume", f.testLargestVolume)
	t.Run("DeniedVolumeKeepsSession", f.testDeniedVolumeKeepsSession)
	t.Run("ReloadAndLostQuorum", f.testReloadAndLostQuorum)
}

func (f *fixture) testObjects(t *testing.T) {
	for name, value := range map[string]string{"database": `{"user":"app","port":5432}`, "tls/ca/root": "\x00\xff", "tls/empty": "", "tls2": "x"} {
		f.putValue(t, name, value)
	}
	f.putValue(t, "pinned", "first")
	f.putValue(t, "pinned", "second")
	response := f.requireFiles(t, f.signToken("api"), passwordObject+`
- {key: org1/default/database, field: user, path: database/user, mode: 0440}
- {key: org1/default/database, field: port, path: database/port}
- {key: org1/default/pinned, version: 1}
- {prefix: org1/default/tls, path: certificates}`, map[string]string{
		"password": "hunter2", "database/user": "app", "database/port": "5432", "pinned": "first",
		"certificates/ca/root": "\x00\xff", "certificates/empty": "",
	})
	require.Equal(t, []int32{0o644, 0o440}, []int32{response.Files[0].Mode, response.Files[1].Mode})
}

func (f *fixture) testRotation(t *testing.T) {
	const objects = "- prefix: org1/default/rotated/"
	jwt := f.signToken("api")
	for _, version := range []string{"1", "2"} {
		f.putValue(t, "rotated/key", "value "+version)
		require.Equal(t, version, f.requireFiles(t, jwt, objects, map[string]string{"key": "value " + version}).ObjectVersion[0].Version)
	}
	f.cluster.RequireCommand(0, "kv", "delete", "org1/default/rotated/key")
	f.requireFiles(t, jwt, objects, map[string]string{".empty": ""})
}

// Each transaction adds a key under the prefix, and stores the number of those keys outside it.
func (f *fixture) testConcurrentTransactions(t *testing.T) {
	const transactionCount, objects = 60, "- prefix: org1/default/added/\n- key: org1/default/count"
	jwt := f.signToken("api")
	f.putValue(t, "count", "0")
	f.requireFiles(t, jwt, objects, map[string]string{"count": "0"})
	var writer errgroup.Group
	var isWriterDone atomic.Bool
	writer.Go(func() (err error) {
		defer isWriterDone.Store(true)
		for number := 1; number <= transactionCount && err == nil; number++ {
			text := strconv.Itoa(number)
			_, err = f.operator.Commit(endtoend.NewContext(t), client.NewPut("org1/default/added/"+text, nil), client.NewPut("org1/default/count", []byte(text)))
		}
		return err
	})
	defer func() { require.NoError(t, writer.Wait()) }()
	for !isWriterDone.Load() {
		response, err := f.mountObjects(t, jwt, objects)
		require.NoError(t, err)
		require.Equal(t, csitest.GetContents(response)["count"], strconv.Itoa(len(response.Files)-1))
	}
}

func (f *fixture) testErrors(t *testing.T) {
	jwt, foreignJWT := f.signToken("api"), jwtlogintest.NewProvider(t).SignToken(nil)
	f.putValue(t, "reserved/..data", "x")
	f.putValue(t, "large", strings.Repeat("x", client.MaxValueBytes))
	var largeObjects, manyObjects string
	for index := range client.MaxGetManyKeys {
		largeObjects += fmt.Sprintf("- {key: org1/default/large, path: %d}\n", index)
		manyObjects += fmt.Sprintf("- {prefix: org1/default, path: %d}\n", index)
	}
	for _, test := range []struct {
		jwt, objects, parameter string
		expectedCode            codes.Code
		expectedMessage         string
	}{
		{"", passwordObject, "", codes.InvalidArgument, "tokenRequests"},
		{foreignJWT, passwordObject, "", codes.PermissionDenied, "log in"},
		{jwt, passwordObject, "role", codes.PermissionDenied, "role"},
		{jwt, passwordObject, "vaultAddress", codes.InvalidArgument, "unknown parameter"},
		{jwt, passwordObject + "- key: org2/default/other", "", codes.PermissionDenied, "org2/default/other"},
		{jwt, passwordObject + "- key: org1/default/absent", "", codes.NotFound, "org1/default/absent"},
		{jwt, passwordObject + "  field: user", "", codes.InvalidArgument, `no field "user"`},
		{jwt, passwordObject + passwordObject, "", codes.InvalidArgument, "both have the path"},
		{jwt, passwordObject + "- {key: org1/default/a, path: password/a}", "", codes.InvalidArgument, "a directory"},
		{jwt, "- prefix: org1/default/reserved", "", codes.InvalidArgument, "reserved/..data"},
		{jwt, "- prefix: org1", "", codes.InvalidArgument, "org1"},
		{jwt, largeObjects, "", codes.InvalidArgument, "exceed"},
		{jwt, manyObjects, "", codes.InvalidArgument, "more than 256 files"},
	} {
		parameters := map[string]string{"objects": test.objects}
		if test.parameter != "" {
			parameters[test.parameter] = "unknown"
		}
		_, err := f.driver.Mount(endtoend.NewContext(t), csitest.BuildMountRequest(t, test.jwt, time.Now().Add(time.Hour), parameters))
		require.Equal(t, test.expectedCode, status.Code(err), "%v", err)
		require.ErrorContains(t, err, test.expectedMessage)
		require.NotContains(t, err.Error(), jwt)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func (f *fixture) testCachedSessions(t *testing.T) {
	jwt, expected := f.signToken("cached"), map[string]string{"password": "hunter2"}
	f.requireFiles(t, jwt, passwordObject, expected)
	unsignedJWT := jwt[:strings.LastIndexByte(jwt, '.')+1] // It has the claims of the cached session.
	_, err := f.mountObjects(t, unsignedJWT, passwordObject)
	require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
	f.cluster.KillIssuers(0)
	f.requireFiles(t, jwt, passwordObject, expected)
	f.cluster.StartIssuers(0)
	_, err = f.operator.RevokeWorkload(endtoend.NewContext(t), "spiffe://org1.example/pods/cached")
	require.NoError(t, err)
	_, err = f.mountObjects(t, jwt, passwordObject)
	require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
}

func (f *fixture) testLargestVolume(t *testing.T) {
	jwt, objects := f.signToken("api"), ""
	for index := range 4 {
		objects += fmt.Sprintf("- {key: org1/default/quarter, path: %d}\n", index)
	}
	f.putValue(t, "quarter", strings.Repeat("x", 1<<20-64))
	_, err := f.mountObjects(t, jwt, objects)
	require.NoError(t, err)
	f.putValue(t, "quarter", strings.Repeat("x", 1<<20))
	_, err = f.mountObjects(t, jwt, objects)
	require.Equal(t, codes.InvalidArgument, status.Code(err), "%v", err)
	require.ErrorContains(t, err, "split them among volumes")
}

func (f *fixture) testDeniedVolumeKeepsSession(t *testing.T) {
	jwt, expected := f.signToken("two-volumes"), map[string]string{"password": "hunter2"}
	f.requireFiles(t, jwt, passwordObject, expected)
	f.cluster.KillIssuers(0)
	defer f.cluster.StartIssuers(0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // It ends the wait for a new login.
	defer cancel()
	parameters := map[string]string{"objects": "- key: org2/default/other"}
	_, err := f.driver.Mount(ctx, csitest.BuildMountRequest(t, jwt, time.Now().Add(time.Hour), parameters))
	require.Error(t, err)
	f.requireFiles(t, jwt, passwordObject, expected)
}

func (f *fixture) testReloadAndLostQuorum(t *testing.T) {
	jwt := f.signToken("api")
	reloadAndWait := func(audience string, expected codes.Code) {
		f.saveConfig(t, audience, time.Second)
		require.NoError(t, f.process.Signal(syscall.SIGHUP))
		endtoend.WaitUntil(t, func() error {
			if _, err := f.mountObjects(t, jwt, passwordObject); status.Code(err) != expected {
				return fmt.Errorf("error=%v, expected code %s", err, expected)
			}
			return nil
		})
	}
	reloadAndWait("other", codes.InvalidArgument)
	reloadAndWait("heptad", codes.OK)
	f.cluster.KillReplicas(4, 5, 6)
	_, err := f.mountObjects(t, jwt, passwordObject)
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
}

// BenchmarkMount times first mounts, each of a new workload, and rotation polls, which reuse a session.
func BenchmarkMount(b *testing.B) {
	f := startFixture(b)
	for _, size := range []struct{ keyCount, valueBytes int }{{5, 64}, {256, 64}, {3, client.MaxValueBytes}} {
		var objects string
		for index := range size.keyCount {
			f.putValue(b, strconv.Itoa(index), strings.Repeat("x", size.valueBytes))
			objects += fmt.Sprintf("- key: org1/default/%d\n", index)
		}
		for _, kind := range []string{"first", "poll"} {
			b.Run(fmt.Sprintf("%dx%dB/%s", size.keyCount, size.valueBytes, kind), func(b *testing.B) {
				var durations []time.Duration
				jwt := f.signToken("api")
				for b.Loop() {
					if kind == "first" {
						jwt = f.signToken(strconv.FormatInt(time.Now().UnixNano(), 10))
					}
					startTime := time.Now()
					_, err := f.mountObjects(b, jwt, objects)
					require.NoError(b, err)
					durations = append(durations, time.Since(startTime))
				}
				slices.Sort(durations)
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
			})
		}
	}
}
