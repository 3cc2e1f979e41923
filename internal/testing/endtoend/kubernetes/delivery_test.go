package kubernetes

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/csi/csitest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const podsPage = "guide/pods.md"

var (
	externalSecretsBinary = flag.String("external-secrets", "", "the binary of External Secrets Operator")
	externalSecretsCRDs   = flag.String("external-secrets-crds", "", "the bundle.yaml of External Secrets Operator")
)

// applyManifests first installs the custom resource definitions that they need.
func (f *fixture) applyManifests(t *testing.T, definitionsPath, manifests string) {
	f.api.requireScript(t, `kubectl create -f "$DEFINITIONS"`, "DEFINITIONS="+definitionsPath)
	waitUntil(t, func() error {
		_, err := f.api.runScript(`kubectl apply --validate=strict -f - <<<"$MANIFESTS"`, "MANIFESTS="+manifests)
		return err
	})
}

func (f *fixture) prepareWorkload(t *testing.T) {
	f.api.requireScript(t, "kubectl create namespace shop; kubectl -n shop create serviceaccount billing; kubectl -n shop create serviceaccount other")
	f.api.requireScript(t, readCodeBlocks(t, podsPage, "sh")[0], "HEPTAD_CONFIG="+f.cluster.Companies[0].ClientConfigPath)
	f.cluster.RequireCommand(0, "kv", "put", "org1/default/api-token", "token")
	f.cluster.RequireCommand(0, "kv", "put", "org1/default/tls/key.pem", "key")
}

func (f *fixture) setPassword(password string) {
	f.cluster.RequireCommand(0, "kv", "put", "org1/default/billing-db", fmt.Sprintf(`{"username":"billing","password":%q}`, password))
}

func (f *fixture) createToken(t *testing.T, arguments string) string {
	return f.api.requireScript(t, "kubectl -n shop create token "+arguments)
}

func (f *fixture) getAgentURL(t *testing.T) string {
	return "https://" + f.getAddress(t, "heptad-agent.heptad.svc.cluster.local", 8200)
}

func (f *fixture) testAgentService(t *testing.T) {
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(agenttest.ReadFile(t, f.agentCertificatePath))))
	caller := agenttest.Caller{URL: f.getAgentURL(t), Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	body := fmt.Sprintf(`{"role":"kubernetes","jwt":%q}`, f.createToken(t, "billing --audience heptad"))
	caller.Token = caller.Require(t, 200, "PUT", "auth/kubernetes/login", body).GetString(t, "auth.client_token")
	for range 3 {
		require.Equal(t, "token", caller.Require(t, 200, "GET", "org1/data/default/api-token", "").GetString(t, "data.data.value"))
	}
	for _, name := range []string{"heptad-agent-0", "heptad-agent-1"} {
		require.EqualValues(t, 2, f.pods[name].connectionCount.Swap(0), name)
	}
}

func (f *fixture) testCSIVolume(t *testing.T) {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "sigs.k8s.io/secrets-store-csi-driver").Output()
	require.NoError(t, err)
	definitionsPath := strings.TrimSpace(string(module)) + "/deploy/secrets-store.csi.x-k8s.io_secretproviderclasses.yaml"
	f.applyManifests(t, definitionsPath, readCodeBlocks(t, podsPage, "yaml")[0])
	var parameters map[string]string
	f.api.requireJSON(t, &parameters, "kubectl -n shop get secretproviderclass billing -o 'jsonpath={.spec.parameters}'")
	driver := csitest.ConnectDriver(t, f.pods["heptad-csi-provider-0"].getHostPath("/run/heptad/providers/heptad.sock"))
	mountVolume := func(jwt string) (map[string]string, error) {
		response, err := driver.Mount(endtoend.NewContext(t), csitest.BuildMountRequest(t, jwt, time.Now().Add(time.Hour), parameters))
		return csitest.GetContents(response), err
	}

	const podTokenArguments = "billing --audience heptad --bound-object-kind Pod --bound-object-name billing"
	jwt, unusedJWT := f.createToken(t, podTokenArguments), f.createToken(t, podTokenArguments)
	for _, password := range []string{"first", "rotated"} {
		f.setPassword(password)
		contents, err := mountVolume(jwt)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"api-token": "token", "database/password": password, "tls/key.pem": "key"}, contents)
	}

	probeJWT := f.createToken(t, "billing --bound-object-kind Pod --bound-object-name billing")
	f.api.requireScript(t, "kubectl -n shop delete pod billing")
	waitUntil(t, func() error { // The API server's cache of pods lags.
		_, err := f.api.runScript(`! kubectl --token "$JWT" auth whoami`, "JWT="+probeJWT)
		return err
	})
	for name, refusedJWT := range map[string]string{
		"no grant": f.createToken(t, "other --audience heptad"), "other audience": f.createToken(t, "billing"), "deleted pod": unusedJWT,
	} {
		_, err := mountVolume(refusedJWT)
		require.Equal(t, codes.PermissionDenied, status.Code(err), "%s: %v", name, err)
	}
}

func (f *fixture) testExternalSecretsOperator(t *testing.T) {
	if *externalSecretsBinary == "" {
		t.Skip("needs -external-secrets")
	}
	f.api.requireScript(t, `kubectl -n shop create configmap heptad-ca --from-file "ca.crt=$CA"`, "CA="+f.agentCertificatePath)
	replacer := strings.NewReplacer("https://heptad-agent.heptad.svc:8200", f.getAgentURL(t), "refreshInterval: 1m", "refreshInterval: 1s")
	f.applyManifests(t, *externalSecretsCRDs, replacer.Replace(readCodeBlocks(t, podsPage, "yaml")[1]))
	operator := exec.Command(*externalSecretsBinary, "--metrics-addr=0")
	operator.Env = []string{"KUBECONFIG=" + f.api.kubeconfigPath}
	startProcess(t, operator, syscall.SIGKILL)
	changeAndWait := func(password string) {
		f.setPassword(password)
		waitUntil(t, func() error {
			_, err := f.api.runScript(`[ "$(kubectl -n shop get secret billing-db -o 'jsonpath={.data.password}' | base64 -d)" = ` + password + " ]")
			return err
		})
	}
	changeAndWait("synced")
	changeAndWait("changed")
	for _, name := range []string{"heptad-agent-0", "heptad-agent-1"} {
		require.Positive(t, f.pods[name].connectionCount.Load(), name)
	}
	require.NoError(t, f.pods["heptad-agent-0"].stop())
	changeAndWait("one-agent")
	f.api.requireScript(t, "kubectl -n shop wait --for condition=Ready secretstore/heptad externalsecret/billing-db")
}
