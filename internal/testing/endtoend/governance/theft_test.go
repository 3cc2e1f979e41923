package governance_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// theft holds what an attacker has copied from one company or derived from the copies.
type theft struct {
	*cluster
	member      int
	company     string
	key         string
	credentials map[string]pki.KeyPair
	// sessions were opened before the runbook, and have read key.
	sessions map[string]*client.Session
	tokens   []string
}

// TestTheftRunbooksEndEveryCopiedCredential follows the runbooks of docs/operations/incidents.md and company-keys.md.
func TestTheftRunbooksEndEveryCopiedCredential(t *testing.T) {
	t.Parallel()
	c := startCluster(t, endtoend.Options{})
	for index, followRunbook := range []func(*theft){
		(*theft).recoverDataDirectory, (*theft).recoverWorkload, (*theft).recoverOperator,
		(*theft).recoverIssuer, (*theft).recoverHost, (*theft).recoverRoot,
	} {
		member := index + 1
		s := &theft{
			cluster: c, member: member, company: c.Companies[member].Name, key: c.Companies[member].Name + "/default/key",
			credentials: map[string]pki.KeyPair{}, sessions: map[string]*client.Session{},
		}
		c.RequireCommand(member, "namespace", "grant", s.company+"/default", s.company)
		endtoend.PutValue(t, c.OpenSession(member), s.key, []byte("before"))
		followRunbook(s)
		c.WaitUntilServing(member)
		s.requireNoAccess()
		endtoend.RequireValue(t, c.enrollWorkload(member, "successor"), s.key, []byte("before"))
	}
}

func (s *theft) openPairSession(pair pki.KeyPair) *client.Session {
	credential := client.Credential{PrivateKey: pair.PrivateKey, Chain: pair.Chain.Certificates}
	return s.openCredentialSession(s.member, credential, s.loadTrust(0), client.Options{})
}

// addCredential adds pair and a renewal of it, which is named with the suffix " renewed".
func (s *theft) addCredential(name string, pair pki.KeyPair) {
	for name, pair := range map[string]pki.KeyPair{name: pair, name + " renewed": s.renewCredential(s.member, pair)} {
		s.credentials[name], s.sessions[name] = pair, s.openPairSession(pair)
		endtoend.RequireValue(s.t, s.sessions[name], s.key, []byte("before"))
	}
}

func (s *theft) loadKeyPair(name string) pki.KeyPair {
	pair, err := config.LoadFile(s.getPath(s.member, name), pki.DecodeKeyPair)
	require.NoError(s.t, err)
	return pair
}

func (s *theft) loadAuthority(name string) *pki.Authority {
	authority, err := provisioning.GetKeyDecrypter().LoadAuthority(s.getPath(s.member, name))
	require.NoError(s.t, err)
	return authority
}

// certifyIdentities adds an operator and a workload under authority.
func (s *theft) certifyIdentities(authority *pki.Authority, label string) {
	for _, role := range []pki.Role{pki.RoleOperator, pki.RoleWorkload} {
		validity := pki.NewValidity(time.Now(), time.Hour, time.Minute)
		pair, err := authority.IssueKeyPair(role, "unlisted", signature.GenerateKey(rand.Reader), validity)
		require.NoError(s.t, err)
		s.addCredential(fmt.Sprintf("%s %s", label, role), pair)
	}
}

func (s *theft) createToken(operator *client.Session, workloadName string) string {
	token, err := operator.CreateEnrollmentToken(endtoend.NewContext(s.t), workloadName, time.Hour)
	require.NoError(s.t, err)
	return token
}

func (s *theft) addWorkload(operator *client.Session, name string) {
	key := signature.GenerateKey(rand.Reader)
	token := s.createToken(operator, name)
	enrolled, err := s.newIssuerCaller().Enroll(endtoend.NewContext(s.t), token, signature.NewEd25519Signer(key))
	require.NoError(s.t, err)
	s.addCredential(name, pki.KeyPair{PrivateKey: key, Chain: enrolled.Chain})
}

// copyOperator adds the first operator, a workload that it enrolls, and an unspent token.
func (s *theft) copyOperator() {
	s.addCredential("admin", s.loadKeyPair(provisioning.OperatorFile))
	s.addWorkload(s.sessions["admin renewed"], "enrolled")
	s.tokens = append(s.tokens, s.createToken(s.sessions["admin renewed"], "unspent"))
}

func (s *theft) newIssuerCaller() *issuerapi.Caller {
	trust, err := config.LoadTrust(s.Companies[0].TrustPath)
	require.NoError(s.t, err)
	caller := issuerapi.NewCaller(issuerapi.Config{
		Address: s.Companies[s.member].IssuerAddress, ClusterID: s.Genesis.ClusterID, Members: trust.Members,
		Company: s.company,
	})
	s.t.Cleanup(caller.Close)
	return caller
}

func (s *theft) reissueCredentials(flags ...string) {
	s.RequireCommand(s.member, append([]string{
		"company", "reissue", "--dir", s.Companies[s.member].Directory, "--root", s.getPath(s.member, provisioning.RootFile),
	}, flags...)...)
}

func (s *theft) publishKeys() {
	s.RequireCommand(s.member, "company", "publish-keys", s.getPath(s.member, provisioning.DescriptionFile))
}

// exhaustPublicationTokens publishes description as the copied operator until the rate limit refuses that.
func (s *theft) exhaustPublicationTokens(description []byte) {
	var err error
	for ctx := endtoend.NewContext(s.t); err == nil; {
		_, err = s.sessions["admin"].PublishWrappingKeys(ctx, description)
	}
	require.ErrorIs(s.t, err, client.ErrRateLimited)
}

// requireNoSignature requires that the member's running replica does not complete a quorum.
func (s *theft) requireNoSignature() {
	s.PauseReplicas(1, 2)
	endtoend.RequireNoAnswer(s.t, s.OpenSession(0), "org1/default/key")
	s.ResumeReplicas(1, 2)
}

func (s *theft) requireNoAccess() {
	ctx, caller := endtoend.NewContext(s.t), s.newIssuerCaller()
	for name, pair := range s.credentials {
		s.t.Logf("company=%s credential=%q", s.company, name)
		requireDenied(s.t, s.sessions[name], s.key)
		requireDenied(s.t, s.openPairSession(pair), s.key)
		credential, err := membership.NewCredential(pair)
		require.NoError(s.t, err)
		_, err = caller.Renew(ctx, credential, signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)))
		require.ErrorIs(s.t, err, issuerapi.ErrDenied)
	}
	for _, token := range s.tokens {
		_, err := caller.Enroll(ctx, token, signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)))
		require.ErrorIs(s.t, err, issuerapi.ErrDenied)
	}
}

func (s *theft) recoverDataDirectory() {
	pattern := filepath.Join(s.getPath(s.member, provisioning.ReplicaDataDirectory), "current", "keys", "*.key")
	keyPaths, err := filepath.Glob(pattern)
	require.NoError(s.t, err)
	before := s.GetStatus().Members[s.member]
	require.Contains(s.t, fmt.Sprint(keyPaths), before.ActiveKey)

	s.RequireCommand(0, "member", "revoke", s.company)
	s.WaitForMembers("a later generation", []int{s.member}, func(_ int, status client.MemberStatus) bool {
		return status.KeyGeneration > before.KeyGeneration
	})
	require.NotContains(s.t, fmt.Sprint(keyPaths), s.GetStatus().Members[s.member].ActiveKey)
}

func (s *theft) recoverWorkload() {
	s.addWorkload(s.OpenSession(s.member), "billing")
	s.RequireCommand(s.member, "workload", "revoke", s.company+"/billing")
}

func (s *theft) recoverOperator() {
	s.copyOperator()
	path := filepath.Join(s.t.TempDir(), "rescue.pem")
	s.RequireCommand(s.member, "company", "create-operator", "rescue",
		"--root", s.getPath(s.member, provisioning.RootFile), "--output", path)
	copyFile(s.t, path, s.Companies[s.member].OperatorPath)
	s.RequireCommand(s.member, "workload", "revoke", s.company+"/heptad/operator/admin")
	s.RequireCommand(s.member, "workload", "revoke", s.company+"/enrolled")
}

// recoverIssuer has a routine renewal between the theft and its discovery.
func (s *theft) recoverIssuer() {
	s.copyOperator()
	s.certifyIdentities(s.loadAuthority(provisioning.IssuerAuthorityFile), "first CA")
	s.reissueCredentials("--keep-previous")
	s.restartCompany(s.member)
	s.publishKeys()
	s.addCredential("under both CAs", s.credentials["first CA "+string(pki.RoleWorkload)])
	s.certifyIdentities(s.loadAuthority(provisioning.IssuerAuthorityFile), "second CA")
	enrollment, err := membership.NewCredential(s.loadKeyPair(provisioning.EnrollmentFile))
	require.NoError(s.t, err)

	s.reissueCredentials()
	s.restartCompany(s.member)
	s.addCredential("under the new CA", s.credentials["second CA "+string(pki.RoleOperator)])
	s.publishKeys()
	_, err = s.newIssuerCaller().CertifyReplicaKey(endtoend.NewContext(s.t), enrollment, pki.RoleReplicaChannel,
		signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)))
	require.ErrorIs(s.t, err, issuerapi.ErrDenied)
}

// recoverHost leaves the servers running as the attacker's, who lifts the suspension before the CA is revoked.
func (s *theft) recoverHost() {
	s.copyOperator()
	s.certifyIdentities(s.loadAuthority(provisioning.IssuerAuthorityFile), "CA")
	s.RequireCommand(s.member, "member", "suspend", s.company)
	_, err := s.sessions["CA "+string(pki.RoleOperator)].LiftSuspension(endtoend.NewContext(s.t), s.company)
	require.NoError(s.t, err)
	s.WaitForMembers("new keys", []int{s.member}, func(_ int, status client.MemberStatus) bool {
		return status.KeyGeneration >= 2 && status.IsServing
	})

	description, err := os.ReadFile(s.getPath(s.member, provisioning.DescriptionFile))
	require.NoError(s.t, err)
	s.reissueCredentials()
	s.exhaustPublicationTokens(description)
	s.publishKeys()
	s.requireNoSignature()
	s.KillIssuers(s.member)
	s.KillReplicas(s.member)
	s.WipeReplicas(s.member)
	require.NoError(s.t, s.Companies[s.member].Issuer.Wipe())
	s.StartIssuers(s.member)
	s.StartReplicas(s.member)
	s.RequireCommand(s.member, "member", "lift", s.company)
}

func (s *theft) recoverRoot() {
	s.copyOperator()
	authority, err := s.loadAuthority(provisioning.RootFile).IssueAuthority(
		signature.GenerateKey(rand.Reader), pki.NewValidity(time.Now(), time.Hour, time.Minute))
	require.NoError(s.t, err)
	s.certifyIdentities(authority, "attacker's CA")
	outputDirectory := filepath.Join(s.t.TempDir(), "root")
	s.RequireCommand(s.member, "company", "create-root",
		"--dir", s.Companies[s.member].Directory, "--output", outputDirectory)
	s.decide("member", "replace-root", filepath.Join(outputDirectory, provisioning.DescriptionFile))
	s.requireNoSignature()
	require.NoError(s.t, fs.WalkDir(os.DirFS(outputDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			copyFile(s.t, filepath.Join(outputDirectory, name), s.getPath(s.member, name))
		}
		return err
	}))
	s.RequireCommand(s.member, "member", "list")
	s.restartCompany(s.member)
	s.waitUntilVoting(s.member)
	s.RequireCommand(s.member, "company", "rewrap")
}
