package agent

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	batchTokenPrefix = "hpb1."
	// A payload starts with the creation time and the expiry time, in big-endian nanoseconds.
	batchHeaderBytes = 16
	// The accessor is the start of the encoded nonce.
	batchAccessorLength = 26
)

// batchTokens issues and opens tokens that every agent with the same key file accepts. As in Vault, a batch
// token is stored nowhere, so it can be neither renewed nor revoked. It holds its login's credential,
// encrypted, and the replicas check that credential at every request.
type batchTokens struct {
	keyPath, clusterID string
	keys               atomic.Pointer[tokenKeys]
	sessions           *batchSessionCache
	// hasKeyError belongs to the goroutine that calls reloadKeys.
	hasKeyError bool
}

func (b *batchTokens) loadKeys() error {
	keys, err := config.LoadFile(b.keyPath, func(content []byte) (tokenKeys, error) { return parseTokenKeys(content, b.clusterID) })
	if err == nil {
		b.keys.Store(&keys)
	}
	return err
}

// reloadKeys keeps the previous keys while the file is invalid, and logs that once.
func (b *batchTokens) reloadKeys(logger *slog.Logger) {
	err := b.loadKeys()
	if err != nil && !b.hasKeyError {
		logger.Warn("the previous token keys stay in use", "error", err)
	}
	b.hasKeyError = err != nil
}

// encodeLoginCredential returns the seed of the key, which is Ed25519 after every login, followed by the chain.
func encodeLoginCredential(credential client.Credential) []byte {
	return append(credential.PrivateKey.(ed25519.PrivateKey).Seed(), wire.Encode(&wire.CertificateChain{Certificates: credential.Chain})...)
}

func decodeLoginCredential(encoded []byte) (client.Credential, error) {
	var chain wire.CertificateChain
	if len(encoded) < ed25519.SeedSize || chain.UnmarshalVT(encoded[ed25519.SeedSize:]) != nil {
		return client.Credential{}, errInvalidToken
	}
	return client.Credential{PrivateKey: ed25519.NewKeyFromSeed(encoded[:ed25519.SeedSize]), Chain: chain.Certificates}, nil
}

// issueToken returns the secret of a token for a result of encodeLoginCredential.
func (b *batchTokens) issueToken(credential []byte, expiryTime time.Time) string {
	payload := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))
	payload = binary.BigEndian.AppendUint64(payload, uint64(expiryTime.UnixNano()))
	return batchTokenPrefix + base64.RawURLEncoding.EncodeToString(b.keys.Load().encryptPayload(append(payload, credential...)))
}

// openToken returns errInvalidToken unless secret is a valid batch token. The caller must release t.batch.
func (b *batchTokens) openToken(secret string) (t *token, err error) {
	encoded := strings.TrimPrefix(secret, batchTokenPrefix)
	sealed, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil {
		return nil, errInvalidToken
	}
	payload := b.keys.Load().decryptPayload(sealed)
	if len(payload) < batchHeaderBytes {
		return nil, errInvalidToken
	}
	creationTime := time.Unix(0, int64(binary.BigEndian.Uint64(payload)))
	expiryTime := time.Unix(0, int64(binary.BigEndian.Uint64(payload[8:])))
	if !time.Now().Before(expiryTime) {
		return nil, errInvalidToken
	}
	entry, err := b.sessions.acquireSession(payload[batchHeaderBytes:])
	if err != nil {
		return nil, err
	}
	t = &token{
		workload: &entry.owner.workload, session: entry.session, batch: entry, accessor: encoded[:batchAccessorLength],
		creationTime: creationTime, maxExpiryTime: expiryTime, lifetime: expiryTime.Sub(creationTime).Round(time.Second),
		hasKey: func() bool { return b.keys.Load().decryptPayload(sealed) != nil },
	}
	t.expiryTime.Store(&expiryTime)
	return t, nil
}

// sendBatchToken answers the creation of a token.
func (c *call) sendBatchToken(credential []byte, expiryTime time.Time) error {
	return c.sendBatchSecret(c.agent.batchTokens.issueToken(credential, expiryTime))
}

func (c *call) sendBatchSecret(secret string) error {
	t, err := c.agent.batchTokens.openToken(secret)
	if err != nil {
		return err
	}
	defer t.batch.releaseSession()
	return c.sendAuth(t, secret)
}
