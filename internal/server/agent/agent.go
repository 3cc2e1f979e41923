// Package agent serves Vault's KV version 2 HTTP API to workloads. Each request runs
// on a client session with its workload's own certificate, so the replicas authorize it and a quorum
// verifies its answer. The agent caches no answer.
package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

const (
	// DefaultTimeout and DefaultSettleTimeout apply to the zero values in Config.
	DefaultTimeout       = 10 * time.Second
	DefaultSettleTimeout = 2 * time.Minute

	reloadInterval  = time.Second
	readTimeout     = time.Minute
	shutdownTimeout = 5 * time.Second
	// abortTimeout is how long the requests that outlast shutdownTimeout have to send their errors.
	abortTimeout   = 2 * time.Second
	maxHeaderBytes = 16 << 10

	// heapBallastBytes spaces garbage collections out. The live heap is a few megabytes, so without it
	// the collector runs constantly and takes half of the CPU. A higher GOGC would do the same, but
	// would also multiply the memory of large lists. The ballast's pages are never touched.
	// journal/agent/0030-vault-agent.md has the measurements.
	heapBallastBytes = 64 << 20
)

// Config describes an agent. Without TokenPath and CredentialsDirectory, it serves only JWT logins.
type Config struct {
	// ClientConfigPath names the trust file, the issuer, and the credential of TokenPath.
	ClientConfigPath string
	// ClientConfig, unless nil, replaces the content of ClientConfigPath.
	ClientConfig *config.Client
	// ListenAddress is HOST:PORT or unix:PATH.
	ListenAddress string
	// AllowsRemote permits a ListenAddress other than loopback. It needs TLS.
	AllowsRemote bool
	// TokenKeyPath, if not empty, makes a JWT login return a batch token under the keys in that file.
	TokenKeyPath string
	// MetricsAddress, if not empty, is a HOST:PORT that serves metrics and health checks without authentication.
	MetricsAddress string
	// TokenPath receives a fresh token for the client configuration's own credential.
	TokenPath string
	// CredentialsDirectory has one subdirectory per workload.
	CredentialsDirectory string
	// TokenDirectory receives a fresh token for each of those workloads, under its subdirectory's name.
	TokenDirectory string
	// TLSCertificatePath and TLSKeyPath enable HTTPS, and with it certificate login.
	TLSCertificatePath, TLSKeyPath string
	// Mounts holds definitions of the form PATH=COMPANY[/NAMESPACE[/PREFIX]].
	Mounts []string
	// KV1Mounts and DatabaseMounts are like Mounts, for paths of Vault's KV version 1 and database engines.
	KV1Mounts, DatabaseMounts []string
	// TransitMounts and PKIMounts hold definitions of the form PATH=COMPANY/NAMESPACE, for those engines of Vault.
	TransitMounts, PKIMounts []string
	// EngineConfigPath, if not empty, is the client configuration of the identity that reads the engines' material.
	EngineConfigPath string
	// PollInterval, unless zero, is after how long polling clients are told to read a secret again.
	PollInterval time.Duration
	// AllowsImportedCAS accepts a cas with the low number of a version that was imported after a restore. It is off
	// because a cas from the lost history would match too. Turn it on once no client holds such a number (journal 1240).
	AllowsImportedCAS bool
	// LoginLimit bounds the logged-in workloads, or the cached sessions of batch tokens. 0 selects the maximum.
	LoginLimit int
	// Timeout bounds a read, one page of a list, and a write until it is sent.
	Timeout time.Duration
	// SettleTimeout is how long a write that was sent waits for its outcome.
	SettleTimeout time.Duration
}

// Agent is a listening server.
type Agent struct {
	config           Config
	logger           *slog.Logger
	listener         net.Listener
	connections      *connectionLimiter
	host             *client.Client
	tokens           *tokenStore
	workloads        *workloadSet
	configuredMounts []mount
	engine           engineIdentity
	transit          transitKeys
	leaseReapers     leaseReapers
	tokenLeases      *tokenLeases
	// chainsByMount maps the path of a PKI mount to its *cachedChain.
	chainsByMount sync.Map
	// bytes is the budget that all workloads share.
	bytes      *fairQueue
	largeLists *fairQueue
	// backgroundChecks bounds the revocation and lineage checks that reloads start.
	backgroundChecks *fairQueue
	// subscriptionCount counts the open event streams, and watchCount their watches.
	subscriptionCount, watchCount atomic.Int64
	// keyLocks orders the patches of each key.
	keyLocks *keyedQueues
	logins   *loginSet
	appRoles *appRoleBatchers
	// batchTokens is nil without Config.TokenKeyPath.
	batchTokens *batchTokens
	health      healthCache
	// lastCheckTimeNs is when the members' answers were last compared.
	lastCheckTimeNs atomic.Int64
	stopMonitoring  func()
	// predecessor holds the tokens of the configuration's identity until this agent has logged in.
	predecessor atomic.Pointer[Agent]
	isAborting  atomic.Bool
	// checksHost is false where DNS rebinding cannot occur: under TLS, and on a Unix socket.
	checksHost bool

	requestDurations *prometheus.HistogramVec
}

// Listen opens the listener, and then writes the token files, so their existence signals readiness.
// It needs no quorum. The caller must call Serve.
func Listen(agentConfig Config, logger *slog.Logger) (*Agent, error) {
	return ListenAfter(context.Background(), nil, agentConfig, logger)
}

// ListenAfter is Listen for the successor of an agent that has stopped serving, unless previous is nil. It keeps
// the tokens of previous's token files valid, and does not wait for the login with the configuration's JWT.
// The end of ctx ends the first agent's wait for that login.
func ListenAfter(ctx context.Context, previous *Agent, agentConfig Config, logger *slog.Logger) (*Agent, error) {
	if err := agentConfig.CheckFiles(); err != nil {
		return nil, err
	}
	agentConfig.Timeout = cmp.Or(agentConfig.Timeout, DefaultTimeout)
	agentConfig.SettleTimeout = cmp.Or(agentConfig.SettleTimeout, DefaultSettleTimeout)
	agentConfig.LoginLimit = cmp.Or(agentConfig.LoginLimit, maxLoginWorkloadCount)
	clientConfig := agentConfig.ClientConfig
	if clientConfig == nil {
		var err error
		if clientConfig, err = agentConfig.LoadClientConfig(); err != nil {
			return nil, err
		}
	}
	trust, err := client.LoadTrust(clientConfig.TrustFile)
	if err != nil {
		return nil, err
	}
	a := &Agent{config: agentConfig, logger: logger, tokens: newTokenStore(), bytes: newFairQueue(maxAgentBytes), keyLocks: newKeyedQueues(newFairQueue, 1)}
	a.largeLists, a.appRoles = newFairQueue(maxLargeListCount), a.newAppRoleBatchers()
	a.logins, a.backgroundChecks = newLoginSet(a.tokens, agentConfig.LoginLimit), newFairQueue(maxBackgroundCheckCount)
	a.leaseReapers.byTarget = map[string]*leases.Reaper{}
	a.tokenLeases = &tokenLeases{byDigest: map[tokenDigest]*leaseOwner{}}
	if previous != nil { // A restore may have lost a company that had joined, which must not end the other mounts.
		a.configuredMounts, a.tokenLeases = previous.configuredMounts, previous.tokenLeases
	} else if a.configuredMounts, err = parseMounts(&agentConfig, trust.GetAllCompanies()); err != nil {
		return nil, fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	if agentConfig.TokenKeyPath != "" {
		a.batchTokens = &batchTokens{
			keyPath: agentConfig.TokenKeyPath, clusterID: trust.GetClusterID(),
			sessions: newBatchSessionCache(agentConfig.LoginLimit, a.openLoginSession),
		}
		if err := a.batchTokens.loadKeys(); err != nil {
			return nil, err
		}
	}
	if a.host, err = client.New(trust, client.Options{
		ReplicaAddresses: clientConfig.DialAddresses, GatewayAddresses: clientConfig.GatewayAddress, Logger: logger,
		OnTrustChange: func(changed *client.Trust) error { return changed.Save(clientConfig.TrustFile) },
	}); err != nil {
		return nil, err
	}
	if a.listener, err = openListener(agentConfig.ListenAddress, agentConfig.AllowsRemote); err != nil {
		return nil, errors.Join(err, a.host.Close())
	}
	a.connections = newConnectionLimiter(a.listener, computeConnectionLimit(), logger)
	a.listener = a.connections
	a.checksHost = a.listener.Addr().Network() == "tcp" && agentConfig.TLSCertificatePath == ""
	if agentConfig.TLSCertificatePath != "" {
		a.listener = tls.NewListener(a.listener, buildTLSConfig(agentConfig.TLSCertificatePath, agentConfig.TLSKeyPath))
	}
	a.workloads = &workloadSet{agent: a, clientConfig: clientConfig, byName: map[string]*workload{}, lastErrors: map[string]string{}}
	if a.stopMonitoring, err = a.startMonitoring(); err != nil {
		return nil, errors.Join(err, a.listener.Close(), a.host.Close())
	}
	if err = a.startEngineSession(ctx, previous != nil); err == nil {
		err = a.workloads.loadInitial(ctx, previous)
	}
	if err != nil {
		a.stopMonitoring()
		return nil, errors.Join(err, a.listener.Close(), a.host.Close())
	}
	return a, nil
}

// LoadClientConfig reads ClientConfigPath, which needs an identity only for TokenPath.
func (c *Config) LoadClientConfig() (*config.Client, error) {
	if c.TokenPath == "" {
		return config.LoadHostClient(c.ClientConfigPath)
	}
	return config.LoadClient(c.ClientConfigPath)
}

// CheckFiles loads the TLS files and the token keys, reads CredentialsDirectory and creates TokenDirectory. It takes
// no port, so it can run beside an agent.
func (c *Config) CheckFiles() error {
	if err := c.validate(); err != nil {
		return fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	if err := c.checkEngineConfig(); err != nil {
		return err
	}
	if c.TokenKeyPath != "" {
		if err := (&batchTokens{keyPath: c.TokenKeyPath}).loadKeys(); err != nil {
			return err
		}
	}
	if c.CredentialsDirectory != "" {
		if _, err := os.ReadDir(c.CredentialsDirectory); err != nil {
			return fmt.Errorf("%w: credentials directory: %w", config.ErrInvalid, err)
		}
	}
	if c.TokenDirectory == "" {
		return nil
	}
	return os.MkdirAll(c.TokenDirectory, config.PrivateDirectoryMode)
}

func (c *Config) validate() error {
	switch {
	case c.TokenDirectory != "" && c.CredentialsDirectory == "":
		return errors.New("a token directory needs a credentials directory")
	case c.CredentialsDirectory != "" && c.TokenDirectory == "" && c.TLSCertificatePath == "":
		return errors.New("a credentials directory needs a token directory, or a TLS certificate for certificate login")
	case (c.TLSCertificatePath == "") != (c.TLSKeyPath == ""):
		return errors.New("expected both a TLS certificate and its key, or neither")
	case c.AllowsRemote && c.TLSCertificatePath == "":
		return errors.New("--allow-remote needs --tls-cert and --tls-key, because tokens and secrets would cross the network")
	case len(c.TransitMounts)+len(c.PKIMounts) > 0 && c.EngineConfigPath == "":
		return errors.New("--transit-mount and --pki-mount need --engine-config, the identity that reads the keys")
	case c.PollInterval != 0 && c.PollInterval < time.Second:
		return fmt.Errorf("poll_interval=%s, expected 0 or at least 1s", c.PollInterval)
	case c.Timeout < 0 || c.SettleTimeout < 0:
		return fmt.Errorf("timeout=%s settle_timeout=%s, expected positive durations", c.Timeout, c.SettleTimeout)
	case c.TLSCertificatePath != "":
		_, err := tls.LoadX509KeyPair(c.TLSCertificatePath, c.TLSKeyPath)
		return err
	}
	return nil
}

// GetAddress returns the listener's address.
func (a *Agent) GetAddress() net.Addr { return a.listener.Addr() }

// Serve answers requests and reloads credentials until ctx ends, and then releases everything.
func (a *Agent) Serve(ctx context.Context) error {
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	server := &http.Server{
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ConnContext:       attachConnection,
		ConnState:         recordConnectionState,
		Handler:           a.buildHandler(),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       readTimeout,
		WriteTimeout:      10 * time.Minute,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(a.logger.Handler(), slog.LevelWarn),
	}
	a.logger.Info("agent is listening", "address", a.GetAddress().String())
	serveErrors := make(chan error, 1)
	defer a.closeLeaseReapers()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { serveErrors <- server.Serve(a.listener) })
	defer a.stopMonitoring()
	checkContext, stopChecks := context.WithCancel(ctx)
	defer stopChecks()
	goroutines.Go(func() { a.runMemberChecks(checkContext) })
	goroutines.Go(func() { a.pollRevocations(checkContext) })
	goroutines.Go(func() { a.logInAsSuccessor(checkContext) })
	goroutines.Go(func() { a.maintainEngineSession(checkContext) })
	goroutines.Go(func() { a.runLeaseReapers(checkContext) })
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			a.workloads.reloadAll()
			a.logins.removeExpired()
			if a.batchTokens != nil {
				a.batchTokens.reloadKeys(a.logger)
				a.batchTokens.sessions.removeIdleSessions(time.Now())
			}
		case err := <-serveErrors:
			return errors.Join(err, a.shutDown(server, cancelRequests))
		case <-ctx.Done():
			return a.shutDown(server, cancelRequests)
		}
	}
}

// shutDown closes the connections last, so that each request learns whether its write may have been applied.
func (a *Agent) shutDown(server *http.Server, cancelRequests func()) error {
	waitForRequests := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		return server.Shutdown(ctx)
	}
	if err := waitForRequests(shutdownTimeout); err != nil {
		a.logger.Warn("aborting the requests in progress", "error", err)
	}
	a.isAborting.Store(true)
	cancelRequests()
	// Closing the client ends the writes that were sent, which outlast their contexts.
	err := a.host.Close()
	_ = waitForRequests(abortTimeout) // A caller that does not read its response delays nothing further.
	return errors.Join(err, server.Close())
}
