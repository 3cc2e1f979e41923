//go:build exchange

package buildinfo

// UsesExchange is true in a build with the tag "exchange".
const UsesExchange = true
