package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidTransactionFileIsRefusedWithoutQuotingValues(t *testing.T) {
	for content, expected := range map[string]string{
		`{"op": "put"}`:                                         "JSON array",
		`["hunter2"]`:                                           "index 0: expected an object",
		`[{"op": "get"}]`:                                       `op is "get"`,
		`[{"op": "put", "key": "k"}]`:                           "exactly one of",
		`[{"op": "put", "value": 42}]`:                          `field "value"`,
		`[{"op": "purge", "versions": 1}]`:                      `field "versions"`,
		`[{"op": "purge", "value": "hunter2"}]`:                 "does not apply to purge",
		`[{"op": "put", "value": "hunter2", "cas": null}]`:      `"cas" is null`,
		`[{"op": "put", "value_base64": "hunter2"}]`:            "not base64",
		`[{"op": "put", "value": "hunter2\ud800"}]`:             "use value_base64",
		"[{\"op\": \"put\", \"value\": \"hunter2\xff\"}]":       "invalid UTF-8",
		`[{"op": "purge"}, {"op": "destroy"}]`:                  "index 1: versions",
		`[{"op": "delete", "versions": []}]`:                    "at least one version",
		`[{"op": "purge", "cas": 1, "cas": 2}]`:                 "a field appears twice",
		`[{"op": "delete", "versions": [null]}]`:                "versions are numbered from 1",
		"[\n{\"op\": hunter2}]":                                 "invalid JSON at byte 8 of line 2",
		`[{"op": "put", "expires_at": "2030-01-31 12:00:00Z"}]`: "expires_at is not",
		`[{"op": "check", "key": "k"}]`:                         "cas or has_value",
	} {
		_, err := parseOperations([]byte(content))
		require.ErrorContains(t, err, expected, content)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
