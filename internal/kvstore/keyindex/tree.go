// Package keyindex is an immutable ordered map from byte strings to short byte strings.
//
// It is a copy-on-write B+tree whose leaves are prefix-compressed byte slices. The garbage collector
// sees one pointer per leaf and none per key, and a leaf is stored on disk as it is in memory.
package keyindex

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/crlib/crbytes"
)

const maxChildCount = 64

// Tree is one version of the map. The zero value is empty. It is safe for concurrent use.
type Tree struct {
	root *node
}

// child is a leaf or an interior node.
type child struct {
	leaf Leaf
	node *node
}

func (c child) getFirstKey() []byte {
	if c.node != nil {
		return c.node.firstKey
	}
	return c.leaf.getFirstKey()
}

type node struct {
	firstKey []byte
	// The first keys of all children share firstKey[:prefixLength]. abbreviations holds the next eight
	// bytes of each, so that a search rarely touches a child other than its result.
	prefixLength  int
	abbreviations []uint64
	children      []child
	byteCount     int
}

func abbreviateKey(suffix []byte) uint64 {
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:])
}

func newNode(children []child, prefixLength int, abbreviations []uint64) *node {
	n := &node{firstKey: bytes.Clone(children[0].getFirstKey()), prefixLength: prefixLength, abbreviations: abbreviations, children: children}
	for _, entry := range children {
		if n.byteCount += len(entry.leaf); entry.node != nil {
			n.byteCount += entry.node.byteCount
		}
	}
	return n
}

// appendParents distributes children evenly over as few new nodes as possible.
func appendParents(output, children []child) []child {
	for parentCount := (len(children) + maxChildCount - 1) / maxChildCount; parentCount > 0; parentCount-- {
		group := make([]child, len(children)/parentCount)
		children = children[copy(group, children):]
		prefixLength := crbytes.CommonPrefix(group[0].getFirstKey(), group[len(group)-1].getFirstKey())
		abbreviations := make([]uint64, len(group))
		for index, entry := range group {
			abbreviations[index] = abbreviateKey(entry.getFirstKey()[prefixLength:])
		}
		output = append(output, child{node: newNode(group, prefixLength, abbreviations)})
	}
	return output
}

// NewTree returns the tree of leaves, which are in ascending key order. It retains them.
func NewTree(leaves []Leaf) Tree {
	children := make([]child, len(leaves))
	for index, leaf := range leaves {
		children[index].leaf = leaf
	}
	return buildRoot(appendParents(nil, children))
}

func buildRoot(nodes []child) Tree {
	if len(nodes) == 0 {
		return Tree{}
	}
	for len(nodes) > 1 {
		nodes = appendParents(nil, nodes)
	}
	root := nodes[0].node
	for len(root.children) == 1 && root.children[0].node != nil {
		root = root.children[0].node
	}
	return Tree{root}
}

// findChild returns the index of the last child whose first key is at most key, or 0.
func (n *node) findChild(key []byte) int {
	if order := bytes.Compare(key[:min(len(key), n.prefixLength)], n.firstKey[:n.prefixLength]); order < 0 {
		return 0
	} else if order > 0 {
		return len(n.children) - 1
	}
	abbreviation := abbreviateKey(key[n.prefixLength:])
	return sort.Search(len(n.children)-1, func(index int) bool {
		if next := n.abbreviations[index+1]; next != abbreviation {
			return next > abbreviation
		}
		return bytes.Compare(n.children[index+1].getFirstKey(), key) > 0
	})
}

// GetByteCount returns the total length of the leaves.
func (t Tree) GetByteCount() int {
	if t.root == nil {
		return 0
	}
	return t.root.byteCount
}

// Get returns the immutable value of key, or nil.
func (t Tree) Get(key []byte) []byte {
	entry := child{node: t.root}
	for entry.node != nil {
		entry = entry.node.children[entry.node.findChild(key)]
	}
	return entry.leaf.findValue(key)
}

// Scan visits the entries in [start, end) in ascending order. A nil end is unbounded. A key is valid
// only during its visit; a value is immutable.
func (t Tree) Scan(start, end []byte, visit func(key, value []byte) (shouldContinue bool)) {
	scanner := rangeScanner{start: start, end: end, cursor: leafCursor{key: make([]byte, 0, 128)}}
	scanner.scanChild(child{node: t.root}, visit)
}

type rangeScanner struct {
	// start is nil once the scan has reached it.
	start, end []byte
	cursor     leafCursor
}

func (s *rangeScanner) scanChild(entry child, visit func(key, value []byte) bool) (shouldContinue bool) {
	if entry.node != nil {
		for _, next := range entry.node.children[entry.node.findChild(s.start):] {
			if !s.scanChild(next, visit) {
				return false
			}
		}
		return true
	}
	for s.cursor.rest = entry.leaf; s.cursor.advance(); {
		if s.start != nil && bytes.Compare(s.cursor.key, s.start) < 0 {
			continue
		}
		if s.start = nil; s.end != nil && bytes.Compare(s.cursor.key, s.end) >= 0 || !visit(s.cursor.key, s.cursor.value) {
			return false
		}
	}
	return true
}
