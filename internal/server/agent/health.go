package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// healthProbeInterval is how long a probe's result is reused, so that callers without a token
	// cannot multiply the load on the replicas.
	healthProbeInterval   = time.Second
	maxHealthProbeTimeout = 3 * time.Second
)

// healthCache holds the result of the last probe.
type healthCache struct {
	mutex      sync.Mutex // Held during a probe.
	err        error
	expiryTime time.Time
}

// checkHealth returns why the agent cannot currently read, or nil.
func (a *Agent) checkHealth() error {
	cache := &a.health
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiryTime) {
		// The result is shared, so no caller's context may end the probe.
		ctx, cancel := context.WithTimeout(context.Background(), min(a.config.Timeout, maxHealthProbeTimeout))
		defer cancel()
		err := a.probeQuorum(ctx)
		if err != nil && cache.err == nil {
			a.logger.Warn("health check failed", "error", err)
		}
		cache.err, cache.expiryTime = err, time.Now().Add(healthProbeInterval)
	}
	return cache.err
}

// findAnySession returns nil if the agent holds no credential.
func (a *Agent) findAnySession() *client.Session {
	if a.batchTokens != nil {
		return cmp.Or(a.workloads.findAnySession(), a.batchTokens.sessions.findAnySession())
	}
	return cmp.Or(a.workloads.findAnySession(), a.logins.findAnySession())
}

// probeQuorum makes a verified read. One workload's revocation or quota says nothing about the others,
// and a quorum had to answer to refuse it.
func (a *Agent) probeQuorum(ctx context.Context) error {
	session := a.findAnySession()
	if session == nil && a.predecessor.Load() != nil {
		return errAwaitingLogin
	}
	if session == nil {
		return a.probeListeners(ctx)
	}
	switch err := session.CheckAdmission(ctx); {
	case errors.Is(err, client.ErrClosed): // The workload was removed meanwhile.
		return a.probeListeners(ctx)
	case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrRateLimited) && !errors.Is(err, client.ErrOverloaded):
		return nil
	default:
		return err
	}
}

// probeListeners requires that a quorum of voters completes a TLS handshake. An agent that holds no
// credential yet can send no request, so it can learn no more.
func (a *Agent) probeListeners(ctx context.Context) error {
	clientConfig := a.workloads.clientConfig
	trust, err := config.LoadTrust(clientConfig.TrustFile)
	if err != nil {
		return err
	}
	members := trust.Members
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reachedCount atomic.Int64
	var dialers sync.WaitGroup
	for _, member := range members.GetVoters() {
		dialers.Go(func() {
			entry := members.Members[member]
			conn, err := transport.Dial(ctx, cmp.Or(clientConfig.DialAddresses[entry.Name], entry.ClientAddress),
				transport.NewClientConfig(transport.GatewayProtocol, members, member), transport.Options{MaxFrameBytes: wire.MaxReplicaMessageBytes})
			if err != nil {
				return
			}
			conn.Close()
			if int(reachedCount.Add(1)) == members.GetQuorumSize() {
				cancel()
			}
		})
	}
	dialers.Wait()
	if count := int(reachedCount.Load()); count < members.GetQuorumSize() {
		return fmt.Errorf("%w: %d replicas accept connections, expected %d", client.ErrNoQuorum, count, members.GetQuorumSize())
	}
	return nil
}

// getHealth reports an agent without a quorum as sealed, which is Vault's state for a server that runs
// and cannot read. Vault's Go client and Kubernetes probes choose the status with the query.
func getHealth(c *call) error {
	isSealed := c.agent.checkHealth() != nil
	status, parameter := http.StatusOK, "activecode"
	if isSealed {
		status, parameter = http.StatusServiceUnavailable, "sealedcode"
	}
	if code := getOrZero(c.parameters.takeInteger(parameter)); code >= 200 && code <= 999 {
		status = int(code)
	} else if code != 0 {
		c.parameters.rejectField(parameter, "from 200 to 999")
	}
	if c.parameters.err != nil {
		return c.parameters.err
	}
	return c.sendBody(status, appendJSON(nil, map[string]any{
		"initialized": true, "sealed": isSealed, "standby": false, "performance_standby": false, "enterprise": false,
		"replication_performance_mode": "disabled", "replication_dr_mode": "disabled", "server_time_utc": time.Now().Unix(),
		"version": vaultVersion, "cluster_name": "heptad", "cluster_id": c.agent.host.GetTrust().GetClusterID(),
	}))
}
