// Package rules names the revisions of the execution rules and the features that each one introduced.
//
// A block executes under the revision that it stores, in every later build, because its outcomes may have been
// confirmed. So each change to execution is a Feature of Current, and the code keeps the earlier behavior.
// Until the switch, the previous release executes the same blocks and answers the same queries. So a new field,
// operation or query must behave as an unknown one under the revisions that lack its Feature. For a write, list it in
// fieldFeatures.
package rules

import "github.com/rivenmoor/heptad/internal/wire"

// Revision is the version of the execution rules of a block or a restore plan.
type Revision uint32

// Stored blocks hold these numbers, so a released one never changes.
const (
	Revision0 Revision = 0 // v0.1.0
	Revision1 Revision = 1 // v0.2.0
	Revision2 Revision = 2 // v0.3.0
	Revision3 Revision = 3 // v0.4.0
	Revision4 Revision = 4 // v0.5.0
	Revision5 Revision = 5

	// Base is the revision of a cluster whose genesis record names none, until q companies switch on a later one. It
	// never changes.
	Base = Revision3
	// Current is the highest revision that this build executes.
	Current = Revision5
)

// Feature is a change to execution. Its value is the first revision that has it.
type Feature Revision

// Features of Revision1.
const (
	// BoundedDecoding: a request's decoded size is limited.
	BoundedDecoding = Feature(Revision1)
	// ExactBlockEpoch: a block executes only in the epoch that it names.
	ExactBlockEpoch = Feature(Revision1)
	// RestrictedAuthorities: a CA certifies only the roles that it is meant for.
	RestrictedAuthorities = Feature(Revision1)
	// SignerQuota: signer records count against a quota.
	SignerQuota = Feature(Revision1)
	// PutPermission: a grant can allow puts alone.
	PutPermission = Feature(Revision1)
	// RevokedPrincipals: a revoked identity receives no grant, and its transaction stops at its revocation.
	RevokedPrincipals = Feature(Revision1)
	// OrderedWrappingKeys: publications of wrapping keys are rate-limited, and never bring back an earlier key.
	OrderedWrappingKeys = Feature(Revision1)
	// FreshDataKeys: a put may use a data key that its writer has confirmed since the last revocation (S4).
	FreshDataKeys = Feature(Revision1)
	// BlockedRecipients: a blocked company receives no new data key.
	BlockedRecipients = Feature(Revision1)
	// ErasureCheckpoints: log time and removed keys make a checkpoint due, which erases removed data.
	ErasureCheckpoints = Feature(Revision1)
	// DefaultExpiry: a version records that its expiry came from the key's setting.
	DefaultExpiry = Feature(Revision1)
	// TemporaryKeys: a key whose versions all expire is purged.
	TemporaryKeys = Feature(Revision1)
	// LogTimeRewind: log time can move backward after a clock jump (O8).
	LogTimeRewind = Feature(Revision1)
	// BoundedWork: the work of a transaction, a command and a block's timers is metered and limited.
	BoundedWork = Feature(Revision1)
	// VersionLengths: a replaced version's length is stored apart from its value.
	VersionLengths = Feature(Revision1)
	// WorkloadRegistry: a company's workloads are listed.
	WorkloadRegistry = Feature(Revision1)
)

// Features of Revision2.
const (
	// SplitChangeRecords: a block's changes fill several bounded records, which name each key once.
	SplitChangeRecords = Feature(Revision2)
	// RepairableWraps: a writer can replace another author's data key, and missing wraps are tracked and repaired.
	RepairableWraps = Feature(Revision2)
	// UntracedSigners: a signer's record names the CAs that may have certified it.
	UntracedSigners = Feature(Revision2)
	// ExplicitExpiry: a version records the kind of its expiry and that it has expired.
	ExplicitExpiry = Feature(Revision2)
	// BaseVersions: a key records the version from which its numbers count, and a put reports it.
	BaseVersions = Feature(Revision2)
	// ImportIDs: versions and metadata name the import that wrote them.
	ImportIDs = Feature(Revision2)
	// VersionConditions: a condition can name an earlier version, and a selection's repeated numbers count once.
	VersionConditions = Feature(Revision2)
	// RunningTime: timers that erase data count only the time during which the cluster ran.
	RunningTime = Feature(Revision2)
	// RemovalEndsGrants: a company's removal ends all its grants, and its return keeps its later wrapping keys.
	RemovalEndsGrants = Feature(Revision2)
	// PendingSuspensions: an approval of a suspension can be withdrawn, and no quota prevents a suspension.
	PendingSuspensions = Feature(Revision2)
	// WorkCredit: a company earns work credit while log time stands still.
	WorkCredit = Feature(Revision2)
	// SpentTokens: issuers spend enrollment tokens in the log.
	SpentTokens = Feature(Revision2)
	// RestoredWithdrawals: a restore applies the approvals' withdrawals of trust, and continues the audit chains.
	RestoredWithdrawals = Feature(Revision2)
)

// Features of Revision3.
const (
	// ImmediateKeyRevocation: the revocation of a member's last signing key ends the epoch.
	ImmediateKeyRevocation = Feature(Revision3)
	// ConfirmedRestore: a company has no access after a restore until its root confirms its trust.
	ConfirmedRestore = Feature(Revision3)
	// ScopedStaleness: the revocation of an ID makes stale only the data keys that it could obtain.
	ScopedStaleness = Feature(Revision3)
	// PrunedDataKeys: a superseded data key is deleted once no value uses it.
	PrunedDataKeys = Feature(Revision3)
	// FallbackInstalls: an install that follows a concurrent one adds its data key as a later version (S4).
	FallbackInstalls = Feature(Revision3)
	// BoundedRevocations: revocations count against a quota, and one can cover all that was issued before a time.
	BoundedRevocations = Feature(Revision3)
	// RemovedOwners: a removed company receives no data key of its own namespaces.
	RemovedOwners = Feature(Revision3)
	// KnownOrigins: a certificate or wrapping key whose origin is not recorded fails closed.
	KnownOrigins = Feature(Revision3)
	// EpochClaims: INSTALL-KEYS refuses a key whose certificate's epoch claim the next epoch would not satisfy.
	EpochClaims = Feature(Revision3)
	// PartialQuotas: a quota proposal can keep some limits as they are.
	PartialQuotas = Feature(Revision3)
	// UniqueVersions: no interface reuses a key's version number after a purge or a restore.
	UniqueVersions = Feature(Revision3)
	// Scopes: a prefix or a key can have its own grants and data keys, and an empty scope can be deleted (S6).
	Scopes = Feature(Revision3)
	// ExtendedGrants: a grant can expire, name a group, and give the permissions admin, audit and backup.
	ExtendedGrants = Feature(Revision3)
)

// Features of Revision4.
const (
	// TombstoneQuota: the records that purges leave count against a quota, beyond which no key is created.
	TombstoneQuota = Feature(Revision4)
	// TransientQuota: the outcomes and changes that a company's writes leave are bounded by its storage quota.
	TransientQuota = Feature(Revision4)
	// GranteeIndex: a reader's lists of grants and namespaces visit only the scopes with a grant that it may see.
	GranteeIndex = Feature(Revision4)
	// CompanyTimers: the timers of each company's keys and scopes get an equal share of a block's work.
	CompanyTimers = Feature(Revision4)
	// RequiredRecipients: an unconfirmed company's scopes accept no put or install, and every data key has a wrap.
	RequiredRecipients = Feature(Revision4)
	// UnprunedCopies: a put that keeps versions fails at the limit of versions.
	UnprunedCopies = Feature(Revision4)
	// DeletedDefaultExpiry: a deleted version records and reports the default expiry that it had.
	DeletedDefaultExpiry = Feature(Revision4)
	// UnconfirmedReturns: one earlier CA certifies a candidate's replica before its company confirms a restore.
	UnconfirmedReturns = Feature(Revision4)
	// DeletedScopeKeys: a scope neither uses nor lists the retained data keys of a deleted scope of its name.
	DeletedScopeKeys = Feature(Revision4)
	// VerifiedAuthorities: no other revocation displaces that of a CA which the root has signed from an epoch's list.
	VerifiedAuthorities = Feature(Revision4)
	// UndeleteAccess: a version under an outer scope's data key records whether its undeleter could obtain that key.
	UndeleteAccess = Feature(Revision4)
	// DeletedValueReads: a reader that may undelete a version can read it while it is deleted.
	DeletedValueReads = Feature(Revision4)
	// ValueCreationTimes: a put that repeats the current value keeps the time at which that value was first saved.
	ValueCreationTimes = Feature(Revision4)
	// IncompleteUnblocks: an unblock, and a grant beside blocked grantees, are recorded until their wraps are saved.
	IncompleteUnblocks = Feature(Revision4)
	// ExposedPairs: the installation of a pair that was requested before a revocation requests the next rotation.
	ExposedPairs = Feature(Revision4)
	// SingleReplacement: at most one candidate that replaces a voter is pending.
	SingleReplacement = Feature(Revision4)
	// OmittedGroups: the block of a group also covers a member whose certificate omits that group.
	OmittedGroups = Feature(Revision4)
	// EmptyRanges: the check that a scope has no key can span transactions.
	EmptyRanges = Feature(Revision4)
	// RetainedExpiry: an undelete can keep an explicit expiry that has passed.
	RetainedExpiry = Feature(Revision4)
	// RemovedOwnerHolds: a restore holds a returned company's grants in the namespaces of a removed one.
	RemovedOwnerHolds = Feature(Revision4)
	// HeldRevocations: the list of workloads and an epoch's limits on interim keys follow a restore's admission.
	HeldRevocations = Feature(Revision4)
	// RootSignedCutoffs: only an operator that the root has signed itself sets a cutoff of operators.
	RootSignedCutoffs = Feature(Revision4)
)

// ProtocolVersion3 is the only feature of Revision5. It gates all changes of that revision, which CHANGELOG.md lists.
const ProtocolVersion3 = Feature(Revision5)

// Has reports whether the revision includes feature.
func (r Revision) Has(feature Feature) bool { return r >= Revision(feature) }

// Decode decodes a part of a block of this revision. The message's fields alias encoded.
func (r Revision) Decode(encoded []byte, message wire.BoundedMessage) error {
	encoded = r.HideLaterFields(encoded, message)
	if !r.Has(BoundedDecoding) {
		return message.UnmarshalVTUnsafe(encoded)
	}
	return wire.DecodeBoundedBySchema(encoded, message, r)
}
