package replica

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// replayWindowWordCount covers two uses each of about 4,000 tickets, since a client's tickets travel
// through several relays whose batches overtake each other.
const replayWindowWordCount = 128

var (
	errInvalidTicket = errors.New("the ticket is forged or was used before")
	errOldTicket     = errors.New("the ticket is below the replay window")
)

// replayWindow accepts each ID once, so that a relay cannot spend a client's request rate or
// add entries to the record of its reads.
type replayWindow struct {
	highestWord uint64
	// seen is a ring with one bit per ID, for highestWord and the words below it.
	seen [replayWindowWordCount]uint64
}

// accept returns errInvalidTicket, errOldTicket for an ID below the window, or nil.
func (w *replayWindow) accept(id uint64) error {
	word, bit := id/64, uint64(1)<<(id%64)
	if word > w.highestWord {
		for offset := range min(word-w.highestWord, replayWindowWordCount) {
			w.seen[(word-offset)%replayWindowWordCount] = 0
		}
		w.highestWord = word
	}
	if w.highestWord-word >= replayWindowWordCount {
		return errOldTicket
	}
	seen := &w.seen[word%replayWindowWordCount]
	if *seen&bit != 0 {
		return errInvalidTicket
	}
	*seen |= bit
	return nil
}

// acceptTicket returns the identity of the session if the ticket is authentic and unused.
//
// A ticket may be used a second time, as of a later sequence number than that of this member's first
// answer. Its state at that number was its latest at some time after the ticket arrived, so the second
// answer is as fresh as the first (R8).
func (c *clientConn) acceptTicket(relayed *wire.RelayedRead) (*membership.Identity, error) {
	if !c.relayKey.VerifyTicket(relayed) {
		return nil, errInvalidTicket
	}
	use := 2 * relayed.TicketNumber
	if relayed.AsOfSequence != 0 {
		first := &relayed.FirstAnswer
		if relayed.AsOfSequence <= first.ExecutedSequence || relayed.AsOfSequence == mvcc.Latest || !c.relayKey.VerifyAnswer(relayed.TicketNumber, first) {
			return nil, errInvalidTicket
		}
		use++
	}
	if c.server.isLeaving.Load() {
		return nil, errLeaving
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.tickets.accept(use); err != nil {
		return nil, err
	}
	reader := c.sessions[relayed.Session]
	if reader == nil {
		return nil, errNoSession
	}
	return reader, nil
}

// checkTickets requires that the request has tickets.
func checkTickets(request *wire.ReadRequest, size int) error {
	if size > wire.MaxRelayedReadBytes || request.AsOfSequence != nil || request.Query == nil {
		return fmt.Errorf("%w: tickets need a query of the latest state, in at most %d bytes", errInvalidMessage, wire.MaxRelayedReadBytes)
	}
	var members quorum.MemberSet
	for rest := request.Tickets; len(rest) > 0; rest = rest[wire.RelayTicketSize:] {
		member := int(rest[0])
		if len(rest) < wire.RelayTicketSize || member >= wire.MaxMemberCount || members.Has(member) {
			return fmt.Errorf("%w: a ticket is malformed or repeats a member", errInvalidMessage)
		}
		members.Add(member)
	}
	return nil
}
