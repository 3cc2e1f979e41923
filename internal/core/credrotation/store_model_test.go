package credrotation

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// maxCopyCount keeps a rotator's last record among the 10 versions that the store retains by default.
const maxCopyCount = 9

// maxStaleReadTime is how long the store answers with the previous value while a write is undecided.
const maxStaleReadTime = time.Minute

// keyVersion is one version of the published key. A deleted one has no credential.
type keyVersion struct {
	credential Value
	createdAt  time.Time
}

// storeModel is a database, a versioned store and one rotator. An operator changes the store between any two steps.
type storeModel struct {
	t         *rapid.T
	policy    Policy
	now       time.Time
	passwords map[string]string
	keys      []keyVersion
	records   []StoredRecord
	// restorePoints holds the lengths of keys and records after each write.
	restorePoints             [][2]int
	copyCount                 int
	isQuotaFull, isDatabaseUp bool

	// commitDelay separates the log time of the next publication from its commit.
	commitDelay time.Duration
	// waitingRequest is that of a command which has read the record once, or nil.
	waitingRequest *Request

	attempt Attempt
	// observation is what attempt has started from, and lockVersion is the record's version that it expects.
	observation Observation
	lockVersion int

	// lastPublication is what consumers hold. Each earlier publication must be valid until its entry in minEndTimes.
	lastPublication Value
	minEndTimes     map[Value]time.Time
	isEnded         map[Value]bool
	// revokedCredentials were valid at a saved revocation.
	revokedCredentials []Value
	// isRequested reports that the operator has requested a rotation that no publication has fulfilled.
	isRequested bool
}

// newStoreModel returns the state after the first rotation.
func newStoreModel(t *rapid.T, policy Policy) *storeModel {
	m := &storeModel{
		t: t, policy: policy, now: time.Unix(1000, 0), passwords: map[string]string{"a": "initial", "b": "other"},
		attempt: Attempt{Step: StepDone}, lastPublication: Value{"a", "initial"},
		minEndTimes: map[Value]time.Time{}, isEnded: map[Value]bool{},
	}
	m.writeKey(m.lastPublication)
	m.finishAttempts()
	return m
}

func (m *storeModel) writeKey(credential Value) {
	m.keys = append(m.keys, keyVersion{credential, m.now})
}

func (m *storeModel) writeRecord(record Record) {
	m.records = append(m.records, StoredRecord{Record: record, Version: uint64(len(m.records) + 1), CreatedAt: m.now})
}

// saveRecord is a rotator's write.
func (m *storeModel) saveRecord(record Record, expectedVersion int) (isSaved bool) {
	if m.isQuotaFull || expectedVersion != len(m.records) {
		return false
	}
	maxRotationCount := uint64(1)
	if record.IsRevoking {
		maxRotationCount += uint64(max(len(m.policy.Usernames), 1))
	}
	require.LessOrEqual(m.t, record.RequiredGeneration, record.Generation+maxRotationCount, "too many rotations are due")
	record.Version, m.copyCount = uint64(expectedVersion+1), 0
	m.writeRecord(record)
	m.restorePoints = append(m.restorePoints, [2]int{len(m.keys), len(m.records)})
	return true
}

func (m *storeModel) readObservation() Observation {
	var current StoredRecord
	if len(m.records) > 0 {
		current = m.records[len(m.records)-1]
	}
	stored, err := SelectRecord(current, func(version uint64) (StoredRecord, error) { return m.records[version-1], nil })
	require.NoError(m.t, err)
	index := len(m.keys) - 1
	credential := m.keys[index].credential
	for index > 0 && m.keys[index-1].credential == credential {
		index--
	}
	o := Observation{
		Record: stored.Record, RecordTime: stored.CreatedAt, WasRotated: len(m.minEndTimes) > 0,
		ChangeSequence:    uint64(len(m.keys) + len(m.records)),
		PublishedUsername: credential.Username, PublishedPassword: credential.Password,
		PublishedVersion: uint64(len(m.keys)), PublishedTime: m.keys[index].createdAt,
	}
	if credential != (Value{}) {
		o.PublishedValue, _ = json.Marshal(credential)
	} else if m.policy.IsAdministrator {
		o.ConnectionErr = errFailed
	}
	return o
}

func (m *storeModel) startAttempt() {
	if o := m.readObservation(); o.ConfirmPublication(m.policy, m.now) {
		m.saveRecord(o.CopyRecord(), len(m.records))
	}
	o := m.readObservation()
	if startTime := o.GetStartTime(m.policy); m.now.Before(startTime) {
		m.now = startTime
	}
	o.RunLoginTests(m.policy, func(credential Value) (isRefused bool, err error) {
		if !m.isDatabaseUp || m.passwords[credential.Username] != credential.Password {
			return m.isDatabaseUp, errFailed
		}
		return false, nil
	})
	var err error
	m.observation, m.lockVersion = o, len(m.records)
	if m.attempt, err = NewAttempt(m.policy, o, fmt.Sprint(m.now.UnixNano())); err != nil {
		m.attempt.Step = StepDone
	}
}

func (m *storeModel) executeStep() (hasSucceeded bool) {
	a := &m.attempt
	pending := Value{a.LockedRecord.PendingUsername, a.LockedRecord.PendingPassword}
	isKeyUnchanged := m.observation.PublishedVersion == uint64(len(m.keys))
	switch a.Step {
	case StepLock:
		m.lockVersion++
		return m.saveRecord(a.LockedRecord, m.lockVersion-1)
	case StepFence:
		canLogIn := findValidCredential(m.passwords, m.observation.ListAdministratorCredentials(m.policy)) != Value{}
		return m.isDatabaseUp && (canLogIn || !m.policy.IsAdministrator)
	case StepConfirm:
		return m.lockVersion == len(m.records) && isKeyUnchanged
	case StepApply:
		if m.isDatabaseUp {
			m.setPassword(pending)
		}
		return m.isDatabaseUp
	case StepLogin:
		return m.isDatabaseUp && m.passwords[pending.Username] == pending.Password
	case StepPublish:
		if m.isQuotaFull || m.lockVersion != len(m.records) || !isKeyUnchanged {
			return false
		}
		m.publishCredential(pending)
		return true
	default:
		return m.saveRecord(a.BuildUnlockedRecord(), m.lockVersion)
	}
}

func (m *storeModel) setPassword(credential Value) {
	require.False(m.t, m.isEnded[credential], "%v is valid again", credential)
	previous := Value{credential.Username, m.passwords[credential.Username]}
	if previous != credential {
		m.isEnded[previous] = true
		if !m.policy.IsAdministrator && !m.isRequested {
			require.NotEqual(m.t, m.lastPublication, previous, "the published password ends")
			require.False(m.t, m.now.Before(m.minEndTimes[previous]), "%v ends within its period", previous)
		}
	}
	m.passwords[credential.Username] = credential.Password
}

func (m *storeModel) publishCredential(credential Value) {
	require.Equal(m.t, m.passwords[credential.Username], credential.Password, "the published password is refused")
	if credential != m.lastPublication {
		lastReadTime := m.now.Add(min(m.commitDelay, maxStaleReadTime))
		m.minEndTimes[m.lastPublication], m.lastPublication = lastReadTime.Add(m.policy.Period), credential
	}
	value, _ := json.Marshal(credential)
	record := m.attempt.BuildPublishedRecord(value, credential.Password)
	m.writeKey(credential)
	m.saveRecord(record, m.lockVersion)
	m.now, m.commitDelay = m.now.Add(m.commitDelay), 0
	if m.isRequested = record.isRequested(); !m.isRequested {
		require.Zero(m.t, findValidCredential(m.passwords, m.revokedCredentials), "a revoked password is valid")
	}
}

// advanceRotator starts an attempt or runs its next step.
func (m *storeModel) advanceRotator(losesRequest, losesReply bool) {
	m.now = m.now.Add(time.Second)
	switch {
	case m.attempt.Step == StepDone:
		m.startAttempt()
	case losesRequest || !m.executeStep() || losesReply:
		m.attempt.FinishStep(errFailed)
	default:
		m.attempt.FinishStep(nil)
	}
}

func (m *storeModel) saveRequest(request *Request) (isSaved bool) {
	o := m.readObservation()
	isComplete, _ := request.AddToRecord(&o, m.policy)
	record := o.CopyRecord()
	if isComplete || o.CheckAttempt(m.policy) != nil || !m.saveRecord(record, len(m.records)) {
		return false
	}
	m.isRequested = true
	if m.lockVersion == len(m.records)-1 && m.attempt.MergeRequest(record) {
		m.lockVersion++
	}
	return true
}

// advanceCommand starts a command that waits, as for a lock, or continues it.
func (m *storeModel) advanceCommand() {
	if m.waitingRequest != nil {
		m.saveRequest(m.waitingRequest)
		m.waitingRequest = nil
		return
	}
	o := m.readObservation()
	m.waitingRequest = &Request{RevokesPrevious: rapid.Bool().Draw(m.t, "revokes_previous")}
	m.waitingRequest.AddToRecord(&o, m.policy)
}

func (m *storeModel) delayNextCommit() {
	m.commitDelay = time.Duration(rapid.IntRange(1, 600).Draw(m.t, "delay_seconds")) * time.Second
}

// purgeRecord discards the record once the key has the published password, which is then its only copy.
func (m *storeModel) purgeRecord() {
	m.finishAttempts()
	clear(m.records)
	m.restorePoints = nil
	m.finishAttempts()
}

// overwriteRecord saves a value that is no record, and deletes it as the rotator's error says.
func (m *storeModel) overwriteRecord() {
	if m.copyCount < maxCopyCount {
		m.copyCount++
		m.records = append(m.records, StoredRecord{Version: uint64(len(m.records) + 1), IsForeign: true})
	}
}

func (m *storeModel) requestRotation(revokesPrevious bool) {
	if !m.saveRequest(&Request{RevokesPrevious: revokesPrevious}) {
		return
	}
	for username, password := range m.passwords {
		if revokesPrevious && (len(m.policy.Usernames) > 0 || username == "a") {
			m.revokedCredentials = append(m.revokedCredentials, Value{username, password})
		}
	}
}

// copyVersions writes the key, the record or both as at point. A rollback, a restore and a first grant all do that.
func (m *storeModel) copyVersions(point [2]int) {
	selection := rapid.SampledFrom([]string{"key", "record", "both"}).Draw(m.t, "selection")
	if selection != "record" {
		m.writeKey(m.keys[point[0]-1].credential)
	}
	if selection != "key" && m.copyCount < maxCopyCount && !m.records[point[1]-1].IsForeign {
		m.copyCount++
		m.writeRecord(m.records[point[1]-1].Record)
	}
}

// finishAttempts ends all faults, and requires that the key then holds a password that logs in.
func (m *storeModel) finishAttempts() {
	m.isQuotaFull, m.isDatabaseUp = false, true
	if m.policy.IsAdministrator { // The operator undeletes the URL.
		for _, version := range slices.Backward(m.keys) {
			if version.credential != (Value{}) {
				m.writeKey(version.credential)
				break
			}
		}
	}
	for count := 0; m.attempt.Step != StepDone || m.readObservation().GetDueTime(m.policy).IsZero(); count++ {
		require.Less(m.t, count, 50, "the rotator does not finish: key=%v record=%+v passwords=%v",
			m.keys[len(m.keys)-1].credential, m.readObservation().Record, m.passwords)
		m.advanceRotator(false, false)
	}
	require.False(m.t, m.isRequested, "a request is lost")
	require.Equal(m.t, m.lastPublication, m.readObservation().GetPublishedCredential())
	require.Equal(m.t, m.passwords[m.lastPublication.Username], m.lastPublication.Password)
}

func (m *storeModel) runRandomEvent() {
	events := map[string]func(){
		"lost request":     func() { m.advanceRotator(true, false) },
		"lost reply":       func() { m.advanceRotator(false, true) },
		"crash":            func() { m.attempt.Step = StepDone },
		"full disks":       m.delayNextCommit,
		"command":          m.advanceCommand,
		"purge record":     m.purgeRecord,
		"overwrite record": m.overwriteRecord,
		"quota":            func() { m.isQuotaFull = !m.isQuotaFull },
		"outage":           func() { m.isDatabaseUp = !m.isDatabaseUp },
		"pause":            func() { m.now = m.now.Add(m.policy.Period / 3) },
		"rotate":           func() { m.requestRotation(false) },
		"revoke":           func() { m.requestRotation(true) },
		"rollback":         func() { m.copyVersions(drawRecent(m.t, m.restorePoints)) },
		"grant":            func() { m.copyVersions([2]int{len(m.keys), len(m.records)}) },
		"delete":           func() { m.writeKey(Value{}) },
		"overwrite":        func() { m.writeKey(Value{"a", "wrong"}) },
		"finish":           m.finishAttempts,
	}
	events[rapid.SampledFrom(slices.Sorted(maps.Keys(events))).Draw(m.t, "event")]()
}

func TestInvariantsHoldWhileOperatorChangesStore(t *testing.T) {
	single := Policy{Period: time.Hour, LockTimeout: time.Minute, IsAdministrator: true}
	pair := single
	pair.Usernames = testPolicy.Usernames
	for name, policy := range map[string]Policy{"Users": testPolicy, "Administrator": single, "Administrators": pair} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			m := newStoreModel(t, policy)
			for range 60 {
				for range rapid.IntRange(0, 7).Draw(t, "step_count") {
					m.advanceRotator(false, false)
				}
				m.runRandomEvent()
			}
			m.finishAttempts()
		}))
	}
}

// crashAfterStep starts an attempt, and abandons it after lastStep.
func (m *storeModel) crashAfterStep(lastStep Step) {
	for m.advanceRotator(false, false); m.attempt.Step <= lastStep; {
		m.advanceRotator(false, false)
	}
	m.attempt.Step = StepDone
}

func TestAdministratorsSurviveRollbackToReplacedPassword(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newStoreModel(t, administratorsPolicy)
		published := m.lastPublication
		m.requestRotation(false)
		m.writeKey(Value{"a", "initial"})
		m.crashAfterStep(StepApply)
		m.crashAfterStep(StepLock)
		m.writeKey(published) // The key matches the record again, but the database refuses it.
		if rapid.Bool().Draw(t, "revokes_previous") {
			m.requestRotation(true)
		}
		m.crashAfterStep(StepApply)
		m.crashAfterStep(StepLock)
		m.finishAttempts()
	})
}

func TestAdministratorsKeepPasswordsAfterRollbackOfURL(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newStoreModel(t, administratorsPolicy)
		expected := maps.Clone(m.passwords)
		m.writeKey(Value{"a", "initial"})
		m.finishAttempts()
		require.Equal(t, expected, m.passwords)
	})
}
