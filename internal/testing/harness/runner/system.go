package runner

import (
	"context"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Environment is what a System is started with.
type Environment struct {
	Workload *workload.Workload
	// Directory is empty, and holds the system's data and logs.
	Directory string
	// ReplicaCores lists the cores of each replica, or is nil if replicas are not pinned.
	ReplicaCores [][]int
	Log          *progress.Log
	// Share is set if other machines run the cluster. Workload is then this generator's share.
	Share Share
}

// StartSystem starts a cluster that is ready for Prepare.
type StartSystem func(ctx context.Context, environment Environment) (System, error)

// HistoryChecker is a System whose answers lack the positions or versions that checker.Check requires.
type HistoryChecker interface {
	// CheckHistory replaces checker.Check. It may modify operations.
	CheckHistory(operations []history.Operation) checker.Result
}

// System is a running cluster under test together with its clients.
type System interface {
	generator.Target
	fault.Cluster
	// GetCompanies returns the first segments of key names.
	GetCompanies() []string
	// Prepare creates the namespaces and the sessions.
	Prepare(ctx context.Context, namespaces []string) error
	// WarmSessions does each session's one-time work, after the keys are loaded.
	WarmSessions(ctx context.Context, namespaces []string) error
	// GetReplicaPIDs returns each replica's process ID, or 0 if it is stopped.
	GetReplicaPIDs() []int
	// ReadCounters returns totals since the start.
	ReadCounters(ctx context.Context) (report.Counters, error)
	// WaitUntilReady returns when every replica serves.
	WaitUntilReady(ctx context.Context) error
	// AuditReceipts runs the checks that are particular to the system, on the writes since its last call.
	AuditReceipts(ctx context.Context) (receiptCount int, violations checker.Violations, err error)
	// Close stops the clients and the cluster, and returns an error for each unexpected process exit.
	Close() []error
}
