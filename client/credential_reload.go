package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

// SetCredential replaces the session's key and certificate with ones for the same SPIFFE ID, such
// as those that an external PKI has renewed. Requests and watches in progress continue. It fails
// with ErrInvalid if the replicas would refuse the chain, unless they would refuse the current one too.
func (s *Session) SetCredential(replacement Credential) error {
	credential, chain, err := replacement.parse()
	if err != nil {
		return fmt.Errorf("%w: credential: %w", ErrInvalid, err)
	}
	identity := chain.GetUnverifiedIdentity()
	if identity.ID != s.id {
		return fmt.Errorf("%w: the certificate is for %s, expected %s", ErrInvalid, identity.ID, s.id)
	}
	if err := checkUnexpired(identity); err != nil {
		return err
	}
	if err := s.verifyChain(credential.Chain); err != nil && s.verifyChain(s.replicas.GetCredential().Chain) == nil {
		return fmt.Errorf("%w: the certificate chain of %s: %w", ErrInvalid, s.id, err)
	}
	r := &s.renewer
	if cancel := r.cancelAttempt.Load(); cancel != nil { // The replacement would supersede its result.
		(*cancel)()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.replicas.SetCredential(credential)
	r.notAfter.Store(&identity.NotAfter)
	r.backoff.Reset()
	if !r.isStopped.Load() {
		r.timer.Reset(computeRenewalDelay(identity))
	}
	return nil
}

func (s *Session) verifyChain(chain *wire.CertificateChain) error {
	_, err := s.client.trust.getMembers().VerifyChainOfAnyStanding(chain, time.Now(), pki.RoleWorkload, pki.RoleOperator)
	return err
}

// CheckAdmission confirms by a verified read that the cluster accepts the session's certificate. It
// returns ErrDenied for one that is expired, revoked or not under its company's root.
func (s *Session) CheckAdmission(ctx context.Context) error {
	_, err := s.readEpoch(ctx, &wire.EpochQuery{})
	return err
}

// CheckAdmissions returns the result of CheckAdmission for each of sessions, which must be c's. Its reads share their
// messages. It replaces no expired certificate.
func (c *Client) CheckAdmissions(ctx context.Context, sessions []*Session) []error {
	const subject = "admission"
	readers := make([]*connpool.Session, len(sessions))
	for index, session := range sessions {
		if session.client != c {
			return slices.Repeat([]error{fmt.Errorf("%w: sessions[%d] has another Client", ErrInvalid, index)}, len(sessions))
		}
		readers[index] = session.replicas
	}
	// Only an admitted reader learns that an epoch is absent. That answer is a few bytes, and never changes.
	absentEpoch := &wire.EpochQuery{Number: new(uint64(math.MaxUint64))}
	answers, errs := c.pool.ReadAsEach(ctx, readers, &wire.Query{Kind: &wire.Query_Epoch{Epoch: absentEpoch}})
	for index, err := range errs {
		if err != nil {
			errs[index] = convertReadError(err, subject)
		} else if code := answers[index].Result.GetCode(); code != wire.Code_CODE_NOT_FOUND {
			errs[index] = convertCode(code, subject)
		}
	}
	return errs
}

// ListFingerprints returns all fingerprints whose revocation covers a credential, which may have expired. It
// fails with ErrInvalid if the credential is not under its company's current root.
func (c *Client) ListFingerprints(credential Credential) ([][]byte, error) {
	return c.listChainFingerprints(credential.getKeyPair().Chain)
}

// ListFingerprints is Client.ListFingerprints for the session's current credential. The first is that of its leaf.
func (s *Session) ListFingerprints() ([][]byte, error) {
	return s.client.listChainFingerprints(s.replicas.GetCredential().Chain)
}

func (c *Client) listChainFingerprints(encoded *wire.CertificateChain) ([][]byte, error) {
	chain, err := pki.ParseChain(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: credential: %w", ErrInvalid, err)
	}
	claimed, verificationTime := chain.GetUnverifiedIdentity(), time.Now()
	if verificationTime.After(claimed.NotAfter) {
		verificationTime = claimed.NotAfter
	} else if verificationTime.Before(claimed.NotBefore) {
		verificationTime = claimed.NotBefore
	}
	identity, err := c.trust.getMembers().VerifyChainOfAnyStanding(encoded, verificationTime, pki.RoleWorkload, pki.RoleOperator)
	if err != nil {
		return nil, fmt.Errorf("%w: the certificate chain of %s: %w", ErrInvalid, claimed.ID, err)
	}
	var fingerprints [][]byte
	for _, fingerprint := range identity.Fingerprints {
		fingerprints = append(fingerprints, fingerprint[:])
	}
	return fingerprints, nil
}

// ReadRevocationSequence returns a sequence number that rises with each revocation by the session's company, and
// with its new root. The result of HasRevokedCertificate holds for as long as it is unchanged.
func (s *Session) ReadRevocationSequence(ctx context.Context) (uint64, error) {
	query := &wire.AdmissionQuery{Subject: &wire.Subject{Id: s.id}, IncludeRevocationSequence: true}
	answer, err := s.read(ctx, s.id, &wire.Query{Kind: &wire.Query_Admission{Admission: query}})
	return answer.Result.GetRevocationSequence(), err
}

// HasRevokedCertificate reports whether the session's company has revoked the session's certificate or, whether
// expired or not, one whose key has one of fingerprints, which must not be empty.
func (s *Session) HasRevokedCertificate(ctx context.Context, fingerprints [][]byte) (bool, error) {
	return s.hasRevokedCertificate(ctx, fingerprints, 0)
}

// GetFirstIssuanceTime returns the time by which a cutoff covers the session's current credential: that of its
// enrollment or login, or the Unix epoch if its certificate lacks it.
func (s *Session) GetFirstIssuanceTime() time.Time {
	chain, err := pki.ParseChain(s.replicas.GetCredential().Chain)
	if err != nil {
		return time.Unix(0, 0)
	}
	return time.Unix(chain.GetUnverifiedIdentity().FirstIssuedUnix, 0)
}

// HasRevokedCertificateSince is HasRevokedCertificate that also reports a cutoff later than firstIssuanceTime, the
// earliest GetFirstIssuanceTime of those certificates.
func (s *Session) HasRevokedCertificateSince(
	ctx context.Context, fingerprints [][]byte, firstIssuanceTime time.Time,
) (bool, error) {
	return s.hasRevokedCertificate(ctx, fingerprints, max(1, firstIssuanceTime.Unix()))
}

// hasRevokedCertificate uses the first issuance of the session's own certificate if firstIssuedS is 0.
func (s *Session) hasRevokedCertificate(ctx context.Context, fingerprints [][]byte, firstIssuedS int64) (bool, error) {
	var queries []*wire.Query
	for chunk := range slices.Chunk(fingerprints, pki.MaxFingerprintCount) {
		query := &wire.AdmissionQuery{Subject: &wire.Subject{Id: s.id, Fingerprints: chunk, FirstIssuedS: firstIssuedS}}
		queries = append(queries, &wire.Query{Kind: &wire.Query_Admission{Admission: query}})
	}
	err := s.renewer.runAdmitted(ctx, func() error {
		answers, err := s.replicas.ReadAll(ctx, queries)
		if err != nil {
			return convertReadError(err, s.id)
		}
		for _, answer := range answers {
			if err := convertCode(answer.Result.Code, s.id); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errRevoked) {
		return true, nil
	}
	return false, err
}

func checkUnexpired(identity pki.Identity) error {
	if time.Now().After(identity.NotAfter) {
		return fmt.Errorf("%w: the certificate of %s expired at %s; enroll again", ErrDenied, identity.ID, identity.NotAfter.Format(time.RFC3339))
	}
	return nil
}
