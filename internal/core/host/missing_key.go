package host

import (
	"cmp"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// KeyFetcher fetches a session's data keys beside the reads that need them (D1). Its methods
// must not block.
type KeyFetcher interface {
	// GetHeldKeys describes the cached data keys of the scope of key. It must start no operation.
	GetHeldKeys(key string) (held exchange.HeldKeys, isFetchAllowed bool)
	// StartFetch takes the fields of a MissingKey.
	StartFetch(key string, scopeLength uint32, version uint64)
}

// MissingKey is a gateway's unverified statement that an open read will need a data key which the host lacks (D1).
type MissingKey struct {
	Fetcher KeyFetcher
	// Key is what the read names. ScopeLength selects its scope, as in wire.VersionMetadata.
	Key         string
	ScopeLength uint32
	Version     uint64
}

// AskForMissingKey precedes StartRead. It has no effect unless the read is a get or the key check of a put.
func (r *Read) AskForMissingKey(fetcher KeyFetcher) {
	if key := r.getKey(); key != "" {
		if held, isFetchAllowed := fetcher.GetHeldKeys(key); isFetchAllowed {
			r.keyFetcher, r.heldKeys = fetcher, held
		}
	}
}

func (r *Read) getKey() string {
	return cmp.Or(r.Message.Query.GetGet().GetKey(), r.Message.Query.GetDataKeyStatus().GetKey())
}

// handleMissingKey passes on one statement per read, so a gateway causes at most one fetch for each.
func (h *Host) handleMissingKey(connection *Connection, missing *wire.MissingKey) {
	for _, b := range h.batches {
		r := b.findRequest(missing.Number)
		if r == nil || r.connection != connection || missing.Index >= uint32(len(r.slots)) {
			continue
		}
		o := b.operations[r.slots[missing.Index]]
		if o == nil || o.read == nil || o.read.keyFetcher == nil || !o.read.heldKeys.IsMissing(missing.Version) {
			return
		}
		h.effects.MissingKeys = append(h.effects.MissingKeys, MissingKey{
			Fetcher: o.read.keyFetcher, Key: o.read.getKey(),
			ScopeLength: missing.ScopeLength, Version: missing.Version,
		})
		o.read.keyFetcher = nil
	}
}
