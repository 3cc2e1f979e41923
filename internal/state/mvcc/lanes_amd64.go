//go:build !purego

package mvcc

// These use only SSE2, which every amd64 processor has.

//go:noescape
func addLanes(sum, other *latticeSum)

//go:noescape
func subtractLanes(sum, other *latticeSum)
