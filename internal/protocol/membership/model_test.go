package membership

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// This file is an explicit-state model of M2 and M9, which calls the product's functions for every threshold and rule.
//
// A first fork must happen under some list, the *target*. So the model runs PBFT, message by message, only for the
// target's last sequence number: two views, with a barrier and a rival block. Every later change is one step, which
// needs a quorum and a hand-over, and any number of them can follow. All of these simplifications favor the adversary:
//   - It is the primary of each view, and can deliver any message that was ever sent, at any time.
//   - It controls every voter of the target that was removed, expelled or given a new root, and corrupts as many
//     others as the current list tolerates. Those send every message that they can sign.
//   - Each replica logs at once that it has left the target, and no other earlier list refuses a change.

type modelBlock uint8

const (
	noBlock modelBlock = iota
	barrierBlock
	rivalBlock
)

// modelMember is one company. The fields from view on describe its replica under the target, with the messages that it
// has sent there, and are zero once the adversary controls that replica.
type modelMember struct {
	targetStanding, standing      uint8
	wasExpelled, isExpelled       bool
	hasNewRoot, awaitsKeys        bool
	isCorrupt, hasLeft            bool
	view                          uint8
	preparedBlock, committedBlock [2]modelBlock
}

const (
	voterStanding     = uint8(wire.Standing_STANDING_VOTER)
	candidateStanding = uint8(wire.Standing_STANDING_CANDIDATE)
	removedStanding   = uint8(wire.Standing_STANDING_REMOVED)

	modelMemberCount = 10
)

type modelState struct {
	members [modelMemberCount]modelMember
	// isDecided reports that a correct replica has executed the barrier, and hasChanged that a later list has committed
	// a block.
	isDecided, hasChanged bool
	// hasDirectRemoval reports that the barrier's own step has removed a voter.
	hasDirectRemoval bool
}

// modelOptions selects the target and the bounds. Each of the last six fields removes one rule, as a control.
type modelOptions struct {
	voterCount, expelledCount, spareCount int
	// hasFixedProposals proposes only the barrier in view 0, and only the rival block in view 1.
	hasFixedProposals bool
	// promisesLargerFaultCount also reports a fork that needs more faulty members than the target tolerates.
	promisesLargerFaultCount bool
	// promisesDirectRemoval also reports a confirmation that needs the voter whom the barrier has removed.
	promisesDirectRemoval bool

	ignoresEarlierLists, ignoresHandOver, ignoresLocks, replacesInOneStep, exemptsExpelled, removesAtAnySize bool
}

type modelEntry struct {
	standing               uint8
	isExpelled, hasNewRoot bool
}

type model struct {
	modelOptions
	target *MemberList
	// lists caches the results of buildList.
	lists map[[modelMemberCount]modelEntry]*MemberList
	// visit takes each successor of a state.
	visit func(next modelState)
}

func (m modelMember) isTargetVoter() bool { return m.targetStanding == voterStanding }

func (m modelMember) isAdversarial() bool {
	return m.isTargetVoter() && (m.isCorrupt || m.hasNewRoot || m.standing != voterStanding)
}

func (m modelMember) isCorrect() bool { return m.isTargetVoter() && !m.isAdversarial() }

func (m modelMember) isLagging() bool { return m.isCorrect() && !m.hasLeft }

func (m modelMember) encode() (code uint32) {
	for _, flag := range [...]bool{m.wasExpelled, m.isExpelled, m.hasNewRoot, m.awaitsKeys, m.isCorrupt, m.hasLeft} {
		if code <<= 1; flag {
			code++
		}
	}
	for _, value := range [...]uint8{
		m.targetStanding, m.standing, m.view, uint8(m.preparedBlock[0]), uint8(m.preparedBlock[1]),
		uint8(m.committedBlock[0]), uint8(m.committedBlock[1]),
	} {
		code = code<<2 | uint32(value)
	}
	return code
}

// keepRivalSupport applies to a replica that has left. Its VIEW-CHANGE can only help the rival block, and of its votes
// for the barrier only the lock still matters.
func (m modelMember) keepRivalSupport() modelMember {
	m.view = 1
	for _, vote := range []*modelBlock{&m.preparedBlock[0], &m.preparedBlock[1], &m.committedBlock[1]} {
		if *vote == barrierBlock {
			*vote = noBlock
		}
	}
	return m
}

// normalize drops what cannot matter any more, and sorts the members, because their indexes have no meaning.
func (s modelState) normalize(memberCount int) modelState {
	for index, member := range s.members[:memberCount] {
		if !member.isCorrect() {
			s.members[index] = modelMember{
				targetStanding: member.targetStanding, wasExpelled: member.wasExpelled, standing: member.standing,
				isExpelled: member.isExpelled, hasNewRoot: member.hasNewRoot && member.isTargetVoter(),
				awaitsKeys: member.awaitsKeys && member.standing == voterStanding,
				isCorrupt:  member.isCorrupt && member.standing == voterStanding && !member.hasNewRoot,
			}
		} else if member.hasLeft {
			s.members[index] = member.keepRivalSupport()
		}
	}
	slices.SortFunc(s.members[:memberCount], func(first, second modelMember) int {
		return int(first.encode()) - int(second.encode())
	})
	return s
}

func (s *modelState) count(isMatch func(modelMember) bool) (count int) {
	for _, member := range s.members {
		if isMatch(member) {
			count++
		}
	}
	return count
}

func (m *model) getMemberCount() int { return m.voterCount + m.expelledCount + m.spareCount }

// buildList returns the current list of state, or its target, with the members in the state's order.
func (m *model) buildList(state *modelState, isTarget bool) *MemberList {
	var entries [modelMemberCount]modelEntry
	for index, member := range state.members {
		entries[index] = modelEntry{member.standing, member.isExpelled, member.hasNewRoot}
		if isTarget {
			entries[index] = modelEntry{member.targetStanding, member.wasExpelled, false}
		}
	}
	if list := m.lists[entries]; list != nil {
		return list
	}
	list := &MemberList{}
	for _, entry := range entries {
		member := &wire.Member{Standing: wire.Standing(entry.standing), IsExpelled: entry.isExpelled}
		if entry.hasNewRoot {
			member.RootCertificate = []byte("new")
		}
		list.Members = append(list.Members, member)
	}
	list.countStandings()
	m.lists[entries] = list
	return list
}

func (m *model) buildInitialState() (state modelState) {
	for index := range state.members {
		member := modelMember{targetStanding: removedStanding, standing: removedStanding}
		if index < m.voterCount {
			member.targetStanding, member.standing = voterStanding, voterStanding
		} else if index < m.voterCount+m.expelledCount {
			member.wasExpelled, member.isExpelled = true, true
		}
		state.members[index] = member
	}
	m.target = m.buildList(&state, true)
	return state
}

// hasQuorum reports whether the correct replicas that match, and the adversary's, are a quorum of the target.
func (m *model) hasQuorum(state *modelState, isMatch func(modelMember) bool) bool {
	return state.count(func(member modelMember) bool {
		return member.isAdversarial() || member.isCorrect() && isMatch(member)
	}) >= m.target.GetQuorumSize()
}

func (m *model) isPrepared(state *modelState, view uint8, block modelBlock) bool {
	return m.hasQuorum(state, func(member modelMember) bool { return member.preparedBlock[view] == block })
}

func (m *model) isCommitted(state *modelState, block modelBlock) bool {
	return m.hasQuorum(state, func(member modelMember) bool { return member.committedBlock[0] == block }) ||
		m.hasQuorum(state, func(member modelMember) bool { return member.committedBlock[1] == block })
}

// canPropose applies V3. A VIEW-CHANGE carries the lock of view 0, and the adversary's carries any valid one, or none.
func (m *model) canPropose(state *modelState, view uint8, block modelBlock) bool {
	if m.hasFixedProposals && block != barrierBlock+modelBlock(view) {
		return false
	}
	return view == 0 || m.hasQuorum(state, func(member modelMember) bool {
		isCompatible := member.committedBlock[0] == noBlock || member.committedBlock[0] == block
		return member.view == 1 && (isCompatible || m.ignoresLocks || m.isPrepared(state, 0, block))
	})
}

// visitReplicaSteps visits what a correct replica can do until it leaves the target (O2, O4, O5, V2, C1).
func (m *model) visitReplicaSteps(state modelState, index int) {
	replica := state.members[index]
	apply := func(edit func(replica *modelMember)) {
		next := state
		edit(&next.members[index])
		m.visit(next)
	}
	view := replica.view
	if view == 0 {
		apply(func(replica *modelMember) { replica.view = 1 })
	}
	for _, block := range []modelBlock{barrierBlock, rivalBlock} {
		if state.isDecided && block == barrierBlock { // A further vote for it could only hinder the adversary.
			continue
		}
		if replica.preparedBlock[view] == noBlock && m.canPropose(&state, view, block) {
			apply(func(replica *modelMember) { replica.preparedBlock[view] = block })
		}
		if replica.committedBlock[view] == noBlock && m.isPrepared(&state, view, block) {
			apply(func(replica *modelMember) { replica.committedBlock[view] = block })
		}
	}
	if state.isDecided || m.isCommitted(&state, barrierBlock) {
		state.isDecided = true
		apply(func(replica *modelMember) { replica.hasLeft = true })
	}
}

// countSpareFaults returns how many more members the adversary may corrupt.
func (m *model) countSpareFaults(state *modelState, list *MemberList) int {
	count := list.GetVoterFaultCount()
	if m.exemptsExpelled {
		count = list.GetFaultCount()
	}
	return count - state.count(func(member modelMember) bool {
		return member.standing == voterStanding && (member.awaitsKeys || member.isCorrupt && !member.hasNewRoot)
	})
}

// canCommit reports whether q voters of the state's list have keys and have left the target.
func canCommit(state *modelState, list *MemberList) bool {
	return state.count(func(member modelMember) bool {
		return member.standing == voterStanding && !member.awaitsKeys && (member.hasLeft || !member.isCorrect())
	}) >= list.GetQuorumSize()
}

// listChanges returns the state after each change of one member that ApplyStep accepts.
func (m *model) listChanges(state modelState, index int) (changes []modelState) {
	member := state.members[index]
	add := func(edit func(changed *modelMember)) {
		next := state
		edit(&next.members[index])
		changes = append(changes, next)
	}
	if member.standing != removedStanding || member.isExpelled {
		add(func(changed *modelMember) { changed.standing, changed.isExpelled = removedStanding, false })
	}
	switch member.standing {
	case voterStanding:
		add(func(changed *modelMember) { changed.standing, changed.isExpelled = removedStanding, true })
		if member.isTargetVoter() && !member.hasNewRoot {
			add(func(changed *modelMember) { changed.hasNewRoot, changed.awaitsKeys = true, true })
		}
	case removedStanding:
		add(func(changed *modelMember) { changed.standing = candidateStanding })
	case candidateStanding:
		promote := func(changed *modelMember) { // Only the target's voters lag in this model.
			changed.standing, changed.isExpelled, changed.hasLeft = voterStanding, false, true
		}
		add(promote)
		for replaced := range state.members {
			if m.replacesInOneStep && state.members[replaced].standing == voterStanding {
				add(promote)
				changes[len(changes)-1].members[replaced].standing = removedStanding
			}
		}
	}
	return changes
}

func (m *model) canTargetMislead(state *modelState, later *MemberList) bool {
	hasLeft := func(index int) bool { return !state.members[index].isLagging() }
	return !m.ignoresEarlierLists && m.buildList(state, true).CanMislead(later, hasLeft)
}

// isChangePossible reports whether execution accepts the step from state to next, and the new list commits a block.
func (m *model) isChangePossible(state, next *modelState, current *MemberList) bool {
	list := m.buildList(next, false)
	if list.GetSize() < wire.MinMemberCount || m.countSpareFaults(next, list) < 0 || !canCommit(next, list) {
		return false
	}
	if current.CheckSuccessor(list) != nil && !m.removesAtAnySize {
		return false
	}
	hasLeft := func(index int) bool { return !state.members[index].isLagging() }
	if state.hasChanged && current.RelaxesFaultBound(list) && m.canTargetMislead(state, list) {
		return false
	}
	executedCount, remainingCount := 0, 0
	for _, index := range current.GetVoters() {
		if hasLeft(index) {
			executedCount++
		}
		if hasLeft(index) && list.IsVoter(index) {
			remainingCount++
		}
	}
	isHandedOver := remainingCount >= current.ComputeHandOverSize(list) || m.ignoresHandOver
	return executedCount >= current.GetQuorumSize() && isHandedOver
}

func (m *model) visitSuccessors(state modelState) {
	current := m.buildList(&state, false)
	for index, member := range state.members[:m.getMemberCount()] {
		if index > 0 && member == state.members[index-1] {
			continue
		}
		if member.isLagging() {
			m.visitReplicaSteps(state, index)
		}
		next := state
		if member.isCorrect() && m.countSpareFaults(&state, current) > 0 {
			next.members[index].isCorrupt = true
			m.visit(next)
		}
		if next = state; member.awaitsKeys && canCommit(&state, current) && !m.canTargetMislead(&state, current) {
			next.members[index].awaitsKeys = false
			m.visit(next)
		}
		if !state.isDecided {
			continue
		}
		for _, next := range m.listChanges(state, index) {
			if m.isChangePossible(&state, &next, current) {
				isRemoval := member.standing == voterStanding && m.buildList(&next, false).GetSize() < current.GetSize()
				next.hasChanged, next.hasDirectRemoval = true, state.hasDirectRemoval || isRemoval && !state.hasChanged
				m.visit(next)
			}
		}
	}
}

// The properties that a state can violate.
const (
	forkViolation         = "fork"
	staleQuorumViolation  = "stale quorum"
	confirmationViolation = "forged confirmation"
)

func (m *model) findViolations(state *modelState) (violations []string) {
	if !state.isDecided || state.count(modelMember.isLagging) == 0 {
		return nil
	}
	// A replica that misses the step that raises f tolerates only the previous f until it has caught up.
	corruptCount := state.count(func(member modelMember) bool { return member.isCorrupt })
	expelledCount := state.count(func(member modelMember) bool { return member.isExpelled })
	awaitingCount := state.count(func(member modelMember) bool { return member.awaitsKeys })
	isWithinBound := corruptCount+expelledCount+awaitingCount <= m.target.GetFaultCount() || m.exemptsExpelled
	if m.isCommitted(state, rivalBlock) && (isWithinBound || m.promisesLargerFaultCount) {
		violations = append(violations, forkViolation)
	}
	if !state.hasChanged {
		return violations
	}
	if m.hasQuorum(state, modelMember.isLagging) {
		violations = append(violations, staleQuorumViolation)
	}
	untrustedCount := state.count(modelMember.isAdversarial)
	if state.hasDirectRemoval && !m.promisesDirectRemoval {
		untrustedCount--
	}
	if max(corruptCount, untrustedCount) >= m.target.GetConfirmationSize() {
		violations = append(violations, confirmationViolation)
	}
	return violations
}

// exploreModel visits every reachable state, unless it finds the violation stopAt first.
func exploreModel(options modelOptions, stopAt string) (violations map[string]bool, stateCount int) {
	m := &model{modelOptions: options, lists: map[[modelMemberCount]modelEntry]*MemberList{}}
	var queue []modelState
	isVisited := map[modelState]bool{}
	violations = map[string]bool{}
	m.visit = func(next modelState) {
		if next = next.normalize(m.getMemberCount()); isVisited[next] {
			return
		}
		// A replica never lags again, so no violation can follow a state without one.
		if isVisited[next] = true; next.count(modelMember.isLagging) > 0 {
			queue = append(queue, next)
		}
		for _, violation := range m.findViolations(&next) {
			violations[violation] = true
		}
	}
	initial := m.buildInitialState()
	m.visit(initial)
	if first := &initial.members[m.voterCount]; m.spareCount > 0 { // The target may have a candidate.
		first.standing = candidateStanding
		m.visit(initial)
		first.standing, initial.members[m.getMemberCount()-1].standing = removedStanding, candidateStanding
		m.visit(initial)
	}
	for ; len(queue) > 0 && !violations[stopAt]; queue = queue[1:] {
		m.visitSuccessors(queue[0])
	}
	return violations, len(isVisited)
}
