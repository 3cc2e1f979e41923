package verification

const (
	resultSharingFile = assemblerPackage + "/result_sharing.go"
	resultCacheFile   = assemblerPackage + "/result_cache.go"
)

// resultSharingGuards are those of Q4.
var resultSharingGuards = []guard{
	{
		"q4_cache_unused", "TestQ4CachedResultNeedsNoSource", anyAssertion,
		forceTrue(resultSharingFile, "source < 0"),
	},
	{
		"q4_fingerprint_unchecked", "TestQ4RevokedReaderGetsOnlyItsDenial", anyAssertion,
		forceTrue(resultSharingFile, "g.fingerprint == fingerprint"),
	},
	{
		"q4_denial_evicts", "TestQ4RevokedReaderGetsOnlyItsDenial", anyAssertion,
		forceFalse(resultCacheFile, "!exchange.IsValueResult(encoded)"),
	},
	{
		"q4_small_quorum_is_cached", "TestQ4OnlyAFullQuorumFillsTheCache", anyAssertion,
		forceFalse(resultSharingFile, "!hasFullQuorum"),
	},
	{
		"q4_fetch_waits_for_quorum", "TestQ4ChangedValueCostsOneFetchAndNoTime", anyAssertion,
		forceFalse(resultSharingFile, "unmatched != nil"),
	},
	{
		"q4_fetch_unshared", "TestQ4ChangedValueCostsOneFetchAndNoTime", anyAssertion,
		forceFalse(resultSharingFile, "canWait && r.waitForFetch(index)"),
	},
	{
		"q4_far_source_deferred", "TestQ4FarSourceIsAskedAtOnce", anyAssertion,
		forceFalse(resultSharingFile, "2*g.links[source].health.roundTrip > ranking.quorumRoundTrip+lateMargin"),
	},
	{
		"q4_wait_unbounded", "TestQ4SilentFetchDelaysNoOtherRequest", anyAssertion,
		replaceText(resultSharingFile, "now < f.deadline", "(now < f.deadline || (isMutated && f.deadline != 0))"),
	},
	{
		"q4_wait_repeated", "TestQ4RequestWaitsForOnlyOneFetch", anyAssertion,
		forceFalse(resultSharingFile, "read.awaitedID != other.request.id"),
	},
	{
		"q4_silent_source_asked_again", "TestQ4FaultyNearestMemberCostsOneNearRound", anyAssertion,
		skipStatement(resultSharingFile, "r.triedSources.Add(r.source)"),
	},
	{
		"q4_cache_unbounded", "TestQ4CacheIsBounded", anyAssertion,
		forceFalse(resultCacheFile, "c.currentBytes+len(encoded) > cacheGenerationBytes"),
	},
}
