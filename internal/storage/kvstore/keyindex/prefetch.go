package keyindex

import "github.com/rivenmoor/heptad/internal/base/cpucache"

const prefetchGroupCount = 32

// Prefetch loads what Get will read for each key into the CPU cache. The searches descend together, and
// each level is loaded in loops without other work, so that the cache misses overlap.
func (t Tree) Prefetch(keys [][]byte) {
	for ; len(keys) > 0 && t.root != nil; keys = keys[min(len(keys), prefetchGroupCount):] {
		var group [prefetchGroupCount]*child
		entries, root := group[:min(len(keys), prefetchGroupCount)], child{node: t.root}
		for index := range entries {
			entries[index] = &root
		}
		for entries[0].node != nil { // All leaves have the same depth.
			for _, entry := range entries {
				cpucache.PrefetchValue(entry.node)
			}
			for _, entry := range entries {
				cpucache.PrefetchSlice(entry.node.firstKey)
				cpucache.PrefetchSlice(entry.node.abbreviations)
			}
			for index, entry := range entries {
				entries[index] = &entry.node.children[entry.node.findChild(keys[index])]
				cpucache.PrefetchValue(entries[index])
			}
		}
		for _, entry := range entries {
			entry.leaf.prefetchBytes()
		}
	}
}
