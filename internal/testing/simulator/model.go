package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// KeyCount is the number of keys that clients use. They are named by index.
	KeyCount    = 4
	valuePrefix = "value"
	// namespace belongs to member 0, whose operators the clients are.
	namespace = "org1/" + operation.DefaultNamespace
)

var keyNames = func() (names [KeyCount]string) {
	for index := range names {
		names[index] = fmt.Sprintf("%s/key%d", namespace, index)
	}
	return names
}()

// modelKey is one key. value is nil if the key was never written or is deleted.
type modelKey struct {
	version uint64
	value   []byte
}

// modelState is the content of the store from sequence until the next state.
type modelState struct {
	sequence   uint64
	hasDataKey bool
	keys       [KeyCount]modelKey
	// versionFloor is below every new version. It is 0 without a restore.
	versionFloor uint64
}

// model is a key-value store that shares no code with the state machine. The committed log fixes
// the order of all writes, so checking linearizability needs no search.
type model struct {
	states []modelState
	// observedSequence is the lowest position in the log that explains every completed operation.
	// An operation that begins now must take effect at or after it.
	observedSequence uint64
	// writes maps the digest of each attempt to its write.
	writes          map[wire.Digest]*Write
	forbiddenWrites map[wire.Digest]forbiddenWrite
	// highestVersions is by key, and includes the history that a restore has lost.
	highestVersions map[string]uint64
	// getStartTimes holds the latest start of a completed get of each key.
	getStartTimes [KeyCount]time.Time
}

// forbiddenWrite is an authentic write of a Byzantine host, to a key to which it has no access.
type forbiddenWrite struct {
	isSignerRevoked bool
}

func (m *model) getLatestState() modelState { return m.states[len(m.states)-1] }

// applyTransaction returns the expected code, and changes state only for CODE_OK.
func (state *modelState) applyTransaction(transaction *wire.Transaction) wire.Code {
	next := *state
	for _, entry := range transaction.Operations {
		switch kind := entry.Kind.(type) {
		case *wire.Operation_InstallDataKey:
			if next.hasDataKey {
				return wire.Code_CODE_STALE_DATA_KEY
			}
			next.hasDataKey = true
		case *wire.Operation_Put:
			key := &next.keys[slices.Index(keyNames[:], kind.Put.Key)]
			if kind.Put.ExpectedVersion != nil && *kind.Put.ExpectedVersion != key.version {
				return wire.Code_CODE_CONFLICT
			}
			*key = modelKey{version: max(key.version, state.versionFloor) + 1, value: kind.Put.Ciphertext}
		case *wire.Operation_Delete:
			next.keys[slices.Index(keyNames[:], kind.Delete.Key)].value = nil
		}
	}
	*state = next
	return wire.Code_CODE_OK
}

// applyToModel checks the results of a committed block against the model.
func (s *Simulation) applyToModel(block *operation.Block, encodedResults [][]byte) {
	state := s.model.getLatestState()
	state.sequence = block.Sequence
	if s.grants != nil {
		s.grants.beginBlock(block)
		defer s.grants.finishBlock()
	}
	var attempts []operation.Write
	for _, request := range block.Requests {
		attempts = append(attempts, request.Writes...)
	}
	for index, attempt := range attempts {
		write, result := s.model.writes[attempt.Digest], &wire.Result{}
		if err := result.UnmarshalVT(encodedResults[index]); err != nil {
			s.failf(RuleReplicaFailure, "result at sequence=%d index=%d does not decode: %v", block.Sequence, index, err)
		}
		switch forbidden, isForbidden := s.model.forbiddenWrites[attempt.Digest]; {
		case isForbidden:
			if result.Code == wire.Code_CODE_OK || forbidden.isSignerRevoked && result.IsRecorded {
				s.failf(RuleUnauthorized, "a write with is_signer_revoked=%t has result %v at sequence=%d", forbidden.isSignerRevoked, result, block.Sequence)
			}
		case write == nil:
			if len(attempt.Body.MembershipCommand) == 0 {
				s.failf(RuleExactlyOnce, "sequence=%d index=%d holds a transaction that no client signed", block.Sequence, index)
			}
		case !result.IsRecorded:
			s.checkUnrecordedResult(block, write, result)
		case write.recordedResult != nil:
			s.statistics.RepeatedRequestCount++
			if !bytes.Equal(write.recordedResult, encodedResults[index]) {
				s.failf(RuleExactlyOnce, "%s got a second outcome at sequence=%d: %v", write.name, block.Sequence, result)
			}
		default:
			write.recordedResult = encodedResults[index]
			if result.Sequence != block.Sequence || int(result.Index) != index || block.Time > write.deadline.UnixNano() {
				s.failf(RuleExactlyOnce, "%s with deadline=%d first executed at sequence=%d index=%d time=%d with result %v", write.name, write.deadline.UnixNano(), block.Sequence, index, block.Time, result)
			}
			s.checkFirstOutcome(&state, write, result)
			s.checkOverdueWrite(write, result)
		}
	}
	if len(block.Requests) > 0 {
		s.model.states = append(s.model.states, state)
	}
}

func (s *Simulation) checkFirstOutcome(state *modelState, write *Write, result *wire.Result) {
	if write.transaction == nil {
		return
	}
	if s.checkVersionsAreUnused(write, result); write.onRecorded != nil {
		write.onRecorded(result)
	} else if expectedCode := state.applyTransaction(write.transaction); result.Code != expectedCode {
		s.failf(RuleLinearizability, "%s has code=%s at sequence=%d, expected %s",
			write.name, result.Code, result.Sequence, expectedCode)
	}
}

// checkOverdueWrite requires that no put takes effect after a get of its key that began when it was overdue (W7).
// That promise needs correct clocks.
func (s *Simulation) checkOverdueWrite(write *Write, result *wire.Result) {
	if result.Code != wire.Code_CODE_OK || slices.Contains(s.options.Faults, "clock_skew") ||
		slices.ContainsFunc(s.companies, func(owner *company) bool { return !owner.lastStepTime.IsZero() }) {
		return
	}
	overdueTime := write.deadline.Add(time.Duration(s.genesis.Message.Parameters.MaxClockSkewNs))
	for _, step := range write.transaction.GetOperations() {
		key := slices.Index(keyNames[:], step.GetPut().GetKey())
		if key >= 0 && s.model.getStartTimes[key].After(overdueTime) {
			s.failf(RuleLinearizability, "%s took effect at sequence=%d, after a get that began when it was overdue",
				write.name, result.Sequence)
		}
	}
}

// checkVersionsAreUnused requires that no two puts of a key get the same version, even in the history that a restore
// has lost (C5).
func (s *Simulation) checkVersionsAreUnused(write *Write, result *wire.Result) {
	if result.Code != wire.Code_CODE_OK {
		return
	}
	for index, step := range write.transaction.Operations {
		if put := step.GetPut(); put != nil {
			version, highestVersion := result.Operations[index].Version, s.model.highestVersions[put.Key]
			if version <= highestVersion {
				s.failf(RuleReusedVersion, "%s gave key=%s version=%d, expected above %d",
					write.name, put.Key, version, highestVersion)
			}
			s.model.highestVersions[put.Key] = version
		}
	}
}

func (s *Simulation) checkUnrecordedResult(block *operation.Block, write *Write, result *wire.Result) {
	isExpired := result.Code == wire.Code_CODE_PAST_DEADLINE && block.Time >= write.deadline.UnixNano()
	if !isExpired && result.Code != wire.Code_CODE_NOT_ADMITTED {
		s.failf(RuleLinearizability, "%s has unrecorded code=%s at sequence=%d", write.name, result.Code, block.Sequence)
	}
}

// checkReceipt checks an outcome that a client accepted.
func (s *Simulation) checkReceipt(write *Write) {
	outcome := write.exchange.Outcome
	receipt := outcome.BuildReceipt(write.exchange.Index)
	proof := receipt.Proof
	s.checkExecuted("the receipt of "+write.name, proof.Executed)
	if result, _, err := operation.VerifyReceipt(receipt, s.genesis.ClusterID, s.ledger.getMembers(outcome.Epoch.Number), s.verifier); err != nil || !result.EqualVT(write.Result) {
		s.failf(RuleRetiredKey, "the receipt of %s does not prove result %v: %v", write.name, write.Result, err)
	}
	if !bytes.Equal(proof.Result, write.recordedResult) {
		s.failf(RuleExactlyOnce, "the receipt of %s has result %v, which the log does not hold", write.name, write.Result)
	}
	if write.Result.Sequence <= write.startSequence {
		s.failf(RuleLinearizability, "%s began after sequence=%d was observed and took effect at sequence=%d", write.name, write.startSequence, write.Result.Sequence)
	}
	s.model.observedSequence = max(s.model.observedSequence, write.Result.Sequence)
}

// checkRead requires a state, no older than the start of the read, that gives the accepted result.
// Choosing the earliest such state constrains later operations least.
func (s *Simulation) checkRead(read *Read, accepted *membership.Epoch) {
	if epoch := s.ledger.findEpoch(accepted.Number); epoch == nil || epoch.Digest != accepted.Digest {
		s.failf(RuleRetiredKey, "%s was accepted under a forged epoch=%d", read.name, accepted.Number)
	}
	if read.isUnmodeled {
		return
	}
	for _, get := range append(slices.Clip(read.query.GetMultiGet().GetGets()), read.query.GetGet()) {
		if key := slices.Index(keyNames[:], get.GetKey()); key >= 0 && read.startTime.After(s.model.getStartTimes[key]) {
			s.model.getStartTimes[key] = read.startTime
		}
	}
	states := s.model.states
	firstIndex := len(states) - 1
	for states[firstIndex].sequence > read.startSequence {
		firstIndex--
	}
	for _, state := range states[firstIndex:] {
		if state.isResultOf(read.query, read.Result) {
			s.model.observedSequence = max(s.model.observedSequence, state.sequence)
			return
		}
	}
	s.failf(RuleLinearizability, "%s of %v returned %.200v, which no state from sequence=%d to %d gives", read.name, read.query, read.Result, read.startSequence, s.ledger.getSequence())
}

func (state *modelState) isResultOf(query *wire.Query, result *wire.QueryResult) bool {
	switch kind := query.Kind.(type) {
	case *wire.Query_Get:
		return result.Code == result.Value.GetCode() && state.isValueOf(kind.Get, result.Value)
	case *wire.Query_MultiGet:
		return slices.EqualFunc(kind.MultiGet.Gets, result.Values, state.isValueOf)
	default:
		var names []string
		for index, key := range state.keys {
			if key.value != nil {
				names = append(names, keyNames[index])
			}
		}
		return result.Code == wire.Code_CODE_OK && slices.Equal(names, result.List.GetNames())
	}
}

func (state *modelState) isValueOf(query *wire.GetQuery, value *wire.KeyValue) bool {
	key, expectedCode := state.keys[slices.Index(keyNames[:], query.Key)], wire.Code_CODE_OK
	if key.value == nil {
		expectedCode = wire.Code_CODE_NOT_FOUND
	}
	return value.GetCode() == expectedCode && value.CurrentVersion == key.version && bytes.Equal(value.Ciphertext, key.value)
}
