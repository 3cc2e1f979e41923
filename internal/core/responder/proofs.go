package responder

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A turn verifies proofsPerTurn session proofs, with their signatures in one batch, or resumes sessionsPerTurn.
const (
	proofsPerTurn   = 16
	sessionsPerTurn = 128
)

// sessionVerdict is the state of one proof in a turn.
type sessionVerdict struct {
	proof     *wire.SessionProof
	identity  *membership.Identity
	isResumed bool
	err       error
}

// runProofs decodes the control, opens its sessions, and signs the channel's binding.
func (r *request) runProofs(worker *Worker) (isUnfinished bool) {
	c, now := r.channel, worker.now
	if r.control == nil {
		if err := r.decodeControl(); err != nil {
			r.refuse(err)
			c.endProofs(r)
			r.returnToLoop(stageAnswer)
			return false
		}
		r.control.hostKey = c.proveHostKey(&r.control.RequestControl)
	}
	if proofs := r.control.Sessions[len(r.message.GetSessions()):]; len(proofs) > 0 {
		r.openSessions(proofs, now)
		if len(r.message.Sessions) < len(r.control.Sessions) {
			return true
		}
	}
	account := r.account
	c.endProofs(r)
	if keys := c.server.loadKeys(now); keys.err == nil && !r.control.mayBeForeign {
		c.bindKeys(keys)
	}
	r.stage = stageControl
	switch needsSessions := r.control.needsSessions(); {
	case needsSessions && c.waitForProofs(r):
		return false
	case needsSessions && r.account != account: // The rest is in the share of the new account.
		r.submitJob(r.getControlClass(), now)
		return false
	}
	return r.runControl(worker)
}

// proveHostKey returns the channel's host key, or nil if control names another or the host has not proved one (R1).
func (c *Channel) proveHostKey(control *wire.RequestControl) []byte {
	c.mutex.Lock()
	hostKey := c.hostKey
	c.mutex.Unlock()
	if hostKey == nil && c.verifyHostKey(control, c.server.config.Genesis.ClusterID) {
		c.mutex.Lock()
		if c.hostKey == nil {
			c.hostKey = bytes.Clone(control.HostKey)
			copy(c.hostKeyStart[:], c.hostKey)
		}
		hostKey = c.hostKey
		c.mutex.Unlock()
	}
	if len(control.HostKey) > 0 && !bytes.Equal(control.HostKey, hostKey) {
		return nil
	}
	return hostKey
}

func (c *Channel) verifyHostKey(control *wire.RequestControl, clusterID wire.Digest) bool {
	for _, proof := range control.ChannelProofs {
		if int(proof.GetMember()) == c.server.config.Self {
			hostProof := &wire.HostProof{PublicKey: control.HostKey, Signature: proof.GetSignature()}
			return c.exporter.VerifyHost(clusterID, c.server.sessionSignatures, hostProof)
		}
	}
	return false
}

// openSessions adds the results of the first proofs to the request's message.
func (r *request) openSessions(proofs []*wire.SessionProof, now time.Time) {
	s, hostKey := r.getServer(), r.control.hostKey
	// The list is loaded first, so that a token never names a later one than its chain was verified under.
	members := s.node.GetServingState().Members
	for _, verdict := range r.verifyProofs(proofs, members, now) {
		result, err := &wire.SessionResult{Session: verdict.proof.Session}, verdict.err
		if err == nil {
			err = r.channel.openSession(verdict.proof, verdict.identity, now)
		}
		switch {
		case err != nil:
			result.Refusal = s.buildRefusal(err)
			r.control.mayBeForeign = r.control.mayBeForeign || mayBeForeign(err)
		case verdict.isResumed:
			s.config.Counters.ResumedSessionCount.Add(1)
		default:
			result.ResumptionToken = s.config.ResumptionKey.IssueToken(members, verdict.proof.Chain, hostKey, verdict.identity)
		}
		r.getMessage().Sessions = append(r.getMessage().Sessions, result)
	}
}

// verifyProofs returns the verdicts on as many of proofs as fit a turn.
func (r *request) verifyProofs(
	proofs []*wire.SessionProof, members *membership.MemberList, now time.Time,
) (verdicts []sessionVerdict) {
	s, hostKey := r.getServer(), r.control.hostKey
	var entries []signature.Entry
	var verdictIndexes []int
	for chainCount := 0; len(verdicts) < min(len(proofs), sessionsPerTurn) && chainCount < proofsPerTurn; {
		proof := proofs[len(verdicts)]
		identity := s.config.ResumptionKey.OpenToken(members, proof.Chain, hostKey, proof.ResumptionToken)
		if identity != nil && identity.CheckValidity(now) == nil {
			verdicts = append(verdicts, sessionVerdict{proof: proof, identity: identity, isResumed: true})
			continue
		}
		chainCount++
		identity, err := s.node.VerifyChain(proof.Chain, now, pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer)
		switch {
		case err != nil:
			err = fmt.Errorf("%w: %w", service.ErrSessionNotAdmitted, err)
		case hostKey == nil:
			err = r.explainMissingHostKey(identity)
		default:
			message := channel.BuildEndorsementBytes(s.config.Genesis.ClusterID, proof.Chain, hostKey)
			entries = append(entries, signature.Entry{PublicKey: identity.PublicKey, Message: message,
				Signature: proof.Signature})
			verdictIndexes = append(verdictIndexes, len(verdicts))
		}
		verdicts = append(verdicts, sessionVerdict{proof: proof, identity: identity, err: err})
	}
	for _, index := range s.sessionSignatures.FindInvalid(entries) {
		verdict := &verdicts[verdictIndexes[index]]
		verdict.err = fmt.Errorf("%w: id=%s", channel.ErrInvalidSession, verdict.identity.ID)
	}
	return verdicts
}

// explainMissingHostKey tells a host with the trust file of an earlier cluster what has happened.
func (r *request) explainMissingHostKey(identity *membership.Identity) error {
	cause := fmt.Errorf("%w: id=%s", channel.ErrInvalidSession, identity.ID)
	return service.ExplainInvalidProof(r.getServer().config.Genesis, cause, func(clusterID wire.Digest) bool {
		return r.channel.verifyHostKey(&r.control.RequestControl, clusterID)
	})
}
