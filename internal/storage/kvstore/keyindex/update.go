package keyindex

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

// Change sets Key to Value, or deletes Key if Value is empty.
type Change struct {
	Key, Value []byte
}

// Apply returns the tree after changes, whose keys are strictly ascending. It calls handleOldValue
// for each value that is replaced or deleted, and copies each affected leaf and node once.
func (t Tree) Apply(changes []Change, handleOldValue func(value []byte)) Tree {
	if len(changes) == 0 {
		return t
	}
	root := t.root
	if root == nil {
		root = &node{children: []child{{}}}
	}
	update := treeUpdate{handleOldValue: handleOldValue}
	return buildRoot(update.appendUpdatedNode(nil, root, changes))
}

type treeUpdate struct {
	handleOldValue func(value []byte)
	builder        Builder
	cursor         leafCursor
}

// appendUpdatedNode appends the nodes that succeed n. A leaf below minLeafBytes joins its next
// sibling; a node disappears only when it is empty.
func (u *treeUpdate) appendUpdatedNode(output []child, n *node, changes []Change) []child {
	children, abbreviations := make([]child, 0, len(n.children)+2), make([]uint64, 0, len(n.children)+2)
	prefix, isPrefixShared := n.firstKey[:n.prefixLength], true
	nextIndex := 0
	for ; len(changes) > 0 || len(u.builder.pending) > 0; nextIndex++ {
		if len(u.builder.pending) == 0 {
			index := n.findChild(changes[0].Key)
			children, abbreviations = append(children, n.children[nextIndex:index]...), append(abbreviations, n.abbreviations[nextIndex:index]...)
			nextIndex = index
		}
		count := n.countChangesOfChild(nextIndex, changes)
		if entry := n.children[nextIndex]; entry.node != nil {
			children = u.appendUpdatedNode(children, entry.node, changes[:count])
		} else if u.mergeLeaf(entry.leaf, changes[:count]); len(u.builder.pending) >= minLeafBytes || nextIndex == len(n.children)-1 {
			children = u.appendFinishedLeaves(children)
		}
		changes = changes[count:]
		for _, entry := range children[len(abbreviations):] {
			suffix, hasPrefix := bytes.CutPrefix(entry.getFirstKey(), prefix)
			abbreviations, isPrefixShared = append(abbreviations, abbreviateKey(suffix)), isPrefixShared && hasPrefix
		}
	}
	if nextIndex < len(n.children) {
		children, abbreviations = append(children, n.children[nextIndex:]...), append(abbreviations, n.abbreviations[nextIndex:]...)
	}
	if !isPrefixShared || len(children) == 0 || len(children) > maxChildCount {
		return appendParents(output, children)
	}
	// Reusing the abbreviations avoids a cache miss for each unchanged child.
	return append(output, child{node: newNode(slices.Clip(children), n.prefixLength, abbreviations)})
}

func (u *treeUpdate) appendFinishedLeaves(output []child) []child {
	u.builder.finishEvenLeaves()
	for _, leaf := range u.builder.leaves {
		output = append(output, child{leaf: leaf})
	}
	u.builder.leaves = u.builder.leaves[:0]
	return output
}

// mergeLeaf appends the entries of leaf, after changes, to the builder's pending leaf. An entry that
// keeps its predecessor is copied without decoding.
func (u *treeUpdate) mergeLeaf(leaf Leaf, changes []Change) {
	leaf.prefetchBytes()
	builder, cursor := &u.builder, &u.cursor
	cursor.rest = leaf
	hasEntry := cursor.advance()
	for _, change := range changes {
		if hasEntry && bytes.Compare(cursor.key, change.Key) < 0 {
			builder.appendEntry(cursor.key, cursor.value)
			rest, matchedLength := Leaf(cursor.rest).skipEntriesBelow(change.Key, crbytes.CommonPrefix(cursor.key, change.Key))
			builder.pending, cursor.rest = append(builder.pending, cursor.rest[:len(cursor.rest)-len(rest)]...), rest
			// No key from change.Key on shares more than this prefix with the last copied entry.
			prefix := change.Key[:matchedLength]
			builder.lastKey, cursor.key = append(builder.lastKey[:0], prefix...), append(cursor.key[:0], prefix...)
			hasEntry = cursor.advance()
		}
		if hasEntry && bytes.Equal(cursor.key, change.Key) {
			u.handleOldValue(cursor.value)
			hasEntry = cursor.advance()
		}
		if len(change.Value) > 0 {
			builder.appendEntry(change.Key, change.Value)
		}
	}
	for ; hasEntry; hasEntry = cursor.advance() {
		// A leaf of minLeafBytes gets no further entry, so it needs no lastKey.
		if builder.appendEntry(cursor.key, cursor.value); len(builder.pending)+len(cursor.rest) >= minLeafBytes {
			builder.pending, cursor.rest = append(builder.pending, cursor.rest...), nil
		}
	}
}
