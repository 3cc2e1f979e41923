package replica

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testLink is a gateway with one host, whose channel it opens itself.
type testLink struct {
	*fixture
	conn *stripe.Link
	// unread is the rest of the last message.
	unread []byte

	exporter     channel.Exporter
	requestCount uint64
	// bindingVersion is the one that requests name.
	bindingVersion uint16
	lastBinding    *membership.Binding
	// sentRows is by row ID.
	sentRows map[uint32]*wire.RequestRow
	// replies has what receiveReply has read, by row ID. pushedMessages have no request.
	replies        map[uint32]*testReply
	pushedMessages []*wire.MemberMessage
	lastEpoch      []byte
}

func startResponderFixture(t testing.TB, fileLimit int) *fixture {
	return startFixtureWith(t, fileLimit, (*replica).openResponder)
}

// dialLink returns nil if the replica refuses key.
func (f *fixture) dialLink(key pkitest.Key) *testLink {
	conn := f.dialReplica(transport.LinkProtocol, f.clientAddress, transport.Options{MaxFrameBytes: 4 << 10})
	require.NoError(f.t, conn.Send(channel.Exporter(conn.GetExporterValue()).SignLink(f.genesis.ClusterID,
		key.Credential)))
	frame, err := conn.ReadFrame()
	require.NoError(f.t, err)
	var response wire.LinkResponse
	require.NoError(f.t, response.UnmarshalVT(frame))
	if !response.IsAccepted {
		return nil
	}
	conn.SetOptions(gatewayloop.BuildLinkOptions(exchange.MaxReplyMessageBytes))
	link := &testLink{fixture: f, conn: stripe.UpgradeDialed(conn, refuseStripe)}
	link.replies, link.sentRows = map[uint32]*testReply{}, map[uint32]*wire.RequestRow{}
	f.t.Cleanup(link.conn.Close)
	return link
}

func refuseStripe(context.Context, transport.Options) (*transport.Conn, error) {
	return nil, net.ErrClosed
}

func (f *fixture) issueGatewayKey(lifetime time.Duration) pkitest.Key {
	return f.cluster.Companies[1].IssueFor(pki.RoleGateway, "", time.Now(), lifetime)
}

func (k *testLink) sendItem(kind exchange.Kind, payload wire.Encodable) {
	require.NoError(k.t, k.conn.Send(transport.Encoded(exchange.AppendItem(nil, kind, payload))))
}

func (k *testLink) receiveNextItem() (exchange.Kind, []byte) {
	k.t.Helper()
	if len(k.unread) == 0 {
		defer time.AfterFunc(testTimeout, k.conn.Close).Stop()
		frame, err := k.conn.ReadFrame()
		require.NoError(k.t, err)
		k.unread = frame
	}
	kind, payload, rest, err := exchange.CutItem(k.unread)
	require.NoError(k.t, err)
	k.unread = rest
	return kind, payload
}

// receiveItem skips the items of other kinds.
func (k *testLink) receiveItem(expected exchange.Kind, decoded wire.BoundedMessage) {
	k.t.Helper()
	for {
		if kind, payload := k.receiveNextItem(); kind == expected {
			require.NoError(k.t, decoded.UnmarshalVTUnsafe(payload))
			return
		}
	}
}

// handshakePipe reads the link only when TLS does.
type handshakePipe struct {
	*gatewaynet.Pipe
	link     *testLink
	received bytes.Buffer
}

func (p *handshakePipe) Read(buffer []byte) (int, error) {
	if p.received.Len() == 0 {
		var part wire.HandshakePart
		p.link.receiveItem(exchange.KindHandshake, &part)
		p.received.Write(part.Data)
	}
	return p.received.Read(buffer)
}

// connectStranger returns a link whose channel has no session.
func (f *fixture) connectStranger() *testLink {
	k := f.dialLink(f.issueGatewayKey(time.Hour))
	k.openChannel()
	return k
}

// openChannel returns as soon as it has sent the handshake's last flight.
func (k *testLink) openChannel() {
	f, number := k.fixture, uint32(k.requestCount+1)
	pipe := &handshakePipe{link: k, Pipe: gatewaynet.NewPipe(f.t.Context(), testTimeout, nil, func(sent []byte) {
		k.sendItem(exchange.KindHandshake, &wire.HandshakePart{Number: number, Data: sent})
	})}
	config := gatewaynet.NewChannelConfig(f.genesis.Epoch.MemberList, 0)
	conn, err := transport.Connect(pipe.Context, pipe, config, transport.Options{})
	require.NoError(f.t, err)
	k.exporter, k.bindingVersion = conn.GetExporterValue(), 1
}

// buildProof returns the control that opens a session for key on the link's channel.
func (k *testLink) buildProof(session uint32, key pkitest.Key) *wire.RequestControl {
	proof := k.exporter.SignSession(k.genesis.ClusterID, session, key.Credential, k.cluster.Companies[1].ActiveKey.Signer)
	return &wire.RequestControl{
		HostKey: proof.Host.PublicKey, ChannelProofs: []*wire.ChannelProof{{Signature: proof.Host.Signature}},
		Sessions: []*wire.SessionProof{{Session: session, Chain: proof.Chain, Signature: proof.Signature}},
	}
}

// connectHost opens session 1 for org2's operator, in a request that directly follows the handshake's last flight.
func (f *fixture) connectHost() *testLink {
	k := f.connectStranger()
	message := k.receiveReply(k.sendControl(k.buildProof(1, f.cluster.Companies[1].Operator))).message
	require.NotEmpty(f.t, message.GetSessions()[0].ResumptionToken)
	return k
}

// sendRequest returns the ID of its row.
func (k *testLink) sendRequest(content *wire.RequestContent) uint32 {
	k.requestCount++
	content.Number = exchange.BuildRequestNumber(content.Class, k.requestCount)
	row := &wire.RequestRow{Id: uint32(k.requestCount), Content: wire.Encode(content), IncludesResults: true}
	id, key := exchange.DeriveChannel(k.exporter)
	row.Credential = key.AppendCredential(nil, id, k.bindingVersion, new(exchange.ComputeRequestDigest(row.Content)))
	k.sendItem(exchange.KindRequestRow, row)
	k.sentRows[row.Id] = row
	return row.Id
}

func (k *testLink) sendRead(minSequence uint64) {
	reads := wire.AppendPacked(nil, &wire.Read{Session: 1, Query: wire.NewGetQuery("org2/default/key", 0)})
	k.sendRequest(&wire.RequestContent{Reads: reads, MinSequence: minSequence})
}

func (k *testLink) receiveAnswer() *wire.AnswerRow {
	k.t.Helper()
	answer := &wire.AnswerRow{}
	k.receiveItem(exchange.KindAnswerRow, answer)
	return answer
}

func (k *testLink) receiveMessage() *wire.MemberMessage {
	k.t.Helper()
	notice, message := &wire.Notice{}, &wire.MemberMessage{}
	k.receiveItem(exchange.KindNotice, notice)
	require.NoError(k.t, message.UnmarshalVT(notice.Message))
	return message
}

func (k *testLink) exchangeControl(control *wire.RequestControl) *wire.MemberMessage {
	k.t.Helper()
	k.sendRequest(&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Control: wire.Encode(control)})
	message := k.receiveMessage()
	k.receiveAnswer()
	return message
}

func TestResponderGetsBlocksOutcomesAndChangesFromNode(t *testing.T) {
	const key = "org2/default/key"
	f := startResponderFixture(t, testFileLimit)
	link, write := f.connectHost(), f.signRequest(1)
	link.sendRead(5)
	link.sendRead(0)
	require.EqualValues(t, 3, link.receiveAnswer().Id)
	f.script.executedSequence.Store(5)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	require.Contains(t, string(link.receiveAnswer().Results), f.cluster.Companies[1].Operator.Identity.ID)

	link.sendRequest(&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_WRITE, Write: write.Encoded})
	require.Equal(t, 1, waitForEvents[node.RequestReceived](t, f.script, 1)[0].GatewayCompany)
	f.emitEffects(node.Effects{SignedBlocks: []*node.SignedBlock{buildSignedBlock(f.genesis.Epoch, 5, write)}})
	require.Equal(t, "signature", string(link.receiveAnswer().Signature))

	subscription := &wire.RequestControl{Subscriptions: []*wire.Subscribe{{Subscription: 7, Session: 1, KeyOrPrefix: key}}}
	link.sendRequest(&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_BULK, Control: wire.Encode(subscription)})
	require.Equal(t, []uint64{5}, link.receiveMessage().GetHints().GetSequences())
	f.emitEffects(node.Effects{Changes: node.Changes{Sequence: 6, Keys: []state.ChangedKey{{Key: key, Sequence: 6}}}})
	require.Equal(t, []uint64{6}, link.receiveMessage().GetHints().GetSequences())
}

func TestResponderAnswersCallsAndAnnouncesKeys(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	var message *wire.MemberMessage
	f.path.announceKeys(&f.issueCredentials(0).Credentials, nil, func(dueTime time.Time) bool {
		time.Sleep(time.Until(dueTime))
		message = link.exchangeControl(&wire.RequestControl{Call: &wire.RequestControl_Status{Status: true}})
		return true
	})
	require.EqualValues(t, 1, message.GetStatusReport().GetSessionCount())
	require.Len(t, message.GetBindings().GetBindings(), 1)
	require.True(t, message.Bindings.RetainsLast)
	for _, control := range []*wire.RequestControl{
		{Call: &wire.RequestControl_AuditFetch{AuditFetch: &wire.AuditFetch{Session: 1}}},
		{Call: &wire.RequestControl_BackupFetch{BackupFetch: &wire.BackupFetch{Session: 1}}},
	} {
		require.NotNil(t, link.exchangeControl(control).Refusal, "the scripted node grants no permission")
	}
}

func TestG2LinkNeedsAdmittedGatewayAndWellFormedItems(t *testing.T) {
	t.Parallel()
	f := startResponderFixture(t, testFileLimit)
	bystander := f.connectHost()
	require.Nil(t, f.dialLink(f.cluster.Companies[1].Operator))
	malformed := f.dialLink(f.issueGatewayKey(time.Hour))
	require.NoError(t, malformed.conn.Send(transport.Encoded{byte(exchange.KindRequestRow), 9}))
	requireClosedByReplica(t, malformed.conn)

	plain, err := net.Dial("tcp", f.clientAddress)
	require.NoError(t, err)
	defer plain.Close()
	_, err = io.WriteString(plain, "GET / HTTP/1.1\r\n\r\n")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.getCounter("tls.failed_handshakes") == 1 }, testTimeout, pollInterval)
	bystander.sendRead(0)
	require.NotEmpty(t, bystander.receiveAnswer().Statements)
	requireClosedByReplica(t, f.dialLink(f.issueGatewayKey(3*time.Second)).conn)
}

func TestSilentConnectionsLeaveSpaceForLinks(t *testing.T) {
	t.Parallel()
	const fileLimit = 24
	f := startResponderFixture(t, fileLimit)
	for range computeConnectionLimit(fileLimit) {
		silent, err := net.Dial("tcp", f.clientAddress)
		require.NoError(t, err)
		defer silent.Close()
	}
	f.connectHost()
}

func TestSmallReadsAreAnsweredWhileEveryWorkerIsBlocked(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	f.script.mutex.Lock() // Blocks AdmitRequest.
	defer f.script.mutex.Unlock()
	for range 2 * cap(f.workers.starts) {
		link.sendRequest(&wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_WRITE, Write: []byte("garbage")})
	}
	link.sendRead(0)
	require.NotEmpty(t, link.receiveAnswer().Statements)
}
