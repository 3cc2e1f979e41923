package agent

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/rivenmoor/heptad/client"
)

const (
	subscribePrefix = "sys/events/subscribe/"
	// maxWorkloadSubscriptionCount is per workload. All subscriptions together get half of the agent's connections.
	maxWorkloadSubscriptionCount = 256
	maxEventPatternBytes         = 256
	tokenCheckInterval           = time.Second
	// pingInterval is below the idle timeouts of common proxies, which start at 30 s.
	pingInterval = 20 * time.Second
	// maxCloseReasonBytes is what a WebSocket's close frame holds.
	maxCloseReasonBytes = 123
)

var subscribeRoute = methodTable{http.MethodGet: subscribeToEvents}

// subscribeToEvents streams the changes that the token may read. Its watches start before the WebSocket opens,
// so a client that then reads its keys misses nothing.
func subscribeToEvents(c *call) error {
	pattern, err := c.parseSubscription()
	if err != nil {
		return err
	}
	workloadCounter, agentCounter := &c.token.workload.budget.subscriptionCount, &c.agent.subscriptionCount
	workloadCount, agentCount := workloadCounter.Add(1), agentCounter.Add(1)
	defer workloadCounter.Add(-1)
	defer agentCounter.Add(-1)
	if workloadCount > maxWorkloadSubscriptionCount || agentCount > int64(c.agent.connections.limit/2) {
		return newStatusError(http.StatusTooManyRequests, "too many subscriptions: workload=%d agent=%d", workloadCount-1, agentCount-1)
	}
	if err := c.agent.checkLineage(c.ctx, c.token, lineageCheckInterval); err != nil {
		return err
	}
	budget := watchBudget{workloadCount: &c.token.workload.budget.watchCount, agentCount: &c.agent.watchCount}
	feed := newChangeFeed(c.request.Context(), c.session, c.agent.config.Timeout, budget)
	defer feed.close()
	if err := feed.start(); err != nil {
		return err
	}
	connection, err := websocket.Accept(c.writer, c.request, nil)
	if err != nil {
		return nil // Accept has responded.
	}
	protectConnection(c.request.Context()) // The upgrade has made it evictable.
	ctx := connection.CloseRead(c.request.Context())
	go sendPings(ctx, connection)
	response := classifyError(c.streamEvents(ctx, connection, feed, pattern))
	status := websocket.StatusTryAgainLater
	if response.status == http.StatusForbidden {
		status = websocket.StatusPolicyViolation
	}
	reason := strings.ToValidUTF8(response.message[:min(len(response.message), maxCloseReasonBytes)], "")
	_ = connection.Close(status, reason) // Fails only if the client has gone.
	return nil
}

// sendPings keeps proxies from closing an idle connection, until ctx ends. It needs no pong, because many clients
// send those only while they read.
func sendPings(ctx context.Context, connection *websocket.Conn) {
	for ticker := time.NewTicker(pingInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			pongContext, cancel := context.WithTimeout(ctx, pingInterval)
			_ = connection.Ping(pongContext)
			cancel()
		}
	}
}

// parseSubscription returns the pattern of event types, in which * is the only special character.
func (c *call) parseSubscription() (*regexp.Regexp, error) {
	isJSON, filter := getOrZero(c.parameters.takeBoolean("json")), c.request.URL.Query().Get("filter")
	switch {
	case c.parameters.err != nil:
		return nil, c.parameters.err
	case !strings.EqualFold(c.request.Header.Get("Upgrade"), "websocket"):
		return nil, newBadRequestError("expected a WebSocket request")
	case !isJSON:
		return nil, newBadRequestError("expected the query field json=true; the protobuf format is not supported")
	case filter != "":
		return nil, newBadRequestError("the query field filter is not supported")
	}
	pattern, err := regexp.Compile("^" + strings.ReplaceAll(regexp.QuoteMeta(fmt.Sprintf("%.*s", maxEventPatternBytes, c.path)), `\*`, ".*") + "$")
	if err != nil || c.path == "" || len(c.path) > maxEventPatternBytes {
		return nil, newBadRequestError("expected an event type of at most %d bytes, such as kv-v2/data-write or kv*", maxEventPatternBytes)
	}
	return pattern, nil
}

// streamEvents returns why the stream has ended.
func (c *call) streamEvents(ctx context.Context, connection *websocket.Conn, feed *changeFeed, pattern *regexp.Regexp) error {
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	for c.token.isValid(time.Now()) {
		select {
		case <-ctx.Done():
			return errShuttingDown
		case <-feed.ctx.Done():
			return context.Cause(feed.ctx)
		case <-ticker.C:
		case changes := <-feed.batches:
			if err := c.sendEvents(ctx, connection, changes, pattern); err != nil {
				return err
			}
		}
	}
	return errInvalidToken
}

func (c *call) sendEvents(ctx context.Context, connection *websocket.Conn, changes []client.Change, pattern *regexp.Regexp) error {
	keyChanges, err := readKeyChanges(ctx, c.session, c.agent.config.Timeout, changes)
	if err != nil {
		return err
	}
	c.restartTimeout()
	if err := c.agent.checkLineage(c.ctx, c.token, lineageCheckInterval); err != nil {
		return err
	}
	mounts, clusterID := c.agent.getMounts(), c.agent.host.GetTrust().GetClusterID()
	for _, change := range keyChanges {
		if !pattern.MatchString(eventTypePrefix + classifyChange(change).name) {
			continue
		}
		for _, event := range encodeEvents(clusterID, mounts, change) {
			if !c.token.isValid(time.Now()) {
				return errInvalidToken
			}
			c.restartTimeout() // A client that stops reading is disconnected.
			if err := connection.Write(c.ctx, websocket.MessageText, event); err != nil {
				return err
			}
		}
	}
	return nil
}
