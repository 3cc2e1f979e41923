package jwtlogintest

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/oauth2"
)

// authorizationServer is the part of a provider at which a person logs in. A GET of the URL that the person
// would open approves the login.
type authorizationServer struct {
	provider *Provider

	mutex sync.Mutex
	// personClaims is nil if the person denies logins.
	personClaims map[string]any
	// requestsByCode holds the query for which each unredeemed authorization code was issued.
	requestsByCode map[string]url.Values
	// isDeviceAnswered has an entry for each unredeemed device code.
	isDeviceAnswered map[string]bool
	// challengesByDeviceCode holds the PKCE challenges, which this provider requires of a device too.
	challengesByDeviceCode map[string]string
}

// SetPerson sets the claims of the ID tokens of later logins. With nil, they are denied.
func (p *Provider) SetPerson(claims map[string]any) {
	p.authorization.mutex.Lock()
	defer p.authorization.mutex.Unlock()
	p.authorization.personClaims = claims
}

func newAuthorizationServer(provider *Provider, mux *http.ServeMux) *authorizationServer {
	s := &authorizationServer{provider: provider, requestsByCode: map[string]url.Values{}, isDeviceAnswered: map[string]bool{}}
	s.challengesByDeviceCode = map[string]string{}
	for pattern, handle := range map[string]http.HandlerFunc{
		"GET /authorize": s.handleAuthorization, "POST /token": s.handleToken,
		"POST /device": s.handleDeviceAuthorization, "GET /activate": s.handleActivation,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			handle(writer, request)
		})
	}
	return s
}

func writeJSON(writer http.ResponseWriter, status int, document map[string]any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(document)
}

func (s *authorizationServer) handleAuthorization(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	response := url.Values{"state": {query.Get("state")}}
	switch {
	case query.Get("code_challenge_method") != "S256" || !slices.Contains(strings.Fields(query.Get("scope")), "openid"):
		response.Set("error", "invalid_request")
	case s.personClaims == nil:
		response.Set("error", "access_denied")
	default:
		response.Set("code", rand.Text())
		s.requestsByCode[response.Get("code")] = query
	}
	http.Redirect(writer, request, query.Get("redirect_uri")+"?"+response.Encode(), http.StatusFound)
}

func (s *authorizationServer) handleDeviceAuthorization(writer http.ResponseWriter, request *http.Request) {
	if request.FormValue("code_challenge_method") != "S256" {
		writeJSON(writer, http.StatusBadRequest, map[string]any{"error": "invalid_request"})
		return
	}
	code := rand.Text()
	s.isDeviceAnswered[code], s.challengesByDeviceCode[code] = false, request.FormValue("code_challenge")
	writeJSON(writer, http.StatusOK, map[string]any{
		"device_code": code, "user_code": code, "expires_in": 300, "interval": 1,
		"verification_uri": s.provider.URL + "/activate", "verification_uri_complete": s.provider.URL + "/activate?code=" + code,
	})
}

func (s *authorizationServer) handleActivation(_ http.ResponseWriter, request *http.Request) {
	s.isDeviceAnswered[request.FormValue("code")] = true
}

func (s *authorizationServer) handleToken(writer http.ResponseWriter, request *http.Request) {
	s.provider.TokenRequestCount.Add(1)
	claims, errorCode := s.redeemGrant(request)
	if errorCode != "" {
		writeJSON(writer, http.StatusBadRequest, map[string]any{"error": errorCode})
		return
	}
	maps.Copy(claims, s.personClaims)
	writeJSON(writer, http.StatusOK, map[string]any{
		"access_token": rand.Text(), "token_type": "Bearer", "id_token": s.provider.SignToken(claims),
	})
}

func (s *authorizationServer) redeemGrant(request *http.Request) (claims map[string]any, errorCode string) {
	clientID, secret, _ := request.BasicAuth()
	if cmp.Or(clientID, request.FormValue("client_id")) != Audience || secret != url.QueryEscape(s.provider.ClientSecret) {
		return nil, "invalid_client"
	}
	challenge := oauth2.S256ChallengeFromVerifier(request.FormValue("code_verifier"))
	if deviceCode := request.FormValue("device_code"); deviceCode != "" {
		if s.challengesByDeviceCode[deviceCode] != challenge {
			return nil, "invalid_grant"
		}
		if !s.isDeviceAnswered[deviceCode] {
			return nil, "authorization_pending"
		}
		delete(s.isDeviceAnswered, deviceCode)
		if s.personClaims == nil {
			return nil, "access_denied"
		}
		return map[string]any{}, ""
	}
	query := s.requestsByCode[request.FormValue("code")]
	delete(s.requestsByCode, request.FormValue("code"))
	if query.Get("code_challenge") != challenge || query.Get("redirect_uri") != request.FormValue("redirect_uri") {
		return nil, "invalid_grant"
	}
	return map[string]any{"nonce": query.Get("nonce")}, ""
}
