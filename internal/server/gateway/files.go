package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const reloadInterval = 2 * time.Second

var errClusterChanged = errors.New("trust_file names another cluster, as after a restore; start the gateway again")

// ownIdentity holds the forms of one verified credential_file.
type ownIdentity struct {
	credential  membership.Credential
	certificate *tls.Certificate
	fingerprint wire.Digest
	notAfter    time.Time
}

// fileSet holds the latest valid content of trust_file and credential_file. It is safe for concurrent use.
type fileSet struct {
	settings  *config.Gateway
	logger    *slog.Logger
	clusterID wire.Digest
	member    int
	identity  atomic.Pointer[ownIdentity]
	// membersMutex orders the writers of members, so that its version never falls.
	membersMutex sync.Mutex
	members      atomic.Pointer[membership.MemberList]
}

func loadFileSet(settings *config.Gateway, logger *slog.Logger) (*fileSet, error) {
	trust, err := config.LoadTrust(settings.TrustFile)
	if err != nil {
		return nil, config.NewFieldError("trust_file", err)
	}
	member, err := config.FindCompany(trust.Members, settings.Company, settings.DialAddresses)
	if err != nil {
		return nil, err
	}
	files := &fileSet{settings: settings, logger: logger, clusterID: trust.ClusterID, member: member}
	files.members.Store(trust.Members)
	return files, files.loadCredential()
}

func (f *fileSet) getCredential() membership.Credential { return f.identity.Load().credential }

func (f *fileSet) getCertificate() *tls.Certificate { return f.identity.Load().certificate }

// pollFiles reloads both files until ctx ends or the cluster ID changes. An invalid file leaves its previous content in use.
func (f *fileSet) pollFiles(ctx context.Context) error {
	warningLimiter := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reloadInterval):
		}
		trustErr := f.reloadTrust()
		if errors.Is(trustErr, errClusterChanged) {
			return trustErr
		}
		if err := errors.Join(trustErr, f.loadCredential()); err != nil {
			warningLimiter.Do(func() { f.logger.Warn("a file is invalid, so its previous content stays in use", "error", err) })
		}
	}
}

// loadCredential adopts credential_file if it is a valid gateway credential of the configured company.
func (f *fileSet) loadCredential() error {
	identity, err := f.readIdentity()
	if err != nil {
		return fmt.Errorf("%w: credential_file: %w", config.ErrInvalid, err)
	}
	if previous := f.identity.Swap(identity); previous != nil && previous.fingerprint != identity.fingerprint {
		f.logger.Info("new connections use the new credential", "not_after", identity.notAfter)
	}
	return nil
}

func (f *fileSet) readIdentity() (*ownIdentity, error) {
	pair, err := config.LoadKeyPair(f.settings.CredentialFile)
	if err != nil {
		return nil, err
	}
	members := f.members.Load()
	verified, err := members.VerifyChain(pair.Chain, time.Now(), pki.RoleGateway)
	if err != nil {
		return nil, fmt.Errorf("%w; `heptad company create-gateway` writes a gateway's credential", err)
	}
	if members.Members[verified.Member].Name != f.settings.Company {
		return nil, fmt.Errorf("%s does not belong to %s", verified.ID, f.settings.Company)
	}
	credential, err := membership.NewCredential(pair)
	return &ownIdentity{
		credential: credential, certificate: &tls.Certificate{Certificate: pair.Chain.Certificates, PrivateKey: pair.PrivateKey},
		fingerprint: verified.Fingerprints[0], notAfter: verified.NotAfter,
	}, err
}

func (f *fileSet) reloadTrust() error {
	trust, err := config.LoadTrust(f.settings.TrustFile)
	if err != nil {
		return fmt.Errorf("trust_file: %w", err)
	}
	if trust.ClusterID != f.clusterID {
		return errClusterChanged
	}
	f.adoptMembers(trust.Members)
	return nil
}

// adoptMembers ignores a list that is not a successor of the current one.
func (f *fileSet) adoptMembers(members *membership.MemberList) {
	f.membersMutex.Lock()
	defer f.membersMutex.Unlock()
	if current := f.members.Load(); members.Version > current.Version && members.Includes(current) {
		f.members.Store(members)
		f.logger.Info("adopted a member list", "version", members.Version)
	}
}

// saveMembers adopts and stores a list that the cluster has confirmed (R7).
func (f *fileSet) saveMembers(members *membership.MemberList) error {
	f.adoptMembers(members)
	return config.UpdateTrust(f.settings.TrustFile, &config.Trust{ClusterID: f.clusterID, Members: members})
}
