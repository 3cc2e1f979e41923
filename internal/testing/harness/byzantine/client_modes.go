package byzantine

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A flood sends floodRequestCount requests of floodRequestBytes in each round. One round exceeds
	// a company's queue (V5).
	floodRequestCount = 64
	floodRequestBytes = 256 << 10
	// futureFrameCount frames exceed what a replica holds for one connection. One in fullFramePeriod has
	// wire.MaxFrameLength reads, and the others one.
	futureFrameCount = 20_000
	fullFramePeriod  = 101
)

// clientBehavior starts a round at most once per interval. Rounds are numbered from 1.
type clientBehavior struct {
	interval  time.Duration
	sendRound func(client *Client, round uint64)
}

var clientBehaviors = map[string]clientBehavior{
	workload.RevocationSpam:      {2 * time.Millisecond, (*Client).sendRevocation},
	workload.Flood:               {100 * time.Millisecond, (*Client).sendFlood},
	workload.ReadFlood:           {500 * time.Millisecond, (*Client).sendFutureReads},
	workload.SkipPrimary:         {10 * time.Millisecond, (*Client).sendToBackups},
	workload.ConflictingRequests: {10 * time.Millisecond, (*Client).sendConflictingRequests},

	workload.RawReads:         {rawFloodInterval, (*Client).sendSmallFrames},
	workload.RawMarkedReads:   {rawFloodInterval, (*Client).sendMarkedFrames},
	workload.RawLists:         {rawFloodInterval, (*Client).sendUnmarkedLists},
	workload.RawWrites:        {rawFloodInterval, (*Client).sendSmallWrites},
	workload.RawInvalidWrites: {rawFloodInterval, (*Client).sendInvalidWrites},
	workload.RawControl:       {rawFloodInterval, (*Client).sendControlMessages},
	workload.RawHandshakes:    {rawFloodInterval, (*Client).repeatHandshakes},
}

// selectiveModes send a write to only some members. Their connections stay anonymous, because a gateway gives the write
// of an authenticated host to every member.
var selectiveModes = []string{workload.SkipPrimary, workload.ConflictingRequests}

func newSessionID() []byte { return []byte(rand.Text()[:operation.SessionIDSize]) }

// signMetadataUpdate returns a write that needs no data key, on a key that no workload uses.
func (c *Client) signMetadataUpdate(number uint64, value string) *operation.Request {
	update := &wire.UpdateMetadata{
		Key:               c.Genesis.Epoch.Members[c.Company].Name + "/default/byzantine-client",
		SetCustomMetadata: []*wire.MetadataEntry{{Name: "value", Value: value}},
	}
	transaction := &wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: update}}}}
	return c.signRequest(number, &wire.RequestBody{Transaction: wire.Encode(transaction)})
}

func (c *Client) broadcastRequest(request *operation.Request) {
	for member := range c.conns {
		c.sendRequest(member, request)
	}
}

// sendRevocation revokes the active key of a random member, so that the rate limit does not select
// the same member each time (M6 to M8).
func (c *Client) sendRevocation(round uint64) {
	member := mathrand.IntN(len(c.conns))
	revoke := &wire.RevokeKey{Member: uint32(member), PublicKey: c.epoch.Load().GetActiveKey(member)}
	c.broadcastRequest(c.signRequest(round, &wire.RequestBody{MembershipCommand: wire.Encode(&wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: revoke}})}))
}

// sendFlood waits for no reply. Its requests are ordered and then fail, so the state does not grow.
func (c *Client) sendFlood(round uint64) {
	value := strings.Repeat("x", floodRequestBytes)
	for index := range uint64(floodRequestCount) {
		c.broadcastRequest(c.signMetadataUpdate(round*floodRequestCount+index, value))
		for _, conn := range c.conns {
			conn.WaitForSpace(maxUnsentBytes)
		}
	}
}

// sendFutureReads asks for results as of the highest sequence number for which a replica holds a frame,
// and as of one that no replica will reach (R5). Its first frame finds the executed sequence number.
func (c *Client) sendFutureReads(round uint64) {
	read := wire.AppendPacked(nil, &wire.Read{Query: &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}}})
	fullReads, heldSequence := bytes.Repeat(read, wire.MaxFrameLength), c.executedSequence.Load()+wire.MaxHealthyLag
	messages := make([]transport.Message, futureFrameCount)
	for index := range messages {
		frame := &wire.ReadFrame{Number: round*futureFrameCount + uint64(index), Reads: read, MinSequence: heldSequence, IncludesResults: true}
		switch {
		case index == 0:
			frame.MinSequence = 0
		case index%fullFramePeriod == 0:
			frame.Reads = fullReads
		case index%fullFramePeriod == 1:
			frame.MinSequence = math.MaxInt64
		}
		messages[index] = &wire.ClientMessage{RequestId: frame.Number, Body: &wire.ClientMessage_Read{Read: frame}}
	}
	for _, conn := range c.conns {
		if conn.Send(messages...) == nil {
			c.countEffects("sent_reads", len(messages))
		}
		conn.WaitForSpace(maxUnsentBytes)
	}
}

func (c *Client) sendToBackups(round uint64) {
	c.broadcastToBackups(c.signMetadataUpdate(round, "skip"))
}

func (c *Client) broadcastToBackups(request *operation.Request) {
	for member := range c.conns {
		if member != c.Primary {
			c.sendRequest(member, request)
		}
	}
}

// sendConflictingRequests sends each replica another request under the same request number (W2).
func (c *Client) sendConflictingRequests(round uint64) {
	for member := range c.conns {
		request := c.signMetadataUpdate(round, fmt.Sprint(member))
		c.replyMutex.Lock()
		c.conflictingRequests[requestKey{member: member, number: round}] = request
		c.replyMutex.Unlock()
		c.sendRequest(member, request)
	}
}
