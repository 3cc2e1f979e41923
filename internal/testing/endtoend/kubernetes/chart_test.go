// Package kubernetes tests the Helm chart and the commands of its manual pages against a kube-apiserver.
package kubernetes

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	repositoryRoot = "../../../.."
	// waitTimeout allows for the start of a kube-apiserver on a loaded machine.
	waitTimeout = 3 * time.Minute
	rotatedKey  = "org1/default/rotated"
	// additionalValues continues the manual's values.yaml, and enables what is off by default.
	additionalValues = `
    tokenReview: true
rotator:
  enabled: true
  extraConfig: |
    state_prefix = "org1/default/rotator-state"
    [[rotation]]
    key = "` + rotatedKey + `"
    engine = "command"
    command = ["/bin/true"]
    usernames = ["a", "b"]
    period = "24h"
`
)

var imageRoot = flag.String("image-root", "", "the directory that `make image-root` writes")

func TestMain(m *testing.M) { endtoend.RunTests(m) }

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { require.NoError(attempt, check()) }, waitTimeout, 100*time.Millisecond)
}

// readCodeBlocks returns the blocks of one language from a page of the manual.
func readCodeBlocks(t *testing.T, page, language string) (blocks []string) {
	content := agenttest.ReadFile(t, filepath.Join(repositoryRoot, "docs", page))
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)\n```").FindAllStringSubmatch(content, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// fixture is a cluster in which the chart's processes have replaced those of org1.
type fixture struct {
	*node
	cluster              *endtoend.Cluster
	agentCertificatePath string
}

func TestChart(t *testing.T) {
	if *imageRoot == "" {
		t.Skip("needs the programs that `make test-kubernetes` installs")
	}
	defer syscall.Umask(syscall.Umask(0o022))
	directory, err := os.MkdirTemp("", "heptad-node-") // Other users cannot enter t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(*imageRoot, "usr/local/bin"))))
	f := &fixture{node: &node{api: startAPIServer(t), directory: directory}, cluster: endtoend.StartCluster(t, endtoend.Options{})}
	f.installChart(t)
	f.prepareWorkload(t)

	t.Run("ProcessesAreUnprivileged", f.testProcessesAreUnprivileged)
	t.Run("ReplicaVotesAndRotatorPublishes", f.testReplicaVotesAndRotatorPublishes)
	t.Run("Hangup", f.testHangup)
	t.Run("SecondSite", f.testSecondSite)
	t.Run("AgentService", f.testAgentService)
	t.Run("CSIVolume", f.testCSIVolume)
	t.Run("ExternalSecretsOperator", f.testExternalSecretsOperator)
	for name, p := range f.pods {
		require.NoError(t, p.stop(), name)
	}
}

// installChart follows the manual.
func (f *fixture) installChart(t *testing.T) {
	company := f.cluster.Companies[0]
	company.Replica.Stop()
	company.Issuer.Stop()
	f.addresses = map[string]string{
		"heptad-replica.heptad.svc.cluster.local:7400": company.ClientAddress,
		"heptad-replica.heptad.svc.cluster.local:7401": company.PeerAddress,
		"heptad-issuer.heptad.svc.cluster.local:7402":  company.IssuerAddress,
	}
	f.agentCertificatePath, _ = agenttest.CreateServerCertificate(t)
	workDirectory := filepath.Dir(f.agentCertificatePath)
	runStep := func(script string) {
		f.api.requireScript(t, `CHART=$PWD/deploy/helm/heptad; cd "$WORK_DIRECTORY"; `+script,
			"WORK_DIRECTORY="+workDirectory, "DIR="+company.Directory, "OFFLINE="+filepath.Join(company.Directory, "offline"))
	}
	values := readCodeBlocks(t, "operations/kubernetes.md", "yaml")[0] + additionalValues
	require.NoError(t, os.WriteFile(filepath.Join(workDirectory, "values.yaml"), []byte(values), 0o600))
	steps := readCodeBlocks(t, "operations/kubernetes.md", "sh")
	require.Len(t, steps, 4)

	runStep("kubectl create namespace heptad; kubectl config set-context --current --namespace heptad")
	runStep("kubectl create configmap kube-root-ca.crt --from-file ca.crt=" + f.api.certificatePath) // A controller's task.
	runStep(`for flags in "" "--values values.yaml"; do
		helm template heptad "$CHART" $flags | kubectl apply --dry-run=server --validate=strict --warnings-as-errors -f -
	done`)
	runStep(steps[0])
	runStep(steps[1])
	f.admitPods(t)
	f.importDataDirectory(t, steps[2], filepath.Join(company.Directory, "replica"))
	runStep(steps[3])
	f.admitPods(t)
	require.Equal(t, []string{
		"heptad-agent-0", "heptad-agent-1", "heptad-csi-provider-0", "heptad-gateway-0", "heptad-gateway-1",
		"heptad-issuer-0", "heptad-issuer-1", "heptad-replica-0", "heptad-rotator-0", "heptad-rotator-1",
	}, slices.Sorted(maps.Keys(f.pods)))
	f.startServices(t)
	f.startPods(t, "replica", "issuer", "gateway", "agent", "csi-provider")
	f.cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1/k8s/heptad/heptad-rotator", "--permission", "read-write")
	f.startPods(t, "rotator")
}

func (f *fixture) startPods(t *testing.T, components ...string) {
	var started []*pod
	for _, p := range f.pods {
		if slices.Contains(components, p.Metadata.Labels["app.kubernetes.io/component"]) {
			p.startContainers(t)
			started = append(started, p)
		}
	}
	for _, p := range started {
		p.waitUntilReady(t)
	}
}

// importDataDirectory runs the command that step passes to `kubectl exec`.
func (f *fixture) importDataDirectory(t *testing.T, step, sourceDirectory string) {
	match := regexp.MustCompile(`kubectl exec -i (\S+) -- ([^&]+)`).FindStringSubmatch(step)
	p := f.pods[match[1]]
	p.startContainers(t)
	archive, err := exec.Command("heptad", "volume", "export", sourceDirectory).Output()
	require.NoError(t, err)
	command := p.buildCommand(t, p.Spec.Containers[0], strings.Fields(match[2])...)
	command.Stdin = bytes.NewReader(archive)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.DirExists(t, p.getHostPath("/var/lib/heptad/replica/current/keys"))
	require.NoError(t, os.RemoveAll(sourceDirectory))
	require.NoError(t, p.process.Kill())
	require.ErrorContains(t, p.stop(), "killed", "the container must run until it is stopped")
}

func (f *fixture) testProcessesAreUnprivileged(t *testing.T) {
	f.api.requireScript(t, `kubectl create namespace restricted --dry-run=client -o json |
		kubectl label --local -f - -o json pod-security.kubernetes.io/enforce=restricted | kubectl create -f -`)
	for name, p := range f.pods {
		status := agenttest.ReadFile(t, fmt.Sprintf("/proc/%d/status", p.process.Pid))
		require.Regexp(t, `Uid:(\t[1-9]\d*){4}\n`, status, name)
		require.Regexp(t, `CapEff:\t0+\n`, status, name)
		if !strings.HasSuffix(name, "-0") {
			continue
		}
		_, err := f.api.runScript(`kubectl -n restricted create serviceaccount "$ACCOUNT"; kubectl -n restricted create -f - <<<"$POD"`,
			"ACCOUNT="+p.Spec.ServiceAccountName, "POD="+p.manifest)
		if name == "heptad-csi-provider-0" {
			require.ErrorContains(t, err, "hostPath")
		} else {
			require.NoError(t, err)
		}
	}
}

func (f *fixture) testReplicaVotesAndRotatorPublishes(t *testing.T) {
	f.cluster.KillReplicas(5, 6) // From here on, every quorum includes the chart's replica.
	operator := f.cluster.OpenSession(0)
	endtoend.PutValue(t, operator, "org1/default/vote", []byte("value"))
	waitUntil(t, func() error {
		_, err := operator.Get(endtoend.NewContext(t), rotatedKey)
		return err
	})
}

// testHangup moves each server's probes to another port. The CSI provider can by then no longer create its socket.
func (f *fixture) testHangup(t *testing.T) {
	for _, component := range []string{"rotator", "csi-provider"} {
		p := f.pods["heptad-"+component+"-0"]
		delete(f.addresses, p.name+":7403")
		p.prepareContainer(t, p.Spec.Containers[0])
		require.NoError(t, p.process.Signal(syscall.SIGHUP))
		p.waitUntilReady(t)
	}
}

func (f *fixture) testSecondSite(t *testing.T) {
	const render = "helm template site deploy/helm/heptad --set replica.enabled=false,issuer.enabled=false,gateway.enabled=false"
	_, err := f.api.runScript(render)
	require.ErrorContains(t, err, "externalIssuerAddresses is required")
	_, err = f.api.runScript(render + ",agent.replicas=3")
	require.ErrorContains(t, err, "replicas")
	manifests := f.api.requireScript(t, render+",externalIssuerAddresses={issuer.org1.example:7402}")
	require.Contains(t, manifests, `issuer_address = ["issuer.org1.example:7402"]`)
	require.Contains(t, manifests, "gateway_address = []")
	require.NotContains(t, manifests, "svc.cluster.local")
}
