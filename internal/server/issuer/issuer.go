// Package issuer is a company's online process. It certifies the keys of its replica, workloads and
// operators, stores its replica's WAL position (C3), and unwraps data keys (S3).
//
// Whatever the replica needs works while the cluster is down. Enrollments, renewals, tokens and data keys
// need a verified read, because only the cluster knows the revocations and grants.
package issuer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/base/admission"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/server/reload"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// The issuer's own leaf certificate is replaced at half its lifetime.
	ownCertificateLifetime = 2 * time.Hour
	// maintenanceInterval is short because timers do not run while a machine is suspended.
	maintenanceInterval = time.Second
	// expiryWarningPeriod is how early the issuer warns that the root must sign new certificates.
	expiryWarningPeriod = 90 * 24 * time.Hour
)

type service struct {
	settings *config.Issuer
	logger   *slog.Logger

	clusterID wire.Digest
	// originID is the cluster ID to which data keys are bound.
	originID wire.Digest
	// members is the list at the start. Only its own root is used, so no later list can give callers
	// under another root access to this issuer's keys.
	members                     *membership.MemberList
	chains                      *membership.ChainCache
	member                      int
	rotationInterval, clockSkew time.Duration

	authority     *pki.Authority
	wrappingKeys  envelope.PrivateWrappingKeys
	unwrappedKeys *lru.Cache[unwrapInput, envelope.DataKey]
	// wrappingKeyErr, unless it is nil, says why wrappingKeys may be the wrong keys.
	wrappingKeyErr atomic.Pointer[error]
	// isRevoked is set if the cluster has answered that it does not admit this issuer, although its company votes.
	isRevoked atomic.Bool
	// isRootReplaced is set once a later member list has another root for the company than members.
	isRootReplaced atomic.Bool
	// answeredReadCount counts the reads for callers that the cluster has answered.
	answeredReadCount atomic.Uint64
	// isStarting is set until the first check of the wrapping key has ended.
	isStarting    atomic.Bool
	enrollmentKey []byte
	// longLivedNotAfter is when the CA or the enrollment certificate expires.
	longLivedNotAfter time.Time
	certificate       atomic.Pointer[tls.Certificate]

	store  *store
	tokens tokenCodec
	// firstAttempts holds what this process first sent to the cluster for each token. No copy of the disk has it.
	firstAttempts *lru.Cache[tokenID, spendAttempt]
	logins        atomic.Pointer[jwtlogin.Verifier]
	// sessions is keyed by the results of issuerapi.Channel.BindSessionName.
	sessions *lru.Cache[wire.Digest, *membership.Identity]
	// registeredIDs also holds those in queuedRegistrations.
	registeredIDs       *lru.Cache[string, struct{}]
	queuedRegistrations chan string
	appRoles            *appRoleBackend

	// getLatestMembers follows the cluster, unlike members.
	getLatestMembers func() *membership.MemberList
	readCluster      clusterReader
	// writeCluster commits a transaction, and returns one result for each operation.
	writeCluster func(ctx context.Context, operations []*wire.Operation) ([]*wire.OperationResult, error)
	// readPermits has SPIFFE IDs as its sources.
	readPermits     *admission.Queue[string]
	callStarts      *admission.Queue[netip.Prefix]
	anonymousStarts *admission.Queue[netip.Prefix]
	loginStarts     *admission.Window[netip.Prefix]
	redeemedTickets *lru.Cache[issuerapi.TicketID, struct{}]
	// subjectPermits is keyed by SPIFFE ID.
	subjectPermits    *lru.Cache[string, *admission.Queue[string]]
	connections       connectionTable
	failureLogLimiter rate.Sometimes
	metrics           callMetrics
	escrowSummary     atomic.Pointer[escrow.Summary]
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, settings *config.Issuer, logger *slog.Logger) error {
	run, err := Prepare(settings, logger)
	if err != nil {
		return err
	}
	return run(ctx)
}

// Prepare is a reload.PrepareFunc. Its result keeps the decrypted keys, so running it again needs no key file or KMS.
func Prepare(settings *config.Issuer, logger *slog.Logger) (reload.RunFunc, error) {
	s, err := loadService(settings, logger)
	if err != nil {
		return nil, err
	}
	return s.run, nil
}

func (s *service) run(ctx context.Context) (err error) {
	settings, logger := s.settings, s.logger
	reload.SetHandler(ctx, s.reloadLoginRules)
	credential, err := s.renewOwnCertificate(time.Now())
	if err != nil {
		return fmt.Errorf("%w: authority_file: %w", config.ErrInvalid, err)
	}
	if err := createPrivateDirectory(settings.DataDirectory, os.Chmod); err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	if err := s.openStore(vfs.Default); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.store.close()) }()
	listener, err := net.Listen("tcp", settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer listener.Close()
	s.isStarting.Store(true)
	stopMonitoring, err := monitoring.Start(settings.Monitoring, s.buildMonitoredProcess(), logger)
	if err != nil {
		return err
	}
	defer stopMonitoring()

	pool := connpool.NewPool(connpool.Config{
		ClusterID: s.clusterID, Members: s.getLatestMembers(), OnMembersChange: s.saveMembers, Logger: logger,
		Addresses: settings.DialAddresses, GatewayAddresses: settings.GatewayAddress,
	})
	defer pool.Close()
	session := pool.NewSession(credential)
	s.getLatestMembers = pool.GetMembers
	s.readCluster = func(ctx context.Context, query *wire.Query) (*wire.QueryResult, error) {
		read, err := session.Read(ctx, query)
		return read.Result, err
	}
	s.writeCluster = func(ctx context.Context, operations []*wire.Operation) ([]*wire.OperationResult, error) {
		return writeOperations(ctx, session, operations)
	}

	s.appRoles = &appRoleBackend{service: s, listenAddress: listener.Addr().(*net.TCPAddr).AddrPort()}
	defer s.appRoles.close()

	logger.Info("issuer is listening", "company", settings.Company, "address", listener.Addr().String(), "cluster_id", s.clusterID.String())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var server sync.WaitGroup
	server.Go(func() { s.serveListener(ctx, listener) })
	server.Go(func() { pollMembers(ctx, session) })
	server.Go(func() { s.pollWrappingKey(ctx) })
	server.Go(func() { s.runRegistrations(ctx) })
	server.Go(func() { s.runEscrow(ctx) })
	if s.originID != s.clusterID {
		server.Go(func() { s.repairRecoveryWraps(ctx) })
	}
	err = s.runMaintenance(ctx, session)
	cancel()
	server.Wait()
	return err
}

func loadService(settings *config.Issuer, logger *slog.Logger) (*service, error) {
	genesis, err := config.LoadGenesis(settings.GenesisFile)
	if err != nil {
		return nil, config.NewFieldError("genesis_file", err)
	}
	fileLimit := transport.GetFileLimit()
	s := &service{
		settings:          settings,
		logger:            logger,
		clusterID:         genesis.ClusterID,
		originID:          genesis.GetOriginID(),
		rotationInterval:  time.Duration(genesis.Message.Parameters.RotationIntervalNs),
		clockSkew:         time.Duration(genesis.Message.Parameters.MaxClockSkewNs),
		readPermits:       admission.NewQueue[string](maxReadCount),
		callStarts:        admission.NewQueue[netip.Prefix](runtime.GOMAXPROCS(0)),
		anonymousStarts:   admission.NewQueue[netip.Prefix](max(2, runtime.GOMAXPROCS(0))),
		loginStarts:       admission.NewWindow[netip.Prefix](loginWindow),
		connections:       connectionTable{capacity: min(maxConnectionCount, max(fileLimit/2, fileLimit-reservedFileCount))},
		metrics:           newCallMetrics(),
		failureLogLimiter: rate.Sometimes{Interval: time.Second},
	}
	if s.members, err = config.LoadServerMembers(settings.TrustFile, genesis); err != nil {
		return nil, err
	}
	s.chains = s.members.NewChainCache(0) // Sessions take the place of a cache of whole chains.
	s.getLatestMembers = func() *membership.MemberList { return s.members }
	if s.member, err = config.FindCompany(s.members, settings.Company, settings.DialAddresses); err != nil {
		return nil, err
	}
	decrypter := keyfile.NewIssuerDecrypter(settings)
	if s.authority, err = decrypter.LoadAuthority(settings.AuthorityFile); err != nil {
		return nil, config.NewFieldError("authority_file", err)
	}
	if s.wrappingKeys, err = loadWrappingKeys(decrypter, settings.WrappingKeyFile); err != nil {
		return nil, config.NewFieldError("wrapping_key_file", err)
	}
	s.checkWrappingKeyOffline(genesis)
	if s.unwrappedKeys, err = lru.New[unwrapInput, envelope.DataKey](maxUnwrappedKeyCount); err != nil {
		return nil, err
	}
	if s.sessions, err = lru.New[wire.Digest, *membership.Identity](maxSessionCount); err != nil {
		return nil, err
	}
	if s.subjectPermits, err = lru.New[string, *admission.Queue[string]](maxConnectionCount); err != nil {
		return nil, err
	}
	if s.redeemedTickets, err = lru.New[issuerapi.TicketID, struct{}](maxRedeemedTicketCount); err != nil {
		return nil, err
	}
	if s.firstAttempts, err = lru.New[tokenID, spendAttempt](maxAttemptedTokenCount); err != nil {
		return nil, err
	}
	s.queuedRegistrations = make(chan string, maxQueuedRegistrationCount)
	if s.registeredIDs, err = lru.New[string, struct{}](maxRegisteredIDCount); err != nil {
		return nil, err
	}
	verifier, err := jwtlogin.NewVerifier(settings.JWTLogins, logger)
	if err != nil {
		return nil, err
	}
	s.logins.Store(verifier)
	enrollment, err := config.LoadFile(settings.EnrollmentCertificateFile, func(content []byte) (*membership.Identity, error) {
		chain, err := pki.DecodeChain(content)
		if err != nil {
			return nil, err
		}
		return s.verifyOwnChain(chain, time.Now(), pki.RoleReplicaEnrollment)
	})
	if err != nil {
		return nil, config.NewFieldError("enrollment_certificate_file", err)
	}
	s.enrollmentKey, s.longLivedNotAfter = enrollment.PublicKey, enrollment.NotAfter
	if s.authority.Certificate.NotAfter.Before(s.longLivedNotAfter) {
		s.longLivedNotAfter = s.authority.Certificate.NotAfter
	}
	return s, nil
}

func (s *service) openStore(fileSystem vfs.FS) (err error) {
	if s.store, err = openStore(fileSystem, s.settings.DataDirectory, s.clusterID, s.settings.Company, s.logger); err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	if err := s.store.bindAuthority(pki.ComputeFingerprint(s.authority.Certificate), s.logger); err != nil {
		return errors.Join(fmt.Errorf("data_directory: %w", err), s.store.close())
	}
	s.tokens = newTokenCodec(s.settings.Company, s.store.tokenSecret)
	return nil
}

// verifyOwnChain requires a valid chain of this company.
func (s *service) verifyOwnChain(chain *wire.CertificateChain, now time.Time, roles ...pki.Role) (*membership.Identity, error) {
	identity, err := s.chains.VerifyChainOfAnyStanding(chain, now, roles...)
	if err != nil {
		return nil, err
	}
	if identity.Member != s.member {
		return nil, fmt.Errorf("%s does not belong to %s", identity.ID, s.settings.Company)
	}
	return identity, nil
}

// renewOwnCertificate replaces the key of the TLS listener, and returns it for the issuer's reads.
func (s *service) renewOwnCertificate(now time.Time) (membership.Credential, error) {
	pair, err := s.authority.IssueKeyPair(pki.RoleIssuer, "", signature.GenerateKey(rand.Reader), pki.NewValidity(now, ownCertificateLifetime, s.clockSkew))
	if err != nil {
		return membership.Credential{}, err
	}
	if _, err := s.verifyOwnChain(pair.Chain, now, pki.RoleIssuer); err != nil {
		return membership.Credential{}, err
	}
	if s.longLivedNotAfter.Sub(now) < expiryWarningPeriod {
		s.logger.Warn("the certificate in authority_file or enrollment_certificate_file expires soon", "not_after", s.longLivedNotAfter)
	}
	s.certificate.Store(transport.NewCertificate(pair.PrivateKey, pair.Chain))
	return membership.NewCredential(pair)
}

// runMaintenance renews the issuer's certificate and purges spent tokens until ctx ends.
func (s *service) runMaintenance(ctx context.Context, session *connpool.Session) error {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	// Round(0) selects the wall clock, by which certificates expire.
	renewalTime := time.Now().Round(0)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		now := time.Now().Round(0)
		if age := now.Sub(renewalTime); age >= -s.clockSkew && age < ownCertificateLifetime/2 {
			continue
		}
		credential, err := s.runMaintenanceStep(renewalTime, now)
		if err != nil {
			return err
		}
		session.SetCredential(credential)
		renewalTime = now
	}
}

// runMaintenanceStep purges by the earlier of its two times, so a clock step that ends before the next call deletes no
// valid token.
func (s *service) runMaintenanceStep(previousTime, now time.Time) (membership.Credential, error) {
	credential, err := s.renewOwnCertificate(now)
	if err != nil {
		return credential, fmt.Errorf("authority_file: %w", err)
	}
	if err := s.store.purgeSpentTokens(slices.MinFunc([]time.Time{previousTime, now}, time.Time.Compare)); err != nil {
		return credential, fmt.Errorf("purge spent tokens: %w", err)
	}
	return credential, nil
}
