package csi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"sigs.k8s.io/secrets-store-csi-driver/provider/v1alpha1"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const (
	tokensAttribute       = "csi.storage.k8s.io/serviceAccount.tokens"
	podNameAttribute      = "csi.storage.k8s.io/pod.name"
	podNamespaceAttribute = "csi.storage.k8s.io/pod.namespace"

	// defaultFileMode applies if the driver names none. It is the driver's own, because the files belong to root.
	defaultFileMode = 0o644
	modeBitCount    = 9
)

// knownAttributes are the parameters of a SecretProviderClass, and the volume attributes that the driver reads.
var knownAttributes = []string{"objects", "role", "secretProviderClass", "providerName"}

// volume is a mount request.
type volume struct {
	pod, role string
	token     serviceAccountToken
	objects   []object
}

type serviceAccountToken struct {
	redact.Marker `json:"-"`
	JWT           string    `json:"token"`
	ExpiryTime    time.Time `json:"expirationTimestamp"`
}

// object is an entry of the parameter "objects". It selects one key, or all keys under a prefix.
type object struct {
	Key     string `yaml:"key"`
	Prefix  string `yaml:"prefix"`
	Path    string `yaml:"path"`
	Field   string `yaml:"field"`
	Version string `yaml:"version"`
	Mode    string `yaml:"mode"`

	// applyDefaults sets these.
	version uint64
	mode    int32
}

// parseVolume returns the pod's name also with an error. No error quotes a token.
func parseVolume(request *v1alpha1.MountRequest, audience string) (v volume, err error) {
	var attributes map[string]string
	if json.Unmarshal([]byte(request.GetAttributes()), &attributes) != nil {
		return v, errors.New("attributes: expected a JSON object of strings")
	}
	v.pod, v.role = attributes[podNamespaceAttribute]+"/"+attributes[podNameAttribute], attributes["role"]
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		// A name with a slash belongs to Kubernetes or the driver.
		if !strings.Contains(name, "/") && !slices.Contains(knownAttributes, name) {
			return v, fmt.Errorf("unknown parameter %.80q, expected objects or role", name)
		}
	}
	mode, err := strconv.ParseUint(cmp.Or(request.GetPermission(), strconv.Itoa(defaultFileMode)), 10, modeBitCount)
	if err != nil {
		return v, fmt.Errorf("permission is %.20q, expected 0 to 511", request.GetPermission())
	}
	if v.objects, err = parseObjects(attributes["objects"], int32(mode)); err != nil {
		return v, err
	}
	var tokens map[string]serviceAccountToken
	if json.Unmarshal([]byte(attributes[tokensAttribute]), &tokens) != nil || tokens[audience].JWT == "" {
		return v, fmt.Errorf("the driver sent no service account token for the audience %q: "+
			"add it to tokenRequests of the CSIDriver secrets-store.csi.k8s.io", audience)
	}
	v.token = tokens[audience]
	return v, nil
}

func parseObjects(text string, defaultMode int32) (objects []object, err error) {
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&objects); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("objects: expected a YAML list of entries with key or prefix, path, field, version and mode: %.400s", err.Error())
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("objects: expected one YAML document")
	}
	if len(objects) == 0 || len(objects) > client.MaxGetManyKeys {
		return nil, fmt.Errorf("objects: %d entries, expected 1 to %d, such as \"- key: org1/default/password\"", len(objects), client.MaxGetManyKeys)
	}
	for index := range objects {
		if err := objects[index].applyDefaults(defaultMode); err != nil {
			return nil, fmt.Errorf("objects[%d]: %w", index, err)
		}
	}
	return objects, nil
}

// applyDefaults validates the object, and completes it.
func (o *object) applyDefaults(defaultMode int32) (err error) {
	switch {
	case (o.Key == "") == (o.Prefix == ""):
		return errors.New("expected either key or prefix")
	case o.Key != "":
		o.Path = cmp.Or(o.Path, path.Base(o.Key))
		_, err = operation.ParseKey(o.Key)
	case o.Version != "" || o.Field != "":
		return errors.New("version and field need a key, not a prefix")
	default:
		o.Prefix, o.Path = strings.TrimSuffix(o.Prefix, "/")+"/", strings.TrimSuffix(o.Path, "/")
	}
	if err != nil {
		return err
	}
	if o.version, err = strconv.ParseUint(cmp.Or(o.Version, "0"), 10, 64); err != nil {
		return fmt.Errorf("version is %.40q, expected a decimal number", o.Version)
	}
	o.mode = defaultMode
	if o.Mode != "" {
		// Kubernetes writes modes in decimal and chmod in octal, so "420" is ambiguous.
		mode, err := strconv.ParseUint(strings.TrimPrefix(o.Mode, "0o"), 8, modeBitCount)
		if err != nil || o.Mode[0] != '0' {
			return fmt.Errorf("mode is %.20q, expected octal digits with a leading zero, such as 0440", o.Mode)
		}
		o.mode = int32(mode)
	}
	if o.Path == "" {
		return nil
	}
	return checkFilePath(o.Path)
}
