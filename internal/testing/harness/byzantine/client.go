package byzantine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/channeltest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// AnsweredDetail is the name in Outcome.Details of a client's replies that are not refusals.
const AnsweredDetail = "answered"

const (
	requestLifetime = time.Minute
	// maxUnsentBytes bounds the memory of a flood.
	maxUnsentBytes = 1 << 20
)

// ClientConfig describes a misbehaving client. Its certificate is valid.
type ClientConfig struct {
	// Mode is one of workload.ByzantineClientModes or workload.RawFloodModes.
	Mode    string
	Genesis *membership.Genesis
	// Company is the member index of Credential.
	Company    int
	Credential membership.Credential
	// Primary is the member that a write to the backups omits.
	Primary int
	// A raw flood gets ReadKey and lists ListedNamespace.
	ReadKey, ListedNamespace string
	// Index distinguishes the clients of one flood.
	Index int
	// StartBarrier, if not nil, delays the first round.
	StartBarrier *sync.WaitGroup
}

// Client sends requests on connections of its own, without the rules of the client library.
type Client struct {
	ClientConfig
	*activation
	conns     []*channeltest.Conn
	sessionID []byte
	hostKey   signature.Signer
	// executedSequence is that of the latest answer to a read.
	executedSequence atomic.Uint64
	// epoch is the latest record that any replica has sent.
	epoch atomic.Pointer[membership.Epoch]

	ctx               context.Context // Ends with stopSending.
	stopSending       context.CancelFunc
	sender, receivers sync.WaitGroup

	replyMutex sync.Mutex
	// conflictingRequests holds the requests of the mode conflicting_requests that have no reply yet.
	conflictingRequests map[requestKey]*operation.Request
	// acceptedRequests holds, by request number, the digest of the request that was executed.
	acceptedRequests map[uint64]wire.Digest
	err              error
}

type requestKey struct {
	member int
	number uint64
}

// StartClient connects to every replica and misbehaves until Stop or the end of ctx.
func StartClient(ctx context.Context, config ClientConfig) (*Client, error) {
	behavior, isKnown := clientBehaviors[config.Mode]
	if !isKnown {
		return nil, fmt.Errorf("mode is %q, expected one of %q", config.Mode, slices.Sorted(maps.Keys(clientBehaviors)))
	}
	c := &Client{
		ClientConfig: config, activation: newActivation(config.Mode), sessionID: newSessionID(), hostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
		conflictingRequests: map[requestKey]*operation.Request{}, acceptedRequests: map[uint64]wire.Digest{},
	}
	c.ctx, c.stopSending = context.WithCancel(ctx)
	c.epoch.Store(config.Genesis.Epoch)
	for member := range config.Genesis.Epoch.Members {
		conn, err := c.connectMember(member)
		if err == nil {
			c.conns = append(c.conns, conn)
			if !slices.Contains(selectiveModes, config.Mode) {
				err = conn.AuthenticateAtGateway(c.signSession)
			}
		}
		if err != nil {
			_, stopErr := c.Stop()
			return nil, errors.Join(err, stopErr)
		}
		c.receivers.Go(func() { c.receiveReplies(member, conn) })
	}
	c.sender.Go(func() {
		if c.StartBarrier != nil {
			c.StartBarrier.Wait()
		}
		ticker := time.NewTicker(behavior.interval)
		defer ticker.Stop()
		for round := uint64(1); ; round++ {
			behavior.sendRound(c, round)
			select {
			case <-c.ctx.Done():
				return
			case <-ticker.C:
			}
		}
	})
	return c, nil
}

// connectMember opens a channel through the member's own embedded gateway. It sends a session proof, and
// does not wait for its reply.
func (c *Client) connectMember(member int) (*channeltest.Conn, error) {
	members := c.Genesis.Epoch.MemberList
	conn, err := channeltest.Dial(c.ctx, members.Members[member].ClientAddress, members, member)
	if err != nil {
		return nil, fmt.Errorf("connect to member %d: %w", member, err)
	}
	return conn, conn.Send(c.buildSessionMessage(conn))
}

func (c *Client) signSession(exporter channel.Exporter) *wire.OpenSession {
	return exporter.SignSession(c.Genesis.ClusterID, 0, c.Credential, c.hostKey)
}

func (c *Client) buildSessionMessage(conn *channeltest.Conn) *wire.ClientMessage {
	return &wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: c.signSession(conn.GetExporterValue())}}
}

// Stop ends the client. The outcome's details count the replicas' replies by result code and refusal
// reason. It returns an error if two different requests were executed under one request number (W2).
func (c *Client) Stop() (Outcome, error) {
	c.stopSending()
	for _, conn := range c.conns {
		conn.Close()
	}
	c.sender.Wait()
	c.receivers.Wait()
	return c.getOutcome(), c.err
}

func (c *Client) signRequest(number uint64, body *wire.RequestBody) *operation.Request {
	body.SignerChain, body.SessionId, body.RequestNumber = c.Credential.Chain, c.sessionID, number
	body.DeadlineNs = time.Now().Add(requestLifetime).UnixNano()
	return operation.SignRequest(c.Genesis.ClusterID, c.Credential.Signer, body)
}

// sendRequest sends request to one member, under the request number as its request ID. It counts no
// effect if the connection is closed.
func (c *Client) sendRequest(member int, request *operation.Request) {
	message := &wire.ClientMessage{RequestId: request.Body.RequestNumber, Body: &wire.ClientMessage_Write{Write: request.Encoded}}
	if c.conns[member].Send(message) == nil {
		c.countEffects("sent_requests", 1)
	}
}

func (c *Client) receiveReplies(member int, conn *channeltest.Conn) {
	for {
		frame, err := conn.ReadFrame()
		var message wire.ReplicaMessage
		if err != nil || message.UnmarshalVTUnsafe(frame) != nil {
			return
		}
		switch body := message.Body.(type) {
		case *wire.ReplicaMessage_Epoch:
			epoch, err := membership.DecodeEpoch(body.Epoch, c.Genesis.ClusterID, c.Genesis.Epoch.MemberList)
			if err == nil && epoch.Number > c.epoch.Load().Number {
				c.epoch.Store(epoch)
			}
		case *wire.ReplicaMessage_Refusal:
			c.countReply(body.Refusal.GetReason().String())
		case *wire.ReplicaMessage_WriteReply:
			c.handleWriteReply(requestKey{member: member, number: message.RequestId}, body.WriteReply.GetProof())
		case *wire.ReplicaMessage_Pong, *wire.ReplicaMessage_StatusReport:
			c.countReply(AnsweredDetail)
		case *wire.ReplicaMessage_ReadReply:
			c.countReadReply(body.ReadReply)
			for _, answer := range body.ReadReply.GetAnswers() {
				c.executedSequence.Store(answer.Sequence)
			}
		}
	}
}

// countReadReply judges a frame by its first read.
func (c *Client) countReadReply(reply *wire.ReadReply) {
	if answers := reply.GetAnswers(); len(answers) > 0 && answers[0].GetStatementCount() > 0 {
		if refusal := answers[0].GetStatement(0).GetRefusal(); refusal != wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
			c.countReply(refusal.String())
		} else {
			c.countReply(AnsweredDetail)
		}
	}
}

func (c *Client) handleWriteReply(key requestKey, proof *wire.RangeProof) {
	var result wire.Result
	if len(proof.GetResults()) == 0 || result.UnmarshalVT(proof.Results[0]) != nil {
		return
	}
	c.countReply(AnsweredDetail)
	c.countReply(result.Code.String())
	c.replyMutex.Lock()
	defer c.replyMutex.Unlock()
	request := c.conflictingRequests[key]
	delete(c.conflictingRequests, key)
	if request == nil || result.Code != wire.Code_CODE_OK {
		return
	}
	if _, err := operation.VerifyRangeProof(request, proof); err != nil {
		return
	}
	if accepted, isPresent := c.acceptedRequests[key.number]; isPresent && accepted != request.Digest {
		c.err = fmt.Errorf("two different requests were executed under request_number=%d", key.number)
	}
	c.acceptedRequests[key.number] = request.Digest
}
