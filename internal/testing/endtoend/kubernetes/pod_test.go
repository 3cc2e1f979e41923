package kubernetes

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

type podObject struct {
	Metadata struct{ Labels map[string]string }
	Spec     struct {
		ServiceAccountName         string
		SecurityContext            struct{ RunAsUser, RunAsGroup, FSGroup uint32 }
		InitContainers, Containers []container
		Volumes                    []volumeSource
	}
}

type container struct {
	Command, Args []string
	Ports         []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                  []struct{ Name, MountPath string }
	SecurityContext               struct{ RunAsUser *uint32 }
	LivenessProbe, ReadinessProbe probe
}

type probe struct{ HTTPGet struct{ Path, Port string } }

type volumeSource struct {
	Name              string
	ConfigMap, Secret *struct {
		Name, SecretName string
		DefaultMode      os.FileMode
	}
	ServiceAccountToken                       *struct{ Audience, Path string }
	Projected                                 struct{ Sources []volumeSource }
	EmptyDir, PersistentVolumeClaim, HostPath *struct{}
}

// pod is a running process, or one that start will run. Under root, it has the user of its security context.
type pod struct {
	podObject
	node                      *node
	name, subdomain, manifest string
	process                   *os.Process
	stop                      func() error
	isReady                   atomic.Bool
	connectionCount           atomic.Int64
}

func (p *pod) matchesSelector(selector map[string]any) bool {
	for name, value := range selector {
		if p.Metadata.Labels[name] != value {
			return false
		}
	}
	return true
}

func (p *pod) getHostPath(containerPath string) string {
	return filepath.Join(p.node.directory, p.name, containerPath)
}

func (p *pod) getPortAddress(t *testing.T, name string) string {
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == name {
			return p.node.getAddress(t, p.name, port.ContainerPort)
		}
	}
	t.Fatalf("%s has no port %q", p.name, name)
	return ""
}

// buildReplacer maps only the paths and ports that c declares.
func (p *pod) buildReplacer(t *testing.T, c container) *strings.Replacer {
	pairs := slices.Clone(p.node.dnsReplacements)
	for _, mount := range c.VolumeMounts {
		pairs = append(pairs, mount.MountPath, p.getHostPath(mount.MountPath))
	}
	for _, port := range c.Ports {
		for _, prefix := range []string{`"`, "="} {
			pairs = append(pairs, fmt.Sprint(prefix, ":", port.ContainerPort), prefix+p.getPortAddress(t, port.Name))
		}
	}
	return strings.NewReplacer(pairs...)
}

func (p *pod) buildCommand(t *testing.T, c container, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.node.directory, arguments[0]))
	for _, argument := range arguments[1:] {
		command.Args = append(command.Args, p.buildReplacer(t, c).Replace(argument))
	}
	command.Dir, command.Env = "/", []string{"TMPDIR=/absent"} // The image has no writable directory.
	if security := p.Spec.SecurityContext; os.Geteuid() == 0 {
		userID := *cmp.Or(c.SecurityContext.RunAsUser, &security.RunAsUser)
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: security.RunAsGroup, Groups: []uint32{security.FSGroup}}}
	}
	return command
}

// setAccess gives path to the pod's fsGroup, as the kubelet does.
func (p *pod) setAccess(t *testing.T, path string, mode os.FileMode) {
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(path, 0, int(p.Spec.SecurityContext.FSGroup)))
	}
	require.NoError(t, os.Chmod(path, mode))
}

func (p *pod) writeVolume(t *testing.T, c container, source volumeSource, directory string) {
	require.NoError(t, os.MkdirAll(directory, 0o755))
	writeFile := func(name string, content []byte, mode os.FileMode) {
		path := filepath.Join(directory, name)
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		p.setAccess(t, path, cmp.Or(mode, 0o640))
	}
	switch {
	case source.EmptyDir != nil || source.PersistentVolumeClaim != nil:
		p.setAccess(t, directory, 0o775|os.ModeSetgid)
	case source.Secret != nil:
		for name, encoded := range p.node.findObject(t, "Secret", source.Secret.SecretName).Data {
			content, err := base64.StdEncoding.DecodeString(encoded)
			require.NoError(t, err)
			writeFile(name, content, source.Secret.DefaultMode)
		}
	case source.ConfigMap != nil:
		configMap := p.node.findObject(t, "ConfigMap", source.ConfigMap.Name)
		for name, text := range configMap.Data {
			writeFile(name, []byte(p.buildReplacer(t, c).Replace(text)), source.ConfigMap.DefaultMode)
		}
		for name, content := range configMap.BinaryData {
			writeFile(name, content, source.ConfigMap.DefaultMode)
		}
	case source.ServiceAccountToken != nil:
		token := p.node.api.requireScript(t, `kubectl create token "$ACCOUNT" ${AUDIENCE:+--audience "$AUDIENCE"}`,
			"ACCOUNT="+p.Spec.ServiceAccountName, "AUDIENCE="+source.ServiceAccountToken.Audience)
		writeFile(source.ServiceAccountToken.Path, []byte(token), 0)
	}
	for _, projected := range source.Projected.Sources {
		p.writeVolume(t, c, projected, directory)
	}
}

// prepareContainer writes the volumes of c, and returns its command.
func (p *pod) prepareContainer(t *testing.T, c container) *exec.Cmd {
	for _, mount := range c.VolumeMounts {
		index := slices.IndexFunc(p.Spec.Volumes, func(volume volumeSource) bool { return volume.Name == mount.Name })
		p.writeVolume(t, c, p.Spec.Volumes[index], p.getHostPath(mount.MountPath))
	}
	return p.buildCommand(t, c, slices.Concat(c.Command, c.Args)...)
}

func (p *pod) startContainers(t *testing.T) {
	for _, c := range p.Spec.InitContainers {
		output, err := p.prepareContainer(t, c).CombinedOutput()
		require.NoError(t, err, "%s: %s", p.name, output)
	}
	command := p.prepareContainer(t, p.Spec.Containers[0])
	p.stop = startProcess(t, command, syscall.SIGTERM)
	p.process = command.Process
}

func (p *pod) waitUntilReady(t *testing.T) {
	for _, check := range []probe{p.Spec.Containers[0].LivenessProbe, p.Spec.Containers[0].ReadinessProbe} {
		waitUntil(t, func() error {
			response, err := http.Get("http://" + p.getPortAddress(t, check.HTTPGet.Port) + check.HTTPGet.Path)
			if err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("%s%s: %s", p.name, check.HTTPGet.Path, body)
			}
			return err
		})
	}
	p.isReady.Store(true)
}
