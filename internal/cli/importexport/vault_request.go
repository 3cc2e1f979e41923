package importexport

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/base/retry"
)

const (
	maxVaultAttemptCount = 5
	// maxRateLimitWait is how long one request is repeated after status 429, unless VaultClient.Timeout is longer.
	maxRateLimitWait = 5 * time.Minute
)

// VaultClient sends requests to one Vault server.
type VaultClient struct {
	redact.Marker
	Transport http.RoundTripper
	Address   *url.URL
	Token     string
	// Namespace is a Vault Enterprise namespace, or empty.
	Namespace string
	Timeout   time.Duration
	// CACertificates holds, in PEM, the CAs that Transport trusts, or nothing for the system's.
	CACertificates []byte

	// rateLimitMutex is held by the one request that repeats after status 429.
	rateLimitMutex sync.Mutex
}

type vaultRequest struct {
	method, url string
	body        []byte
}

type vaultResponse struct {
	status int
	body   []byte
	// retryDelay is the value of Retry-After, or 0.
	retryDelay time.Duration
}

// ListPath returns the names directly under path. A server may truncate a list without a marker, as OpenBao
// does, so it requests the names after the last one until none is new. Vault ignores that parameter.
func (v *VaultClient) ListPath(ctx context.Context, path string) ([]string, error) {
	var names []string
	isListed, query := map[string]bool{}, url.Values{"list": {"true"}}
	for len(names) <= maxVaultKeyCount { // ListNames refuses more.
		page, err := FetchVaultData[struct{ Keys []string }](ctx, v, path, query.Encode(), nil)
		if errors.Is(err, ErrVaultPathEmpty) && len(names) > 0 {
			break
		}
		if err != nil {
			return nil, err
		}
		previousCount := len(names)
		for _, name := range page.Keys {
			if !isListed[name] {
				isListed[name] = true
				names = append(names, name)
			}
		}
		if len(names) == previousCount {
			break
		}
		query.Set("after", page.Keys[len(page.Keys)-1])
	}
	return names, nil
}

// FetchVaultData returns the data member of the response for path, also with ErrVaultNotFound, or the auth member of
// a new token. It sends a GET, or a POST if requestBody is not nil. No error quotes a response.
func FetchVaultData[Data any](
	ctx context.Context, vault *VaultClient, path, query string, requestBody []byte,
) (data Data, err error) {
	target := *vault.Address
	target.Path, target.RawQuery = strings.TrimSuffix(target.Path, "/")+"/v1/"+path, query
	request := vaultRequest{method: http.MethodGet, url: target.String(), body: requestBody}
	if requestBody != nil {
		request.method = http.MethodPost
	}
	answer, err := vault.sendWithRetries(ctx, request)
	status, body := answer.status, answer.body
	var response struct {
		Data, Auth *Data
		Errors     []string
	}
	isDecoded := json.Unmarshal(body, &response) == nil
	if response.Data = cmp.Or(response.Data, response.Auth); isDecoded && response.Data != nil {
		data = *response.Data
	}
	switch {
	case err != nil:
	case status == http.StatusForbidden:
		err = ErrVaultDenied
	case status == http.StatusNotFound && response.Errors != nil && len(response.Errors) == 0:
		err = ErrVaultPathEmpty
	case status == http.StatusNotFound:
		err = ErrVaultNotFound
	case status == http.StatusTooManyRequests:
		err = ErrVaultRateLimited
	case status != http.StatusOK:
		err = fmt.Errorf("status %d %s", status, http.StatusText(status))
	case !isDecoded || response.Data == nil:
		err = errors.New("the response is not one of Vault's API")
	default:
		return data, nil
	}
	return data, fmt.Errorf("%w: %s %s: %w", ErrVault, request.method, target.Redacted(), err)
}

// sendWithRetries repeats a request after a transient failure, and returns its last result.
func (v *VaultClient) sendWithRetries(ctx context.Context, request vaultRequest) (vaultResponse, error) {
	backoff := retry.Backoff{MinDelay: 200 * time.Millisecond, MaxDelay: 2 * time.Second}
	for attemptCount := 1; ; attemptCount++ {
		response, err := v.sendOnce(ctx, request)
		if response.status == http.StatusTooManyRequests {
			response, err = v.repeatWhileRateLimited(ctx, request, time.Now().Add(response.retryDelay))
		}
		isTransient := err != nil || response.status == http.StatusPreconditionFailed || response.status >= 500
		if !isTransient || attemptCount == maxVaultAttemptCount || backoff.Wait(ctx) != nil {
			return response, err
		}
	}
}

// repeatWhileRateLimited repeats a request from retryTime on. Refused requests repeat one at a time, so that the
// import slows to the server's rate and none of them starves.
func (v *VaultClient) repeatWhileRateLimited(
	ctx context.Context, request vaultRequest, retryTime time.Time,
) (vaultResponse, error) {
	v.rateLimitMutex.Lock()
	defer v.rateLimitMutex.Unlock()
	backoff := retry.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: 2 * time.Second}
	for deadline := time.Now().Add(max(maxRateLimitWait, v.Timeout)); retryTime.Before(deadline); {
		select {
		case <-time.After(time.Until(retryTime)):
		case <-ctx.Done():
			return vaultResponse{}, ctx.Err()
		}
		response, err := v.sendOnce(ctx, request)
		if response.status != http.StatusTooManyRequests {
			return response, err
		}
		retryTime = time.Now().Add(max(response.retryDelay, backoff.DrawDelay()))
	}
	return vaultResponse{status: http.StatusTooManyRequests}, nil
}

// sendOnce follows no redirect, which would disclose the token to another address.
func (v *VaultClient) sendOnce(ctx context.Context, request vaultRequest) (vaultResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	message, err := http.NewRequestWithContext(ctx, request.method, request.url, bytes.NewReader(request.body))
	if err != nil {
		return vaultResponse{}, err
	}
	message.Header.Set("X-Vault-Token", v.Token)
	message.Header.Set("X-Vault-Request", "true") // Vault Proxy can require it.
	if v.Namespace != "" {
		message.Header.Set("X-Vault-Namespace", v.Namespace)
	}
	response, err := v.Transport.RoundTrip(message)
	if err != nil {
		return vaultResponse{}, err
	}
	defer response.Body.Close()
	result := vaultResponse{status: response.StatusCode}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		result.retryDelay = time.Duration(seconds) * time.Second
	}
	result.body, err = io.ReadAll(io.LimitReader(response.Body, maxVaultResponseBytes))
	return result, err
}
