package issuer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
	"github.com/rivenmoor/heptad/internal/server/approlestore"
)

// refusedCertificateInterval is how often the backend replaces a certificate that the cluster refuses, as after a
// cutoff of operators.
const refusedCertificateInterval = time.Second

// appRoleBackend gives the AppRole store its session. The role of an issuer may read no value, so the issuer certifies
// an operator for itself, as its CA can anyway. It connects at the first AppRole call.
type appRoleBackend struct {
	*service
	listenAddress netip.AddrPort

	mutex        sync.Mutex
	session      *client.Session
	records      *approlestore.Store
	issuanceTime time.Time
	isRefused    bool
}

func (b *appRoleBackend) executeCall(ctx context.Context, call approlestore.Call) (approle.Response, error) {
	records, err := b.getStore()
	if err != nil {
		return approle.Response{}, fmt.Errorf("open the session for AppRole records: %v", err)
	}
	response, err := records.Execute(ctx, call)
	if errors.Is(err, approlestore.ErrNotAdmitted) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isRefused = true
	}
	return response, err
}

// getStore first replaces a certificate that is refused, or has passed half of its lifetime.
func (b *appRoleBackend) getStore() (*approlestore.Store, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now().Round(0) // Certificates expire by the wall clock.
	maxAge := ownCertificateLifetime / 2
	if b.isRefused {
		maxAge = refusedCertificateInterval
	}
	if age := now.Sub(b.issuanceTime); age >= -b.clockSkew && age < maxAge {
		return b.records, nil
	}
	// A revocation of this name is permanent, so each CA has its own.
	name := fmt.Sprintf("%s%.8s", approle.OperatorPrefix, pki.ComputeFingerprint(b.authority.Certificate).String())
	validity := pki.NewValidity(now, ownCertificateLifetime, b.clockSkew)
	pair, err := b.authority.IssueKeyPair(pki.RoleOperator, name, signature.GenerateKey(rand.Reader), validity)
	if err != nil {
		return nil, err
	}
	credential := client.Credential{PrivateKey: pair.PrivateKey, Chain: pair.Chain.GetCertificates()}
	if b.session != nil {
		err = b.session.SetCredential(credential)
	} else if b.session, err = b.openSession(credential); err == nil {
		b.records = approlestore.New(b.session)
	}
	if err != nil {
		return nil, err
	}
	b.issuanceTime, b.isRefused = now, false
	return b.records, nil
}

// openSession returns a session that obtains its data keys from this issuer's own listener.
func (b *appRoleBackend) openSession(credential client.Credential) (*client.Session, error) {
	encoded, err := (&config.Trust{ClusterID: b.clusterID, Members: b.getLatestMembers()}).Encode()
	if err != nil {
		return nil, err
	}
	trust, err := client.ParseTrust(encoded)
	if err != nil {
		return nil, err
	}
	host, err := client.New(trust, client.Options{
		ReplicaAddresses: b.settings.DialAddresses, GatewayAddresses: b.settings.GatewayAddress, Logger: b.logger,
	})
	if err != nil {
		return nil, err
	}
	ownAddress := b.listenAddress.Addr().Unmap()
	if ownAddress.IsUnspecified() { // Such a listener accepts both IPv4 and IPv6.
		ownAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	session, err := host.NewSession(client.SessionConfig{
		Credential: credential, IsRenewalDisabled: true,
		IssuerAddress: netip.AddrPortFrom(ownAddress, b.listenAddress.Port()).String(),
	})
	if err != nil {
		return nil, errors.Join(err, host.Close())
	}
	return session, nil
}

// close follows the last call.
func (b *appRoleBackend) close() {
	if b.session != nil {
		_ = b.session.GetClient().Close() // It returns no error.
	}
}
