// Package keyindex is an immutable ordered map from byte strings to short byte strings.
//
// It is a copy-on-write B+tree whose leaves are prefix-compressed byte slices. The garbage collector
// sees one pointer per leaf and none per key, and a leaf is stored on disk as it is in memory.
package keyindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/crlib/crbytes"
)

const (
	maxChildCount     = 64
	abbreviationBytes = 8
	extensionBytes    = 24
)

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
	// extensions holds the bytes that follow each abbreviation, unless the children are leaves. The keys of
	// such a node span several namespaces, so eight bytes rarely distinguish them.
	extensions [][extensionBytes]byte
	children   []child
	byteCount  int
}

func abbreviateKey(suffix []byte) uint64 {
	if len(suffix) >= abbreviationBytes {
		return binary.BigEndian.Uint64(suffix)
	}
	var padded [abbreviationBytes]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:])
}

func extendAbbreviation(suffix []byte) (extension [extensionBytes]byte) {
	copy(extension[:], suffix[min(abbreviationBytes, len(suffix)):])
	return extension
}

func newNode(children []child, prefixLength int, abbreviations []uint64) *node {
	n := &node{firstKey: bytes.Clone(children[0].getFirstKey()), prefixLength: prefixLength, abbreviations: abbreviations, children: children}
	if children[0].node != nil {
		n.extensions = make([][extensionBytes]byte, len(children))
	}
	for index, entry := range children {
		if n.byteCount += len(entry.leaf); entry.node != nil {
			n.byteCount += entry.node.byteCount
			n.extensions[index] = extendAbbreviation(entry.node.firstKey[prefixLength:])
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
	abbreviation, extension := abbreviateKey(key[n.prefixLength:]), extendAbbreviation(key[n.prefixLength:])
	low, high := 1, len(n.children)
	for low < high {
		middle := (low + high) / 2
		order := cmp.Compare(n.abbreviations[middle], abbreviation)
		if order == 0 && n.extensions != nil {
			order = bytes.Compare(n.extensions[middle][:], extension[:])
		}
		if order == 0 {
			order = bytes.Compare(n.children[middle].getFirstKey(), key)
		}
		if order > 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low - 1
}

// countChangesOfChild returns how many of the leading changes precede the child after index. Most leaves
// have one or two, so the search starts at the front.
func (n *node) countChangesOfChild(index int, changes []Change) int {
	end := 1
	for end < len(changes) && n.findChild(changes[end].Key) <= index {
		end *= 2
	}
	start, end := end/2, min(end, len(changes))
	return start + sort.Search(end-start, func(offset int) bool { return n.findChild(changes[start+offset].Key) > index })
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
