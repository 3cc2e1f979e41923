package config

import "context"

type loadedClientKey struct{}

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
