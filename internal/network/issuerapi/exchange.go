package issuerapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxSessionCount bounds what a connection remembers of the issuer's sessions.
const maxSessionCount = 1024

var errUnknownCall = errors.New("the issuer has answered a call that is not in progress")

// openCall is a request that awaits its response.
type openCall struct {
	id       uint64
	weight   int64
	call     *pendingCall
	response chan *wire.IssuerResponse
}

// exchange returns the response to call, once the connection is established.
func (c *connection) exchange(ctx context.Context, call pendingCall) (*wire.IssuerResponse, error) {
	if err := c.waitUntilEstablished(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, exchangeTimeout, errNoResponse)
	defer cancel()
	if err := c.endpoint.checkAdmission(ctx, c.certificates, &call); err != nil {
		if ctx.Err() == nil { // A new connection may reach the issuer that replaces a revoked one.
			c.lockAndRetire()
		}
		return nil, err
	}
	request := c.buildRequest(call, c.findSession(call))
	response, err := c.sendAndWait(ctx, request, &call)
	if response.GetFailure().GetReason() == wire.IssuerFailure_REASON_UNKNOWN_SESSION && request.Session != nil {
		response, err = c.sendAndWait(ctx, c.buildRequest(call, nil), &call)
	}
	if err != nil && errors.Is(context.Cause(ctx), errNoResponse) {
		return nil, errNoResponse
	}
	return response, err
}

// findSession returns the name of the session that may replace the call's signature, or nil.
func (c *connection) findSession(call pendingCall) []byte {
	if !call.allowsSession {
		return nil
	}
	name := membership.ComputeChainDigest(call.credential.Chain)
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	if key, isOpen := c.sessionKeys[name]; !isOpen || !bytes.Equal(key, call.getSessionKey()) {
		return nil
	}
	return name[:]
}

func (c *connection) buildRequest(call pendingCall, session []byte) *wire.IssuerRequest {
	clusterID := &c.endpoint.caller.config.ClusterID
	channel := NewChannel(*clusterID, c.conn)
	request := &wire.IssuerRequest{
		FormatVersion: wire.FormatVersion, Call: wire.Encode(call.buildMessage(channel)), ClusterId: clusterID[:],
		Session: session,
	}
	if call.credential != nil && session == nil {
		request.CallerChain = call.credential.Chain
		request.CallerSignature = call.credential.Signer.Sign(channel.BuildCallBytes(request.Call))
	}
	return request
}

func (c *connection) sendAndWait(
	ctx context.Context, request *wire.IssuerRequest, call *pendingCall,
) (*wire.IssuerResponse, error) {
	size := request.SizeVT() + maxCallIDBytes
	if size > MaxRequestBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalid, size, MaxRequestBytes)
	}
	sent := &openCall{weight: ComputeCallWeight(size), call: call, response: make(chan *wire.IssuerResponse, 1)}
	if err := c.acquireWeight(ctx, sent); err != nil {
		return nil, err
	}
	c.sendCall(sent, request)
	select {
	case response := <-sent.response:
		return response, nil
	case <-ctx.Done():
		c.cancelCall(sent)
		return nil, ctx.Err()
	case <-c.lifetime.Done():
	}
	if len(sent.response) > 0 { // It has preceded the end.
		return <-sent.response, nil
	}
	return nil, context.Cause(c.lifetime)
}

// acquireWeight waits until the connection has room for a call, or has ended.
func (c *connection) acquireWeight(ctx context.Context, sent *openCall) error {
	if sent.call.credential != nil {
		return c.acquireWindow(ctx, c.window, sent.weight)
	}
	if err := c.acquireWindow(ctx, c.anonymousWindow, sent.weight); err != nil {
		return err
	}
	err := c.acquireWindow(ctx, c.window, sent.weight)
	if err != nil {
		c.anonymousWindow.Release(sent.weight)
	}
	return err
}

func (c *connection) releaseWeight(answered *openCall) {
	c.window.Release(answered.weight)
	if answered.call.credential == nil {
		c.anonymousWindow.Release(answered.weight)
	}
}

func (c *connection) acquireWindow(ctx context.Context, window *semaphore.Weighted, weight int64) error {
	if window.TryAcquire(weight) {
		return nil
	}
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	if window.Acquire(waitContext, weight) == nil {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return context.Cause(c.lifetime)
}

// sendCall queues requests in the order of their IDs.
func (c *connection) sendCall(sent *openCall, request *wire.IssuerRequest) {
	defer c.conn.Flush()
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.lastCallID++
	sent.id, request.CallId = c.lastCallID, c.lastCallID
	c.calls = append(c.calls, sent)
	if len(c.calls) == 1 {
		c.stallTimer.Reset(c.endpoint.getStallTimeout())
	}
	_ = c.conn.Queue(request) // The window bounds the queue, and the reader detects a failed connection.
}

// cancelCall has the issuer drop an abandoned call. Its weight returns with the response.
func (c *connection) cancelCall(abandoned *openCall) {
	defer c.conn.Flush()
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	if c.hasCallIDs {
		_ = c.conn.Queue(&wire.IssuerRequest{FormatVersion: wire.FormatVersion, CallId: abandoned.id, CancelsCall: true})
	}
}

// receiveResponse passes the next message to its call.
func (c *connection) receiveResponse() error {
	frame, err := c.conn.ReadFrame()
	if err != nil {
		return err
	}
	response := &wire.IssuerResponse{}
	if err := wire.DecodeBounded(frame, response); err != nil {
		return err
	}
	answered := c.recordResponse(response)
	switch {
	case answered == nil:
		return errUnknownCall
	case !response.IsPending:
		c.endpoint.caller.hasAnswer.Store(true)
		c.endpoint.caller.retries.Refill()
		c.releaseWeight(answered)
		answered.response <- response
	case answered.call.onPending != nil:
		answered.call.onPending()
	}
	return nil
}

// recordResponse returns the call that response concerns, or nil. An issuer of v0.5.0 names none, and answers in order.
func (c *connection) recordResponse(response *wire.IssuerResponse) *openCall {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.hasCallIDs = c.hasCallIDs || response.CallId != 0
	index := slices.IndexFunc(c.calls, func(sent *openCall) bool { return !c.hasCallIDs || sent.id == response.CallId })
	if index < 0 {
		return nil
	}
	answered := c.calls[index]
	if !response.IsPending {
		c.calls, c.hasAnswer = slices.Delete(c.calls, index, index+1), true
	}
	if len(response.OpenedSession) == len(wire.Digest{}) {
		if len(c.sessionKeys) == maxSessionCount {
			clear(c.sessionKeys)
		}
		c.sessionKeys[wire.Digest(response.OpenedSession)] = answered.call.getSessionKey()
	}
	c.endpoint.hasStalled = false
	if len(c.calls) == 0 {
		c.stallTimer.Stop()
	} else {
		c.stallTimer.Reset(stallTimeout)
	}
	return answered
}
