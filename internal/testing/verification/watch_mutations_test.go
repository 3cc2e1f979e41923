package verification

// watchMutations are defects of both sides of R6.
var watchMutations = []mutation{
	{
		name: "watch_confirmed_without_quorum",
		edits: []edit{{
			"internal/protocol/quorum/watch_check.go",
			"confirming.GetCount() < c.members.GetQuorumSize()", "confirming.GetCount() < c.members.GetQuorumSize()-1",
		}},
		detectors: []detector{{
			"internal/core/watcher", "TestR6FewerThanAQuorumMoveNoCursorPastAChange", "Error Trace",
		}},
	},
	{
		name: "watch_status_without_equal_set",
		edits: []edit{{
			"internal/protocol/quorum/watch_check.go",
			"!status.GetHasEqualSet() ||", "status == nil ||",
		}},
		detectors: []detector{{
			"internal/core/watcher", "TestR6DroppedSubscriptionHidesNoChange", "Error Trace",
		}},
	},
	{
		name: "check_confirms_later_watch",
		edits: []edit{{
			"internal/core/watcher/check.go",
			" && watch.firstCheckNumber <= checks.lastNumber", "",
		}},
		detectors: []detector{{
			"internal/core/watcher", "TestR6CheckMovesNoCursorOfAWatchThatItDidNotCover", "Error Trace",
		}},
	},
	{
		name: "hints_outlast_their_channel",
		edits: []edit{{
			"internal/core/watcher/set.go",
			"watch.hints.ForgetMember(member)", "_ = watch",
		}},
		detectors: []detector{{
			"internal/core/watcher", "TestR6ByzantineMembersOfDifferentTimesDoNotAddUp", "Error Trace",
		}},
	},
	{
		name: "first_hint_omitted_despite_change",
		edits: []edit{{
			"internal/core/watching/authorization.go",
			"isUnchanged && watched.sequence <= answer.ExecutedSequence", "isUnchanged",
		}},
		detectors: []detector{{
			"internal/core/watching", "TestR6ChangeDuringTheFirstAuthorizationIsNotLost", "Error Trace",
		}},
	},
}
