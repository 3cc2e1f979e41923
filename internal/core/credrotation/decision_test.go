package credrotation

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// operatorModel is a database, and a store whose key and record an operator changes between attempts.
type operatorModel struct {
	Observation
	t         *rapid.T
	policy    Policy
	now       time.Time
	passwords map[string]string
	isEnded   map[Value]bool
	// readTimes holds when a consumer could last read each credential from the key while it was valid.
	readTimes     map[Value]time.Time
	keyHistory    []Value
	recordHistory []Record
	// checksPeriod requires that no password ends within a period of its readTimes.
	checksPeriod bool
}

func newOperatorModel(t *rapid.T, policy Policy) *operatorModel {
	m := &operatorModel{
		t: t, policy: policy, now: time.Unix(1000, 0), passwords: map[string]string{"a": "initial", "b": "other"},
		isEnded: map[Value]bool{}, readTimes: map[Value]time.Time{}, keyHistory: []Value{{}}, recordHistory: []Record{{}},
	}
	m.putKey(Value{"a", "initial"})
	m.finishDueAttempts()
	return m
}

func (m *operatorModel) advanceTime(duration time.Duration) {
	m.now = m.now.Add(duration)
	if credential := m.GetPublishedCredential(); m.isValid(credential) {
		m.readTimes[credential] = m.now
	}
}

func (m *operatorModel) isValid(credential Value) bool {
	return credential.Password != "" && m.passwords[credential.Username] == credential.Password
}

// putKey deletes the value if credential is zero.
func (m *operatorModel) putKey(credential Value) {
	m.PublishedUsername, m.PublishedPassword, m.PublishedTime = credential.Username, credential.Password, m.now
	m.PublishedValue, m.ConnectionErr = nil, nil
	m.PublishedVersion++
	if credential != (Value{}) {
		m.PublishedValue, _ = json.Marshal(credential)
	} else if m.policy.IsAdministrator {
		m.ConnectionErr = errFailed
	}
	m.keyHistory = append(m.keyHistory, credential)
}

func (m *operatorModel) putRecord(record Record) {
	m.Record, m.RecordTime, m.recordHistory = record, m.now, append(m.recordHistory, record)
}

func drawRecent[T any](t *rapid.T, history []T) T {
	return history[len(history)-1-rapid.IntRange(0, len(history)-1).Draw(t, "age")]
}

func findValidCredential(passwords map[string]string, credentials []Value) Value {
	for _, credential := range credentials {
		if passwords[credential.Username] == credential.Password {
			return credential
		}
	}
	return Value{}
}

// runAttempt waits for the next attempt's start time, and stops it after lastStep.
func (m *operatorModel) runAttempt(lastStep Step) {
	m.advanceTime(max(m.GetStartTime(m.policy).Sub(m.now), time.Second))
	observation := m.Observation
	observation.AcceptedCredential = findValidCredential(m.passwords, m.ListLoginTests(m.policy))
	attempt, err := NewAttempt(m.policy, observation, fmt.Sprint(m.now.Unix()))
	pending := Value{attempt.LockedRecord.PendingUsername, attempt.LockedRecord.PendingPassword}
	for ; err == nil && attempt.Step <= lastStep; attempt.FinishStep(nil) {
		switch attempt.Step {
		case StepLock:
			m.putRecord(attempt.LockedRecord)
		case StepFence:
			if m.policy.IsAdministrator {
				require.NotZero(m.t, findValidCredential(m.passwords, observation.ListAdministratorCredentials(m.policy)))
			}
		case StepApply:
			m.setPassword(pending)
		case StepPublish:
			m.putKey(pending)
			m.putRecord(attempt.BuildPublishedRecord(m.PublishedValue, pending.Password))
			m.WasRotated = true
		}
	}
}

func (m *operatorModel) setPassword(credential Value) {
	require.False(m.t, m.isEnded[credential], "%v is valid again", credential)
	if previous := (Value{credential.Username, m.passwords[credential.Username]}); previous != credential {
		m.isEnded[previous] = true
		if m.checksPeriod {
			require.GreaterOrEqual(m.t, m.now.Sub(m.readTimes[previous]), m.policy.Period, "%v ends early", previous)
		}
	}
	m.passwords[credential.Username] = credential.Password
}

func (m *operatorModel) interruptAttempt() {
	m.runAttempt(Step(rapid.IntRange(int(StepLock), int(StepPublish)).Draw(m.t, "last_step")))
}

func (m *operatorModel) finishDueAttempts() {
	for count := 0; m.GetDueTime(m.policy).IsZero(); count++ {
		require.Less(m.t, count, 3)
		m.runAttempt(StepPublish)
	}
	require.True(m.t, m.isValid(m.GetPublishedCredential()))
}

func TestPasswordLastsItsPeriodAfterRollbackOrDelete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newOperatorModel(t, testPolicy)
		m.checksPeriod = true
		for range 30 {
			m.interruptAttempt()
			m.advanceTime(time.Duration(rapid.IntRange(1, 200).Draw(t, "minutes")) * time.Minute)
			if rapid.Bool().Draw(t, "changes_key") {
				m.putKey(drawRecent(t, m.keyHistory))
			} else {
				m.putRecord(drawRecent(t, m.recordHistory))
			}
			m.finishDueAttempts()
		}
	})
}

func TestRevokedPasswordNeverReturns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newOperatorModel(t, testPolicy)
		for range 20 {
			m.interruptAttempt()
			backup := m.Observation
			leaked := []Value{{"a", m.passwords["a"]}, {"b", m.passwords["b"]}}
			m.Record.AddRequest(m.ComputeRequiredGeneration(m.policy, true), true)
			m.interruptAttempt()
			m.putKey(drawRecent(t, m.keyHistory))
			m.finishDueAttempts()
			require.Zero(t, findValidCredential(m.passwords, leaked))
			if rapid.Bool().Draw(t, "restores_cluster") {
				m.Observation = backup
				m.Record.AddRequest(m.ComputeRequiredGeneration(m.policy, false), false) // The periodic login test fails.
			} else {
				m.putRecord(drawRecent(t, m.recordHistory))
			}
			m.finishDueAttempts()
		}
	})
}

func TestAdministratorPasswordIsNeverLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newOperatorModel(t, Policy{Period: time.Hour, LockTimeout: time.Minute, IsAdministrator: true})
		for range 20 {
			for range rapid.IntRange(1, 4).Draw(t, "fault_count") {
				m.interruptAttempt()
				original := m.GetPublishedCredential()
				m.putKey(rapid.SampledFrom([]Value{{}, {"a", "wrong"}, {"b", m.passwords["b"]}, original}).Draw(t, "url"))
				m.interruptAttempt()
				m.putKey(original)
			}
			m.finishDueAttempts()
		}
	})
}

// The engine remembers a refusal for a minute, so it must not test the pending password before that is set.
func TestPendingPasswordIsNotTestedBeforeItIsSet(t *testing.T) {
	o := Observation{PublishedUsername: "a", PublishedPassword: "outdated", Record: Record{
		PendingUsername: "a", PendingPassword: "pending", PublishedUsername: "a", PublishedPassword: "published",
		RetainedCredentials: []Value{{"a", "retained"}},
	}}
	credentials := o.ListAdministratorCredentials(Policy{IsAdministrator: true})
	require.Equal(t, []Value{{"a", "outdated"}, {"a", "retained"}, {"a", "published"}, {"a", "pending"}}, credentials)
}

var administratorsPolicy = Policy{Usernames: testPolicy.Usernames, Period: time.Hour, IsAdministrator: true}

func TestRevocationReachesBothAdministrators(t *testing.T) {
	attempt, err := NewAttempt(administratorsPolicy, Observation{
		Record:            Record{PublishedUsername: "b", PublishedPassword: "new", RequiredGeneration: 1, IsRevoking: true},
		PublishedUsername: "a", PublishedPassword: "wrong", AcceptedCredential: Value{"a", "leaked"},
	}, "fresh")
	require.NoError(t, err)
	require.Equal(t, "a", attempt.LockedRecord.PendingUsername)
}

func TestAcceptedAdministratorIsRetained(t *testing.T) {
	o := Observation{
		Record:            Record{PublishedUsername: "b", PublishedPassword: "published", RequiredGeneration: 1},
		PublishedUsername: "a", PublishedPassword: "earlier", AcceptedCredential: Value{"a", "earlier"},
	}
	attempt, err := NewAttempt(administratorsPolicy, o, "fresh")
	require.NoError(t, err)
	o.Record, o.PublishedPassword = attempt.LockedRecord, "wrong"
	require.Subset(t, o.ListLoginTests(administratorsPolicy), []Value{{"a", "earlier"}, {"b", "fresh"}})
}

func TestURLOfAdministratorsIsTestedFirstWithoutRecord(t *testing.T) {
	o := Observation{
		Record:            Record{PublishedUsername: "b", PublishedPassword: "previous"},
		PublishedUsername: "a", PublishedPassword: "current", PublishedTime: time.Unix(1000, 0), WasRotated: true,
	}
	require.Equal(t, []Value{{"a", "current"}, {"b", "previous"}}, o.ListLoginTests(administratorsPolicy))
}

func TestSelectRecord(t *testing.T) {
	rotationTime := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		// history holds the versions from 1. A nil record is destroyed.
		history  []*Record
		expected Record
	}{
		"v0.4.0": {[]*Record{{Generation: 1}, {Generation: 1, IsLocked: true}}, Record{Generation: 1, IsLocked: true}},
		"rollback to v0.4.0": {
			[]*Record{{Generation: 1}, {Generation: 2}, {Generation: 1}}, Record{Generation: 2, IsUnverified: true},
		},
		"rollback of a revocation to v0.4.0": {
			[]*Record{{Generation: 1}, {Version: 2, Generation: 1, RequiredGeneration: 3, IsRevoking: true}, {Generation: 1}},
			Record{Version: 2, Generation: 1, RequiredGeneration: 3, IsRevoking: true, IsUnverified: true},
		},
		"copy after a destroy": {
			[]*Record{{Version: 1}, nil, {Version: 1, RotationTime: rotationTime}}, Record{Version: 1, IsUnverified: true},
		},
	} {
		readVersion := func(version uint64) (StoredRecord, error) {
			if record := test.history[version-1]; record != nil {
				return StoredRecord{Record: *record, Version: version}, nil
			}
			return StoredRecord{}, nil
		}
		current, _ := readVersion(uint64(len(test.history)))
		selected, err := SelectRecord(current, readVersion)
		require.NoError(t, err)
		require.Equal(t, test.expected, selected.Record, name)
	}
}

func TestRecordOfEarlierReleaseKeepsWorking(t *testing.T) {
	// The digest is that of {"username":"a","password":"p"}, as v0.4.0 encoded it.
	digest, _ := json.Marshal(computeDigest([]byte(`{"username":"a","password":"p"}`)))
	start := time.Unix(1000, 0)
	o := Observation{
		RecordTime: start, PublishedTime: start, PublishedUsername: "a", PublishedPassword: "p", PublishedVersion: 3,
		PublishedValue: []byte(`{"username":"a","password":"p","host":"db"}`),
	}
	published := `{"generation":3,"published_username":"a","published_digest":` + string(digest) + `}`
	require.NoError(t, json.Unmarshal([]byte(published), &o.Record))
	require.Equal(t, start.Add(time.Hour), o.GetDueTime(testPolicy))

	pending := `{"pending_username":"a","pending_password":"applied","is_locked":true}`
	require.NoError(t, json.Unmarshal([]byte(pending), &o.Record))
	policy := Policy{IsAdministrator: true}
	require.Equal(t, []Value{{"a", "p"}, {"a", "applied"}}, o.ListLoginTests(policy))
	o.AcceptedCredential = Value{"a", "applied"}
	attempt, err := NewAttempt(policy, o, "fresh")
	require.NoError(t, err)
	require.Equal(t, []Value{{"a", "applied"}}, attempt.LockedRecord.RetainedCredentials)
}
