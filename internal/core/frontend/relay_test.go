package frontend

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testClient) buildRelayRequest(frame *wire.ReadFrame) *wire.RelayRequest {
	key := c.connection.exporter.DeriveRelayKey()
	mac := key.ComputeTicketMAC(frame.Number, frame.ComputeReadsDigest())
	return &wire.RelayRequest{Handle: 7, ConnectionId: key.ConnectionID, Mac: mac[:], Frame: frame}
}

// startRelayRequest returns the channel of the response.
func (f *fixture) startRelayRequest(request *wire.RelayRequest) *testSender {
	relayChannel := &testSender{}
	require.NoError(f.t, f.server.HandleRelayRequest(relayChannel, wire.Encode(request), f.newEffects()))
	f.runJobs()
	return relayChannel
}

// takeRelayedAnswer returns nil if the member has declined.
func (f *fixture) takeRelayedAnswer(relayChannel *testSender) *wire.FrameAnswer {
	f.t.Helper()
	response := &wire.RelayResponse{}
	relayChannel.takeMessage(f.t, response)
	require.EqualValues(f.t, 7, response.Handle)
	require.Empty(f.t, relayChannel.messages)
	return response.Answer
}

func (f *fixture) relayRequest(request *wire.RelayRequest) *wire.FrameAnswer {
	f.t.Helper()
	return f.takeRelayedAnswer(f.startRelayRequest(request))
}

func TestR8ForgedTicketIsDeclined(t *testing.T) {
	f := newFixture(t)
	client, other := f.connectClient(f.Companies[0].Operator), f.connectClient(f.Companies[0].Operator)
	valid := client.buildRelayRequest(client.buildFrame(buildGet()))
	for index, edit := range []func(*wire.RelayRequest){
		func(request *wire.RelayRequest) { request.Mac[0]++ },
		func(request *wire.RelayRequest) { request.Mac = nil },
		func(request *wire.RelayRequest) { request.Frame.Number = math.MaxUint64 },
		func(request *wire.RelayRequest) { request.ConnectionId = other.connection.relayKey.ConnectionID },
		func(request *wire.RelayRequest) { request.Frame.Reads[2]++ },
		func(request *wire.RelayRequest) { request.Frame = nil },
		func(request *wire.RelayRequest) { request.Frame.Tickets = make([]byte, pendingOverheadBytes) },
	} {
		request := valid.CloneVT()
		edit(request)
		require.Nil(t, f.relayRequest(request), "edit %d", index)
		require.EqualValues(t, index+1, f.server.Counters.InvalidTicketCount.Load())
	}
	require.Empty(t, f.auditedReaders)
	answer := f.relayRequest(valid)
	require.True(t, client.connection.relayKey.VerifyAnswer(valid.Frame.Number, answer))
	require.Empty(t, answer.Results, "a relay must not get the results, although it sets includes_results")
	require.Equal(t, client.exchangeFrame(valid.Frame).Statements, answer.Statements)
	require.ErrorIs(t, f.server.HandleRelayRequest(&testSender{}, []byte{0xff}, f.newEffects()), ErrInvalidMessage)
	f.requireIdle()
}

func TestR8ReplayedTicketHasBoundedUsesAndReachesNoEarlierState(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	request, floor := client.buildRelayRequest(client.buildFrame(buildGet())), f.node.GetExecutedSequence()
	request.Frame.MinSequence = floor - 1
	for range wire.MaxFrameUseCount {
		require.Equal(t, floor, f.relayRequest(request).Sequence)
	}
	require.Nil(t, f.relayRequest(request))
	require.Len(t, f.auditedReaders, wire.MaxFrameUseCount)
	f.requireIdle()
}

func TestR8RelayedAnswerNeedsSessionAndBindingOnOwnConnection(t *testing.T) {
	f := newFixture(t)
	client, closed := f.connectClient(f.Companies[0].Operator), f.connectClient(f.Companies[0].Operator)
	relayGet := func(c *testClient) *wire.FrameAnswer {
		return f.relayRequest(c.buildRelayRequest(c.buildFrame(buildGet())))
	}
	for range 2 {
		f.renewCredentials()
		require.Equal(t, []wire.RefusalReason{reasonNone}, listRefusals(relayGet(client)))
		message := &wire.ReplicaMessage{}
		client.takeMessage(t, message)
		require.Equal(t, wire.Encode(f.credentials.Channel.Chain), wire.Encode(message.GetBinding().GetChannelChain()))
	}
	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: 1}})
	require.Equal(t, []wire.RefusalReason{reasonSessionEnded}, listRefusals(relayGet(client)))
	closed.closeConnection()
	require.Nil(t, relayGet(closed))
	f.server.StartLeaving()
	require.Nil(t, relayGet(client))
	require.Zero(t, f.server.Counters.InvalidTicketCount.Load())
	f.requireIdle()
}

func TestR8HeldRelayRequestIsAnsweredOrDeclined(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	answered := f.startRelayRequest(client.buildRelayRequest(client.buildHeldFrame(buildGet())))
	require.Empty(t, answered.messages)
	f.applyOperation(buildPut([]byte(testValue)))
	require.Equal(t, f.node.GetExecutedSequence(), f.takeRelayedAnswer(answered).Sequence)

	expired := f.startRelayRequest(client.buildRelayRequest(client.buildHeldFrame(buildGet())))
	client.connection.account.pendingBytes.Limit = 0
	require.Nil(t, f.relayRequest(client.buildRelayRequest(client.buildFrame(buildGet()))))
	client.closeConnection()
	f.advanceTime(heldFrameTimeout)
	require.Nil(t, f.takeRelayedAnswer(expired))
	f.requireIdle()
}

// connectLinks returns the relay's connections by member.
func (f *fixture) connectLinks() map[int]*testSender {
	links := map[int]*testSender{}
	for member := 1; member < len(f.Companies); member++ {
		links[member] = &testSender{}
		f.server.SetRelayLink(member, links[member], f.newEffects())
	}
	return links
}

func addTickets(frame *wire.ReadFrame, members ...uint8) *wire.ReadFrame {
	for _, member := range members {
		frame.Tickets = (&wire.RelayTicket{Member: member}).Append(frame.Tickets)
	}
	return frame
}

// buildRelayResponse answers the next request on link as a correct member in the latest state would.
func (f *fixture) buildRelayResponse(link *testSender) []byte {
	request := &wire.RelayRequest{}
	link.takeMessage(f.t, request)
	read, err := f.node.Read(f.Companies[0].Operator.Identity, buildGet().Query, f.node.GetExecutedSequence(), false)
	require.NoError(f.t, err)
	statement := wire.NewStatement(read.LastChange, read.ResultDigest)
	return wire.Encode(&wire.RelayResponse{Handle: request.Handle, Answer: &wire.FrameAnswer{EpochDigest: read.EpochDigest, Sequence: read.ExecutedSequence, Statements: statement[:]}})
}

func (f *fixture) answerLinks(links map[int]*testSender, members ...int) {
	for _, member := range members {
		require.NoError(f.t, f.server.HandleRelayResponse(member, f.buildRelayResponse(links[member]), f.newEffects()))
	}
}

func TestR8RelayedFrameReleasesItsQuotaHoweverItEnds(t *testing.T) {
	for name, endFrame := range map[string]func(*testClient, map[int]*testSender){
		"answered": func(c *testClient, links map[int]*testSender) {
			c.answerLinks(links, 1, 2)
			require.Len(c.t, c.receiveAnswers(), 3)
		},
		"second round of the relay": func(c *testClient, links map[int]*testSender) {
			c.applyOperation(buildPut([]byte("second")))
			c.answerLinks(links, 1, 2)
			c.runJobs()
			answers := c.receiveAnswers()
			require.Len(c.t, answers, 3)
			require.Contains(c.t, string(answers[2].Results), "second")
		},
		"silent members": func(c *testClient, _ map[int]*testSender) {
			c.advanceTime(time.Minute)
			require.Len(c.t, c.receiveAnswers(), 1)
		},
		"disconnected members": func(c *testClient, links map[int]*testSender) {
			for member := 1; member <= len(links); member++ {
				c.server.SetRelayLink(member, nil, c.newEffects())
			}
			require.Len(c.t, c.receiveAnswers(), 1)
		},
		"closed connection": func(c *testClient, links map[int]*testSender) {
			c.closeConnection()
			c.answerLinks(links, 1, 2)
		},
		"lost key": func(c *testClient, links map[int]*testSender) {
			c.node.serving.ActiveKey = nil
			c.answerLinks(links, 1, 2)
			c.requireRefusal(reasonNotServing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client, links := f.connectClient(f.Companies[0].Operator), f.connectLinks()
			client.sendMessage(wrapFrame(addTickets(client.buildFrame(buildGet()), 1, 2, 3)))
			require.Empty(t, client.messages)
			endFrame(client, links)
			require.Empty(t, client.messages)
			f.requireIdle()
		})
	}
}

func TestR8RetainedResultsCountAgainstQuota(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(buildPut(make([]byte, wire.MaxValueBytes)))
	client := f.connectClient(f.Companies[0].Operator)
	f.connectLinks()
	for range maxPendingBytesPerIdentity / wire.MaxValueBytes {
		require.Empty(t, client.messages)
		client.sendMessage(wrapFrame(addTickets(client.buildFrame(buildGet()), 1, 2)))
	}
	client.requireRefusal(reasonOverloaded)
	f.advanceTime(time.Minute)
	f.requireIdle()
}

// FuzzHandleRelayRequest handles the input unchanged, and then with a valid ticket so that its reads are evaluated.
func FuzzHandleRelayRequest(fuzz *testing.F) {
	f := newFixture(fuzz)
	seedClient := f.acceptClient()
	for _, read := range f.listReadKinds() {
		fuzz.Add(wire.Encode(&wire.RelayRequest{Frame: seedClient.buildFrame(read, read)}))
	}
	fuzz.Add(wire.Encode(&wire.RelayRequest{Frame: seedClient.buildHeldFrame(buildGet())}))
	fuzzFixture(fuzz, f, func(client *testClient, encoded []byte) {
		request, forged := &wire.RelayRequest{}, &testSender{}
		if f.server.HandleRelayRequest(forged, encoded, f.newEffects()) != nil || request.UnmarshalVT(encoded) != nil || request.Frame == nil {
			return
		}
		require.Len(f.t, forged.messages, 1)
		require.Empty(f.t, f.auditedReaders)
		relayChannel := f.startRelayRequest(client.buildRelayRequest(request.Frame))
		f.advanceTime(heldFrameTimeout)
		require.Empty(f.t, f.takeRelayedAnswer(relayChannel).GetResults())
	})
}

// FuzzHandleRelayResponse lets member 1 send the input. The two correct members still complete the frame.
func FuzzHandleRelayResponse(fuzz *testing.F) {
	f := newFixture(fuzz)
	startFrame := func(client *testClient) map[int]*testSender {
		links := f.connectLinks()
		client.sendMessage(wrapFrame(addTickets(client.buildFrame(buildGet()), 1, 2, 3)))
		return links
	}
	fuzz.Add(f.buildRelayResponse(startFrame(f.connectClient(f.Companies[0].Operator))[1]))
	fuzzFixture(fuzz, f, func(client *testClient, encoded []byte) {
		links := startFrame(client)
		_ = f.server.HandleRelayResponse(1, encoded, f.newEffects())
		for range 5000 {
			for _, member := range []int{2, 3} {
				if len(links[member].messages) > 0 {
					f.answerLinks(links, member)
				}
			}
			if f.advanceTime(time.Millisecond); len(client.messages) > 0 {
				break
			}
		}
		var tally quorum.ReadTally
		tally.Start(f.Genesis.Epoch.MemberList, 1)
		for _, answer := range client.receiveAnswers() {
			require.NoError(f.t, tally.AddAnswer(answer))
		}
		require.Equal(f.t, quorum.ReadDecided, tally.GetState(0))
		require.Contains(f.t, string(tally.GetOutcome(0).Result), testValue)
	})
}
