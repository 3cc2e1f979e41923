//go:build streams

package buildinfo

// UsesExchange is false in a build with the tag "streams", which selects the earlier request path for comparisons.
// That path keeps a stream per member, and cannot talk to the default one. Journal entry 2996 compares the two.
const UsesExchange = false
