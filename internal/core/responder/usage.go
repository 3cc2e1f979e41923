package responder

import (
	"sync/atomic"
	"time"
)

// Usage is what one company has used of a member since NewServer. Each field is attributed as its resource is shared.
type Usage struct {
	// ReceivedBytes and SentBytes count the messages on the links of the company's gateways, without TLS and framing.
	ReceivedBytes, SentBytes uint64
	// LoopTime is the estimated CPU time of the rows on those links.
	LoopTime time.Duration
	// WorkerTime is the measured time of the jobs of the company's accounts.
	WorkerTime time.Duration
}

// usageCounters are updated once per message or companyQuantum, and never per read.
type usageCounters struct {
	receivedBytes, sentBytes atomic.Uint64
	loopNs                   atomic.Int64
}

// GetUsage returns the usage of the company with a member index.
func (s *Server) GetUsage(company int) Usage {
	counters := &s.companies[company].usage
	return Usage{
		ReceivedBytes: counters.receivedBytes.Load(), SentBytes: counters.sentBytes.Load(),
		LoopTime: time.Duration(counters.loopNs.Load()), WorkerTime: s.accounts.Companies[company].Jobs.GetChargedTime(),
	}
}
