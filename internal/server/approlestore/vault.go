package approlestore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/providerhttp"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

const (
	vaultTimeout = 5 * time.Second
	// maxVaultResponseBytes fits a list of about a million accessors.
	maxVaultResponseBytes = 64 << 20
)

// vaultClient calls the Vault server of an adoption.
type vaultClient struct {
	server  *approle.VaultServer
	permits chan struct{}
}

// vaultSecretID is the result of a lookup.
type vaultSecretID struct {
	Accessor   string            `json:"secret_id_accessor"`
	UseCount   int64             `json:"secret_id_num_uses"`
	Metadata   map[string]string `json:"metadata"`
	CreatedAt  time.Time         `json:"creation_time"`
	ExpiresAt  time.Time         `json:"expiration_time"`
	CIDRs      []string          `json:"cidr_list"`
	TokenCIDRs []string          `json:"token_bound_cidrs"`
}

// fetchData returns the data of a response, or nil for status 204 and 404. It sends a POST if body is not nil. It
// follows no redirect, which would disclose the token, and no error quotes a response.
func fetchData[Data any](ctx context.Context, v *vaultClient, path string, body map[string]string) (*Data, error) {
	select {
	case v.permits <- struct{}{}:
		defer func() { <-v.permits }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, vaultTimeout)
	defer cancel()
	response, err := v.sendRequest(ctx, path, body)
	if err != nil {
		return nil, fmt.Errorf("call Vault for the adoption of secret IDs: %w", err)
	}
	defer response.Body.Close()
	var decoded struct{ Data *Data }
	switch status := response.StatusCode; {
	case status == http.StatusNoContent || status == http.StatusNotFound:
		return nil, nil
	case status == http.StatusForbidden:
		return nil, fmt.Errorf("the token of the adoption has expired, or Vault denies it %s", path)
	case status != http.StatusOK:
		return nil, fmt.Errorf("the answer of Vault to %s has status %d", path, status)
	case json.NewDecoder(io.LimitReader(response.Body, maxVaultResponseBytes)).Decode(&decoded) != nil:
		return nil, fmt.Errorf("the answer to %s is not one of Vault's API", path)
	}
	return decoded.Data, nil
}

func (v *vaultClient) sendRequest(ctx context.Context, path string, body map[string]string) (*http.Response, error) {
	address, err := url.Parse(v.server.Address)
	if err != nil || address.Host == "" {
		return nil, errors.New("the address must be a URL such as https://vault.example:8200")
	}
	var authorities *x509.CertPool
	if len(v.server.CACertificates) > 0 {
		if authorities = x509.NewCertPool(); !authorities.AppendCertsFromPEM(v.server.CACertificates) {
			return nil, errors.New("the CA file contains no PEM certificate")
		}
	}
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		encoded, _ = json.Marshal(body) // It holds only text.
	}
	target := strings.TrimSuffix(v.server.Address, "/") + "/v1/" + path
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Close = true // Each secret ID is adopted once, so no connection is kept.
	request.Header.Set("X-Vault-Token", v.server.Token)
	request.Header.Set("X-Vault-Request", "true")
	if v.server.Namespace != "" {
		request.Header.Set("X-Vault-Namespace", v.server.Namespace)
	}
	return providerhttp.NewTransport(authorities).RoundTrip(request)
}

// fetchTokenExpiry returns the zero time for a token that never expires.
func (v *vaultClient) fetchTokenExpiry(ctx context.Context) (time.Time, error) {
	token, err := fetchData[struct {
		ExpiresAt time.Time `json:"expire_time"`
	}](ctx, v, "auth/token/lookup-self", nil)
	if token == nil {
		return time.Time{}, cmp.Or(err, errors.New("the server has no route auth/token/lookup-self"))
	}
	return token.ExpiresAt, nil
}

// hasRole reports whether Vault has a role with the same name and role ID. Only such a role's secret IDs are adopted.
func (v *vaultClient) hasRole(ctx context.Context, role *approle.Role) (bool, error) {
	found, err := fetchData[struct {
		RoleID string `json:"role_id"`
	}](ctx, v, "auth/"+parseName(role.Name).BuildPath()+"/role-id", nil)
	return found != nil && found.RoleID == role.RoleID, err
}

// lookUpSecretID returns nil if Vault has no such secret ID. path lacks "auth/".
func (v *vaultClient) lookUpSecretID(ctx context.Context, path, field, value string) (*vaultSecretID, error) {
	found, err := fetchData[vaultSecretID](ctx, v, "auth/"+path, map[string]string{field: value})
	if found != nil && (approle.CheckAccessor(found.Accessor) != nil || found.UseCount < 0) {
		return nil, fmt.Errorf("the answer of Vault to auth/%s has an invalid accessor or secret_id_num_uses", path)
	}
	return found, err
}

func (v *vaultClient) destroySecretID(ctx context.Context, role approle.Name, secretID string) error {
	path := "auth/" + role.BuildPath() + "/secret-id/destroy"
	_, err := fetchData[struct{}](ctx, v, path, map[string]string{"secret_id": secretID})
	return err
}

func (v *vaultClient) listAccessors(ctx context.Context, role *approle.Role) ([]string, error) {
	if hasRole, err := v.hasRole(ctx, role); !hasRole {
		return nil, err
	}
	path := "auth/" + parseName(role.Name).BuildPath() + "/secret-id?list=true"
	list, err := fetchData[struct{ Keys []string }](ctx, v, path, nil)
	if list == nil {
		return nil, err
	}
	return list.Keys, nil
}
