//go:build !exchange

package buildinfo

// UsesExchange selects the request path of docs/internals/request-path.md for hosts, gateways and replicas, which
// cannot talk to those of the other path. It sends one request where that path keeps a stream per member. It is off
// until it has beaten that path for every company and class, also in an overload; build with "-tags exchange" to
// compare the two. Journal entry 2401 has the design.
const UsesExchange = false
