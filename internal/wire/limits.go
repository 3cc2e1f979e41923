package wire

import "time"

// FormatVersion is the version of every signed, hashed or stored message in this package.
const FormatVersion = 1

// MaxHealthyLag is how many blocks a replica may lag and still be reported as ready.
const MaxHealthyLag = 256

// Size limits. docs/guide/limits.md lists them for users.
const (
	MinMemberCount = 4
	MaxMemberCount = 64

	MaxClusterChangeBytes = 12 << 10
	// MaxProposalsPerCompany bounds a company's pending approvals of cluster changes.
	MaxProposalsPerCompany = 4

	MaxKeyBytes   = 1 << 10
	MaxValueBytes = 1 << 20
	// MaxRequestBytes bounds an encoded Request.
	MaxRequestBytes = 2 << 20
	// MaxFrameLength bounds the reads or the writes of one frame.
	MaxFrameLength = 256
	// MaxWriteFrameBytes bounds an encoded Request with several writes.
	MaxWriteFrameBytes = 256 << 10

	MaxChainLength      = 4
	MaxCertificateBytes = 4 << 10
	// MaxMemberSignatureBytes bounds a replica's signature together with the chain of an interim key (M7).
	MaxMemberSignatureBytes = 4 << 10

	// These bound the blocks of any stored log. operation.FullBlockCost is lower, and bounds new ones.
	FullBlockBytes       = 1 << 20
	MaxBlockRequestCount = 1024
	MaxBlockBytes        = FullBlockBytes + MaxRequestBytes + 16<<10

	// MaxReadFrameBytes bounds the reads of a frame. It holds the longest multi-get or watch read.
	MaxReadFrameBytes = MaxMultiGetCount*MaxKeyBytes + 64<<10
	// A member skips the rest of a frame once the results have FullAnswerBytes.
	FullAnswerBytes = 256 << 10
	// MaxFrameUseCount bounds how often a member evaluates one frame (R5). With two liars, a frame may
	// need a first answer, four attempts at alignment, and a request for the results.
	MaxFrameUseCount = 6
	// MaxFrameUpdateCount bounds a member's ReadUpdate messages for one frame, and MaxUpdateResultBytes the results of each.
	MaxFrameUpdateCount  = 8
	MaxUpdateResultBytes = 256 << 10

	// MaxPeerMessageBytes bounds an encoded PeerMessage. A LogResponse is the largest.
	MaxPeerMessageBytes = 48 << 20
)

// Limits of an epoch record.
const (
	// MaxListedRevocationCount bounds the fingerprints in one AwaitedKey. It is part of the replicated rules.
	MaxListedRevocationCount = 256
	// MaxEpochBytes bounds an encoded Epoch. In the longest, every member awaits a key (M7).
	MaxEpochBytes = maxEpochHeaderBytes + MaxMemberCount*maxMemberKeysBytes

	maxEpochHeaderBytes = 1 << 10
	// maxMemberKeysBytes counts each fingerprint with its tag and length, and 128 bytes for the other fields.
	// An AwaitedKey has as many named CAs as revoked ones at most.
	maxMemberKeysBytes = 2*MaxListedRevocationCount*(2+len(Digest{})) + 128
)

// Limits of a client connection.
const (
	// MaxClientMessageBytes bounds an encoded ClientMessage.
	MaxClientMessageBytes = MaxRequestBytes + 1<<10
	// MaxReplicaMessageBytes bounds an encoded ReplicaMessage.
	MaxReplicaMessageBytes = 8 << 20
	// MaxSessionsPerConnection bounds the open sessions of one connection.
	MaxSessionsPerConnection = 1 << 15
	// MaxSubscriptionsPerConnection bounds the watches of one client.
	MaxSubscriptionsPerConnection = 1 << 15
	// MaxWatchReadCount bounds the watches in one read.
	MaxWatchReadCount = 256
	// MaxBackupReadCount bounds the parts of a backup that a replica reads at a time.
	MaxBackupReadCount = 12
	// RetainedEpochCount is how many of a connection's latest epoch records a client keeps.
	RetainedEpochCount = 4
	// MaxResumptionTokenBytes bounds what a client keeps for one session and replica.
	MaxResumptionTokenBytes = 1 << 10
	// RetainedBindingCount is how many bindings a client holds for a connection: one and its successor.
	RetainedBindingCount = 2
)

// Limits of transactions, queries and stored records.
const (
	// MaxCiphertextBytes leaves room for the header and tag of an encrypted value.
	MaxCiphertextBytes = MaxValueBytes + 256
	MaxOperationCount  = 1024
	// MaxSelectedVersionCount bounds the versions that one transaction names.
	MaxSelectedVersionCount = 4096

	DefaultMaxVersions = 10
	MaxVersionCount    = 1000
	// MaxVersionLifetime keeps expiry times far from overflow.
	MaxVersionLifetime = 100 * 365 * 24 * time.Hour

	MaxMetadataEntryCount = 64
	MaxMetadataNameBytes  = 128
	MaxMetadataValueBytes = 512

	// MaxPrincipalCount bounds a namespace's grants, and separately its blocks.
	MaxPrincipalCount  = 1024
	MaxPrincipalBytes  = 512
	MaxWrapBytes       = 2 << 10
	MaxCommitmentBytes = 64

	// MaxScopeBytes bounds the name of a scope inside a namespace, and MaxScopeDepth the segments of a prefix scope.
	MaxScopeBytes = 512
	MaxScopeDepth = 8

	MaxMultiGetCount = 256
	// MaxPageCount bounds the names or changes in one query result, and the wraps in one operation.
	MaxPageCount = 1000
	// MaxQueryResultBytes bounds an encoded QueryResult. It holds 4 MiB of values, with their encryption and versions.
	MaxQueryResultBytes = 4<<20 + MaxMultiGetCount<<10
)

// MaxStoredDataKeyCount bounds QueryResult.StoredDataKeys.
const MaxStoredDataKeyCount = 8

// MaxFallbackInstallCount bounds InstallDataKey.Fallbacks. It is part of the replicated rules.
const MaxFallbackInstallCount = 2
