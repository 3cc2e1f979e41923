package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// relayScript edits the authentic answers of the other members and the relay's own answer. If it
// returns nil, the relay sends nothing.
type relayScript func(answers []*wire.RelayedAnswer, ownAnswer *wire.ReadAnswer) []*wire.RelayedAnswer

// relayRead adds the answers of the members that have tickets to reply, and reports whether to send it.
func (c *scriptedConnection) relayRead(read *wire.ReadRequest, reply *wire.ReplicaMessage) bool {
	edit, ownAnswer := c.relayScript.Load(), reply.GetReadAnswer()
	if edit == nil || len(read.GetTickets()) == 0 || ownAnswer == nil {
		return true
	}
	var answers []*wire.RelayedAnswer
	for encoded := range slices.Chunk(read.Tickets, wire.RelayTicketSize) {
		ticket := wire.DecodeRelayTicket(encoded)
		c.cluster.replicas[ticket.Member].conns.Range(func(conn, _ any) bool {
			if key := conn.(*transport.Conn).DeriveRelayKey(); key.ConnectionID == ticket.ConnectionID {
				statement := wire.NewRelayStatement(ownAnswer)
				answers = append(answers, &wire.RelayedAnswer{Member: ticket.Member, HasStatement: true, RelayStatement: statement, MAC: key.ComputeAnswerMAC(read.TicketNumber, &statement)})
			}
			return true
		})
	}
	answers = (*edit)(answers, ownAnswer)
	for _, answer := range answers {
		reply.RelayedAnswers = answer.Append(reply.RelayedAnswers)
	}
	return answers != nil
}

// setRelayScript applies edit on every replica, one call at a time, and returns the count of calls.
func (c *testCluster) setRelayScript(edit relayScript) *atomic.Int64 {
	var mutex sync.Mutex
	var callCount atomic.Int64
	for _, replica := range c.replicas {
		replica.relayScript.Store(new(relayScript(func(answers []*wire.RelayedAnswer, ownAnswer *wire.ReadAnswer) []*wire.RelayedAnswer {
			mutex.Lock()
			defer mutex.Unlock()
			callCount.Add(1)
			return edit(answers, ownAnswer)
		})))
	}
	return &callCount
}

func forwardAnswers(answers []*wire.RelayedAnswer, _ *wire.ReadAnswer) []*wire.RelayedAnswer {
	return answers
}

func TestR8ReadTakesOneMessage(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	relayedCount := c.setRelayScript(forwardAnswers)
	var messageCount atomic.Int64
	c.setScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		messageCount.Add(1)
		return reply
	}, allMembers...)
	for { // A slow read adds direct requests. The cluster's timeout bounds the loop.
		messageCount.Store(0)
		relayedCount.Store(0)
		c.requireValue(session, "value")
		if messageCount.Load() == 1 && relayedCount.Load() == 1 {
			break
		}
	}
	require.Zero(t, session.GetClient().GetStatistics().ForgedRelayedAnswerCount)
}

func TestR8DirectReadsCarryNoTickets(t *testing.T) {
	c := startCluster(t)
	relayedCount := c.setRelayScript(forwardAnswers)
	host, err := client.New(c.trust, client.Options{HasDirectReads: true})
	require.NoError(t, err)
	defer host.Close()
	session, err := host.NewSession(client.SessionConfig{Credential: convertKey(c.Companies[0].Operator), IssuerAddress: c.getIssuerAddress(0)})
	require.NoError(t, err)
	for range 20 {
		_, err := session.Get(c.ctx, testKey)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	require.Zero(t, relayedCount.Load())
}

// buildReplayScript repeats the first authentic answer of each member, and the relay's matching own answer.
func buildReplayScript() relayScript {
	var firstOwnAnswer *wire.ReadAnswer
	firstAnswers := map[uint8]*wire.RelayedAnswer{}
	return func(answers []*wire.RelayedAnswer, ownAnswer *wire.ReadAnswer) []*wire.RelayedAnswer {
		if firstOwnAnswer == nil {
			firstOwnAnswer = ownAnswer.CloneVT()
		}
		ownAnswer.Result, ownAnswer.ResultDigest, ownAnswer.LastChange = firstOwnAnswer.Result, firstOwnAnswer.ResultDigest, firstOwnAnswer.LastChange
		for index, answer := range answers {
			if firstAnswers[answer.Member] == nil {
				firstAnswers[answer.Member] = answer
			}
			answers[index] = firstAnswers[answer.Member]
		}
		return answers
	}
}

// Every member misbehaves as a relay, so no choice of relay avoids the fault.
func TestR8FaultyRelayCausesNoWrongAnswerAndNoError(t *testing.T) {
	for name, fault := range map[string]struct {
		edit     relayScript
		isForged bool
	}{
		"forges a quorum": {isForged: true, edit: func(answers []*wire.RelayedAnswer, ownAnswer *wire.ReadAnswer) []*wire.RelayedAnswer {
			forgeReplies(nil, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_ReadAnswer{ReadAnswer: ownAnswer}})
			for _, answer := range answers {
				answer.RelayStatement = wire.NewRelayStatement(ownAnswer)
			}
			return answers
		}},
		"swaps members": {isForged: true, edit: func(answers []*wire.RelayedAnswer, _ *wire.ReadAnswer) []*wire.RelayedAnswer {
			first, last := answers[0], answers[len(answers)-1]
			first.MAC, last.MAC = last.MAC, first.MAC
			return answers
		}},
		"replays": {isForged: true, edit: buildReplayScript()},
		"repeats one member": {edit: func(answers []*wire.RelayedAnswer, _ *wire.ReadAnswer) []*wire.RelayedAnswer {
			return []*wire.RelayedAnswer{answers[0], answers[0], answers[0], answers[0]}
		}},
		"names unknown members": {edit: func([]*wire.RelayedAnswer, *wire.ReadAnswer) []*wire.RelayedAnswer {
			return []*wire.RelayedAnswer{{}, {Member: 7, HasStatement: true}, {Member: wire.MaxMemberCount - 1}, {Member: 255}}
		}},
		"drops": {edit: func([]*wire.RelayedAnswer, *wire.ReadAnswer) []*wire.RelayedAnswer { return nil }},
		"delays": {edit: func(answers []*wire.RelayedAnswer, _ *wire.ReadAnswer) []*wire.RelayedAnswer {
			time.Sleep(60 * time.Millisecond)
			return answers
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			session := c.openOperator(0)
			c.requirePut(session, "initial")
			relayedCount := c.setRelayScript(fault.edit)
			getForgedCount := func() uint64 { return session.GetClient().GetStatistics().ForgedRelayedAnswerCount }
			for index := 0; relayedCount.Load() < 12 || fault.isForged && getForgedCount() == 0; index++ {
				c.requirePut(session, fmt.Sprint(index))
				c.requireValue(session, fmt.Sprint(index))
			}
			require.Equal(t, fault.isForged, getForgedCount() > 0)
		})
	}
}

func TestR8RelayedAnswerNeedsBindingWithActiveKey(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	for member := range 3 {
		c.replicas[member].bindingKey.Store(&c.Companies[member].StandbyKey)
	}
	_, err := session.Get(c.newExpiringContext(), testKey) // It receives the three bindings.
	require.ErrorIs(t, err, client.ErrNoQuorum)
	relayedCount := c.setRelayScript(forwardAnswers)
	for relayedCount.Load() < 3 {
		_, err := session.Get(c.newExpiringContext(), testKey)
		require.ErrorIs(t, err, client.ErrNoQuorum)
	}
}

func TestR8OnlyTheRelayOfReadDeliversItsAnswers(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	relayedCount := c.setRelayScript(func(answers []*wire.RelayedAnswer, _ *wire.ReadAnswer) []*wire.RelayedAnswer {
		forged := *answers[0]
		forged.MAC[0]++
		c.replicas[answers[len(answers)-1].Member].conns.Range(func(conn, _ any) bool {
			_ = conn.(*transport.Conn).Send(&wire.ReplicaMessage{RelayedAnswers: forged.Append(nil)})
			return true
		})
		time.Sleep(2 * time.Millisecond) // The forged answer must usually arrive first.
		return answers
	})
	for relayedCount.Load() < 20 {
		c.requireValue(session, "value")
	}
	require.Zero(t, session.GetClient().GetStatistics().ForgedRelayedAnswerCount)
}

func FuzzRelayedAnswers(f *testing.F) {
	c := startCluster(f)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	f.Add((&wire.RelayedAnswer{Member: 3, HasStatement: true}).Append(nil))
	f.Add([]byte{3, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c.setRelayScript(forwardAnswers)
		c.setScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			reply.RelayedAnswers = append(slices.Clone(encoded), reply.RelayedAnswers[min(len(encoded), len(reply.RelayedAnswers)):]...)
			return reply
		}, allMembers...)
		secret, err := session.Get(t.Context(), testKey)
		require.NoError(t, err)
		require.Equal(t, "value", string(secret.Value))
	})
}
