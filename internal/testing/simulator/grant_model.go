package simulator

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

type grantKey struct {
	scope, principal string
}

// sharedState is the model of the shared namespace after one block. It shares no code with the state machine.
type sharedState struct {
	sequence uint64
	timeNs   int64
	// expiries holds the expiry time of each grant, or 0.
	expiries   map[grantKey]int64
	values     map[string]string
	revokedIDs map[string]bool
}

func newSharedState() sharedState {
	return sharedState{
		expiries: map[grantKey]int64{}, values: map[string]string{},
		revokedIDs: map[string]bool{},
	}
}

// advanceState returns a copy of s at a later sequence number and time, without the grants that have expired.
func (s sharedState) advanceState(sequence uint64, timeNs int64) sharedState {
	s.sequence, s.timeNs = sequence, max(s.timeNs, timeNs)
	s.expiries, s.values = maps.Clone(s.expiries), maps.Clone(s.values)
	s.revokedIDs = maps.Clone(s.revokedIDs)
	maps.DeleteFunc(s.expiries, func(_ grantKey, expiryNs int64) bool { return expiryNs != 0 && expiryNs <= s.timeNs })
	return s
}

func (s sharedState) hasAccess(sender *client, key string) bool {
	id, member := getClientID(sender), getClientMember(sender)
	if s.revokedIDs[id] {
		return false
	}
	return member == 0 || slices.ContainsFunc(sharedScopes, func(scope string) bool {
		_, isGranted := s.expiries[grantKey{scope, id}]
		return isGranted && strings.HasPrefix(key, scope)
	})
}

func (s sharedState) isResultOf(read *Read) bool {
	key, code := read.query.GetGet().GetKey()+read.query.GetDataKeyStatus().GetKey(), read.Result.Code
	if isDenial(code) {
		return !s.hasAccess(read.client, key)
	}
	return s.hasAccess(read.client, key) &&
		(read.query.GetGet() == nil || s.values[key] == string(read.Result.Value.GetCiphertext()))
}

func isDenial(code wire.Code) bool {
	return code == wire.Code_CODE_DENIED || code == wire.Code_CODE_NOT_ADMITTED
}

// listStatesSince returns the state at sequence and all later ones.
func (w *grantWorkload) listStatesSince(sequence uint64) []sharedState {
	index := len(w.states) - 1
	for w.states[index].sequence > sequence {
		index--
	}
	return w.states[index:]
}

func (w *grantWorkload) beginBlock(block *operation.Block) {
	w.current = w.current.advanceState(block.Sequence, block.Time)
}

func (w *grantWorkload) finishBlock() {
	w.states = append(w.states, w.current)
	for _, saved := range w.savedPuts {
		w.checkSecrecy(saved)
	}
	w.savedPuts = nil
}

// applyWrite applies a change of access to the model.
func (w *grantWorkload) applyWrite(write *Write, result *wire.Result) {
	if result.Code != wire.Code_CODE_OK {
		return
	}
	for _, step := range write.transaction.Operations {
		switch kind := step.Kind.(type) {
		case *wire.Operation_SetGrant:
			grant := kind.SetGrant.Grant
			w.current.expiries[grantKey{kind.SetGrant.Namespace, grant.Principal}] = grant.ExpiresAtNs
		case *wire.Operation_RemoveGrant:
			delete(w.current.expiries, grantKey{kind.RemoveGrant.Namespace, kind.RemoveGrant.Principal})
		case *wire.Operation_Revoke:
			w.current.revokedIDs[kind.Revoke.GetId()] = true
		}
	}
}

type savedPut struct {
	write *Write
	put   *wire.Put
	// checkSequence is the position in the log that the put's key check must reflect (S4).
	checkSequence uint64
}

func (w *grantWorkload) applyPut(saved savedPut, result *wire.Result) {
	if result.Code != wire.Code_CODE_OK {
		return
	}
	if !w.current.hasAccess(saved.write.client, saved.put.Key) {
		w.failf(RuleUnauthorized, "%s was saved at sequence=%d without access", saved.write.name, result.Sequence)
	}
	w.current.values[saved.put.Key] = string(saved.put.Ciphertext)
	w.savedPuts = append(w.savedPuts, saved)
}

// checkSecrecy requires that whoever could obtain the data key of a saved put, in any earlier state, had access at some
// time during that put.
func (w *grantWorkload) checkSecrecy(saved savedPut) {
	scope := operation.GetDataKeyScope(saved.put.Key, sharedNamespace, saved.put.ScopeLength)
	dataKey := fmt.Sprint(scope, " ", saved.put.DataKeyVersion)
	if saved.write.transaction.Operations[0].GetInstallDataKey() != nil {
		w.installSequences[dataKey] = w.current.sequence
	}
	installSequence, isInstalled := w.installSequences[dataKey]
	if !isInstalled {
		w.failf(RuleUnauthorized, "%s uses data_key=%q from before the restore", saved.write.name, dataKey)
		return
	}
	for _, grantee := range w.grantees {
		hasAccessSince := func(sequence uint64, name string) bool {
			hasAccess := func(state sharedState) bool { return state.hasAccess(grantee, name) }
			return slices.ContainsFunc(w.listStatesSince(sequence), hasAccess)
		}
		if !hasAccessSince(installSequence, scope) {
			continue
		}
		if w.statistics.SecrecyCheckCount++; !hasAccessSince(saved.checkSequence, saved.put.Key) {
			w.failf(RuleUnauthorized, "%s can decrypt %s", grantee.name, saved.write.name)
		}
	}
}

func (w *grantWorkload) checkSharedRead(read *Read) {
	states := w.listStatesSince(read.startSequence)
	if !slices.ContainsFunc(states, func(state sharedState) bool { return state.isResultOf(read) }) {
		w.failf(RuleLinearizability, "%s of %v returned %.200v, which no state from sequence=%d to %d gives",
			read.name, read.query, read.Result, read.startSequence, w.ledger.getSequence())
	}
	if read.Result.Code == wire.Code_CODE_OK {
		w.statistics.GrantedReadCount++
	}
	if read.Result.Code == wire.Code_CODE_DENIED {
		w.statistics.DeniedReadCount++
	}
}

// checkRestoredAccess compares every grantee's access to every key in the ledger with the model, so that the detection
// does not depend on a read before the next change of that grant.
func (w *grantWorkload) checkRestoredAccess() {
	for _, grantee := range w.grantees {
		for _, key := range sharedKeys {
			code := w.readLedger(grantee.keys[0].Identity, wire.NewGetQuery(key, 0)).Code
			if expectsAccess := w.current.hasAccess(grantee, key); isDenial(code) == expectsAccess {
				w.failf(RuleRestoredAccess, "%s gets code=%s for key=%s at sequence=%d: expects_access=%t is_revoked=%t",
					grantee.name, code, key, w.current.sequence, expectsAccess, w.current.revokedIDs[getClientID(grantee)])
			}
		}
	}
}

// checkEarlierCertificates requires that the ledger admits no certificate from before the restore, whatever has been
// granted to its ID since.
func (w *grantWorkload) checkEarlierCertificates() {
	for _, sharer := range w.earlierSharers {
		code := w.readLedger(sharer.keys[0].Identity, wire.NewGetQuery(sharedKeys[0], 0)).Code
		if code != wire.Code_CODE_NOT_ADMITTED {
			w.failf(RuleRestoredAccess, "the earlier certificate of %s gets code=%s", sharer.name, code)
		}
	}
}
