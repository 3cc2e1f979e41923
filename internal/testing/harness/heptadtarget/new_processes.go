package heptadtarget

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
)

const (
	jwtIssuer   = "heptad-harness"
	jwtAudience = "heptad"
)

// newProcesses is the platform of the processes that new_process_period starts.
type newProcesses struct {
	signer                 jose.Signer
	getCount, startedCount atomic.Uint64
}

// configureLogins makes every issuer accept the JWTs of new processes.
func (s *system) configureLogins() (err error) {
	if s.Workload.NewProcessPeriod == 0 {
		return nil
	}
	key := signature.GenerateKey(rand.Reader)
	if s.newProcesses.signer, err = jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil); err != nil {
		return err
	}
	keySet, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}})
	if err != nil {
		return err
	}
	rule := config.JWTLogin{Issuer: jwtIssuer, Audience: jwtAudience, JWKSFile: filepath.Join(s.cluster.Directory, "jwks.json"), Workload: "process/{sub}"}
	rule.AllowsAnySubject = true
	for _, company := range s.cluster.Companies {
		if err := company.EditIssuerConfig(func(issuer *config.Issuer) { issuer.JWTLogins = []config.JWTLogin{rule} }); err != nil {
			return err
		}
	}
	return config.WriteFile(rule.JWKSFile, keySet, config.PublicFileMode)
}

// getSecret gives every new_process_period-th get to a new process of the session's company: a client
// without connections, certificate or data keys.
func (s *system) getSecret(ctx context.Context, session int, key string) (client.Secret, error) {
	if period := uint64(s.Workload.NewProcessPeriod); period == 0 || s.newProcesses.getCount.Add(1)%period != 0 {
		return s.sessions[session].Get(ctx, key)
	}
	claims := jwt.Claims{
		Issuer: jwtIssuer, Audience: jwt.Audience{jwtAudience}, Expiry: jwt.NewNumericDate(time.Now().Add(time.Hour)),
		Subject: fmt.Sprint(s.newProcesses.startedCount.Add(1)),
	}
	host, err := client.New(s.operators[0].GetClient().GetTrust(), client.Options{})
	if err != nil {
		return client.Secret{}, err
	}
	defer host.Close()
	company := s.cluster.Companies[findBlock(session, len(s.sessions), len(s.cluster.Companies))]
	process, err := host.LogIn(ctx, client.LoginConfig{
		Company: company.Name, IssuerAddress: company.IssuerAddresses.String(), GetJWT: jwt.Signed(s.newProcesses.signer).Claims(claims).Serialize,
	})
	if err != nil {
		return client.Secret{}, err
	}
	return process.Get(ctx, key)
}
