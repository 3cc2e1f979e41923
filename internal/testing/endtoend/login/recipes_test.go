package login

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	kubernetesIssuer = "https://kubernetes.default.svc.cluster.local"
	gitHubIssuer     = "https://token.actions.githubusercontent.com"
)

// readCodeBlocks returns the code blocks of one section of docs/operations/identity.md.
func readCodeBlocks(t *testing.T, heading string) (blocks []string) {
	page, err := os.ReadFile("../../../../docs/operations/identity.md")
	require.NoError(t, err)
	_, section, isFound := strings.Cut(string(page), "\n### "+heading+"\n")
	require.True(t, isFound, heading)
	section, _, _ = strings.Cut(section, "\n##")
	for _, match := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// The recipes run as written, with local addresses and directories.
func TestDocumentedRecipes(t *testing.T) {
	kubernetesBlocks, gitHubBlocks := readCodeBlocks(t, "Kubernetes"), readCodeBlocks(t, "GitHub Actions")
	kubernetes, gitHub := jwtlogintest.NewProvider(t), jwtlogintest.NewProvider(t)
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	company := cluster.Companies[0]
	issuerConfig, err := os.ReadFile(company.Issuer.ConfigPath)
	require.NoError(t, err)
	writeFile(t, company.Issuer.ConfigPath, string(issuerConfig)+kubernetesBlocks[0]+strings.ReplaceAll(gitHubBlocks[0], gitHubIssuer, gitHub.URL))
	writeFile(t, filepath.Join(company.Directory, "kubernetes-keys.json"), string(kubernetes.EncodeKeySet()))
	cluster.KillIssuers(0)
	cluster.StartIssuers(0)
	cluster.RequireCommand(0, "kv", "put", "org1/default/billing/PASSWORD", secretValue)
	for _, workload := range []string{"org1/k8s/shop/billing", "org1/ci/acme/api"} {
		cluster.RequireCommand(0, "namespace", "grant", "org1/default", workload)
	}

	// The directory holds the workload's programs, and its client files in heptad/.
	directory := t.TempDir()
	trust, err := os.ReadFile(company.TrustPath)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "heptad"), config.PrivateDirectoryMode))
	writeFile(t, filepath.Join(directory, "heptad", "trust.toml"), string(trust))
	writeFile(t, filepath.Join(directory, "heptad", "client.toml"), strings.ReplaceAll(kubernetesBlocks[1], "issuer.org1.example:7402", company.IssuerAddress))
	for _, name := range []string{"server", "deploy"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\nprintf %s \"$PASSWORD\"\n"), 0o700))
	}
	runProgram := func(t *testing.T, variables []string, arguments ...string) (stdout string, exitStatus int) {
		command := exec.CommandContext(endtoend.NewContext(t), arguments[0], arguments[1:]...)
		command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), variables...), t.Output()
		output, err := command.Output()
		require.NotNil(t, command.ProcessState, err)
		return string(output), command.ProcessState.ExitCode()
	}
	requireSecret := func(t *testing.T, variables []string, arguments ...string) {
		stdout, exitStatus := runProgram(t, variables, arguments...)
		require.Zero(t, exitStatus)
		require.Equal(t, secretValue, stdout)
	}

	t.Run("Kubernetes", func(t *testing.T) {
		var pod struct {
			ServiceAccountName string `yaml:"serviceAccountName"`
			Containers         []struct {
				Command      []string
				VolumeMounts []map[string]string `yaml:"volumeMounts"`
			}
			Volumes []struct {
				Projected struct {
					Sources []map[string]map[string]string
				}
			}
		}
		require.NoError(t, yaml.Unmarshal([]byte(kubernetesBlocks[2]), &pod))
		projection, container := pod.Volumes[0].Projected.Sources[1]["serviceAccountToken"], pod.Containers[0]
		writeFile(t, filepath.Join(directory, "heptad", projection["path"]), kubernetes.SignToken(claimMap{
			"iss": kubernetesIssuer, "aud": []string{projection["audience"]}, "sub": "system:serviceaccount:shop:" + pod.ServiceAccountName,
			"iat": time.Now().Unix(), "nbf": time.Now().Unix(),
			"kubernetes.io": claimMap{
				"namespace": "shop", "node": claimMap{"name": "node-1", "uid": "1"}, "pod": claimMap{"name": "billing-0", "uid": "2"},
				"serviceaccount": claimMap{"name": pod.ServiceAccountName, "uid": "3"},
			},
		}))
		for index, argument := range container.Command {
			container.Command[index] = strings.Replace(argument, container.VolumeMounts[0]["mountPath"], "heptad", 1)
		}
		requireSecret(t, nil, container.Command...)
	})

	t.Run("GitHub Actions", func(t *testing.T) {
		var job struct{ Steps []map[string]string }
		require.NoError(t, yaml.Unmarshal([]byte(gitHubBlocks[1]), &job))
		runner := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Authorization") != "bearer request-token" {
				writer.WriteHeader(http.StatusUnauthorized)
				return
			}
			ref := request.FormValue("ref")
			_ = json.NewEncoder(writer).Encode(map[string]string{"value": gitHub.SignToken(claimMap{
				"aud": request.FormValue("audience"), "sub": "repo:acme/api:ref:" + ref, "ref": ref, "event_name": "push",
				"repository": "acme/api", "repository_id": "74", "repository_owner": "acme", "repository_owner_id": "65",
			})})
		}))
		defer runner.Close()
		buildVariables := func(ref string) []string {
			return []string{"ACTIONS_ID_TOKEN_REQUEST_URL=" + runner.URL + "/token?ref=" + ref, "ACTIONS_ID_TOKEN_REQUEST_TOKEN=request-token", "no_proxy=127.0.0.1"}
		}
		requireSecret(t, buildVariables("refs/heads/main"), "bash", "-ec", job.Steps[1]["run"])
		_, exitStatus := runProgram(t, buildVariables("refs/pull/1/merge"), "bash", "-ec", job.Steps[1]["run"])
		require.Equal(t, exitDenied, exitStatus)
	})
}
