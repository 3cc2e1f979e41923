//go:build streams

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildResumption returns a proof that only its token can make valid.
func (c *testClient) buildResumption(session uint32, key pkitest.Key) *wire.ClientMessage {
	proof := c.signSession(session, key)
	proof.Signature, proof.ResumptionToken = nil,
		c.resumptionKey.IssueToken(c.genesis.Epoch.MemberList, proof.Chain, proof.Host.PublicKey, key.Identity)
	return &wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: proof}}
}

// The connection's reader resumes sessions while workers evaluate its earlier frames.
func TestR1PipelinedReadsUseTheIdentityOfTheirResumedSession(t *testing.T) {
	const firstSession, sessionCount = 2, 200 // More than are resumed without queueing.
	// A replica remembers 64 bulk frames, and refuses one that a later one has displaced while its worker waited for CPU.
	const sessionsPerFrame = 5
	f := startFixture(t, 1024)
	client := f.dialBoundClient()
	getKey := func(session uint64) pkitest.Key {
		return f.cluster.Companies[int(session)%len(f.cluster.Companies)].Operator
	}
	for session := uint64(firstSession); session < firstSession+sessionCount; session++ {
		client.sendMessage(client.buildResumption(uint32(session), getKey(session+1)))
		client.sendMessage(client.buildResumption(uint32(session), getKey(session)))
		if session%sessionsPerFrame != 0 {
			continue
		}
		frame := client.buildFrame(session, 0, &wire.Read{Session: uint32(session), Query: &wire.Query{}})
		frame.GetRead().Number++ // A bulk frame never runs on the reader.
		client.sendMessage(frame)
	}
	for range sessionCount / sessionsPerFrame {
		reply := client.receiveMessage()
		require.Len(t, reply.GetReadReply().GetAnswers(), 1, reply)
		require.Contains(t, string(reply.GetReadReply().Answers[0].Results), getKey(reply.RequestId).Identity.ID)
	}
}

func TestR1ResumptionOfAnotherConnectionIsRefusedAndEndsTheSession(t *testing.T) {
	f := startFixture(t, 1024)
	client := f.dialBoundClient()
	client.sendMessage(f.dialClient().buildResumption(1, f.cluster.Companies[2].Operator))
	client.requireRefusal(0, wire.RefusalReason_REFUSAL_REASON_INVALID)
	client.sendRead(2, 1, 0)
	client.requireStatement(2, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
}

func TestBlockedConnectionGetsPongsAndThenItsReplies(t *testing.T) {
	const writeCount = 40 // More than the window of a connection.
	f := startFixture(t, 1024)
	client := f.dialBoundClient()
	func() {
		f.script.mutex.Lock() // Blocks AdmitRequest.
		defer f.script.mutex.Unlock()
		for range writeCount {
			client.sendWrite(2, make([]byte, 5<<10)) // Too large to run on the reader.
		}
		require.True(t, client.receiveMessage().GetPong())
	}()
	for refusalCount := 0; refusalCount < writeCount; {
		if reply := client.receiveMessage(); !reply.GetPong() {
			require.Equal(t, wire.RefusalReason_REFUSAL_REASON_INVALID, reply.GetRefusal().GetReason())
			refusalCount++
		}
	}
}
