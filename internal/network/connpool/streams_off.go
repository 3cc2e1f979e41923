//go:build !streams

package connpool

// newStreamDriver lets the unreachable branch of NewPool compile without the packages of streams.
var newStreamDriver func(pool *Pool) driver
