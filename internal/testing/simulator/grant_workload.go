package simulator

import (
	"fmt"
	"time"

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
	// sharers holds the owner and the grantees, by member.
	sharers   []*client
	writes    []*Write
	isStopped bool
	// earlierSharers holds the sharers from before a restore, and publishedCount counts the companies that know that
	// they have published their wrapping keys since.
	earlierSharers []*client
	publishedCount int

	// states holds the model after each block, and current the model within the block that is being checked.
	states  []sharedState
	current sharedState
	// savedPuts holds those of the block that is being checked.
	savedPuts []savedPut
	// installSequences holds the block that installed each data key, by scope and version.
	installSequences map[string]uint64
}

func getClientMember(sender *client) int { return sender.keys[0].Identity.Member }

func getClientID(sender *client) string { return sender.keys[0].Identity.ID }

// repeatStep calls step again after a pause, each time that it calls its argument.
func (w *grantWorkload) repeatStep(maxPause time.Duration, step func(onDone func())) {
	w.scheduleAfter(w.workloadRandom.drawDuration(0, maxPause), func() {
		if !w.isStopped {
			step(func() { w.repeatStep(maxPause, step) })
		}
	})
}

func (w *grantWorkload) commitOperations(sender *client, onDone func(), operations ...*wire.Operation) *Write {
	write := w.startWrite(sender, &wire.Transaction{Operations: operations}, nil, 2*time.Second)
	write.onDone = onDone
	write.onRecorded = func(result *wire.Result) { w.applyWrite(write, result) }
	w.writes = append(w.writes, write)
	return write
}

func (w *grantWorkload) readQuery(sender *client, query *wire.Query, onDone func(read *Read)) {
	read := w.startRead(sender, query)
	read.isUnmodeled = true
	read.onDone = func() {
		w.checkSharedRead(read)
		onDone(read)
	}
}

func (w *grantWorkload) changeGrant(onDone func()) {
	scope, id := drawElement(w.workloadRandom, sharedScopes...), getClientID(drawElement(w.workloadRandom, w.grantees...))
	grant := &wire.Grant{Principal: id, CanRead: true, CanWrite: true}
	switch w.workloadRandom.IntN(4) {
	case 0, 1:
		removal := &wire.RemoveGrant{Namespace: scope, Principal: id}
		w.commitOperations(w.owner, onDone, &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: removal}})
		return
	case 2:
		grant.ExpiresAtNs = w.GetTime().Add(w.workloadRandom.drawDuration(0, time.Second)).UnixNano()
	}
	w.commitOperations(w.owner, onDone,
		&wire.Operation{Kind: &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: scope}}},
		&wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: scope, Grant: grant}}})
}

// putValue follows S4 and S6, with placeholders for wraps and ciphertext.
func (w *grantWorkload) putValue(writer *client, onDone func()) {
	check := &wire.DataKeyStatusQuery{Key: drawElement(w.workloadRandom, sharedKeys...), IncludesRecipients: true}
	w.readQuery(writer, &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: check}}, func(read *Read) {
		result := read.Result
		if result.Code != wire.Code_CODE_OK {
			onDone()
			return
		}
		put := &wire.Put{
			Key: check.Key, Ciphertext: fmt.Append(nil, "shared", w.ledger.baseSequence, len(w.writes)),
			ScopeLength: result.ScopeLength, IsDataKeyFresh: true,
		}
		var operations []*wire.Operation
		scope := operation.GetDataKeyScope(put.Key, sharedNamespace, put.ScopeLength)
		operations, put.DataKeyVersion = buildInstallationIfStale(scope, result)
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
		write := w.commitOperations(writer, onDone, operations...)
		write.onRecorded = func(result *wire.Result) { w.applyPut(savedPut{write, put, read.startSequence}, result) }
	})
}

// buildInstallationIfStale takes the result of a key check. It returns the operations that must precede a put, and the
// put's data key version.
func buildInstallationIfStale(scope string, result *wire.QueryResult) (_ []*wire.Operation, version uint64) {
	status := result.DataKeyStatus
	if !status.IsStale {
		return nil, status.Version
	}
	install := &wire.InstallDataKey{
		Namespace: scope, AccessVersion: result.Namespace.AccessVersion, PreviousVersion: status.Version,
		Commitment: []byte("commitment"),
	}
	for _, recipient := range result.Namespace.Recipients {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{
			DataKeyVersion: status.Version + 1, Company: recipient.Company, IsRecovery: recipient.IsRecovery,
			Ciphertext: []byte("wrap"),
		})
	}
	return []*wire.Operation{{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}}}, status.Version + 1
}

// newGrantWorkload adds the hosts of the owner, who is an operator of member 0, and of the grantees.
func (s *Simulation) newGrantWorkload(keys []pkitest.Key, first sharedState) *grantWorkload {
	w := &grantWorkload{Simulation: s, current: first, installSequences: map[string]uint64{}}
	for member, key := range keys {
		w.sharers = append(w.sharers, s.newClient(fmt.Sprint("sharer", member), key))
	}
	w.owner, w.grantees, w.states = w.sharers[0], w.sharers[1:], []sharedState{first}
	s.grants = w
	return w
}

func (s *Simulation) issueSharerKeys() (keys []pkitest.Key) {
	for member, role := range []pki.Role{pki.RoleOperator, pki.RoleWorkload, pki.RoleWorkload, pki.RoleWorkload} {
		keys = append(keys, s.companies[member].IssueFor(role, "sharer", pkitest.DefaultTime, pkitest.LongLifetime))
	}
	return keys
}

// startGrantWorkload creates the shared namespace, and then starts the steps of all hosts.
func (s *Simulation) startGrantWorkload() *grantWorkload {
	w := s.newGrantWorkload(s.issueSharerKeys(), newSharedState())
	creation := &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: sharedNamespace}}
	transaction := &wire.Transaction{Operations: []*wire.Operation{{Kind: creation}}}
	write := s.startWrite(w.owner, transaction, nil, longDeadline)
	s.requireGoal(s.now+s.getConvergenceTimeout(), "the shared namespace", func() bool { return write.Result != nil })
	w.startSteps()
	return w
}

func (w *grantWorkload) startSteps() {
	w.repeatStep(100*time.Millisecond, w.changeGrant)
	for _, sender := range w.sharers {
		w.repeatStep(200*time.Millisecond, func(onDone func()) { w.putValue(sender, onDone) })
		w.repeatStep(100*time.Millisecond, func(onDone func()) {
			w.readQuery(sender, wire.NewGetQuery(drawElement(w.workloadRandom, sharedKeys...), 0), func(*Read) { onDone() })
		})
	}
}

// revokeGrantee has an operator of the grantee's company revoke its ID.
func (w *grantWorkload) revokeGrantee(grantee *client) {
	revocation := &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: getClientID(grantee)}}}
	w.commitOperations(w.companies[getClientMember(grantee)].operator, nil, &wire.Operation{Kind: revocation})
}
