package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// chainCacheSize covers the open sessions, whose chains their first writes repeat. The cache also moves
// the cost of a chain from execution to admission, which runs in parallel.
const chainCacheSize = 1 << 18

// maxVerifiedChainCount bounds one call of AdmitRequest. A chain can take 2 ms, and a frame can hold 200.
const maxVerifiedChainCount = 8

var signerRoles = []pki.Role{pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer, pki.RoleReplicaSigning}

// Errors of AdmitRequest and CheckBinding.
var (
	ErrUnknownSigner  = errors.New("the log holds no valid certificate for the signer; resend the request with its chain")
	ErrNotAdmitted    = errors.New("signer is not admitted")
	ErrPastDeadline   = errors.New("request is past its deadline")
	ErrDeadlineTooFar = errors.New("request deadline is too far ahead")
	ErrKeyRetired     = errors.New("signing key is retired")
	ErrRevoked        = errors.New("certificate or identity is revoked")
	// ErrAdmissionUnfinished asks for another call, which finds the chains of this one in the cache.
	ErrAdmissionUnfinished = errors.New("the request has further certificate chains to verify")
)

// WriteError is the reason for which one write of a request is not admitted.
type WriteError struct {
	Index int
	error
}

func (e WriteError) Unwrap() error { return e.error }

// AdmitRequest returns the first signer, who is charged for the request (V5), if the request may be queued (W1). A
// frame is queued whole, so each of its writes must be admitted, and all must be of one company.
func (m *Machine) AdmitRequest(request *operation.Request, now time.Time) (*membership.Identity, error) {
	return readLatest(m, func(state *stateView) (first *membership.Identity, err error) {
		verifiedCount := 0
		for index, write := range request.Writes {
			if chain := write.Body.SignerChain; request.IsFrame() && len(chain.GetCertificates()) > 0 && !state.latest.chains.HasChain(chain) {
				if verifiedCount++; verifiedCount > maxVerifiedChainCount {
					return nil, ErrAdmissionUnfinished
				}
			}
			signer, err := m.admitWrite(state, write.Body, now)
			if first = cmp.Or(first, signer); err == nil && signer.Member != first.Member {
				err = fmt.Errorf("%w: member=%d in a frame of member=%d", operation.ErrInvalidRequest, signer.Member, first.Member)
			}
			if err != nil {
				return nil, WriteError{Index: index, error: err}
			}
		}
		return first, nil
	})
}

func (m *Machine) admitWrite(state *stateView, body *wire.RequestBody, now time.Time) (*membership.Identity, error) {
	if isDeadlineTooFar(body, now.UnixNano(), m.genesis.Message.Parameters.MaxClockSkewNs) {
		return nil, fmt.Errorf("%w: deadline_ns=%d now_ns=%d limit=%s", ErrDeadlineTooFar, body.DeadlineNs, now.UnixNano(), operation.MaxDeadlineDistance)
	}
	stored, _ := state.loadSigner(state.latest.signers, body.SignerKey)
	signer, err := state.admitSigner(state.latest.chains, body, stored, now)
	if err != nil {
		return nil, err
	}
	isPastDeadline := body.DeadlineNs < now.UnixNano()
	switch {
	case !isPastDeadline && !signer.isUsedSigningKey:
	case state.findOutcome(state.latest.outcomes, signer.computeOutcomeID(body), nil) != nil: // A new attempt fetches the outcome (W4).
	case isPastDeadline:
		return nil, fmt.Errorf("%w: deadline_ns=%d now_ns=%d", ErrPastDeadline, body.DeadlineNs, now.UnixNano())
	default:
		return nil, fmt.Errorf("%w: the signing key was already in the log", ErrNotAdmitted)
	}
	return signer.Identity, nil
}

// CheckBinding returns ErrKeyRetired or ErrRevoked if the binding has lapsed (K3, M10). It accepts a
// signing key that the log does not hold yet (K4).
func (m *Machine) CheckBinding(binding *membership.Binding) error {
	_, err := readLatest(m, func(state *stateView) (struct{}, error) {
		key, keys := binding.Signing.PublicKey, state.latest.head.Epoch.GetMemberKeys(binding.Member)
		if binding.Signing.Interim != nil {
			return struct{}{}, fmt.Errorf("%w: member=%d: an interim key binds only clients", ErrKeyRetired, binding.Member)
		}
		if !bytes.Equal(key, keys.ActiveKey) && !bytes.Equal(key, keys.StandbyKey) && state.loadSigningKey(key) != nil {
			return struct{}{}, fmt.Errorf("%w: member=%d epoch=%d", ErrKeyRetired, binding.Member, state.latest.head.Epoch.Number)
		}
		if err := state.checkRevocation(binding.Channel); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, state.checkRevocation(binding.Signing)
	})
	return err
}

func isDeadlineTooFar(body *wire.RequestBody, nowNs, toleranceNs int64) bool {
	return body.DeadlineNs > nowNs+int64(operation.MaxDeadlineDistance)+toleranceNs
}

// admittedSigner is the verified, unexpired and unrevoked signer of a request.
type admittedSigner struct {
	*membership.Identity
	// shouldBeSaved reports that the request's chain is new to the log.
	shouldBeSaved bool
	// isUsedSigningKey marks a replica key that is or was in the log. It can fetch the outcome of its
	// own installation, and changes nothing (P3).
	isUsedSigningKey bool
}

// admitSigner requires as stored the result of loadSigner.
func (r *recordReader) admitSigner(chains membership.ChainVerifier, body *wire.RequestBody, stored *membership.Identity, now time.Time) (admittedSigner, error) {
	if len(body.SignerChain.GetCertificates()) == 0 {
		if stored == nil || stored.CheckValidity(now) != nil {
			return admittedSigner{}, ErrUnknownSigner
		}
		if err := r.checkRevocation(stored); err != nil {
			if stored.FirstIssuedUnix == 0 && r.findCutoffSequence(stored) != 0 {
				return admittedSigner{}, ErrUnknownSigner // Earlier rules did not record the time, which the chain may have.
			}
			return admittedSigner{}, fmt.Errorf("%w: %w", ErrNotAdmitted, err)
		}
		return admittedSigner{Identity: stored}, nil
	}
	signer, err := r.admitChain(chains, body, stored, now)
	if err != nil {
		return admittedSigner{}, fmt.Errorf("%w: %w", ErrNotAdmitted, err)
	}
	return signer, nil
}

func (r *recordReader) admitChain(chains membership.ChainVerifier, body *wire.RequestBody, stored *membership.Identity, now time.Time) (admittedSigner, error) {
	identity, err := chains.VerifyChain(body.SignerChain, now, signerRoles...)
	if err != nil {
		return admittedSigner{}, err
	}
	if !bytes.Equal(identity.PublicKey, body.SignerKey) {
		return admittedSigner{}, fmt.Errorf("the chain of %s certifies another key", identity.ID)
	}
	// Otherwise a request without a chain could execute once under each of the key's identities.
	if stored != nil && stored.ID != identity.ID {
		return admittedSigner{}, fmt.Errorf("the key of %s already signs for %s", identity.ID, stored.ID)
	}
	if err := r.checkRevocation(identity); err != nil {
		return admittedSigner{}, err
	}
	if identity.Role == pki.RoleReplicaSigning {
		if r.members.IsRemoved(identity.Member) {
			return admittedSigner{}, fmt.Errorf("%s belongs to a removed company", identity.ID)
		}
		if identity.Interim != nil && r.rules.Has(rules.ImmediateKeyRevocation) {
			return admittedSigner{}, fmt.Errorf("%s is an interim key, which only votes", identity.ID)
		}
		var command wire.MembershipCommand
		if r.rules.Decode(body.MembershipCommand, &command) != nil || command.GetInstallKeys() == nil {
			return admittedSigner{}, fmt.Errorf("%s may only install keys", identity.ID)
		}
		return admittedSigner{Identity: identity, isUsedSigningKey: r.loadSigningKey(identity.PublicKey) != nil}, nil
	}
	isNew := stored == nil || identity.NotAfter.After(stored.NotAfter) || r.checkRevocation(stored) != nil
	return admittedSigner{Identity: identity, shouldBeSaved: isNew}, nil
}

// applyBlockRules returns members for the verification of chains in this block.
func (e *executor) applyBlockRules(members *membership.MemberList) *membership.MemberList {
	if !e.rules.Has(rules.RestrictedAuthorities) {
		return members.WithOriginalRules()
	}
	if !e.rules.Has(rules.KnownOrigins) {
		return members.WithAnyKeyUsage()
	}
	return members
}

// convertToBlockRules returns identity without the fields that this block's rules do not record.
func (e *executor) convertToBlockRules(identity *membership.Identity) *membership.Identity {
	if e.rules.Has(rules.OmittedGroups) || (e.rules.Has(rules.BoundedRevocations) && identity.OmittedGroups == nil) {
		return identity
	}
	converted := &membership.Identity{Member: identity.Member, Identity: identity.Identity}
	if !e.rules.Has(rules.UntracedSigners) {
		converted.Identity = identity.WithoutUntracedFingerprints()
	}
	if !e.rules.Has(rules.BoundedRevocations) {
		converted.FirstIssuedUnix, converted.RootSigned, converted.Groups = 0, nil, nil
	}
	converted.OmittedGroups = nil
	return converted
}

// getChainVerifier bypasses the cache under earlier rules, because it holds verdicts of the current ones.
func (e *executor) getChainVerifier() membership.ChainVerifier {
	if !e.rules.Has(rules.KnownOrigins) {
		return e.applyBlockRules(e.members)
	}
	return e.chains
}

func (e *executor) saveSigner(identity *membership.Identity) {
	if e.rules.Has(rules.SignerQuota) && !e.reserveSignerRecord(identity) {
		return
	}
	record := e.members.EncodeIdentity(identity)
	if e.versionFloor == 0 {
		record.RootSigned = nil // Only a restored cluster reads it, and a restore deletes these records.
	}
	e.saveRecord(buildKey(tableSigner, identity.PublicKey), record)
	e.signers.setIdentity(identity.PublicKey, e.members.DecodeIdentity(record, bytes.Clone(identity.PublicKey)))
	e.scheduleTimer(buildTimerKey(computeSignerRemovalTime(record), timerSigner, identity.PublicKey), nil)
}

// VerifyChain is MemberList.VerifyChain with the cache that admission and execution use. The
// identity is shared and immutable.
func (m *Machine) VerifyChain(chain *wire.CertificateChain, now time.Time, roles ...pki.Role) (*membership.Identity, error) {
	return m.latest.Load().chains.VerifyChain(chain, now, roles...)
}
