package keyindex

import "runtime"

const (
	cacheLineBytes     = 64
	prefetchGroupCount = 32
)

// Prefetch loads what Get will read for each key into the CPU cache. The searches descend together, and
// each level is loaded in loops without other work, so that the cache misses overlap.
func (t Tree) Prefetch(keys [][]byte) {
	var sum uint64
	for ; len(keys) > 0 && t.root != nil; keys = keys[min(len(keys), prefetchGroupCount):] {
		var group [prefetchGroupCount]*child
		entries, root := group[:min(len(keys), prefetchGroupCount)], child{node: t.root}
		for index := range entries {
			entries[index] = &root
		}
		for entries[0].node != nil { // All leaves have the same depth.
			for _, entry := range entries {
				sum += entry.node.touchSearchData()
			}
			for index, entry := range entries {
				entries[index] = &entry.node.children[entry.node.findChild(keys[index])]
			}
			for _, entry := range entries {
				sum += uint64(len(entry.leaf))
			}
		}
		for _, entry := range entries {
			entry.leaf.prefetchBytes()
		}
	}
	runtime.KeepAlive(sum)
}

func (n *node) touchSearchData() uint64 {
	sum := uint64(len(n.children))
	if len(n.firstKey) > 0 {
		sum += uint64(n.firstKey[0])
	}
	for index := 0; index < len(n.abbreviations); index += cacheLineBytes / abbreviationBytes {
		sum += n.abbreviations[index]
	}
	return sum
}
