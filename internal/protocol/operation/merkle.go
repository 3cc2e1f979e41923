package operation

import (
	"crypto/sha256"
	"fmt"
	"math/bits"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/rivenmoor/heptad/internal/wire"
)

// merkleHasher is rfc6962.DefaultHasher without its allocation of a hash state per node.
type merkleHasher struct{ *rfc6962.Hasher }

func (merkleHasher) HashChildren(left, right []byte) []byte {
	digest := hashNode(rfc6962.RFC6962NodeHashPrefix, left, right)
	return digest[:]
}

func hashNode(prefix byte, first, second []byte) wire.Digest {
	var buffer [128]byte
	return sha256.Sum256(append(append(append(buffer[:0], prefix), first...), second...))
}

func hashLeaf(digest, content []byte) wire.Digest {
	return hashNode(rfc6962.RFC6962LeafHashPrefix, digest, content)
}

func computeRootFromPath(leaf wire.Digest, index, leafCount uint32, path [][]byte) ([]byte, error) {
	return proof.RootFromInclusionProof(merkleHasher{rfc6962.DefaultHasher}, uint64(index), uint64(leafCount), leaf[:], path)
}

// merkleRange is the part of an RFC 6962 tree that proves a range of adjacent leaves: their ancestors,
// and the boundary, which is the ancestors' siblings outside the range.
type merkleRange struct {
	leafCount int
	// nodes holds the levels from the leaves up. A node without a sibling is repeated on the next level.
	nodes []wire.Digest
	// levelOffsets maps a position on each level to an index in nodes.
	levelOffsets []int
}

// buildMerkleRange takes the leaves from firstIndex to firstIndex+length, and their boundary as
// getBoundary orders it. A range of all leaves has no boundary.
func buildMerkleRange(leafCount, firstIndex, length int, getLeaf func(offset int) wire.Digest, boundary [][]byte) (merkleRange, error) {
	if length < 1 || firstIndex < 0 || firstIndex+length > leafCount {
		return merkleRange{}, fmt.Errorf("first_index=%d length=%d is no range of %d leaves", firstIndex, length, leafCount)
	}
	height := bits.Len(uint(leafCount - 1))
	tree := merkleRange{leafCount: leafCount, nodes: make([]wire.Digest, 0, 2*length+4*height), levelOffsets: make([]int, 0, height+1)}
	var children []wire.Digest
	isComplete := true
	takeBoundaryNode := func() {
		var node wire.Digest
		if isComplete = isComplete && len(boundary) > 0 && len(boundary[0]) == len(node); isComplete {
			node, boundary = wire.Digest(boundary[0]), boundary[1:]
		}
		tree.nodes = append(tree.nodes, node)
	}
	for start, end, width := firstIndex, firstIndex+length, leafCount; ; start, end, width = start/2, (end+1)/2, (width+1)/2 {
		levelStart := len(tree.nodes)
		if start%2 == 1 {
			takeBoundaryNode()
		}
		tree.levelOffsets = append(tree.levelOffsets, len(tree.nodes)-start)
		for offset := 0; children == nil && offset < length; offset++ {
			tree.nodes = append(tree.nodes, getLeaf(offset))
		}
		for ; len(children) > 1; children = children[2:] {
			tree.nodes = append(tree.nodes, hashNode(rfc6962.RFC6962NodeHashPrefix, children[0][:], children[1][:]))
		}
		tree.nodes = append(tree.nodes, children...)
		if end%2 == 1 && end < width {
			takeBoundaryNode()
		}
		if children = tree.nodes[levelStart:]; width == 1 {
			break
		}
	}
	if !isComplete || len(boundary) > 0 {
		return merkleRange{}, fmt.Errorf("the boundary does not fit first_index=%d length=%d leaf_count=%d", firstIndex, length, leafCount)
	}
	return tree, nil
}

// buildMerkleTree returns a whole tree, which may be empty.
func buildMerkleTree(leafCount int, getLeaf func(index int) wire.Digest) merkleRange {
	tree, _ := buildMerkleRange(leafCount, 0, leafCount, getLeaf, nil) // Only an empty range fails.
	return tree
}

func (r *merkleRange) getRoot() []byte {
	if r.leafCount == 0 {
		return rfc6962.DefaultHasher.EmptyRoot()
	}
	return r.nodes[len(r.nodes)-1][:]
}

// getBoundary requires leaves within the range. For one leaf, it is the inclusion path of RFC 6962.
func (r *merkleRange) getBoundary(firstIndex, length int) [][]byte {
	boundary := make([][]byte, 0, min(length, 2)*(len(r.levelOffsets)-1))
	start, end, width := firstIndex, firstIndex+length, r.leafCount
	for _, offset := range r.levelOffsets {
		if start%2 == 1 {
			boundary = append(boundary, r.nodes[offset+start-1][:])
		}
		if end%2 == 1 && end < width {
			boundary = append(boundary, r.nodes[offset+end][:])
		}
		start, end, width = start/2, (end+1)/2, (width+1)/2
	}
	return boundary
}
