package byzantine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/channel"
	"github.com/rivenmoor/heptad/internal/harness/workload"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	requestLifetime = time.Minute
	// maxUnsentBytes keeps a flood within the connection's queue.
	maxUnsentBytes = 1 << 20
)

// ClientConfig describes a misbehaving client. Its certificate is valid.
type ClientConfig struct {
	// Mode is one of workload.ByzantineClientModes.
	Mode    string
	Genesis *membership.Genesis
	// Company is the member index of the operator whose credential Operator is.
	Company  int
	Operator membership.Credential
	// Primary is the member that the mode skip_primary omits.
	Primary int
}

// Client sends requests on connections of its own, without the rules of the client library.
type Client struct {
	ClientConfig
	*activation
	conns     []*transport.Conn
	sessionID []byte
	hostKey   signature.Signer
	// executedSequence is that of the latest answer to a read.
	executedSequence atomic.Uint64
	// epoch is the latest record that any replica has sent.
	epoch atomic.Pointer[membership.Epoch]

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
		return nil, fmt.Errorf("mode is %q, expected one of %q", config.Mode, workload.ByzantineClientModes)
	}
	c := &Client{
		ClientConfig: config, activation: newActivation(config.Mode), sessionID: newSessionID(), hostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
		conflictingRequests: map[requestKey]*operation.Request{}, acceptedRequests: map[uint64]wire.Digest{},
	}
	ctx, c.stopSending = context.WithCancel(ctx)
	c.epoch.Store(config.Genesis.Epoch)
	for member := range config.Genesis.Epoch.Members {
		if err := c.connectMember(ctx, member); err != nil {
			_, stopErr := c.Stop()
			return nil, errors.Join(err, stopErr)
		}
	}
	c.sender.Go(func() {
		ticker := time.NewTicker(behavior.interval)
		defer ticker.Stop()
		for round := uint64(1); ; round++ {
			behavior.sendRound(c, round)
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
		}
	})
	return c, nil
}

func (c *Client) connectMember(ctx context.Context, member int) error {
	members := c.Genesis.Epoch.MemberList
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	conn, err := transport.Dial(ctx, members.Members[member].ClientAddress, transport.NewClientConfig(transport.ClientProtocol, members, member),
		transport.Options{MaxFrameBytes: wire.MaxReplicaMessageBytes, MaxQueuedBytes: 4 * maxUnsentBytes})
	if err != nil {
		return fmt.Errorf("connect to member %d: %w", member, err)
	}
	c.conns = append(c.conns, conn)
	c.receivers.Go(func() { c.receiveReplies(member, conn) })
	session := channel.Exporter(conn.GetExporterValue()).SignSession(c.Genesis.ClusterID, 0, c.Operator, c.hostKey)
	return conn.Send(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: session}})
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
	body.SignerChain, body.SessionId, body.RequestNumber = c.Operator.Chain, c.sessionID, number
	body.DeadlineNs = time.Now().Add(requestLifetime).UnixNano()
	return operation.SignRequest(c.Genesis.ClusterID, c.Operator.Signer, body)
}

// sendRequest sends request to one member, under the request number as its request ID. It counts no
// effect if the connection is closed or its queue is full.
func (c *Client) sendRequest(member int, request *operation.Request) {
	message := &wire.ClientMessage{RequestId: request.Body.RequestNumber, Body: &wire.ClientMessage_Write{Write: request.Encoded}}
	if c.conns[member].Send(message) == nil {
		c.countEffects("sent_requests", 1)
	}
}

func (c *Client) receiveReplies(member int, conn *transport.Conn) {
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
		case *wire.ReplicaMessage_ReadReply:
			for _, answer := range body.ReadReply.GetAnswers() {
				c.executedSequence.Store(answer.Sequence)
			}
		}
	}
}

func (c *Client) handleWriteReply(key requestKey, proof *wire.RangeProof) {
	var result wire.Result
	if len(proof.GetResults()) == 0 || result.UnmarshalVT(proof.Results[0]) != nil {
		return
	}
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
