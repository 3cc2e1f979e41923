package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// QueueNames has the name of each admission queue, by its index in Statistics.Queues. An unused index has none.
var QueueNames = [queueCount]string{
	wire.RequestClass_REQUEST_CLASS_READ:       "reads",
	wire.RequestClass_REQUEST_CLASS_REVOCATION: "revocations",
	wire.RequestClass_REQUEST_CLASS_WRITE:      "writes",
	wire.RequestClass_REQUEST_CLASS_SESSION:    "sessions",
	wire.RequestClass_REQUEST_CLASS_BULK:       "bulk",
	classWaiting:                               "hinted_reads",
	classFirstReads:                            "first_reads",
	classSubscriptions:                         "subscriptions",
	classKeyFetches:                            "key_fetches",
	repeatedReads:                              "repeated_reads",
	repeatedKeyChecks:                          "repeated_key_checks",
}

// QueueStatistics covers the requests that have left one admission queue.
type QueueStatistics struct {
	// RequestCount includes RefusedCount.
	RequestCount, RefusedCount uint64
	WaitDuration               time.Duration
}

// Add adds other to s.
func (s *QueueStatistics) Add(other QueueStatistics) {
	s.RequestCount += other.RequestCount
	s.RefusedCount += other.RefusedCount
	s.WaitDuration += other.WaitDuration
}
