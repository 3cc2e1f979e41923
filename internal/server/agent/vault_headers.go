package agent

import (
	"net/http"
	"strings"
)

// unsupportedHeaders request a protection that the agent does not provide.
var unsupportedHeaders = []struct{ name, feature string }{
	{wrapTTLHeader, "response wrapping of anything but a new secret ID"},
	{"X-Vault-MFA", "multi-factor authentication"},
}

// checkVaultHeaders refuses a header whose omission would change the meaning of the request. The consistency headers,
// such as X-Vault-Index, need no handling, because every read reflects all saved writes.
func checkVaultHeaders(header http.Header, allowsWrapping bool) error {
	for _, unsupported := range unsupportedHeaders {
		isAllowed := allowsWrapping && unsupported.name == wrapTTLHeader
		if !isAllowed && len(header.Values(unsupported.name)) > 0 {
			return newBadRequestError("%s is not supported: remove the header %s", unsupported.feature, unsupported.name)
		}
	}
	for _, namespace := range header.Values("X-Vault-Namespace") {
		if name := strings.Trim(namespace, "/"); name != "" && name != "root" {
			return newBadRequestError("X-Vault-Namespace is %.80q, but Vault namespaces are not supported: "+
				"unset VAULT_NAMESPACE, and give each tenant its own path with the agent's --mount", namespace)
		}
	}
	return nil
}
