package kubernetes

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

const serviceAccountIssuer = "https://kubernetes.default.svc.cluster.local"

// apiServer is a kube-apiserver with its etcd. There is no controller, scheduler or kubelet.
type apiServer struct {
	address, certificatePath, kubeconfigPath string
}

// startProcess runs command until stop or the end of the test, and prints the end of its log after a failure.
func startProcess(t *testing.T, command *exec.Cmd, stopSignal os.Signal) (stop func() error) {
	var log bytes.Buffer
	command.Stdout, command.Stderr = &log, &log
	require.NoError(t, command.Start())
	stop = sync.OnceValue(func() error {
		_ = command.Process.Signal(stopSignal) // Wait reports an earlier exit.
		return command.Wait()
	})
	t.Cleanup(func() {
		if err := stop(); t.Failed() {
			t.Logf("%.80s: %v\n%s", command.Args[:2], err, log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	return stop
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func startAPIServer(t *testing.T) *apiServer {
	etcdURL := "http://" + porttest.ReserveAddress(t)
	startProcess(t, exec.Command("etcd", "--data-dir", t.TempDir(), "--unsafe-no-fsync", "--listen-client-urls", etcdURL,
		"--advertise-client-urls", etcdURL, "--listen-peer-urls", "http://"+porttest.ReserveAddress(t)), syscall.SIGKILL)
	certificatePath, keyPath := agenttest.CreateServerCertificate(t)
	server := &apiServer{address: porttest.ReserveAddress(t), certificatePath: certificatePath}
	_, port, err := net.SplitHostPort(server.address)
	require.NoError(t, err)
	token := rand.Text()
	startProcess(t, exec.Command("kube-apiserver", "--etcd-servers", etcdURL, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
		"--secure-port", port, "--tls-cert-file", certificatePath, "--tls-private-key-file", keyPath, "--endpoint-reconciler-type=none",
		"--token-auth-file", writeTemporaryFile(t, token+",admin,admin,system:masters"), "--authorization-mode=RBAC",
		"--service-account-issuer", serviceAccountIssuer, "--service-account-key-file", keyPath, "--service-account-signing-key-file", keyPath,
		"--service-cluster-ip-range=127.1.0.0/24"), syscall.SIGKILL)
	server.kubeconfigPath = writeTemporaryFile(t, fmt.Sprintf(`apiVersion: v1
kind: Config
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]
users: [{name: test, user: {token: %s}}]
contexts: [{name: test, context: {cluster: test, user: test}}]
current-context: test`, server.address, certificatePath, token))
	waitUntil(t, func() error {
		_, err := server.runScript("kubectl get --raw /readyz")
		return err
	})
	return server
}

// runScript runs a shell script as the administrator, in the repository's root, and returns its standard output.
func (s *apiServer) runScript(script string, variables ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.Command("bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Stderr = repositoryRoot, &stderr
	command.Env = append(append(os.Environ(), variables...), "KUBECONFIG="+s.kubeconfigPath, "HOME="+filepath.Dir(s.kubeconfigPath))
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", script, err, &stderr)
	}
	return strings.TrimSpace(string(output)), err
}

func (s *apiServer) requireScript(t *testing.T, script string, variables ...string) string {
	t.Helper()
	output, err := s.runScript(script, variables...)
	require.NoError(t, err)
	return output
}

func (s *apiServer) requireJSON(t *testing.T, result any, script string, variables ...string) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(s.requireScript(t, script, variables...)), result))
}
