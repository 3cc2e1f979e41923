package stripe

import "syscall"

// optionSocket is a connection whose socket options can be read and set.
type optionSocket interface {
	// GetRawConn returns nil if the connection has no descriptor.
	GetRawConn() syscall.RawConn
}

// These are TCP congestion control algorithms in order of preference. Linux lets every process select Reno.
var (
	// stripeAlgorithms do not pace, so a segment within the congestion window leaves at once.
	stripeAlgorithms = []string{"cubic", "reno"}
	// bulkAlgorithms starts with BBR, whose throughput does not collapse under random loss.
	bulkAlgorithms = []string{"bbr", "cubic"}
)
