package agent_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

func startBenchmarkCluster(b *testing.B, loginRules ...config.JWTLogin) (*client.Session, agenttest.Caller) {
	binary, err := exec.LookPath("heptad")
	require.NoError(b, err)
	cluster, err := devcluster.Open(devcluster.Options{Directory: b.TempDir(), Binary: binary})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	require.NoError(b, cluster.Companies[0].EditIssuerConfig(func(issuer *config.Issuer) { issuer.JWTLogins = loginRules }))
	require.NoError(b, cluster.Start(b.Context()))
	require.NoError(b, cluster.WaitUntilReady(b.Context()))
	session, err := client.Open(cluster.Companies[0].ClientConfigPath)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, session.Close()) })
	return session, agenttest.StartAgent(b, agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath, Mounts: []string{"secret=org1/default"}})
}

// BenchmarkFeatures times one request at a time on seven replicas, through the Go client and the agent.
func BenchmarkFeatures(b *testing.B) {
	session, caller := startBenchmarkCluster(b)
	ctx := b.Context()
	compareInterfaces := func(name string, callClient func() error, expectedStatus int, method, path, body string) {
		b.Run(name+"/client", func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, callClient())
			}
		})
		b.Run(name+"/agent", func(b *testing.B) {
			for b.Loop() {
				response, err := caller.Send(ctx, method, path, body)
				require.NoError(b, err)
				require.Equal(b, expectedStatus, response.Status)
			}
		})
	}
	binary := make([]byte, client.MaxValueBytes)
	rand.Read(binary)
	text := base64.StdEncoding.EncodeToString(binary)[:client.MaxValueBytes]
	for _, input := range []struct {
		name  string
		value []byte
	}{
		{"small", []byte(`{"user":"app","password":"` + text[:100] + `"}`)},
		{"1MiB-object", []byte(`{"a":"` + text[:client.MaxValueBytes-64] + `"}`)},
		{"1MiB-text", []byte(text)},
		{"1MiB-binary", binary},
	} {
		key, path := nativePrefix+input.name, dataPath+input.name
		putValue := func() error { return dropResult(session.Put(ctx, key, input.value)) }
		getValue := func() error { return dropResult(session.Get(ctx, key)) }
		require.NoError(b, putValue())
		compareInterfaces("get/"+input.name, getValue, 200, "GET", path, "")
		compareInterfaces("put/"+input.name, putValue, 200, "PUT", path, fmt.Sprintf(`{"data":%s}`, vaultdata.AppendObject(nil, input.value)))
		if bytes.HasPrefix(input.value, []byte(`{"`)) {
			compareInterfaces("subkeys/"+input.name, getValue, 200, "GET", "org1/subkeys/default/"+input.name, "")
			compareInterfaces("patch/"+input.name, func() error {
				secret, err := session.Get(ctx, key)
				if err != nil {
					return err
				}
				return dropResult(session.CompareAndSwap(ctx, key, secret.Version, secret.Value))
			}, 200, "PATCH", path, `{"data":{"b":1}}`)
		}
	}
	const key = nativePrefix + "small"
	compareInterfaces("metadata", func() error { return dropResult(session.GetMetadata(ctx, key)) }, 200, "GET", metadataPath+"small", "")
	compareInterfaces("delete", func() error { return dropResult(session.Delete(ctx, key)) }, 204, "DELETE", dataPath+"small", "")
	compareInterfaces("destroy", func() error { return dropResult(session.Destroy(ctx, key, 1)) }, 204, "PUT", "org1/destroy/default/small", `{"versions":[1]}`)

	for _, nameCount := range []int{10, 100_000} {
		directory := fmt.Sprintf("list-%d/", nameCount)
		var puts []client.Operation
		for index := range nameCount {
			puts = append(puts, client.NewPut(fmt.Sprintf("%s%sname-%07d", nativePrefix, directory, index), nil))
			if len(puts) == client.MaxTransactionOperations || index == nameCount-1 {
				require.NoError(b, dropResult(session.Commit(ctx, puts...)))
				puts = nil
			}
		}
		require.Equal(b, nameCount, strings.Count(string(caller.Require(b, 200, "LIST", metadataPath+directory, "").Body), `"name-`))
		compareInterfaces(strings.TrimSuffix(directory, "/"), func() error {
			for _, err := range session.List(ctx, nativePrefix+directory, client.ListOptions{}) {
				if err != nil {
					return err
				}
			}
			return nil
		}, 200, "LIST", metadataPath+directory, "")
	}
}

// BenchmarkConcurrentReads measures read throughput. The load generator shares the agent's process.
func BenchmarkConcurrentReads(b *testing.B) {
	_, caller := startBenchmarkCluster(b)
	caller.Require(b, 200, "PUT", dataPath+"key", smallWrite)
	b.Run("get", func(b *testing.B) {
		b.ReportAllocs()
		b.SetParallelism(8)
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				if response, err := caller.Send(b.Context(), "GET", dataPath+"key", ""); err != nil || response.Status != 200 {
					b.Errorf("status=%d error=%v", response.Status, err)
					return
				}
			}
		})
	})
}

// BenchmarkLoginAndMount times a JWT login, and a read with its token through a configured mount.
func BenchmarkLoginAndMount(b *testing.B) {
	provider := jwtlogintest.NewProvider(b)
	session, caller := startBenchmarkCluster(b, provider.BuildRule("ci"))
	require.NoError(b, dropResult(session.Grant(b.Context(), "org1/default", client.Grant{Grantee: idPrefix + "ci", Permission: client.PermissionRead})))
	for _, input := range []struct {
		name                     string
		paddingBytes, valueBytes int
	}{{"small", 0, 100}, {"large", 11 << 10, client.MaxValueBytes}} {
		body := buildLoginBody(provider.SignToken(map[string]any{"padding": strings.Repeat("x", input.paddingBytes)}))
		require.NoError(b, dropResult(session.Put(b.Context(), nativePrefix+input.name, bytes.Repeat([]byte("x"), input.valueBytes))))
		workload := caller.WithToken(caller.Require(b, 200, "PUT", jwtLoginPath, body).GetString(b, "auth.client_token"))
		b.Run("login/"+input.name, func(b *testing.B) {
			for b.Loop() {
				caller.Require(b, 200, "PUT", jwtLoginPath, body)
			}
		})
		b.Run("get/"+input.name, func(b *testing.B) {
			for b.Loop() {
				workload.Require(b, 200, "GET", "secret/data/"+input.name, "")
			}
		})
	}
}

// BenchmarkBacklog times 300 concurrent requests of one workload for one key.
func BenchmarkBacklog(b *testing.B) {
	_, caller := startBenchmarkCluster(b)
	for _, input := range []struct {
		name       string
		valueBytes int
	}{{"small", 100}, {"1MiB", client.MaxValueBytes - 64}} {
		caller.Require(b, 200, "PUT", dataPath+input.name, `{"data":{"a":"`+strings.Repeat("x", input.valueBytes)+`"}}`)
		for method, body := range map[string]string{"GET": "", "PATCH": `{"data":{"b":1}}`} {
			b.Run(method+"/"+input.name, func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, sendConcurrently(backlogRequestCount, func(int) (agenttest.Response, error) {
						return caller.Send(b.Context(), method, dataPath+input.name, body)
					}))
				}
			})
		}
	}
}

func dropResult[T any](_ T, err error) error { return err }
