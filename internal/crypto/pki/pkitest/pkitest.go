// Package pkitest builds companies, a genesis record and credentials from a seed, for tests and the
// simulator. It uses no I/O, clock or global randomness, and panics on invalid arguments.
package pkitest

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	seedDomain wire.Domain = "pkitest-seed"

	// LongLifetime outlasts every test, whether it uses DefaultTime or the real clock.
	LongLifetime = 100 * 365 * 24 * time.Hour
)

// DefaultTime is the genesis time unless Options.Time is set.
var DefaultTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options selects a cluster. Every field has a default.
type Options struct {
	// HasBaseRules gives the genesis record no protocol version, as releases through v0.4.0 did.
	HasBaseRules bool
	Seed         uint64
	// MemberCount defaults to 4.
	MemberCount int
	// SpareCount is the number of further companies, which the genesis record does not hold.
	SpareCount int
	// Time is the genesis time, by default DefaultTime.
	Time time.Time
	// Parameters defaults to those of a 15-minute rotation interval.
	Parameters *wire.Parameters
	// EditMember, if set, may change each member list entry, such as its addresses.
	EditMember func(index int, member *wire.Member)
}

// Cluster is a genesis record with the private keys of all its companies.
type Cluster struct {
	Genesis   *membership.Genesis
	Companies []*Company
	// Time is the genesis time.
	Time time.Time
}

// Key is a credential whose private key is accessible.
type Key struct {
	membership.Credential
	PrivateKey ed25519.PrivateKey
	// Identity is what a verifier obtains from the chain.
	Identity *membership.Identity
}

// GetKeyPair returns the key in the form in which it is stored.
func (k Key) GetKeyPair() pki.KeyPair { return pki.KeyPair{PrivateKey: k.PrivateKey, Chain: k.Chain} }

// Company is one member. It is safe for concurrent use; its keys depend on the order of the calls.
type Company struct {
	Index int
	// Name is "org1" for index 0, and TrustDomain is "org1.example".
	Name, TrustDomain string
	Root, Issuer      *pki.Authority
	// ActiveKey and StandbyKey are the genesis signing keys. They last two rotation intervals.
	ActiveKey, StandbyKey Key
	// Operator is named "admin" and lasts LongLifetime.
	Operator                               Key
	IssuerWrappingKey, RecoveryWrappingKey *envelope.PrivateWrappingKey

	parameters *wire.Parameters
	mutex      sync.Mutex
	random     *rand.ChaCha8
}

// NewCluster returns the cluster that options select.
func NewCluster(options Options) *Cluster {
	if options.MemberCount == 0 {
		options.MemberCount = wire.MinMemberCount
	}
	if options.Time.IsZero() {
		options.Time = DefaultTime
	}
	if options.Parameters == nil {
		options.Parameters = membership.NewParameters(15 * time.Minute)
	}
	cluster := &Cluster{Time: options.Time}
	genesis := &wire.Genesis{
		FormatVersion: wire.FormatVersion, Parameters: options.Parameters, TimeNs: options.Time.UnixNano(),
		ProtocolVersion: rules.MaxProtocolVersion,
	}
	if options.HasBaseRules {
		genesis.ProtocolVersion = 0
	}
	var members []*wire.Member
	for index := range options.MemberCount {
		company := newCompany(index, options)
		entry := company.BuildEntry(options.Time)
		member := entry.Member
		if options.EditMember != nil {
			options.EditMember(index, member)
		}
		members = append(members, member)
		cluster.Companies = append(cluster.Companies, company)
		genesis.Members = append(genesis.Members, &wire.GenesisMember{
			ActiveKey:           company.ActiveKey.Chain,
			StandbyKey:          company.StandbyKey.Chain,
			IssuerWrappingKey:   entry.IssuerWrappingKey,
			RecoveryWrappingKey: entry.RecoveryWrappingKey,
		})
	}
	for index := range options.SpareCount {
		cluster.Companies = append(cluster.Companies, newCompany(options.MemberCount+index, options))
	}
	genesis.MemberList = requireValue(membership.NewMemberList(members)).Encoded
	cluster.Genesis = requireValue(membership.DecodeGenesis(wire.Encode(genesis)))
	return cluster
}

func newCompany(index int, options Options) *Company {
	company := &Company{
		Index:       index,
		Name:        fmt.Sprintf("org%d", index+1),
		TrustDomain: fmt.Sprintf("org%d.example", index+1),
		parameters:  options.Parameters,
		random:      rand.NewChaCha8(wire.ComputeDigest(seedDomain, fmt.Appendf(nil, "%d/%d", options.Seed, index))),
	}
	validity := pki.NewValidity(options.Time, LongLifetime, 365*24*time.Hour)
	company.Root = requireValue(pki.NewRoot(company.TrustDomain, company.GenerateKey(), validity))
	company.Issuer = requireValue(company.Root.IssueAuthority(company.GenerateKey(), validity))
	company.ActiveKey = company.Issue(pki.RoleReplicaSigning, "", options.Time)
	company.StandbyKey = company.Issue(pki.RoleReplicaSigning, "", options.Time)
	company.Operator = company.IssueFor(pki.RoleOperator, "admin", options.Time, LongLifetime)
	company.IssuerWrappingKey = requireValue(envelope.NewPrivateWrappingKey(company.random))
	company.RecoveryWrappingKey = requireValue(envelope.NewPrivateWrappingKey(company.random))
	return company
}

// BuildEntry returns the company's member list entry, with its wrapping keys certified from now.
func (c *Company) BuildEntry(now time.Time) *wire.CompanyEntry {
	return &wire.CompanyEntry{
		Member: &wire.Member{
			Name:            c.Name,
			TrustDomain:     c.TrustDomain,
			RootCertificate: c.Root.Certificate.Raw,
			ClientAddress:   c.TrustDomain + ":7100",
			PeerAddress:     c.TrustDomain + ":7101",
		},
		IssuerWrappingKey:   envelope.SignWrappingKey(c.IssueFor(pki.RoleIssuer, "", now, LongLifetime).Credential, c.IssuerWrappingKey.GetPublicKey()),
		RecoveryWrappingKey: envelope.SignWrappingKey(c.IssueFor(pki.RoleRecovery, "", now, LongLifetime).Credential, c.RecoveryWrappingKey.GetPublicKey()),
	}
}

// GenerateKey returns the company's next private key.
func (c *Company) GenerateKey() ed25519.PrivateKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return signature.GenerateKey(c.random)
}

// Issue returns a new key that is certified from now for two rotation intervals. Only operators and
// workloads have a name.
func (c *Company) Issue(role pki.Role, name string, now time.Time) Key {
	return c.IssueFor(role, name, now, 2*time.Duration(c.parameters.RotationIntervalNs))
}

// IssueFor is Issue with a chosen lifetime.
func (c *Company) IssueFor(role pki.Role, name string, now time.Time, lifetime time.Duration) Key {
	return c.Certify(role, name, c.GenerateKey(), now, lifetime)
}

// Certify is IssueFor for an existing private key.
func (c *Company) Certify(role pki.Role, name string, privateKey ed25519.PrivateKey, now time.Time, lifetime time.Duration) Key {
	validity := pki.NewValidity(now, lifetime, time.Duration(c.parameters.MaxClockSkewNs))
	return c.buildKey(privateKey, requireValue(c.Issuer.Issue(role, name, privateKey[ed25519.SeedSize:], validity)))
}

// IssueSigningKey is IssueFor for a signing key with an epoch claim (W3).
func (c *Company) IssueSigningKey(claim *wire.EpochClaim, now time.Time, lifetime time.Duration) Key {
	privateKey, validity := c.GenerateKey(), pki.NewValidity(now, lifetime, time.Duration(c.parameters.MaxClockSkewNs))
	chain := requireValue(c.Issuer.IssueSigningKey(wire.Digest{}, claim, privateKey[ed25519.SeedSize:], validity))
	return c.buildKey(privateKey, chain)
}

// IssueInterimKey returns a signing key that votes after this barrier (M7).
func (c *Company) IssueInterimKey(barrierDigest wire.Digest, claim *wire.EpochClaim, now time.Time) Key {
	privateKey, lifetime := c.GenerateKey(), 2*time.Duration(c.parameters.RotationIntervalNs)
	validity := pki.NewValidity(now, lifetime, time.Duration(c.parameters.MaxClockSkewNs))
	chain := requireValue(c.Issuer.IssueInterimKey(wire.Digest{}, barrierDigest, claim, privateKey[ed25519.SeedSize:], validity))
	return c.buildKey(privateKey, chain)
}

func (c *Company) buildKey(privateKey ed25519.PrivateKey, chain *wire.CertificateChain) Key {
	signer := signature.NewEd25519Signer(privateKey)
	identity := requireValue(pki.ParseChain(chain)).GetUnverifiedIdentity()
	identity.Fingerprints = append(identity.Fingerprints, pki.ComputeFingerprint(c.Root.Certificate))
	last := len(chain.Certificates) - 1
	identity.RootSigned = &wire.RootSigned{
		Fingerprint: identity.Fingerprints[last][:],
		NotBeforeS:  requireValue(pki.ParseCertificate(chain.Certificates[last])).NotBefore.Unix(),
	}
	return Key{
		Credential: membership.Credential{Signer: signer, Chain: chain},
		PrivateKey: privateKey,
		Identity:   &membership.Identity{Identity: identity, Member: c.Index},
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("pkitest: %w", err))
	}
	return value
}
