package replicatest

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Link is a member's end of one gateway's link.
type Link struct {
	// Send takes an item for the gateway.
	Send func(kind exchange.Kind, payload wire.Encodable)
	// FindChannel returns nil for an unknown ID.
	FindChannel func(id uint64) *Translator

	sentEpoch wire.Digest
	// writes holds the content of the last write in each slot, which a later round omits.
	writes map[int][]byte
}

// Translator is a member's end of one channel. It turns each row into the messages that a
// Connection takes, and their replies into an answer.
type Translator struct {
	// HandleRequest passes a message to the replica, which may call HandleReply before it returns.
	HandleRequest func(*wire.ClientMessage)
	// EditNotice, if set, may change a message before it is tagged.
	EditNotice func(*wire.MemberMessage)
	// IsClosed is set once the host has closed the channel.
	IsClosed bool

	member  int
	id      uint64
	key     exchange.Key
	windows exchange.ReplayWindows
	// hostProof is the last that the host has sent.
	hostProof  wire.HostProof
	hasSession bool
	bindings   wire.BindingSet
	// epochs holds the records that the replica has sent, by digest.
	epochs map[wire.Digest][]byte

	lastRequestID uint64
	awaited       map[uint64]awaitedReply
	hintLink      *Link
	hintRoute     uint32
	hintCount     uint64
}

// openRow collects the replies to the messages of one row.
type openRow struct {
	*wire.RequestRow
	link         *Link
	content      wire.RequestContent
	control      wire.RequestControl
	awaitedCount int
	notice       wire.MemberMessage
	answer       wire.AnswerRow
}

// awaitedReply has a session if it answers a proof.
type awaitedReply struct {
	row     *openRow
	session uint32
}

// NewTranslator returns the member's end of the channel with this exporter value.
func NewTranslator(member int, exporter channel.Exporter) *Translator {
	t := &Translator{member: member, epochs: map[wire.Digest][]byte{}, awaited: map[uint64]awaitedReply{}}
	t.id, t.key = exchange.DeriveChannel(exporter)
	return t
}

// GetID returns the ID by which rows name the channel.
func (t *Translator) GetID() uint64 { return t.id }

// HandleRow takes an encoded wire.RequestRow. It panics if the host or the gateway under test has sent a malformed one.
func (l *Link) HandleRow(encoded []byte) {
	row := &openRow{RequestRow: &wire.RequestRow{}, link: l, awaitedCount: 1}
	mustSucceed(row.UnmarshalVT(encoded))
	if len(row.Credential) == 0 {
		return
	}
	if row.IsLaterRound && len(row.Content) == 0 {
		row.Content = l.writes[exchange.GetSlot(row.Id)]
	}
	_, err := exchange.DecodeContent(row.Content, &row.content)
	mustSucceed(err)
	mustSucceed(row.control.UnmarshalVT(row.content.Control))
	if len(row.content.Write) > 0 {
		if l.writes == nil {
			l.writes = map[int][]byte{}
		}
		l.writes[exchange.GetSlot(row.Id)] = row.Content
	}
	credential, digest := (*exchange.Credential)(row.Credential), exchange.ComputeRequestDigest(row.Content)
	row.answer.Id = row.Id
	switch t := l.FindChannel(credential.GetChannelID()); {
	case t == nil || t.IsClosed:
		row.answer.Rejection = wire.Rejection_REJECTION_UNKNOWN_CHANNEL
	case !t.key.VerifyTag(&digest, credential.GetTag()):
		row.answer.Rejection = wire.Rejection_REJECTION_INVALID_TAG
	case !row.IsLaterRound && !t.windows.Accept(row.content.Number):
		row.answer.Rejection = wire.Rejection_REJECTION_REPLAY
	case !t.hasSession && len(row.Content) > exchange.MaxAnonymousContentBytes:
		row.answer.Rejection = wire.Rejection_REJECTION_MALFORMED
	default:
		t.translateRow(row)
		return
	}
	l.Send(exchange.KindAnswerRow, &row.answer)
}

func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("malformed row: %w", err))
	}
}

func (t *Translator) translateRow(row *openRow) {
	content := &row.content
	if !row.IsLaterRound {
		t.translateControl(row)
	}
	if len(content.Reads) > 0 {
		t.askReplica(row, 0, &wire.ClientMessage{Body: &wire.ClientMessage_Read{Read: &wire.ReadFrame{
			Number: content.Number, Reads: content.Reads, MinSequence: max(content.MinSequence, row.MinSequence),
			Selection: row.Selection, IncludesResults: row.IncludesResults, IsDelayed: content.IsDelayed,
			IsKeyCheck: content.Class == wire.RequestClass_REQUEST_CLASS_WRITE,
		}}})
	} else if len(content.Write) > 0 {
		t.askReplica(row, 0, &wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: content.Write}})
	}
	t.finishPart(row)
	t.IsClosed = t.IsClosed || row.control.ClosesChannel
}

func (t *Translator) translateControl(row *openRow) {
	control := &row.control
	if row.content.NamesHintRoute {
		t.hintLink, t.hintRoute = row.link, row.Route
	}
	for _, proof := range control.ChannelProofs {
		if int(proof.Member) == t.member {
			t.hostProof = wire.HostProof{PublicKey: control.HostKey, Signature: proof.Signature}
		}
	}
	for _, proof := range control.Sessions {
		t.askReplica(row, proof.Session, &wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{
			OpenSession: &wire.OpenSession{
				Session: proof.Session, Chain: proof.Chain, Signature: proof.Signature, Host: t.hostProof.CloneVT(),
			},
		}})
	}
	for _, subscription := range control.Subscriptions {
		t.HandleRequest(&wire.ClientMessage{Body: &wire.ClientMessage_Subscribe{Subscribe: subscription}})
	}
	if control.WatchCheck != nil {
		t.askReplica(row, 0, &wire.ClientMessage{Body: &wire.ClientMessage_WatchCheck{WatchCheck: control.WatchCheck}})
	}
	message := &wire.ClientMessage{}
	switch call := control.Call.(type) {
	case *wire.RequestControl_Status:
		message.Body = &wire.ClientMessage_Status{Status: true}
	case *wire.RequestControl_AuditFetch:
		message.Body = &wire.ClientMessage_AuditFetch{AuditFetch: call.AuditFetch}
	case *wire.RequestControl_BackupFetch:
		message.Body = &wire.ClientMessage_BackupFetch{BackupFetch: call.BackupFetch}
	case *wire.RequestControl_IssuerCheck:
		message.Body = &wire.ClientMessage_IssuerCheck{IssuerCheck: call.IssuerCheck}
	default:
		return
	}
	t.askReplica(row, 0, message)
}

func (t *Translator) askReplica(row *openRow, session uint32, message *wire.ClientMessage) {
	t.lastRequestID++
	row.awaitedCount++
	message.RequestId, t.awaited[t.lastRequestID] = t.lastRequestID, awaitedReply{row: row, session: session}
	t.HandleRequest(message)
}

// HandleReply takes a message of the replica.
func (t *Translator) HandleReply(reply *wire.ReplicaMessage) {
	switch body := reply.Body.(type) {
	case *wire.ReplicaMessage_Binding:
		t.bindings = wire.BindingSet{Version: t.bindings.Version + 1, Bindings: []*wire.Binding{body.Binding}}
	case *wire.ReplicaMessage_NextBinding:
		bindings := []*wire.Binding{t.bindings.Bindings[len(t.bindings.Bindings)-1], body.NextBinding}
		t.bindings = wire.BindingSet{Version: t.bindings.Version + 1, Bindings: bindings}
	case *wire.ReplicaMessage_Epoch:
		t.epochs[membership.ComputeEpochDigest(body.Epoch)] = body.Epoch
	case *wire.ReplicaMessage_Hints:
		if t.hintLink != nil {
			t.hintCount++
			notice := t.buildNotice(t.hintRoute, 0, &wire.MemberMessage{Hints: body.Hints, HintCount: t.hintCount})
			for _, sequence := range body.Hints.Sequences {
				notice.HintSequence = max(notice.HintSequence, sequence)
			}
			t.hintLink.Send(exchange.KindNotice, notice)
		}
	}
	if awaited, isAwaited := t.awaited[reply.RequestId]; isAwaited {
		delete(t.awaited, reply.RequestId)
		t.translateReply(awaited, reply)
		t.finishPart(awaited.row)
	}
}

func (t *Translator) translateReply(awaited awaitedReply, reply *wire.ReplicaMessage) {
	row, notice := awaited.row, &awaited.row.notice
	if awaited.session != 0 {
		t.hasSession = t.hasSession || reply.GetRefusal() == nil
		notice.Sessions = append(notice.Sessions, &wire.SessionResult{
			Session: awaited.session, ResumptionToken: reply.GetResumptionToken(), Refusal: reply.GetRefusal(),
		})
		return
	}
	row.answer.QueueDelayMs = reply.QueueDelayMs
	switch body := reply.Body.(type) {
	case *wire.ReplicaMessage_Refusal:
		notice.Refusal = body.Refusal
	case *wire.ReplicaMessage_StatusReport:
		notice.StatusReport = body.StatusReport
	case *wire.ReplicaMessage_AuditPage:
		notice.AuditPage = body.AuditPage
	case *wire.ReplicaMessage_BackupPart:
		notice.BackupPart = body.BackupPart
	case *wire.ReplicaMessage_IssuerAdmission:
		notice.IssuerAdmission, notice.Epoch = body.IssuerAdmission, t.findEpoch(body.IssuerAdmission)
	case *wire.ReplicaMessage_WatchStatus:
		notice.WatchStatus, notice.HintCount = body.WatchStatus, t.hintCount
		if digest := body.WatchStatus.EpochDigest; !bytes.Equal(digest, row.control.EpochDigest) {
			notice.Epoch = t.findEpoch(digest)
		}
	case *wire.ReplicaMessage_WriteReply:
		proof := wire.Encode(body.WriteReply.Proof)
		claim := exchange.Claim{ResultDigest: exchange.ComputeResultDigest(proof)}
		t.addStatement(row, &claim, body.WriteReply.Proof.GetExecuted().GetEpochDigest(), proof)
		row.answer.Signature = body.WriteReply.Signature
	case *wire.ReplicaMessage_ReadReply:
		for _, answer := range body.ReadReply.Answers {
			t.translateAnswer(row, answer)
		}
	}
}

func (t *Translator) findEpoch(digest []byte) []byte {
	parsed, _ := wire.ParseDigest(digest) // A script may have spoiled it.
	return t.epochs[parsed]
}

func (t *Translator) translateAnswer(row *openRow, answer *wire.FrameAnswer) {
	row.answer.Sequence = answer.Sequence
	results := answer.Results
	for position := range answer.GetStatementCount() {
		statement, index := answer.GetStatement(position), wire.GetSelectedIndex(answer.Selection, position)
		result, size := protowire.ConsumeBytes(results)
		results = results[max(0, size):]
		if reason := statement.GetRefusal(); reason != 0 {
			row.notice.ReadRefusals = append(row.notice.ReadRefusals, byte(index), byte(reason))
			continue
		}
		claim := exchange.Claim{
			Index: uint8(index), LastChange: statement.GetLastChange(), ResultDigest: statement.GetResultDigest(),
		}
		t.addStatement(row, &claim, answer.EpochDigest, result)
	}
}

func (t *Translator) addStatement(row *openRow, claim *exchange.Claim, epochDigest, result []byte) {
	claim.RequestDigest = exchange.ComputeRequestDigest(row.Content)
	copy(claim.EpochDigest[:], epochDigest)
	row.answer.Statements = t.key.AppendStatement(row.answer.Statements, claim)
	if !row.IncludesResults {
		return
	}
	row.answer.Results = exchange.AppendResult(row.answer.Results, claim.LastChange, result)
	row.answer.EpochDigest = epochDigest
	if record := t.findEpoch(epochDigest); record != nil && row.link.sentEpoch != claim.EpochDigest {
		row.link.sentEpoch = claim.EpochDigest
		row.link.Send(exchange.KindEpoch, exchange.Bytes(record))
	}
}

// finishPart answers the row after its last reply.
func (t *Translator) finishPart(row *openRow) {
	if row.awaitedCount--; row.awaitedCount > 0 {
		return
	}
	if version := (*exchange.Credential)(row.Credential).GetBindingVersion(); uint32(version) != t.bindings.Version {
		row.notice.Bindings = t.bindings.CloneVT()
	}
	if row.content.AsksForLoad {
		row.notice.Load = &wire.MemberLoad{DelayMs: row.answer.QueueDelayMs}
	}
	if notice := t.buildNotice(row.Route, row.content.Number, &row.notice); len(notice.Message) > 0 {
		row.link.Send(exchange.KindNotice, notice)
	}
	if row.AsksForAccount && t.hasSession {
		row.answer.Account = uint64(exchange.ComputeAccount(0, "scripted"))
	}
	row.link.Send(exchange.KindAnswerRow, &row.answer)
}

func (t *Translator) buildNotice(route uint32, number uint64, message *wire.MemberMessage) *wire.Notice {
	if t.EditNotice != nil {
		t.EditNotice(message)
	}
	encoded := wire.Encode(message)
	digest := exchange.ComputeNoticeDigest(number, encoded)
	tag := t.key.ComputeTag(&digest)
	return &wire.Notice{Route: route, Number: number, Message: encoded, Tag: tag[:]}
}
