package credrotation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	testPolicy = Policy{Usernames: []string{"a", "b"}, Period: time.Hour, LockTimeout: time.Minute}
	errFailed  = errors.New("failed")
)

// model is a store, and a database with only the guarantee that StepFence states.
type model struct {
	observation   Observation
	recordVersion int
	passwords     map[string]string
	fenceCount    int
	// appliedFences holds the latest fence that has changed each user.
	appliedFences map[string]int
}

type modelAttempt struct {
	Attempt
	recordVersion, fence int
}

func (m *model) saveRecord(a *modelAttempt, record Record) bool {
	if a.recordVersion != m.recordVersion {
		return false
	}
	m.recordVersion++
	m.observation.Record, a.recordVersion = record, m.recordVersion
	return true
}

func (m *model) executeStep(a *modelAttempt) (hasSucceeded bool) {
	username, password := a.LockedRecord.PendingUsername, a.LockedRecord.PendingPassword
	switch a.Step {
	case StepLock:
		return m.saveRecord(a, a.LockedRecord)
	case StepFence:
		m.fenceCount++
		a.fence = m.fenceCount
	case StepConfirm:
		return a.recordVersion == m.recordVersion
	case StepApply:
		if a.fence < m.appliedFences[username] {
			return false
		}
		m.passwords[username], m.appliedFences[username] = password, a.fence
	case StepLogin:
		return m.passwords[username] == password
	case StepPublish:
		if !m.saveRecord(a, a.BuildPublishedRecord([]byte(password), password)) {
			return false
		}
		m.observation.PublishedUsername, m.observation.PublishedValue = username, []byte(password)
		m.observation.PublishedPassword = password
	case StepUnlock:
		return m.saveRecord(a, a.BuildUnlockedRecord())
	}
	return true
}

func requireAttempt(t require.TestingT, observation Observation, freshPassword string) Attempt {
	attempt, err := NewAttempt(testPolicy, observation, freshPassword)
	require.NoError(t, err)
	return attempt
}

// Attempts start regardless of the lock, pause anywhere, and lose requests and replies.
func TestPublishedPasswordWorksInEveryInterleaving(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{passwords: map[string]string{}, appliedFences: map[string]int{}}
		attempts := make([]*modelAttempt, 4)
		for turn := range 300 {
			index := rapid.IntRange(0, len(attempts)-1).Draw(t, "rotator")
			if attempts[index] == nil || attempts[index].Step == StepDone {
				observation := m.observation
				observation.AcceptedCredential = findValidCredential(m.passwords, observation.ListLoginTests(testPolicy))
				attempt := requireAttempt(t, observation, fmt.Sprint(turn))
				attempts[index] = &modelAttempt{Attempt: attempt, recordVersion: m.recordVersion}
			}
			a := attempts[index]
			for count := rapid.IntRange(1, 8).Draw(t, "step_count"); count > 0 && a.Step != StepDone; count-- {
				const lostRequest, lostReply = 17, 18
				outcome := rapid.IntRange(0, 20).Draw(t, "outcome")
				if outcome != lostRequest && m.executeStep(a) && outcome != lostReply {
					a.FinishStep(nil)
				} else {
					a.FinishStep(errFailed)
				}
				require.Equal(t, string(m.observation.PublishedValue), m.passwords[m.observation.PublishedUsername])
			}
		}
	})
}

func TestPlan(t *testing.T) {
	start := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		change                     func(*Observation)
		expectedStartTime          time.Time
		expectedUsername           string
		expectedRevokingGeneration uint64
	}{
		"current":     {func(*Observation) {}, start.Add(time.Hour), "b", 7},
		"requested":   {func(o *Observation) { o.Record.RequiredGeneration = 6 }, time.Time{}, "b", 7},
		"deleted key": {func(o *Observation) { o.PublishedValue, o.PublishedUsername = nil, "" }, time.Time{}, "b", 7},
		"rolled back": {
			func(o *Observation) { o.PublishedValue, o.PublishedUsername = []byte("earlier"), "b" }, time.Time{}, "b", 7,
		},
		"adopted": {func(o *Observation) { o.Record = Record{} }, time.Time{}, "b", 2},
		"failed": {
			func(o *Observation) { o.Record.PendingUsername, o.Record.PendingPassword = "b", "p" }, time.Time{}, "b", 8,
		},
		"locked": {
			func(o *Observation) { o.Record = requireAttempt(t, *o, "p").LockedRecord }, start.Add(time.Minute), "b", 8,
		},
	} {
		observation := Observation{
			Record:     Record{Generation: 5, PublishedUsername: "a", PublishedDigest: computeDigest([]byte("value"))},
			RecordTime: start, PublishedValue: []byte("value"), PublishedUsername: "a", PublishedTime: start,
		}
		test.change(&observation)
		require.Equal(t, test.expectedStartTime, observation.GetStartTime(testPolicy), name)
		require.Equal(t, test.expectedUsername, requireAttempt(t, observation, "fresh").LockedRecord.PendingUsername, name)
		require.Equal(t, test.expectedRevokingGeneration, observation.ComputeRequiredGeneration(testPolicy, true), name)
	}
}
