package consensus

import "time"

// The window (O1).
const (
	// windowBlockCount and windowBytes bound the blocks that are prepared but not committed.
	windowBlockCount = 64
	windowBytes      = 8 << 20
	// UnsyncedProposalCount is how far a primary proposes beyond its last durable proposal.
	UnsyncedProposalCount = 4
	// holdBlockCount is how far beyond the committed block a replica holds proposals and fetches
	// bodies. A replica that lags more catches up from the log (C1).
	holdBlockCount = 4 * windowBlockCount
	// holdBytes bounds the bodies held without a vote. Twice as much is allowed for bodies that the
	// next vote or a certificate requires.
	holdBytes = 2 * windowBytes

	// The backlog is committed but not executed. While it is full, nothing commits.
	backlogBlockCount = holdBlockCount
	backlogBytes      = 8 << 20
)

// Bounds on what one member can make a replica remember.
const (
	tallyVoteCount      = 2 * holdBlockCount
	futureMessageCount  = holdBlockCount
	futureMessageBytes  = windowBytes
	deferredActionCount = 1024
)

// Timing. Every delay that depends on the network is derived from measured latency (V4).
const (
	heartbeatInterval = 100 * time.Millisecond
	// minPipelineInterval is the least time between two blocks that are not full. Each block costs
	// every replica two syncs and about 2q signature checks, so an idle window is not filled with
	// blocks of one request each.
	minPipelineInterval = 3 * time.Millisecond
	// backlogProposalInterval replaces minPipelineInterval once batchingBacklogBlockCount committed
	// blocks await execution. A request could not execute sooner anyway, and blocks of one request each
	// would fill the backlog with per-block work. It is below minLateThreshold (V5).
	backlogProposalInterval   = 20 * time.Millisecond
	batchingBacklogBlockCount = windowBlockCount / 2
	// fetchDelay lets a proposal that another member's PREPARE overtook arrive by itself.
	fetchDelay = 3 * time.Millisecond

	minTimeout        = 200 * time.Millisecond
	maxBaseTimeout    = 10 * time.Second
	timeoutLatencies  = 8
	maxTimeoutDoubles = 3

	minForwardDelay     = 20 * time.Millisecond
	forwardLatencies    = 2
	minLateThreshold    = 50 * time.Millisecond
	lateLatencies       = 6
	minResendInterval   = 40 * time.Millisecond
	resendLatencies     = 3
	minSuspicionPeriod  = time.Second
	forwardScanInterval = 5 * time.Millisecond
)
