package jwtlogintest

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

// ReviewerToken is the bearer token that an APIServer accepts.
const ReviewerToken = "reviewer"

// APIServer serves Kubernetes' TokenReview over HTTPS until the test ends.
type APIServer struct {
	// Settings is the token_review of a rule that uses this server.
	Settings *config.TokenReview
	// DeletedTokens has the tokens of deleted service accounts as its keys. All others are valid.
	DeletedTokens sync.Map
	ReviewCount   atomic.Int64
}

// NewAPIServer starts an API server.
func NewAPIServer(t testing.TB) *APIServer {
	s, mux := &APIServer{}, http.NewServeMux()
	mux.HandleFunc("POST /apis/authentication.k8s.io/v1/tokenreviews", s.handleReview)
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	s.Settings = &config.TokenReview{URL: server.URL, CAFile: SaveCAFile(t, server), TokenFile: filepath.Join(t.TempDir(), "token")}
	require.NoError(t, os.WriteFile(s.Settings.TokenFile, []byte(ReviewerToken+"\n"), config.PrivateFileMode))
	return s
}

func (s *APIServer) handleReview(writer http.ResponseWriter, request *http.Request) {
	var review struct {
		Spec struct {
			Token     string   `json:"token"`
			Audiences []string `json:"audiences"`
		} `json:"spec"`
	}
	if request.Header.Get("Authorization") != "Bearer "+ReviewerToken || json.NewDecoder(request.Body).Decode(&review) != nil {
		writeJSON(writer, http.StatusUnauthorized, map[string]any{"kind": "Status", "status": "Failure"})
		return
	}
	s.ReviewCount.Add(1)
	status := map[string]any{"authenticated": true, "audiences": review.Spec.Audiences}
	if _, isDeleted := s.DeletedTokens.Load(review.Spec.Token); isDeleted {
		status = map[string]any{"user": map[string]any{}, "error": "[invalid bearer token, service account token has been invalidated]"}
	}
	writeJSON(writer, http.StatusCreated, map[string]any{"kind": "TokenReview", "spec": review.Spec, "status": status})
}

// SaveCAFile returns the path of a PEM file with the self-signed certificate of server.
func SaveCAFile(t testing.TB, server *httptest.Server) string {
	path := filepath.Join(t.TempDir(), "ca.pem")
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(path, content, config.PrivateFileMode))
	return path
}
