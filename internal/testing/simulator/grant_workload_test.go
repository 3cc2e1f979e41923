package simulator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const sharedNamespace = "org1/shared"

var (
	sharedScopes = []string{sharedNamespace, sharedNamespace + "/a/", sharedNamespace + "/a/key"}
	sharedKeys   = []string{sharedNamespace + "/key", sharedNamespace + "/a/key", sharedNamespace + "/a/other"}
)

// grantWorkload has an owner change grants while one workload of each other company reads and writes.
type grantWorkload struct {
	*Simulation
	owner    *client
	grantees []*client
	writes   []*Write
	reads    []completedRead
	// checkSequences holds, for each put, the position in the log that its key check must reflect (S4).
	checkSequences map[*Write]uint64
	isStopped      bool
}

type completedRead struct {
	*Read
	endSequence uint64
}

func getClientID(sender *client) string { return sender.keys[0].Identity.ID }

// repeatStep calls step again after a pause, each time that it calls its argument.
func (w *grantWorkload) repeatStep(maxPause time.Duration, step func(onDone func())) {
	w.scheduleAfter(w.random.drawDuration(0, maxPause), func() {
		if !w.isStopped {
			step(func() { w.repeatStep(maxPause, step) })
		}
	})
}

func (w *grantWorkload) commitOperations(sender *client, onDone func(), operations ...*wire.Operation) *Write {
	write := w.startWrite(sender, &wire.Transaction{Operations: operations}, nil, 2*time.Second)
	write.onDone, write.isUnmodeled = onDone, true
	w.writes = append(w.writes, write)
	return write
}

func (w *grantWorkload) readQuery(sender *client, query *wire.Query, onDone func(read *Read)) {
	read := w.startRead(sender, query)
	read.isUnmodeled = true
	read.onDone = func() {
		w.reads = append(w.reads, completedRead{read, w.GetCommittedSequence()})
		onDone(read)
	}
}

func (w *grantWorkload) changeGrant(onDone func()) {
	scope, id := drawElement(w.random, sharedScopes...), getClientID(drawElement(w.random, w.grantees...))
	grant := &wire.Grant{Principal: id, CanRead: true, CanWrite: true}
	switch w.random.IntN(4) {
	case 0, 1:
		removal := &wire.RemoveGrant{Namespace: scope, Principal: id}
		w.commitOperations(w.owner, onDone, &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: removal}})
		return
	case 2:
		grant.ExpiresAtNs = w.GetTime().Add(w.random.drawDuration(0, time.Second)).UnixNano()
	}
	w.commitOperations(w.owner, onDone, &wire.Operation{Kind: &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: scope}}},
		&wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: scope, Grant: grant}}})
}

// putValue follows S4 and S6, with placeholders for wraps and ciphertext.
func (w *grantWorkload) putValue(writer *client, onDone func()) {
	check := &wire.DataKeyStatusQuery{Key: drawElement(w.random, sharedKeys...), IncludesRecipients: true}
	w.readQuery(writer, &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: check}}, func(read *Read) {
		result, status := read.Result, read.Result.DataKeyStatus
		if result.Code != wire.Code_CODE_OK {
			onDone()
			return
		}
		put := &wire.Put{
			Key: check.Key, Ciphertext: fmt.Append(nil, "shared", len(w.writes)), DataKeyVersion: status.Version,
			ScopeLength: result.ScopeLength, IsDataKeyFresh: true,
		}
		var operations []*wire.Operation
		if status.IsStale {
			put.DataKeyVersion++
			install := &wire.InstallDataKey{
				Namespace:     operation.GetDataKeyScope(put.Key, sharedNamespace, put.ScopeLength),
				AccessVersion: result.Namespace.AccessVersion, PreviousVersion: status.Version, Commitment: []byte("commitment"),
			}
			for _, recipient := range result.Namespace.Recipients {
				install.Wraps = append(install.Wraps, &wire.KeyWrap{
					DataKeyVersion: put.DataKeyVersion, Company: recipient.Company, IsRecovery: recipient.IsRecovery, Ciphertext: []byte("wrap"),
				})
			}
			operations = append(operations, &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
		}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
		w.checkSequences[w.commitOperations(writer, onDone, operations...)] = read.startSequence
	})
}

func startGrantWorkload(t *testing.T, options Options) *grantWorkload {
	s := startClusterWithOptions(t, options)
	newClient := func(member int, role pki.Role) *client {
		return s.newClient(fmt.Sprint("sharer", member), s.companies[member].IssueFor(role, "sharer", pkitest.DefaultTime, pkitest.LongLifetime))
	}
	w := &grantWorkload{Simulation: s, owner: newClient(0, pki.RoleOperator), checkSequences: map[*Write]uint64{}}
	creation := &wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: sharedNamespace}}}
	for isCreated := false; !isCreated; {
		write := w.commitOperations(w.owner, nil, creation)
		waitUntil(t, s, func() bool { return write.IsDone })
		isCreated = write.Result != nil
	}
	for member := 1; member < 4; member++ {
		w.grantees = append(w.grantees, newClient(member, pki.RoleWorkload))
	}
	w.repeatStep(100*time.Millisecond, w.changeGrant)
	for _, sender := range slices.Concat(w.grantees, []*client{w.owner}) {
		w.repeatStep(200*time.Millisecond, func(onDone func()) { w.putValue(sender, onDone) })
		w.repeatStep(100*time.Millisecond, func(onDone func()) {
			w.readQuery(sender, wire.NewGetQuery(drawElement(s.random, sharedKeys...), 0), func(*Read) { onDone() })
		})
	}
	return w
}

// sharedState is the model of the shared namespace after one block.
type sharedState struct {
	// expiries holds the expiry time of each grant, by scope and grantee.
	expiries  map[[2]string]int64
	values    map[string]string
	revokedID string
}

func (s sharedState) hasAccess(sender *client, key string) bool {
	id := getClientID(sender)
	return sender.keys[0].Identity.Member == 0 || (id != s.revokedID && slices.ContainsFunc(sharedScopes, func(scope string) bool {
		_, isGranted := s.expiries[[2]string{scope, id}]
		return isGranted && strings.HasPrefix(key, scope)
	}))
}

// replayLog checks the verdict on each put, and returns the state after each block.
func (w *grantWorkload) replayLog(t *testing.T) (states []sharedState, saved []*Write) {
	writes, codes := map[[2]uint64]*Write{}, map[*Write]wire.Code{}
	for _, write := range w.writes {
		result := &wire.Result{}
		require.NoError(t, result.UnmarshalVT(write.recordedResult))
		writes[[2]uint64{result.Sequence, uint64(result.Index)}], codes[write] = write, result.Code
	}
	state, timeNs := sharedState{expiries: map[[2]string]int64{}, values: map[string]string{}}, int64(0)
	for sequence := range w.GetCommittedSequence() {
		states = append(states, state)
		block := w.GetCommittedBlock(sequence + 1)
		state.expiries, state.values, timeNs = maps.Clone(state.expiries), maps.Clone(state.values), max(timeNs, block.Time)
		maps.DeleteFunc(state.expiries, func(_ [2]string, expiryNs int64) bool { return expiryNs != 0 && expiryNs <= timeNs })
		for index := range uint64(block.GetWriteCount()) {
			write := writes[[2]uint64{block.Sequence, index}]
			if write == nil {
				continue
			}
			step := write.transaction.Operations[len(write.transaction.Operations)-1]
			if put := step.GetPut(); put != nil && codes[write] == wire.Code_CODE_OK {
				require.True(t, state.hasAccess(write.client, put.Key), "%s was saved without access", write.name)
			}
			if codes[write] == wire.Code_CODE_OK {
				state.applyOperation(step)
				saved = append(saved, write)
			}
		}
	}
	return append(states, state), saved
}

func (s *sharedState) applyOperation(step *wire.Operation) {
	switch kind := step.Kind.(type) {
	case *wire.Operation_Put:
		s.values[kind.Put.Key] = string(kind.Put.Ciphertext)
	case *wire.Operation_SetGrant:
		s.expiries[[2]string{kind.SetGrant.Namespace, kind.SetGrant.Grant.Principal}] = kind.SetGrant.Grant.ExpiresAtNs
	case *wire.Operation_RemoveGrant:
		delete(s.expiries, [2]string{kind.RemoveGrant.Namespace, kind.RemoveGrant.Principal})
	case *wire.Operation_Revoke:
		s.revokedID = kind.Revoke.GetId()
	}
}

func (s sharedState) isResultOf(read *Read) bool {
	key, code := read.query.GetGet().GetKey()+read.query.GetDataKeyStatus().GetKey(), read.Result.Code
	if code == wire.Code_CODE_DENIED || code == wire.Code_CODE_NOT_ADMITTED {
		return !s.hasAccess(read.client, key)
	}
	return s.hasAccess(read.client, key) && (read.query.GetGet() == nil || s.values[key] == string(read.Result.Value.Ciphertext))
}

// checkSecrecy requires that whoever could obtain the data key of a saved put, in any earlier state, had access at some
// time during that put. It returns the number of such pairs of grantee and put.
func (w *grantWorkload) checkSecrecy(t *testing.T, states []sharedState, saved []*Write) (checkedCount int) {
	installSequences := map[string]uint64{}
	for _, write := range saved {
		operations, result := write.transaction.Operations, &wire.Result{}
		put := operations[len(operations)-1].GetPut()
		if put == nil {
			continue
		}
		require.NoError(t, result.UnmarshalVT(write.recordedResult))
		scope := operation.GetDataKeyScope(put.Key, sharedNamespace, put.ScopeLength)
		dataKey := fmt.Sprint(scope, " ", put.DataKeyVersion)
		if len(operations) > 1 {
			installSequences[dataKey] = result.Sequence
		}
		for _, grantee := range w.grantees {
			hasAccessSince := func(sequence uint64, name string) bool {
				return slices.ContainsFunc(states[sequence:result.Sequence+1], func(state sharedState) bool { return state.hasAccess(grantee, name) })
			}
			if hasAccessSince(installSequences[dataKey], scope) {
				require.True(t, hasAccessSince(w.checkSequences[write], put.Key), "%s can decrypt %s", grantee.name, write.name)
				checkedCount++
			}
		}
	}
	return checkedCount
}

func TestS6GrantsBesideWritersRevocationsAndFaults(t *testing.T) {
	t.Parallel()
	checkedCount, readCounts := 0, map[wire.Code]int{}
	for seed := range uint64(4) {
		options := DefaultOptions(4)
		options.Seed, options.FaultInterval = seed, 500*time.Millisecond
		options.Faults = []FaultKind{"loss", "delay", "duplication", "partition", "isolation", "pause", "crash", "connection_reset", "rotation"}
		if seed%2 == 1 {
			options.Liars = []int{3}
		}
		w := startGrantWorkload(t, options)
		w.startFaults()
		require.NoError(t, w.RunFor(4*time.Second))
		revocation := &wire.Revoke{Target: &wire.Revoke_Id{Id: getClientID(w.grantees[0])}}
		w.commitOperations(w.companies[1].operator, nil, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revocation}})
		require.NoError(t, w.RunFor(2*time.Second))
		w.isStopped = true
		require.NoError(t, w.Converge(), "seed=%d", seed)

		states, saved := w.replayLog(t)
		checkedCount += w.checkSecrecy(t, states, saved)
		for _, read := range w.reads {
			isExplained := slices.ContainsFunc(states[read.startSequence:read.endSequence+1], func(state sharedState) bool { return state.isResultOf(read.Read) })
			require.True(t, isExplained, "seed=%d: %s of %v returned %v", seed, read.name, read.query, read.Result)
			readCounts[read.Result.Code]++
		}
	}
	t.Logf("checked_count=%d read_counts=%v", checkedCount, readCounts)
	require.Greater(t, min(checkedCount, readCounts[wire.Code_CODE_OK], readCounts[wire.Code_CODE_DENIED]), 20)
}
