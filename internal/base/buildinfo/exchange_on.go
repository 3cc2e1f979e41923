//go:build !streams

package buildinfo

// UsesExchange selects the request path of docs/internals/request-path.md.
const UsesExchange = true
