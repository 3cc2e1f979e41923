package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// relaySlotCount bounds the reads in progress.
	relaySlotCount = 1 << 14
	// A batch is full at fullRelayBatchBytes. maxRelayFrameBytes holds the answers to the largest.
	fullRelayBatchBytes = 32 << 10
	maxRelayBatchBytes  = 40 << 10
	maxRelayFrameBytes  = 128 << 10
	// maxRelayBatchDelay is how long a batch waits for the answer to the previous one. So batches grow
	// as a member gets busier, and a read costs less under load than when idle.
	maxRelayBatchDelay = time.Millisecond
	// The relay checks its deadlines every relayTickInterval, until relayIdleTickCount ticks saw no read.
	relayTickInterval  = time.Millisecond
	relayIdleTickCount = 100
	// relaySelectionLifetime is how long the relay keeps a choice of members that nothing contradicts.
	relaySelectionLifetime = 5 * time.Millisecond
	// A member is late once it has been silent for lateRoundFactor average rounds. It then gets no reads
	// until it answers, and counts as failed after maxLatePeriod.
	lateRoundFactor = 2
	maxLatePeriod   = 100 * time.Millisecond
	// A read gets the answers so far after minRelayLifetime plus relayLifetimeFactor hedge timeouts.
	minRelayLifetime    = 24 * time.Millisecond
	relayLifetimeFactor = 4
)

// relay passes clients' reads to other members in batches, and returns their answers together with
// its own (R8). It can delay or drop them, but not change them.
//
// It chooses the members itself. It sees far more reads than one client does, so it notices a slow or
// wrong member sooner, and the clients notice nothing.
type relay struct {
	replica *replica
	// links are connections of their own, so that reads and votes do not wait for each other.
	links     *peerLinks
	startTime time.Time
	hasReads  wakeup

	mutex sync.Mutex
	// slots holds the reads in progress by handle modulo relaySlotCount. None is below oldestHandle.
	slots                    [relaySlotCount]*relayedRead
	oldestHandle, nextHandle uint64
	// No read below lateHandle still has to replace its late members.
	lateHandle uint64
	// roundTime is the smoothed duration of a read.
	roundTime time.Duration
	isTicking bool
	batches   [wire.MaxMemberCount]relayBatch
	// unsentMembers are those whose batch is not empty.
	unsentMembers quorum.MemberSet

	selector        *quorum.Selector
	selection       quorum.Selection
	selectionExpiry time.Time
	// minHedgeDelay is raised by tests.
	minHedgeDelay time.Duration
}

// relayBatch collects the reads for one member. Its tag, which the answer repeats, is its sending time.
type relayBatch struct {
	frame transport.Encoded
	// unansweredTag is that of the last batch sent, or 0 once it is answered.
	unansweredTag time.Duration
	// silenceStart is the tag of the first batch since the member last answered a read, or 0.
	silenceStart time.Duration
}

func newRelay(owner *replica, dialAddresses map[string]string) *relay {
	r := &relay{replica: owner, startTime: time.Now(), hasReads: newWakeup()}
	r.selection.MemberList = owner.members.Load()
	r.roundTime = maxRelayBatchDelay
	r.selector = quorum.NewFixedSelector(r.selection.MemberList, owner.self)
	r.links = newPeerLinks(owner.genesis, owner.members, owner.self, dialAddresses, &owner.credentials, owner.monitor)
	r.links.receiveAnswers = r.receiveAnswers
	return r
}

// startRead passes a read's tickets on, and holds this replica's answer until theirs have arrived. It
// retains nothing of the request.
func (r *relay) startRead(source *clientRead, serving *node.ServingState, ownAnswer *wire.ReadAnswer, now time.Time) error {
	read := newRelayedRead(source, serving, ownAnswer)
	r.mutex.Lock()
	slot := &r.slots[r.nextHandle%relaySlotCount]
	if *slot != nil {
		r.mutex.Unlock()
		return fmt.Errorf("%w: it relays %d reads", errOverloaded, relaySlotCount)
	}
	*slot, read.handle = read, r.nextHandle
	r.nextHandle++
	if !r.isTicking {
		r.isTicking = true
		r.hasReads.signal()
	}
	r.updateSelection(now)
	hedgeDelay := max(r.minHedgeDelay, r.selection.Timeout)
	read.startTime = now
	read.hedgeTime, read.expiryTime = now.Add(hedgeDelay), now.Add(minRelayLifetime+relayLifetimeFactor*hedgeDelay)
	work := acquireRelayWork(now)
	r.askMembers(read, r.selection.InitialCount-1, work)
	read.required = read.waiting &^ r.selection.Probed
	r.advanceRead(read, work)
	r.unlockAndSend(work)
	return nil
}

// updateSelection requires r.mutex.
func (r *relay) updateSelection(now time.Time) {
	if now.Before(r.selectionExpiry) {
		return
	}
	members := r.replica.members.Load()
	if members != r.selection.MemberList {
		r.selector.SetMemberList(members)
	}
	var connected quorum.MemberSet
	for _, member := range members.GetVoters() {
		if member == r.replica.self || r.links.getConnection(member) != nil {
			connected.Add(member)
		}
	}
	r.selection, r.selectionExpiry = r.selector.SelectMembers(now, connected, r.selection.Order), now.Add(relaySelectionLifetime)
}

// askMembers asks up to count further members, the avoided ones last. It requires r.mutex.
func (r *relay) askMembers(read *relayedRead, count int, work *relayWork) {
	r.askMembersExcept(read, r.askHealthyMembers(read, count, work), 0, work)
}

// askHealthyMembers is askMembersExcept for the avoided members, and asks late ones last.
func (r *relay) askHealthyMembers(read *relayedRead, count int, work *relayWork) int {
	count = r.askMembersExcept(read, count, r.selection.Avoided|r.findLateMembers(work.now), work)
	return r.askMembersExcept(read, count, r.selection.Avoided, work)
}

// askMembersExcept returns how many of count members it did not find. It requires r.mutex.
func (r *relay) askMembersExcept(read *relayedRead, count int, excluded quorum.MemberSet, work *relayWork) int {
	for _, member := range r.selection.Order {
		if count > 0 && (read.unasked &^ excluded).Has(member) && r.links.getConnection(member) != nil {
			read.unasked.Remove(member)
			r.addToBatch(read, member, 0, work)
			count--
		}
	}
	return count
}

// findLateMembers also penalizes those that stay late. It requires r.mutex.
func (r *relay) findLateMembers(now time.Time) (late quorum.MemberSet) {
	elapsed, lateDelay := now.Sub(r.startTime), r.computeLateDelay()
	for _, member := range r.selection.Order {
		switch batch := &r.batches[member]; {
		case batch.silenceStart == 0:
		case elapsed-batch.silenceStart > maxLatePeriod+lateDelay:
			batch.silenceStart, r.selectionExpiry = 0, time.Time{}
			r.selector.RecordOutcome(now, 1<<member, 0)
		case elapsed-batch.silenceStart > lateDelay:
			late.Add(member)
		}
	}
	return late
}

func (r *relay) computeLateDelay() time.Duration {
	return max(r.minHedgeDelay, lateRoundFactor*r.roundTime)
}

// replaceLateMembers asks one further member for each that a late read waits for. Every event runs it, so
// under load it needs no timer. It requires r.mutex.
func (r *relay) replaceLateMembers(work *relayWork) {
	for lateDelay := r.computeLateDelay(); r.lateHandle < r.nextHandle; r.lateHandle++ {
		if read := r.slots[r.lateHandle%relaySlotCount]; read != nil && read.handle == r.lateHandle {
			if work.now.Sub(read.startTime) < lateDelay {
				return
			}
			r.askHealthyMembers(read, (read.waiting &^ read.answered).GetCount(), work)
		}
	}
}

// addToBatch requires r.mutex.
func (r *relay) addToBatch(read *relayedRead, member int, asOfSequence uint64, work *relayWork) {
	batch, state := &r.batches[member], &read.members[member]
	if len(batch.frame) == 0 {
		batch.frame = append(batch.frame, make([]byte, wire.RelayBatchHeaderSize)...)
	}
	request := wire.RelayedRead{
		Handle: read.handle, Ticket: state.ticket, TicketNumber: read.ticketNumber, Session: read.session,
		AsOfSequence: asOfSequence, FirstAnswer: state.answer, Query: read.query,
	}
	batch.frame = request.Append(batch.frame)
	read.waiting.Add(member)
	r.unsentMembers.Add(member)
	if len(batch.frame) >= fullRelayBatchBytes {
		r.queueBatch(member, work)
	}
}

// queueBatch drops the batch of a member that is disconnected or does not keep up; its reads then go to
// other members. It requires r.mutex.
func (r *relay) queueBatch(member int, work *relayWork) {
	batch := &r.batches[member]
	batch.unansweredTag = max(1, work.now.Sub(r.startTime))
	batch.silenceStart = cmp.Or(batch.silenceStart, batch.unansweredTag)
	binary.BigEndian.PutUint64(batch.frame, uint64(batch.unansweredTag))
	if conn := r.links.getConnection(member); conn != nil && conn.Queue(&batch.frame) == nil {
		work.conns = append(work.conns, conn)
	} else {
		r.replica.monitor.incrementCounter("peer.dropped_relay_messages")
	}
	batch.frame = batch.frame[:0]
	r.unsentMembers.Remove(member)
}

// unlockAndSend releases r.mutex, sends the batches that are due and does the rest of work.
func (r *relay) unlockAndSend(work *relayWork) {
	r.replaceLateMembers(work)
	elapsed := work.now.Sub(r.startTime)
	for member := range r.unsentMembers.All() {
		if tag := r.batches[member].unansweredTag; tag == 0 || elapsed-tag >= maxRelayBatchDelay {
			r.queueBatch(member, work)
		}
	}
	r.mutex.Unlock()
	work.finish()
}

// advanceRead completes a read that has a quorum or nobody left to ask. It requires r.mutex.
func (r *relay) advanceRead(read *relayedRead, work *relayWork) {
	self := r.replica.self
	matching := read.findMatchingMembers(self)
	if matching.GetCount() >= read.serving.Epoch.GetQuorumSize() {
		r.roundTime += (min(work.now.Sub(read.startTime), 4*r.roundTime) - r.roundTime) / 32
		r.completeRead(read, read.findFailedMembers(self, matching), matching, work)
		return
	}
	if matching != read.answered {
		r.alignMembers(read, work)
	}
	if read.waiting == 0 {
		r.askMembers(read, wire.MaxMemberCount, work)
	}
	// If only this replica lags, the client has a quorum of digests, and gets the result elsewhere.
	if read.waiting == 0 || read.isHedged && read.waiting == 1<<self {
		r.completeRead(read, 0, 0, work)
	}
}

// alignMembers asks the members that answered before the newest change once more, as of that change.
// This spares the client a second round (R5). It requires r.mutex.
func (r *relay) alignMembers(read *relayedRead, work *relayWork) {
	lagging, sequence := read.findLaggingMembers(r.replica.self)
	read.aligned |= lagging
	for member := range lagging.All() {
		if member != r.replica.self {
			r.addToBatch(read, member, sequence, work)
		} else {
			read.waiting.Add(member)
			work.alignments = append(work.alignments, read.buildOwnAlignment(sequence))
		}
	}
}

// completeRead requires r.mutex.
func (r *relay) completeRead(read *relayedRead, failed, matching quorum.MemberSet, work *relayWork) {
	r.slots[read.handle%relaySlotCount] = nil
	work.completed = append(work.completed, read)
	r.selector.RecordOutcome(work.now, failed, matching)
	if failed != 0 {
		r.selectionExpiry = time.Time{}
	}
}

// takeWaitingRead returns the read that waits for this answer, or nil. It requires r.mutex.
func (r *relay) takeWaitingRead(handle uint64, member int) *relayedRead {
	read := r.slots[handle%relaySlotCount]
	if read == nil || read.handle != handle || !read.waiting.Has(member) {
		return nil
	}
	read.waiting.Remove(member)
	return read
}

// receiveAnswers returns why a connection to a member ended.
func (r *relay) receiveAnswers(conn *transport.Conn, member int) error {
	for buffer := make([]byte, fullRelayBatchBytes); ; {
		frame, err := conn.ReadFrameInto(buffer)
		if err != nil {
			return err
		}
		if err := r.handleAnswers(member, frame); err != nil {
			r.replica.monitor.recordRejection(malformedRule, r.replica.members.getName(member), err)
		}
	}
}

func (r *relay) handleAnswers(member int, frame []byte) error {
	if len(frame)%wire.RelayReplySize != wire.RelayBatchHeaderSize {
		return fmt.Errorf("%w: answers of %d bytes", wire.ErrMalformedRelayMessage, len(frame))
	}
	work := acquireRelayWork(time.Now())
	r.mutex.Lock()
	defer r.unlockAndSend(work)
	// A member can lie about its round trip only to be asked more or less often.
	if tag, elapsed := time.Duration(binary.BigEndian.Uint64(frame)), work.now.Sub(r.startTime); tag > 0 && tag <= elapsed && member < r.selection.MemberList.GetMemberCount() {
		r.selector.RecordRoundTrip(member, elapsed-tag)
		if tag == r.batches[member].unansweredTag {
			r.batches[member].unansweredTag = 0
		}
	}
	for rest := frame[wire.RelayBatchHeaderSize:]; len(rest) > 0; rest = rest[wire.RelayReplySize:] {
		var answer wire.RelayedAnswer
		if answer.Decode(rest[8:]); answer.HasStatement {
			r.batches[member].silenceStart = 0
		}
		if read := r.takeWaitingRead(binary.BigEndian.Uint64(rest), member); read != nil {
			if !read.recordAnswer(member, &answer) {
				r.askMembers(read, 1, work)
			}
			r.advanceRead(read, work)
		}
	}
	return nil
}

// handleOwnAlignment takes this replica's answer as of a later sequence number, or nil.
func (r *relay) handleOwnAlignment(handle uint64, answer *wire.ReadAnswer, serving *node.ServingState, now time.Time) {
	work := acquireRelayWork(now)
	r.mutex.Lock()
	defer r.unlockAndSend(work)
	if read := r.takeWaitingRead(handle, r.replica.self); read != nil {
		if answer != nil && serving == read.serving {
			read.setOwnAnswer(r.replica.self, answer)
		}
		r.advanceRead(read, work)
	}
}

// run keeps the links up and applies the deadlines. No read that goes well waits for its timer.
func (r *relay) run(ctx context.Context) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	dialers.Go(func() { r.links.run(ctx) })
	for {
		select {
		case <-r.hasReads:
		case <-ctx.Done():
			return
		}
		var lastHandle uint64
		for tickCount, isTicking := 1, true; isTicking && ctx.Err() == nil; tickCount++ {
			time.Sleep(relayTickInterval)
			work := acquireRelayWork(time.Now())
			r.mutex.Lock()
			r.applyDeadlines(work)
			if tickCount%relayIdleTickCount == 0 {
				r.isTicking, lastHandle = r.oldestHandle != r.nextHandle || r.nextHandle != lastHandle, r.nextHandle
			}
			isTicking = r.isTicking
			r.unlockAndSend(work)
		}
	}
}

// applyDeadlines requires r.mutex.
func (r *relay) applyDeadlines(work *relayWork) {
	for handle := r.oldestHandle; handle < r.nextHandle; handle++ {
		switch read := r.slots[handle%relaySlotCount]; {
		case read == nil || read.handle != handle:
			if handle == r.oldestHandle {
				r.oldestHandle++
			}
		case work.now.After(read.expiryTime):
			r.completeRead(read, read.required&read.waiting, 0, work)
		case !read.isHedged && work.now.After(read.hedgeTime):
			read.isHedged = true
			r.askMembers(read, wire.MaxMemberCount, work)
			r.advanceRead(read, work)
		}
	}
}
