package gatewayloop

import "errors"

// maxUploadBytes bounds the memory of the incomplete messages of a shard's hosts.
const maxUploadBytes = 256 << 20

var errUploadLimit = errors.New("the incomplete messages of all hosts exceed the gateway's limit")

// uploadSet bounds the memory of incomplete messages. Without it, every connection could hold a message of the maximum
// size for ever.
type uploadSet struct {
	maxBytes, totalBytes int
	// hostBytes has the hosts that hold memory.
	hostBytes map[*host]int
	// changedHosts have received a part of a message in this turn, or completed one. A host may repeat.
	changedHosts []*host
}

func (u *uploadSet) markChanged(h *host) { u.changedHosts = append(u.changedHosts, h) }

func (u *uploadSet) setBytes(h *host, byteCount int) {
	u.totalBytes += byteCount - u.hostBytes[h]
	if byteCount == 0 {
		delete(u.hostBytes, h)
		return
	}
	if u.hostBytes == nil {
		u.hostBytes = map[*host]int{}
	}
	u.hostBytes[h] = byteCount
}

// enforceLimit closes connections until the rest fit maxBytes: first those without an account, and the largest first.
func (u *uploadSet) enforceLimit() {
	for _, changed := range u.changedHosts {
		u.setBytes(changed, changed.Conn.GetIncompleteBytes())
	}
	clear(u.changedHosts)
	u.changedHosts = u.changedHosts[:0]
	for u.totalBytes > u.maxBytes {
		var evicted *host
		highestRank := 0
		for candidate, rank := range u.hostBytes {
			if candidate.admission != authenticated {
				rank += u.maxBytes
			}
			if rank > highestRank {
				evicted, highestRank = candidate, rank
			}
		}
		evicted.Conn.Close(errUploadLimit)
		u.setBytes(evicted, 0)
	}
}
