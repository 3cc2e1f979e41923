package consensus

import "time"

// The pipeline, in units of operation.Block.GetCost (O1).
const (
	// windowBlockCount bounds the blocks that are prepared but not committed, and windowCost those that are
	// prepared but not executed. A quorum must prepare each block, so this binds a Byzantine primary too.
	windowBlockCount = 64
	windowCost       = 8 << 20
	// MaxUnexecutedBlockCount bounds the number of blocks that are prepared but not executed (C10).
	MaxUnexecutedBlockCount = 4 * windowBlockCount
	// backlogCost bounds what a replica that executes more slowly than a quorum still commits.
	backlogCost = 4 * windowCost
	// A correct primary keeps less than pipelineCost unexecuted, plus what fills the network's round trip.
	// A request that arrives during a flood waits for no more than that.
	pipelineCost               = 2 << 20
	pipelineCostPerMillisecond = 64 << 10
	// UnsyncedProposalCount is how far a primary of v0.4.0 or earlier proposed beyond its last durable proposal. A WAL
	// does not name the build that wrote it, so every restart treats those sequence numbers as signed (O2).
	UnsyncedProposalCount = 4
)

// Bounds on what one member can make a replica remember.
const (
	// holdBlockCount is how far beyond the committed block a replica holds proposals and fetches
	// bodies. A replica that lags more catches up from the log (C1).
	holdBlockCount = 4 * windowBlockCount
	// holdBytes bounds the bodies held without a vote. Twice as much is allowed for bodies that the
	// next vote or a certificate requires. A block has no more bytes than units of cost.
	holdBytes = 2 * windowCost

	// maxFetchCount bounds the requests for bodies that no vote waits for yet. Resent votes can name a whole window.
	maxFetchCount = 4

	tallyVoteCount      = 2 * holdBlockCount
	deferredActionCount = 1024
)

// Timing. Every delay that depends on the network is a share of the base timeout (V4).
const (
	// IdleStatusInterval is the longest time between two statuses of a correct member.
	IdleStatusInterval = 250 * time.Millisecond

	// An idle primary proposes an empty block when a timer is due, at most every minHeartbeatInterval,
	// and otherwise heartbeatsPerSkew times within the allowed clock skew.
	minHeartbeatInterval = 100 * time.Millisecond
	heartbeatsPerSkew    = 30
	// minPipelineInterval is the least time between two blocks that are not full. Each block costs
	// every replica two syncs and about 2q signature checks, so an idle window is not filled with
	// blocks of one request each.
	minPipelineInterval = 3 * time.Millisecond
	// A write takes about three of a quorum's round trips, so blocksPerRoundTrip add 8% to it on average. Each block
	// in the pipeline costs a read of a changing key one update (R5).
	blocksPerRoundTrip = 2
	// maxDiskPipelineInterval bounds how far slow disks space blocks, so that backups need not forward requests.
	maxDiskPipelineInterval = 20 * time.Millisecond
	// With fewer than pipelineCoreCount cores the interval is longer, so that blocks take the same share of them.
	pipelineCoreCount = 3
	// minFetchDelay lets a proposal that another member's PREPARE overtook arrive by itself.
	minFetchDelay = 3 * time.Millisecond
)
