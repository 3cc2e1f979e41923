package workload

import (
	"cmp"
	"fmt"
	"slices"
)

// The actions that overload a cluster.
const (
	// ClientFlood runs clients of the target's company in other processes. Its undo revokes them, and reports the
	// duration of that as revocation_ms.
	ClientFlood Action = "flood"
	// Throttle sends SIGSTOP and SIGCONT every 3 ms, which takes half of the replica's CPU time.
	Throttle Action = "throttle"
)

// The values of Fault.Mode for ClientFlood.
const (
	Transactions  = "transactions"
	LargePuts     = "large_puts"
	SmallPuts     = "small_puts"
	Lists         = "lists"
	LargeReads    = "large_reads"
	SmallReads    = "small_reads"
	LeakedClients = "leaked_clients"

	RawReads = "raw_reads"
	// RawMarkedReads sends false key checks and repeated frames.
	RawMarkedReads = "raw_marked_reads"
	// RawLists sends lists that are not marked as bulk.
	RawLists = "raw_lists"
	// RawWrites sends half of its writes to the backups only.
	RawWrites        = "raw_writes"
	RawInvalidWrites = "raw_invalid_writes"
	// RawControl sends pings, statuses, session proofs, and undecodable and empty messages.
	RawControl    = "raw_control"
	RawHandshakes = "raw_handshakes"
)

// RawFloodModes lists the modes of ClientFlood that bypass the client library.
var RawFloodModes = []string{RawReads, RawMarkedReads, RawLists, RawWrites, RawInvalidWrites, RawControl, RawHandshakes}

// FloodModes lists the modes of ClientFlood.
var FloodModes = append([]string{Transactions, LargePuts, SmallPuts, Lists, LargeReads, SmallReads, LeakedClients}, RawFloodModes...)

const (
	maxFloodClientCount   = 16_000
	maxFloodWorkloadCount = 256
)

func (f *Fault) validateFloodCounts() error {
	if f.Action != ClientFlood && (f.ClientCount != 0 || f.WorkloadCount != 0) {
		return fmt.Errorf("action %q takes no client_count or workload_count", f.Action)
	}
	clientCount, workloadCount := f.GetFloodCounts()
	return getFirstError(
		checkRange("client_count", clientCount, 1, maxFloodClientCount),
		checkRange("workload_count", workloadCount, 1, min(clientCount, maxFloodWorkloadCount)),
	)
}

// GetFloodCounts returns ClientCount and WorkloadCount, or their defaults.
func (f *Fault) GetFloodCounts() (clientCount, workloadCount int) {
	return cmp.Or(f.ClientCount, 1), cmp.Or(f.WorkloadCount, 1)
}

// HasAction reports whether a fault has this action.
func (w *Workload) HasAction(action Action) bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Action == action })
}
