package agent

import (
	"bytes"
	"net/http"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

// kv1Section names the one route of a KV version 1 mount. No section of a path equals it.
const kv1Section = "/"

func readKV1Secret(c *call) error {
	return c.sendValue(0, func(secret client.Secret, hasValue bool) (int, []byte, error) {
		if !hasValue {
			return 0, nil, errNotFound
		}
		body := startEnvelope(len(secret.Value)*4/3, c.agent.getPollSeconds(secret))
		return http.StatusOK, vaultdata.AppendObject(body, secret.Value), nil
	})
}

func writeKV1Secret(c *call) error {
	object := c.parameters.fields["data"]
	if len(bytes.Trim(object, "{} \t\r\n")) == 0 {
		return newBadRequestError("missing data fields")
	}
	put, err := c.buildPut(object)
	if err != nil {
		return err
	}
	return c.commitAfterRead(put)
}
