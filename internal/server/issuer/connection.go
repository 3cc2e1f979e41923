package issuer

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxAnonymousWait is how long a login or an enrollment waits for the processor before it is refused.
const maxAnonymousWait = 500 * time.Millisecond

var errTooManyLogins = fmt.Errorf("%w: it is overloaded, and has not started the call within %s",
	issuerapi.ErrUnavailable, maxAnonymousWait)

// connection serves the concurrent calls of one host or replica (D2).
type connection struct {
	*service
	conn   *transport.Conn
	entry  *connectionEntry
	source netip.Prefix
	// isReserved is set for the replica's connection.
	isReserved bool
	// endLogin ends the connection's slot of loginStarts, if it has one. Only its first call counts.
	endLogin func(isCompleted bool)
	// sendMutex keeps the send queue at one message, so a caller that does not read is not read either.
	sendMutex sync.Mutex

	mutex sync.Mutex
	// cancels is by call ID. timeout runs while callCount is zero, and closes the connection.
	cancels     map[uint64]context.CancelFunc
	callCount   int
	timeout     *time.Timer
	idleTimeout time.Duration
}

// serveCalls returns once the connection and all its calls have ended.
func (c *connection) serveCalls(ctx context.Context) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer c.entry.cancel() // It drops the abandoned calls.
	context.AfterFunc(ctx, c.conn.Close)
	channel, window := issuerapi.NewChannel(c.clusterID, c.conn), semaphore.NewWeighted(issuerapi.CallWindowBytes)
	for {
		frame, err := c.conn.ReadFrame()
		request, weight := &wire.IssuerRequest{}, issuerapi.ComputeCallWeight(len(frame))
		if err != nil || wire.DecodeBounded(frame, request) != nil {
			return
		}
		if request.CancelsCall {
			c.cancelCall(request.CallId)
			continue
		}
		if window.Acquire(ctx, weight) != nil {
			return
		}
		callContext := c.startCall(ctx, request.CallId)
		handlers.Go(func() {
			defer window.Release(weight)
			c.serveCall(callContext, channel, request)
		})
	}
}

func (c *connection) startCall(ctx context.Context, id uint64) context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cancel := c.cancels[id]; cancel != nil { // No correct caller repeats the ID of a call in progress.
		cancel()
	}
	ctx, c.cancels[id] = context.WithCancel(ctx)
	c.callCount++
	c.timeout.Stop()
	return ctx
}

func (c *connection) cancelCall(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cancel := c.cancels[id]; cancel != nil {
		cancel()
		delete(c.cancels, id)
	}
}

// endCall precedes the response, after which the caller may use id again.
func (c *connection) endCall(id uint64, isAuthenticated bool) {
	c.cancelCall(id)
	c.endLogin(isAuthenticated)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAuthenticated {
		c.idleTimeout = issuerapi.IdleTimeout + requestTimeout
		c.connections.setClass(c.entry, classAuthenticated)
	}
	c.callCount--
	if c.callCount == 0 {
		c.timeout.Reset(c.idleTimeout)
	}
}

func (c *connection) serveCall(ctx context.Context, channel issuerapi.Channel, request *wire.IssuerRequest) {
	stopNotices := c.startPendingNotices(request.CallId)
	response, isAuthenticated := &wire.IssuerResponse{}, false
	if err := c.waitForProcessor(ctx, request); err != nil {
		response.Failure = issuerapi.EncodeFailure(err)
	} else {
		response, isAuthenticated = c.handleRequest(ctx, channel, request)
	}
	stopNotices()
	c.endCall(request.CallId, isAuthenticated)
	response.CallId = request.CallId
	c.sendResponse(response)
}

func (c *connection) sendResponse(response *wire.IssuerResponse) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.conn.WaitForSpace(0)
	_ = c.conn.Send(response) // The reader detects a failed connection.
}

// waitForProcessor starts calls no faster than the Go scheduler runs those already started. The replica's calls
// bypass it, and so compete with only a few others. Only a few logins and enrollments wait beside the calls of running
// workloads, and the excess is refused (D4).
func (c *connection) waitForProcessor(ctx context.Context, request *wire.IssuerRequest) error {
	if c.isReserved {
		return nil
	}
	if request.CallerChain == nil && len(request.Session) == 0 {
		startTime := time.Now()
		waitContext, cancel := context.WithTimeout(ctx, maxAnonymousWait)
		defer cancel()
		if c.anonymousStarts.Acquire(waitContext, c.source) != nil {
			c.metrics.recordCall("anonymous", issuerapi.EncodeFailure(errTooManyLogins), time.Since(startTime))
			return errTooManyLogins
		}
		defer c.anonymousStarts.Release()
	}
	if err := c.callStarts.Acquire(ctx, c.source); err != nil {
		return err
	}
	c.callStarts.Release()
	return ctx.Err()
}

// startPendingNotices keeps a caller from repeating a slow call. No notice follows the return of stop.
func (c *connection) startPendingNotices(callID uint64) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // Nil once stopped.
	initialReadCount, isFirst := c.answeredReadCount.Load(), true
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(issuerapi.BusyNoticeDelay, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		if !isFirst || c.answeredReadCount.Load() != initialReadCount { // Otherwise another issuer may reach the cluster.
			c.sendResponse(&wire.IssuerResponse{CallId: callID, IsPending: true})
		}
		isFirst = false
		timer.Reset(issuerapi.PendingNoticeInterval)
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
