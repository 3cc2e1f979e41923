package config

import (
	"context"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

type (
	loadedClientKey  struct{}
	loadedKeyPairKey struct{}
)

// WithLoadedClient makes ResolveClient return loaded, unless that is nil, whatever the file holds by then.
func WithLoadedClient(ctx context.Context, loaded *Client) context.Context {
	return context.WithValue(ctx, loadedClientKey{}, loaded)
}

// ResolveClient returns the argument of WithLoadedClient, or else loads path.
func ResolveClient(ctx context.Context, path string) (*Client, error) {
	if loaded, _ := ctx.Value(loadedClientKey{}).(*Client); loaded != nil {
		return loaded, nil
	}
	return LoadClient(path)
}

// WithLoadedKeyPair makes ResolveKeyPair return loaded, unless that is nil, whatever the file holds by then.
func WithLoadedKeyPair(ctx context.Context, loaded *pki.KeyPair) context.Context {
	return context.WithValue(ctx, loadedKeyPairKey{}, loaded)
}

// ResolveKeyPair returns the argument of WithLoadedKeyPair, or else loads path.
func ResolveKeyPair(ctx context.Context, path string) (pki.KeyPair, error) {
	if loaded, _ := ctx.Value(loadedKeyPairKey{}).(*pki.KeyPair); loaded != nil {
		return *loaded, nil
	}
	return LoadKeyPair(path)
}
