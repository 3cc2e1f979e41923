package csi

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"sigs.k8s.io/secrets-store-csi-driver/provider/v1alpha1"
)

func TestObjectsTakeDefaultsAndEverySpelling(t *testing.T) {
	for _, text := range []string{
		"- key: org1/a/b\n  version: 10\n  mode: 0440\n",
		"\ufeff---\r\n# comment\r\n- {key: 'org1/a/b', version: '010', mode: 0o440, path: b}\r\n",
		`[{"key": "org1/a/b", "version": 10, "mode": "0440"}]`,
	} {
		objects, err := parseObjects(text, defaultFileMode)
		require.NoError(t, err, text)
		require.Equal(t, []any{"b", uint64(10), int32(0o440)}, []any{objects[0].Path, objects[0].version, objects[0].mode}, text)
	}
}

func TestInvalidObjectsNameTheirCause(t *testing.T) {
	const entry = "- key: org1/a/b\n"
	for text, expected := range map[string]string{
		"":                              "0 entries",
		strings.Repeat(entry, 257):      "257 entries",
		"key: org1/a/b":                 "expected a YAML list",
		entry + "---\n" + entry:         "one YAML document",
		entry + "  objectName: a":       "objectName",
		entry + "  prefix: org1/a":      "either key or prefix",
		entry + "  mode: 420":           "leading zero",
		entry + "  mode: 04755":         "leading zero",
		entry + "  version: latest":     "decimal number",
		entry + "  path: ../a":          "relative path",
		entry + "  path: /a":            "relative path",
		entry + "  path: ..data":        "relative path",
		entry + "- key: org1":           "objects[1]",
		"- {prefix: org1/a, field: b}":  "need a key",
		"- {prefix: org1/a, path: a/.}": "relative path",
	} {
		_, err := parseObjects(text, defaultFileMode)
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzParseVolume(f *testing.F) {
	const jwt = "\x01the-secret-token"
	f.Add("- {key: org1/a/b, path: c/d, mode: 0400}\n- prefix: org1/a", "420")
	f.Fuzz(func(t *testing.T, objects, permission string) {
		tokens, err := json.Marshal(map[string]any{"heptad": map[string]string{"token": jwt}})
		require.NoError(t, err)
		attributes, err := json.Marshal(map[string]string{"objects": objects, tokensAttribute: string(tokens)})
		require.NoError(t, err)
		v, err := parseVolume(&v1alpha1.MountRequest{Attributes: string(attributes), Permission: permission}, "heptad")
		if err != nil {
			require.NotContains(t, err.Error(), jwt)
			return
		}
		require.Equal(t, jwt, v.token.JWT)
		for _, o := range v.objects {
			require.True(t, o.Path == "" || filepath.IsLocal(o.Path))
			require.LessOrEqual(t, o.mode, int32(0o777))
		}
	})
}
