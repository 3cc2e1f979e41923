package operation

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A cost estimates what ordering and executing take, in the work for one byte of a large value. It depends
// on the encoding alone, so all replicas compute the same one (O1).
const (
	// FullBlockCost is the cost of requests at which a block takes no further one.
	FullBlockCost = 512 << 10
	// minRequestCost keeps a block within its limit on the number of requests.
	minRequestCost = FullBlockCost / wire.MaxBlockRequestCount
	// blockOverheadCost covers a block's votes and syncs.
	blockOverheadCost = 64 << 10
	// keyCost covers the records that an operation reads and writes for one key.
	keyCost = 512
	// purgeCost covers the versions that a key has by default. The quota of work limits the rest.
	purgeCost       = wire.DefaultMaxVersions * keyCost
	certificateCost = 2 << 10
	// ecdsaSignatureCost keeps the verification of a block, during which a backup hears nothing of the primary, far below the timeout.
	ecdsaSignatureCost = 4 << 10
	// certifiedByteCost is the weight of a byte of an operation that consists of certificates.
	certifiedByteCost = 8
)

var (
	operationFields   = (&wire.Operation{}).ProtoReflect().Descriptor().Fields()
	deleteField       = operationFields.ByName("delete").Number()
	undeleteField     = operationFields.ByName("undelete").Number()
	destroyField      = operationFields.ByName("destroy").Number()
	purgeField        = operationFields.ByName("purge").Number()
	removeGrantField  = operationFields.ByName("remove_grant").Number()
	setBlockField     = operationFields.ByName("set_block").Number()
	revokeField       = operationFields.ByName("revoke").Number()
	wrappingKeysField = operationFields.ByName("publish_wrapping_keys").Number()
	selectionKeyField = (&wire.VersionSelection{}).ProtoReflect().Descriptor().Fields().ByName("key").Number()
)

// ComputeCost returns the cost of the request.
func (r *Request) ComputeCost() int {
	cost := len(r.Encoded)
	var previous *wire.RequestBody
	for _, write := range r.Writes {
		body := write.Body
		cost += computeBodyCost(body)
		if len(body.SignerKey) > signature.Ed25519KeySize && !hasSameDelegation(previous, body) {
			cost += ecdsaSignatureCost
		}
		previous = body
	}
	return max(minRequestCost, cost)
}

func hasSameDelegation(first, second *wire.RequestBody) bool {
	return first != nil && bytes.Equal(first.SignerKey, second.SignerKey) && bytes.Equal(first.Delegation, second.Delegation) &&
		first.DelegationNotAfterNs == second.DelegationNotAfterNs
}

// IsRevocation reports whether the request is one write that only withdraws access, so that it may
// overtake other writes.
func (r *Request) IsRevocation() bool {
	isRevocation := !r.IsMembershipCommand() && !r.IsFrame() && len(r.Body.Transaction) > 0
	visitOperations(r.Body.Transaction, func(kind protowire.Number, _ []byte) {
		isRevocation = isRevocation && (kind == revokeField || kind == setBlockField || kind == removeGrantField)
	})
	return isRevocation
}

// computeBodyCost omits the size of body.
func computeBodyCost(body *wire.RequestBody) int {
	cost := certificateCost * min(len(body.SignerChain.GetCertificates()), wire.MaxChainLength)
	visitOperations(body.Transaction, func(kind protowire.Number, content []byte) {
		switch kind {
		case deleteField, undeleteField, destroyField:
			cost += keyCost * (1 + min(countSelectedVersions(content), wire.MaxVersionCount))
		case purgeField:
			cost += purgeCost
		case wrappingKeysField:
			cost += certifiedByteCost * len(content)
		default:
			cost += keyCost
		}
	})
	return max(keyCost, cost) // That also covers an Ed25519 signature.
}

// countSelectedVersions bounds the versions that an encoded wire.VersionSelection names by the bytes after its key.
func countSelectedVersions(selection []byte) int {
	if number, _, rest := consumeBytesField(selection); number == selectionKeyField {
		return len(rest)
	}
	return len(selection)
}

// visitOperations passes the field number and the content of each operation of an encoded wire.Transaction
// to visit, and allocates nothing. It stops after more fields than a valid transaction has, whose cost
// fills a block anyway.
func visitOperations(transaction []byte, visit func(kind protowire.Number, content []byte)) {
	var entry []byte
	for count := 0; len(entry)+len(transaction) > 0 && count <= wire.MaxOperationCount; count++ {
		if len(entry) == 0 {
			_, entry, transaction = consumeBytesField(transaction)
		}
		// An operation may repeat its kind, and the last one executes.
		kind, content, rest := consumeBytesField(entry)
		visit(kind, content)
		entry = rest
	}
}

// consumeBytesField returns no content for a field of another type, and no rest for a malformed one.
func consumeBytesField(encoded []byte) (number protowire.Number, content, rest []byte) {
	number, fieldType, fieldBytes := protowire.ConsumeField(encoded)
	if fieldBytes < 0 {
		return 0, nil, nil
	}
	if fieldType == protowire.BytesType {
		_, _, tagBytes := protowire.ConsumeTag(encoded)
		content, _ = protowire.ConsumeBytes(encoded[tagBytes:])
	}
	return number, content, encoded[fieldBytes:]
}

// GetCost returns the cost of the block, which exceeds that of its requests. It is at least the block's size, which a
// Byzantine primary can raise without any request, so every limit on cost is one on bytes too.
func (b *Block) GetCost() int { return max(blockOverheadCost+b.requestCost, len(b.Encoded)) }

// IsFull reports whether the primary could not have added another request.
func (b *Block) IsFull() bool { return b.requestCost >= FullBlockCost }

// IsOverfull reports whether the block was full before its last request.
func (b *Block) IsOverfull() bool { return b.requestCost-b.lastRequestCost >= FullBlockCost }

// addCosts completes a block whose requests are set, and returns it.
func (b *Block) addCosts() *Block {
	for _, request := range b.Requests {
		b.lastRequestCost = request.ComputeCost()
		b.requestCost += b.lastRequestCost
	}
	return b
}
