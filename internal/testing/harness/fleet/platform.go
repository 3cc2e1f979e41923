package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

const (
	jwtIssuer   = "heptad-harness"
	jwtAudience = "heptad"
	// platformKeyFile is in the cluster's directory, and keySetFile in each company's.
	platformKeyFile = "platform.key"
	keySetFile      = "platform-keys.json"
)

// ConfigureLogins creates the key of the platform that signs workloads' JWTs, and makes every issuer accept them.
func ConfigureLogins(cluster *devcluster.Cluster) error {
	key := signature.GenerateKey(rand.Reader)
	keySet, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}})
	for _, company := range cluster.Companies {
		rule := config.JWTLogin{
			Issuer: jwtIssuer, Audience: jwtAudience, JWKSFile: keySetFile,
			BoundClaims: map[string]any{"company": company.Name}, Workload: "fleet/{host}/{sub}",
		}
		err = errors.Join(err,
			config.WriteFile(filepath.Join(company.Directory, keySetFile), keySet, config.PublicFileMode),
			company.EditIssuerConfig(func(issuer *config.Issuer) { issuer.JWTLogins = []config.JWTLogin{rule} }))
	}
	return errors.Join(err, config.WriteFile(filepath.Join(cluster.Directory, platformKeyFile), key, config.PrivateFileMode))
}

// formatHostPrefix returns the start of the SPIFFE IDs that the login rule gives a host's workloads.
func formatHostPrefix(company int, hostName string) string {
	return formatIdentityPrefix(company) + "fleet/" + hostName + "/"
}

func newJWTSigner(key ed25519.PrivateKey) (jose.Signer, error) {
	return jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
}

func loadPlatformSigner(clusterDirectory string) (jose.Signer, error) {
	path := filepath.Join(clusterDirectory, platformKeyFile)
	key, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", path, len(key), ed25519.PrivateKeySize)
	}
	return newJWTSigner(key)
}

func (p *process) buildLoginConfig(signer jose.Signer, hostName, workloadName string) client.LoginConfig {
	return client.LoginConfig{Company: p.company.Name, IssuerAddress: p.issuerAddress, GetJWT: func() (string, error) {
		now := time.Now()
		claims := jwt.Claims{
			Issuer: jwtIssuer, Audience: jwt.Audience{jwtAudience}, Subject: workloadName,
			IssuedAt: jwt.NewNumericDate(now), Expiry: jwt.NewNumericDate(now.Add(10 * time.Minute)),
		}
		return jwt.Signed(signer).Claims(claims).Claims(map[string]any{"company": p.company.Name, "host": hostName}).Serialize()
	}}
}

// logIn starts a workload on hostClient, and records it if the session has another identity than the JWT's.
// A transient workload never renews its certificate.
func (p *process) logIn(
	ctx context.Context, hostClient *client.Client, hostName, workloadName string, isTransient bool,
) (*client.Session, error) {
	settings := p.buildLoginConfig(p.signer, hostName, workloadName)
	settings.IsRenewalDisabled = isTransient
	session, err := hostClient.LogIn(ctx, settings)
	if identity := formatHostPrefix(p.company.Index, hostName) + workloadName; err == nil && session.GetID() != identity {
		p.recorder.addAccessEvents(history.AccessEvent{
			Kind: history.OtherIdentityAccess, Outcome: history.Granted, Identity: identity,
		})
	}
	return session, err
}
