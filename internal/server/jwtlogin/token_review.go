package jwtlogin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

const tokenReviewPath = "/apis/authentication.k8s.io/v1/tokenreviews"

// ErrReviewUnavailable reports a TokenReview that has neither accepted nor refused the token.
var ErrReviewUnavailable = errors.New("the Kubernetes TokenReview is unavailable")

// tokenReviewer asks a Kubernetes API server whether a token's service account and pod still exist.
type tokenReviewer struct {
	settings   *config.TokenReview
	httpClient *http.Client
}

type tokenReviewStatus struct {
	IsAuthenticated bool     `json:"authenticated"`
	Audiences       []string `json:"audiences"`
	Error           string   `json:"error"`
}

func newTokenReviewer(settings *config.TokenReview) (*tokenReviewer, error) {
	if err := providerhttp.CheckURL(settings.URL); err != nil {
		return nil, fmt.Errorf("url: %w", err)
	}
	if _, err := config.ReadFile(settings.TokenFile); err != nil {
		return nil, fmt.Errorf("token_file: %w", err)
	}
	httpClient, err := providerhttp.NewClient(settings.CAFile)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	// A redirect would send the login's token to another server.
	httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	httpClient.Timeout = loadTimeout
	return &tokenReviewer{settings: settings, httpClient: httpClient}, nil
}

// reviewToken returns nil if the API server accepts token for audience.
func (r *tokenReviewer) reviewToken(ctx context.Context, token, audience string) error {
	switch status, err := r.fetchStatus(ctx, token, audience); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrReviewUnavailable, err)
	case !status.IsAuthenticated:
		return fmt.Errorf("the Kubernetes TokenReview refuses the JWT: %.200q", strings.ReplaceAll(status.Error, token, "JWT"))
	case !slices.Contains(status.Audiences, audience):
		return fmt.Errorf("the Kubernetes TokenReview does not confirm the audience %q", audience)
	default:
		return nil
	}
}

func (r *tokenReviewer) fetchStatus(ctx context.Context, token, audience string) (*tokenReviewStatus, error) {
	ownToken, err := config.LoadFile(r.settings.TokenFile, config.DecodeText) // The kubelet rotates it.
	if err != nil {
		return nil, fmt.Errorf("token_file: %s", err.Error())
	}
	body, err := json.Marshal(map[string]any{
		"apiVersion": "authentication.k8s.io/v1", "kind": "TokenReview",
		"spec": map[string]any{"token": token, "audiences": []string{audience}},
	})
	if err != nil {
		return nil, err
	}
	location := strings.TrimSuffix(r.settings.URL, "/") + tokenReviewPath
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, location, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(ownToken)))
	request.Header.Set("Content-Type", "application/json")
	response, err := r.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("POST %s: status %d, expected 201; the account of token_file needs the "+
			"ClusterRole system:auth-delegator", location, response.StatusCode)
	}
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("POST %s: %w", location, err)
	}
	var review struct {
		Status *tokenReviewStatus `json:"status"`
	}
	if json.Unmarshal(content, &review) != nil || review.Status == nil {
		return nil, fmt.Errorf("POST %s: the response is not a TokenReview with a status", location)
	}
	return review.Status, nil
}
