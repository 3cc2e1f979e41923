package jwtlogin

import (
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

const (
	// These bound the work for a token that names no key.
	maxKeyCount   = 128
	maxRSAKeyBits = 8192
	// minRSAKeyBits is required by RFC 7518.
	minRSAKeyBits = 2048
)

// discoverKeys repeats the discovery on new connections at each load, so it follows a change of jwks_uri or caFile too.
func discoverKeys(ctx context.Context, issuerURL, caFile string) ([]jose.JSONWebKey, error) {
	httpClient, err := providerhttp.NewClient(caFile)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %s", err.Error())
	}
	defer httpClient.CloseIdleConnections()
	var metadata struct {
		KeySetURL string `json:"jwks_uri"`
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, httpClient), issuerURL)
	if err == nil {
		err = provider.Claims(&metadata)
	}
	if err != nil {
		// The library's error can hold a whole response body.
		return nil, fmt.Errorf("OIDC discovery at %s: %.300s", issuerURL, err.Error())
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, metadata.KeySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", metadata.KeySetURL, response.StatusCode)
	}
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", metadata.KeySetURL, err)
	}
	return decodeKeySet(content)
}

// unusableKeySetError reports a well-formed JWK Set that cannot be adopted. It still withdraws the keys that it lacks.
type unusableKeySetError struct {
	error
	keys []jose.JSONWebKey
}

// decodeKeySet returns the signature keys of a JWK Set. It skips the others, as RFC 7517 advises,
// unless none is usable. An empty set is valid, and withdraws every key.
func decodeKeySet(content []byte) ([]jose.JSONWebKey, error) {
	var set struct {
		Keys json.RawMessage `json:"keys"`
	}
	content, err := config.DecodeText(content)
	if err == nil {
		err = json.Unmarshal(content, &set)
	}
	if err != nil {
		return nil, fmt.Errorf("expected a JWK Set in JSON: %w", err)
	}
	var entries []json.RawMessage // A provider in Go encodes an empty set as null.
	if json.Unmarshal(set.Keys, &entries) != nil {
		return nil, errors.New(`expected a JWK Set: an object with an array "keys"`)
	}
	var keys []jose.JSONWebKey
	var errs []error
	for index, encoded := range entries {
		if key, err := decodeSignatureKey(encoded); err == nil {
			keys = append(keys, key)
		} else if index < maxKeyCount {
			errs = append(errs, fmt.Errorf("keys[%d]: %w", index, err))
		}
	}
	switch {
	case len(entries) > maxKeyCount:
		return nil, unusableKeySetError{fmt.Errorf("the JWK Set has %d keys, limit %d", len(entries), maxKeyCount), keys}
	case len(keys) == 0 && len(errs) > 0:
		return nil, unusableKeySetError{errors.Join(errs...), nil}
	default:
		return keys, nil
	}
}

func (e unusableKeySetError) lacksKey(cached jose.JSONWebKey) bool {
	return !slices.ContainsFunc(e.keys, func(key jose.JSONWebKey) bool { return reflect.DeepEqual(key.Key, cached.Key) })
}

func decodeSignatureKey(encoded []byte) (key jose.JSONWebKey, err error) {
	if err := key.UnmarshalJSON(encoded); err != nil {
		return key, err
	}
	var purpose struct {
		Operations []string `json:"key_ops"`
	}
	if err := json.Unmarshal(encoded, &purpose); err != nil {
		return key, err
	}
	// A SPIFFE bundle has the use "jwt-svid".
	hasSignatureUse := slices.Contains([]string{"", "sig", "jwt-svid"}, key.Use)
	allowsVerification := len(purpose.Operations) == 0 || slices.Contains(purpose.Operations, "verify")
	if !key.IsPublic() || !hasSignatureUse || !allowsVerification {
		return key, errors.New("expected a public key for signatures")
	}
	if rsaKey, isRSA := key.Key.(*rsa.PublicKey); isRSA && (rsaKey.N.BitLen() < minRSAKeyBits || rsaKey.N.BitLen() > maxRSAKeyBits) {
		return key, fmt.Errorf("the RSA key has %d bits, expected %d to %d", rsaKey.N.BitLen(), minRSAKeyBits, maxRSAKeyBits)
	}
	return key, nil
}
