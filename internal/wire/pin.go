package wire

// UsesPin reports a query that creates or renews a pin of the state in which it is evaluated (R9).
func (q *Query) UsesPin() bool {
	if point := q.GetPoint(); point != nil {
		return point.IsPinned && (q.GetList() != nil || q.GetMultiGet() != nil || q.GetChanges() != nil)
	}
	return q.GetChanges().GetIsStart() && q.GetChanges().GetPinsStart()
}
