package kubernetes

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
)

// object has the fields that node needs of a workload, Service, ConfigMap or Secret.
type object struct {
	Kind       string
	Metadata   struct{ Name string }
	Data       map[string]string
	BinaryData map[string][]byte
	Spec       struct {
		Replicas             int
		ServiceName          string
		Template             struct{ Metadata, Spec map[string]any }
		VolumeClaimTemplates []struct{ Metadata struct{ Name string } }

		ClusterIP                string
		Selector                 map[string]any
		PublishNotReadyAddresses bool
		Ports                    []struct {
			Port       int
			TargetPort string
		}
	}
}

// node does the work of the controllers, the kubelet, DNS and kube-proxy for one namespace, with processes in place of
// containers. In their arguments and configuration it replaces only mount paths, listen addresses and the names of Services.
type node struct {
	api *apiServer
	// directory holds the binary, and a subdirectory for each pod.
	directory string
	// addresses maps POD:PORT, and the DNS name and port of a Service, to a loopback address.
	addresses map[string]string
	objects   []object
	pods      map[string]*pod
	// dnsReplacements holds pairs for strings.NewReplacer.
	dnsReplacements []string
}

func (n *node) getAddress(t *testing.T, host string, port int) string {
	name := fmt.Sprint(host, ":", port)
	if n.addresses[name] == "" {
		n.addresses[name] = porttest.ReserveAddress(t)
	}
	return n.addresses[name]
}

// admitPods has the API server validate and complete a pod of each workload, as it does for a controller.
func (n *node) admitPods(t *testing.T) {
	var list struct{ Items []object }
	n.api.requireJSON(t, &list, "kubectl get statefulsets,deployments,daemonsets,services,configmaps,secrets -o json")
	n.objects, n.pods = list.Items, map[string]*pod{}
	for _, workload := range n.objects {
		template := workload.Spec.Template
		if template.Spec == nil {
			continue
		}
		for _, claim := range workload.Spec.VolumeClaimTemplates {
			volume := map[string]any{"name": claim.Metadata.Name, "persistentVolumeClaim": map[string]any{"claimName": claim.Metadata.Name}}
			template.Spec["volumes"] = append(template.Spec["volumes"].([]any), volume)
		}
		template.Metadata["name"] = workload.Metadata.Name
		manifest, err := json.Marshal(map[string]any{"apiVersion": "v1", "kind": "Pod", "metadata": template.Metadata, "spec": template.Spec})
		require.NoError(t, err)
		var admitted podObject
		n.api.requireJSON(t, &admitted, `kubectl create --dry-run=server -o json -f - <<<"$POD"`, "POD="+string(manifest))
		for index := range max(1, workload.Spec.Replicas) {
			name := fmt.Sprint(workload.Metadata.Name, "-", index)
			n.pods[name] = &pod{podObject: admitted, node: n, name: name, subdomain: workload.Spec.ServiceName, manifest: string(manifest)}
		}
	}
}

func (n *node) findObject(t *testing.T, kind, name string) object {
	index := slices.IndexFunc(n.objects, func(o object) bool { return o.Kind == kind && o.Metadata.Name == name })
	require.NotEqual(t, -1, index, "there is no %s %s", kind, name)
	return n.objects[index]
}

// endpoint is a pod's port behind a Service.
type endpoint struct {
	pod     *pod
	address string
}

// startServices gives each Service, and each pod of a headless one, an address.
func (n *node) startServices(t *testing.T) {
	n.dnsReplacements = []string{`"https://kubernetes.default.svc"`, `"https://` + n.api.address + `"`}
	for _, service := range n.objects {
		for _, port := range service.Spec.Ports {
			publishName := func(name string, endpoints ...endpoint) {
				host := name + ".heptad.svc.cluster.local"
				address := n.getAddress(t, host, port.Port)
				n.dnsReplacements = append(n.dnsReplacements, fmt.Sprintf(`"%s:%d"`, host, port.Port), `"`+address+`"`)
				startProxy(t, address, endpoints, service.Spec.PublishNotReadyAddresses)
			}
			var endpoints []endpoint
			for _, p := range n.pods {
				if !p.matchesSelector(service.Spec.Selector) {
					continue
				}
				target := endpoint{p, p.getPortAddress(t, port.TargetPort)}
				endpoints = append(endpoints, target)
				if p.subdomain == service.Metadata.Name {
					publishName(p.name+"."+p.subdomain, target)
				}
			}
			if service.Spec.ClusterIP != "None" {
				publishName(service.Metadata.Name, endpoints...)
			}
		}
	}
}

// startProxy passes each connection to the next running endpoint that is ready, or to any if isReadinessIgnored.
func startProxy(t *testing.T, address string, endpoints []endpoint, isReadinessIgnored bool) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	var connectionCount atomic.Int64
	forwardConnection := func(source net.Conn) {
		defer source.Close()
		firstIndex := int(connectionCount.Add(1))
		for offset := range endpoints {
			target := endpoints[(firstIndex+offset)%len(endpoints)]
			if !isReadinessIgnored && !target.pod.isReady.Load() {
				continue
			}
			if destination, err := net.Dial("tcp", target.address); err == nil {
				target.pod.connectionCount.Add(1)
				copyBothWays(source, destination)
				return
			}
		}
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forwardConnection(source)
		}
	}()
}

func copyBothWays(first, second net.Conn) {
	var copies sync.WaitGroup
	for _, pair := range [][2]net.Conn{{first, second}, {second, first}} {
		copies.Go(func() {
			defer pair[0].Close()
			_, _ = io.Copy(pair[0], pair[1]) // Either side may close at any time.
		})
	}
	copies.Wait()
}
