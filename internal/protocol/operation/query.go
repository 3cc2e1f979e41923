package operation

import "github.com/rivenmoor/heptad/internal/wire"

const (
	queryResultDomain wire.Domain = "query-result"

	// PageCost is charged, in requests, for a query that scans a page of records.
	PageCost = 64
	// bytesPerRequest converts a cost to a share of an answer.
	bytesPerRequest = wire.FullAnswerBytes / wire.MaxFrameLength
)

// ComputeResultDigest returns the digest of an encoded wire.QueryResult.
func ComputeResultDigest(result []byte) wire.Digest {
	return wire.ComputeDigest(queryResultDomain, result)
}

// ComputeQueryCost returns how many requests a query counts as.
func ComputeQueryCost(query *wire.Query) int {
	switch kind := query.GetKind().(type) {
	case *wire.Query_MultiGet:
		return max(1, min(len(kind.MultiGet.GetGets()), wire.MaxMultiGetCount))
	case *wire.Query_Commitments:
		return max(1, min(len(kind.Commitments.GetNamespaces()), wire.MaxPageCount))
	case *wire.Query_WrapDigests:
		return max(1, min(len(kind.WrapDigests.GetVersions()), wire.MaxPageCount))
	case *wire.Query_List, *wire.Query_DataKeyList, *wire.Query_NamespaceList, *wire.Query_Changes, *wire.Query_WorkloadList, *wire.Query_HoldList,
		*wire.Query_GrantList:
		return PageCost
	default:
		return 1
	}
}

// ComputeReservedBytes returns how much of wire.FullAnswerBytes a read takes besides its result, so that a
// frame takes a bounded time even if its results are empty.
func ComputeReservedBytes(read *wire.Read) int {
	return (max(len(read.WatchReads), ComputeQueryCost(read.Query)) - 1) * bytesPerRequest
}
