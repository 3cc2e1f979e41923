package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildSecretHolders returns a value of each type that holds a secret, derived from 32 secret bytes.
func buildSecretHolders(t *testing.T, secret []byte) []any {
	privateKey := ed25519.NewKeyFromSeed(secret)
	p256Key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)
	require.NoError(t, err)
	p256Signer, err := signature.NewSigner(p256Key)
	require.NoError(t, err)
	root, err := pki.NewRoot("org1.example", privateKey, pki.NewValidity(time.Now(), time.Hour, 0))
	require.NoError(t, err)
	wrappingKey, err := envelope.NewPrivateWrappingKey(bytes.NewReader(secret))
	require.NoError(t, err)
	resumptionKey, err := channel.DeriveResumptionKey(wire.Digest{}, privateKey)
	require.NoError(t, err)
	return []any{
		client.Credential{PrivateKey: privateKey}, client.Credential{PrivateKey: p256Key},
		client.Secret{Value: secret}, client.GetResult{Secret: client.Secret{Value: secret}}, client.NewPut("key", secret),
		client.Snapshot{Secrets: map[string]client.Secret{"key": {Value: secret}}},
		pki.KeyPair{PrivateKey: privateKey}, root, p256Signer, membership.Credential{Signer: signature.NewEd25519Signer(privateKey)},
		envelope.DataKey(secret), wrappingKey, envelope.PrivateWrappingKeys{wrappingKey}, resumptionKey, datadir.SigningKey{PrivateKey: privateKey},
		issuerapi.Enrollment{Token: string(secret)}, issuerapi.UnwrapResult{Key: envelope.DataKey(secret)},
		secretfile.Entry{Value: secret}, importexport.VaultClient{Token: string(secret)},
		importexport.VaultSource{VaultClient: &importexport.VaultClient{Token: string(secret)}},
	}
}

// encodeInEveryWay returns value in each encoding, alone and nested.
func encodeInEveryWay(t *testing.T, value any) string {
	var output bytes.Buffer
	removeTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	options := &slog.HandlerOptions{ReplaceAttr: removeTime}
	for _, nested := range []any{value, []any{value}, map[string]any{"key": value}, &struct{ Field any }{value}} {
		slog.New(slog.NewJSONHandler(&output, options)).Info("message", "value", nested)
		slog.New(slog.NewTextHandler(&output, options)).Info("message", "value", nested)
		require.NoError(t, json.NewEncoder(&output).Encode(nested))
		for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x", "%d"} {
			fmt.Fprintf(&output, verb+"\n", nested)
		}
	}
	return output.String()
}

// An output that does not depend on the secret cannot contain it, in any encoding.
func TestNoEncodingDependsOnASecret(t *testing.T) {
	first, second := buildSecretHolders(t, bytes.Repeat([]byte{'a'}, 32)), buildSecretHolders(t, bytes.Repeat([]byte{'b'}, 32))
	for index, holder := range first {
		t.Run(fmt.Sprintf("%T", holder), func(t *testing.T) {
			require.Equal(t, encodeInEveryWay(t, holder), encodeInEveryWay(t, second[index]))
		})
	}
}
