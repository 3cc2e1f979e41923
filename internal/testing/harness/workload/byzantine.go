package workload

// The actions that concern each target's company instead of its replica.
const (
	ByzantineClient Action = "byzantine_client"
	KillIssuer      Action = "kill_issuer"
)

// The values of Fault.Mode for Byzantine.
const (
	Equivocate   = "equivocate"
	StaleRead    = "stale_read"
	ForgeReply   = "forge_reply"
	InvalidTags  = "invalid_tags"
	Censor       = "censor"
	Slow         = "slow"
	Silent       = "silent"
	PartialVotes = "partial_votes"
	ForgeCatchUp = "forge_catch_up"
	DenyWrites   = "deny_writes"
)

// The values of Fault.Mode for ByzantineClient.
const (
	RevocationSpam      = "revocation_spam"
	Flood               = "flood"
	ReadFlood           = "read_flood"
	SkipPrimary         = "skip_primary"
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
