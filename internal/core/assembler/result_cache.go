package assembler

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/base/generational"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A result below minCachedBytes costs less than the later round that a stale entry would cause.
	minCachedBytes, maxCachedBytes = 1 << 10, 128 << 10
	// cacheGenerationBytes bounds the results in each of a cache's two generations.
	cacheGenerationBytes = 8 << 20
	maxLastChangeCount   = 4
)

// resultCache holds the last result that a quorum has decided for a get, by the digest of its query (Q4).
type resultCache struct {
	entries generational.Map[wire.Digest, *cachedResult]
	// generation counts the rotations, and currentBytes is what was added since the last.
	generation, currentBytes int
	// epoch is shared by the entries, so that they do not retain each copy of it that a link has carried.
	epoch *epochRecord
}

type cachedResult struct {
	epoch  *epochRecord
	digest wire.Digest
	// lastChanges differ among readers whose grants are newer than the value (R4).
	lastChanges []uint64
	encoded     []byte
	generation  int
}

// findResult returns nil if the query has no entry.
func (c *resultCache) findResult(query wire.Digest) *cachedResult {
	entry, _ := c.entries.GetValue(query)
	return entry
}

// recordDecision adds, renews, replaces or removes the query's entry. A denial leaves it to the other readers.
func (c *resultCache) recordDecision(query wire.Digest, header resultHeader, encoded []byte) {
	if !exchange.IsValueResult(encoded) {
		return
	}
	if len(encoded) < minCachedBytes || len(encoded) > maxCachedBytes {
		c.entries.DeleteKey(query)
		return
	}
	if c.epoch == nil || c.epoch.digest != header.epoch.digest {
		c.epoch = header.epoch
	}
	entry := c.findResult(query)
	if entry == nil || entry.digest != header.resultDigest {
		entry = &cachedResult{digest: header.resultDigest, encoded: bytes.Clone(encoded), generation: -1}
	}
	entry.epoch = c.epoch
	if !slices.Contains(entry.lastChanges, header.lastChange) {
		evictedCount := max(0, len(entry.lastChanges)+1-maxLastChangeCount)
		entry.lastChanges = append(slices.Delete(entry.lastChanges, 0, evictedCount), header.lastChange)
	}
	if entry.generation == c.generation {
		return
	}
	if c.currentBytes+len(encoded) > cacheGenerationBytes {
		c.entries.RotateGenerations()
		c.generation, c.currentBytes = c.generation+1, 0
	}
	entry.generation, c.currentBytes = c.generation, c.currentBytes+len(encoded)
	c.entries.SetValue(query, entry)
}
