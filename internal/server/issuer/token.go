package issuer

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

const (
	expirySize  = 8
	tokenIDSize = expirySize + 16
)

// tokenID is a token's expiry in big-endian nanoseconds, so that IDs sort by it, and a random nonce.
type tokenID [tokenIDSize]byte

// tokenCodec creates and checks enrollment tokens. A token's secret part is the base64url form of
// HMAC || tokenID || workload name.
type tokenCodec struct {
	redact.Marker
	prefix string
	secret []byte
}

func newTokenCodec(company string, secret []byte) tokenCodec {
	return tokenCodec{prefix: issuerapi.TokenPrefix + company + ".", secret: secret}
}

func (c tokenCodec) computeMAC(payload []byte) []byte {
	mac := hmac.New(sha256.New, c.secret)
	mac.Write(payload)
	return mac.Sum(nil)
}

func (c tokenCodec) createToken(workloadName string, expiry time.Time) (id tokenID, token string) {
	binary.BigEndian.PutUint64(id[:], uint64(expiry.UnixNano()))
	rand.Read(id[expirySize:])
	payload := append(id[:], workloadName...)
	return id, c.prefix + base64.RawURLEncoding.EncodeToString(append(c.computeMAC(payload), payload...))
}

// verifyToken takes the result of channel.BindToken.
func (c tokenCodec) verifyToken(token string, channel issuerapi.Channel, now time.Time) (id tokenID, workloadName string, err error) {
	encoded, hasPrefix := strings.CutPrefix(token, c.prefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(decoded) < sha256.Size+tokenIDSize || !hmac.Equal(decoded[:sha256.Size], channel.ComputeTokenProof(c.computeMAC(decoded[sha256.Size:]))) {
		return tokenID{}, "", fmt.Errorf("%w: this issuer did not create it", issuerapi.ErrUnknownToken)
	}
	payload := decoded[sha256.Size:]
	if expiry := time.Unix(0, int64(binary.BigEndian.Uint64(payload))); now.After(expiry) {
		return tokenID{}, "", fmt.Errorf("%w: the enrollment token expired at %s", issuerapi.ErrDenied, expiry.UTC().Format(time.RFC3339))
	}
	return tokenID(payload), string(payload[tokenIDSize:]), nil
}
