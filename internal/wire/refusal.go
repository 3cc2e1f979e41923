package wire

// NeedsBinding reports a reason with which a quorum fails a request, and which so counts only on a bound channel (K3).
// REFUSAL_REASON_HISTORY_CHANGED cannot have a binding, because that covers the cluster ID.
func (r RefusalReason) NeedsBinding() bool {
	switch r {
	case RefusalReason_REFUSAL_REASON_NOT_ADMITTED, RefusalReason_REFUSAL_REASON_INVALID,
		RefusalReason_REFUSAL_REASON_PAST_DEADLINE, RefusalReason_REFUSAL_REASON_DEADLINE_TOO_FAR:
		return true
	default:
		return false
	}
}
