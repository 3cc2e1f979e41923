package exchange

import (
	"encoding/binary"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MaxSmallItemBytes is the longest payload that is not sent as a bulk message.
	MaxSmallItemBytes = 16 << 10
	// fullMessageBytes is the size at which an Outbox starts another message.
	fullMessageBytes   = 60 << 10
	maxItemHeaderBytes = 1 + binary.MaxVarintLen32

	// MaxControlBytes bounds RequestContent.Control.
	MaxControlBytes = 256 << 10
	// MaxSessionProofCount bounds the proofs of one request.
	MaxSessionProofCount = 256
	// MaxContentBytes bounds an encoded RequestContent.
	MaxContentBytes = wire.MaxRequestBytes + MaxControlBytes + 256
	// MaxAnonymousContentBytes bounds it on a channel that has had no session.
	MaxAnonymousContentBytes = 64 << 10
	// MaxSmallContentBytes bounds it in every class but REQUEST_CLASS_BULK.
	MaxSmallContentBytes = 96 << 10
	// MaxRequestMessageBytes bounds a message from a host or to a member.
	MaxRequestMessageBytes = MaxContentBytes + 4<<10
	// MaxReplyMessageBytes bounds a message from a member or to a host.
	MaxReplyMessageBytes = wire.MaxReplicaMessageBytes
	// MaxHandshakeBytes bounds the data of one direction of a handshake.
	MaxHandshakeBytes = 32 << 10

	// MaxOpenRequestCount bounds the requests that a host has open on one connection. A gateway refuses further ones.
	MaxOpenRequestCount = 128

	// MaxQueuedDuration bounds wire.HostRequest.MaxWaitMs. A gateway reports such a wait every QueuedInterval (F5).
	MaxQueuedDuration = time.Minute
	QueuedInterval    = time.Second

	// SlotBitCount is how many of the lowest bits of a row's ID are its slot. A member keeps one record per link and slot.
	SlotBitCount = 16
	// SlotCount bounds a gateway's open requests.
	SlotCount = 1 << SlotBitCount
	// MaxRoundCount bounds the rows, the first included, that a member answers for one request (R5).
	MaxRoundCount = 16
	// FloorLifetime is how long after a request's first row a member answers its later rounds (R5).
	FloorLifetime = 5 * time.Second
)

// GetSlot returns the slot of a row's ID.
func GetSlot(id uint32) int { return int(id % SlotCount) }
