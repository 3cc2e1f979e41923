package importexport

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
)

const (
	maxVaultAttemptCount = 5
	// maxRateLimitWait is how long one request is repeated after status 429, unless VaultSource.Timeout is longer.
	maxRateLimitWait = 5 * time.Minute
)

type vaultResponse struct {
	status int
	body   []byte
	// retryDelay is the value of Retry-After, or 0.
	retryDelay time.Duration
}

// sendWithRetries repeats a request after a transient failure, and returns its last result.
func (v *VaultSource) sendWithRetries(ctx context.Context, target string) (vaultResponse, error) {
	backoff := retry.Backoff{MinDelay: 200 * time.Millisecond, MaxDelay: 2 * time.Second}
	for attemptCount := 1; ; attemptCount++ {
		response, err := v.sendGet(ctx, target)
		if response.status == http.StatusTooManyRequests {
			response, err = v.repeatWhileRateLimited(ctx, target, time.Now().Add(response.retryDelay))
		}
		isTransient := err != nil || response.status == http.StatusPreconditionFailed || response.status >= 500
		if !isTransient || attemptCount == maxVaultAttemptCount || backoff.Wait(ctx) != nil {
			return response, err
		}
	}
}

// repeatWhileRateLimited repeats a request from retryTime on. Refused requests repeat one at a time, so that the
// import slows to the server's rate and none of them starves.
func (v *VaultSource) repeatWhileRateLimited(
	ctx context.Context, target string, retryTime time.Time,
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
		response, err := v.sendGet(ctx, target)
		if response.status != http.StatusTooManyRequests {
			return response, err
		}
		retryTime = time.Now().Add(max(response.retryDelay, backoff.DrawDelay()))
	}
	return vaultResponse{status: http.StatusTooManyRequests}, nil
}

// sendGet follows no redirect, which would disclose the token to another address.
func (v *VaultSource) sendGet(ctx context.Context, target string) (vaultResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return vaultResponse{}, err
	}
	request.Header.Set("X-Vault-Token", v.Token)
	request.Header.Set("X-Vault-Request", "true") // Vault Proxy can require it.
	if v.Namespace != "" {
		request.Header.Set("X-Vault-Namespace", v.Namespace)
	}
	response, err := v.Transport.RoundTrip(request)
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
