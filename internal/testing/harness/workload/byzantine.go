package workload

// The actions that concern each target's company instead of its replica.
const (
	ByzantineClient Action = "byzantine_client"
	// KillIssuer sends SIGKILL to the company's first issuer.
	KillIssuer Action = "kill_issuer"
)

// The values of Fault.Mode for Byzantine. False answers depend only on the true ones, so liars agree with each other.
// Killing a Byzantine replica loses its counts of effects, which fails the fault.
const (
	// Equivocate signs another block, or another vote, for f or f+1 peers. A peer that got another block gets no
	// further proposal in that view.
	Equivocate = "equivocate"
	// StaleRead repeats the first answer to each query, under the current sequence number.
	StaleRead = "stale_read"
	// ForgeReply adds or hides names and changes, invents values, signs "denied" for writes, or sends a wrong
	// signature.
	ForgeReply = "forge_reply"
	// InvalidTags states the true answers with invalid tags, which only the host can detect. It needs the build tag
	// exchange.
	InvalidTags = "invalid_tags"
	// Censor ignores half of all sessions, and every forwarded request.
	Censor = "censor"
	// Slow holds each proposal and PREPARE for 150 ms.
	Slow = "slow"
	// Silent keeps its connections and sends nothing.
	Silent = "silent"
	// PartialVotes sends proposals and votes to only q-2 peers.
	PartialVotes = "partial_votes"
	// ForgeCatchUp alters the blocks, certificates and snapshot parts that the replica serves.
	ForgeCatchUp = "forge_catch_up"
	// DenyWrites signs receipts, and then omits those writes from reads, statuses, served blocks and locks.
	DenyWrites = "deny_writes"
)

// The values of Fault.Mode for ByzantineClient. That client has a valid operator certificate, and its requests are not
// part of the history.
const (
	// RevocationSpam sends 500 revocations a second of members' active keys.
	RevocationSpam = "revocation_spam"
	// Flood sends each replica 160 MiB of writes a second.
	Flood = "flood"
	// ReadFlood sends each replica 40,000 reads a second, as of a future sequence number.
	ReadFlood = "read_flood"
	// SkipPrimary sends writes to the backups only.
	SkipPrimary = "skip_primary"
	// ConflictingRequests sends each replica another request under one number. The fault fails if two succeed.
	ConflictingRequests = "conflicting_requests"
)

// The modes of Byzantine and ByzantineClient.
var (
	ByzantineModes = []string{
		Equivocate, StaleRead, ForgeReply, InvalidTags, Censor, Slow, Silent, PartialVotes, ForgeCatchUp, DenyWrites,
	}
	ByzantineClientModes = []string{RevocationSpam, Flood, ReadFlood, SkipPrimary, ConflictingRequests}
)

// HasWrappedReplicas reports whether replicas must run as `heptad-harness replica`.
func (w *Workload) HasWrappedReplicas() bool { return w.HasAction(Byzantine) || w.HasAction(SlowDisk) }
