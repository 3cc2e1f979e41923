package writeframe

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Ledger holds the writes of one host.
type Ledger struct {
	ClusterID wire.Digest
	HostKey   signature.Signer
	// Random must have a secret seed, because it hides each write from the holders of its neighbours' receipts.
	Random *rand.ChaCha8
	// CompleteWrite ends a write that is not done, and calls EndWrite.
	CompleteWrite func(write *Write, err error)
	// RefuseSession fails the writes that wait behind one that was not admitted, if they had started by signTime. Each
	// would take a frame for the same result. The refusals may precede the start of a later write, which needs its own.
	RefuseSession func(write *Write, signTime time.Time)

	// sent holds the writes that were sent and are not done. expiryTime is not after the expiry of any of them.
	sent       []*Write
	expiryTime time.Time
}

// Attempt is one signed request.
type Attempt struct {
	Writes  []*Write
	Request *operation.Request
	// UnknownSigner have refused the attempt because their log lacks a certificate.
	UnknownSigner quorum.MemberSet

	signTime time.Time
	signers  []*Signer
	// refusing have refused it for good, and notAdmitted among them for its certificate.
	refusing, notAdmitted quorum.MemberSet
	// blamed holds the indexes of the writes that refusals have named.
	blamed []int
}

// SignAttempt signs the writes of a frame. A single one needs no delegation, so its session signs it.
func (l *Ledger) SignAttempt(now time.Time, writes []*Write) Attempt {
	attempt := Attempt{Writes: writes, signTime: now, signers: make([]*Signer, len(writes))}
	parts, bodies := make([]wire.RequestBody, len(writes)), make([]*wire.RequestBody, len(writes))
	for index, write := range writes {
		signer, body := write.holder.GetSigner(), &parts[index]
		body.SessionId, body.DeadlineNs, body.Attempt = write.id[:], write.Deadline.UnixNano(), write.attemptCount
		body.Transaction, body.MembershipCommand = write.Transaction, write.MembershipCommand
		body.RewindSequence = write.RewindSequence
		if !signer.isInLog {
			body.SignerChain = signer.Chain
		}
		if len(bodies) > 1 {
			if signer.delegation.Signature == nil {
				signer.delegation = operation.SignDelegation(l.ClusterID, signer.Signer, l.HostKey.GetPublicKey(), signer.NotAfter)
			}
			signer.delegation.ApplyTo(body)
		}
		if write.attemptCount++; write.attemptCount == 1 {
			l.recordFirstSend(write)
		}
		bodies[index], attempt.signers[index] = body, signer
	}
	if len(bodies) > 1 {
		attempt.Request = operation.SignFrame(l.ClusterID, l.HostKey, bodies)
	} else {
		attempt.Request = operation.SignRequest(l.ClusterID, attempt.signers[0].Signer, bodies[0])
	}
	return attempt
}

// RecordRefusal takes a refusal that counts (R8), or nil. It reports whether the member would refuse the attempt again.
func (a *Attempt) RecordRefusal(member int, refusal *wire.Refusal) (isLasting bool) {
	switch refusal.GetReason() {
	case wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER:
		a.UnknownSigner.Add(member)
	case wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED:
		a.notAdmitted.Add(member)
		a.refusing.Add(member)
	case wire.RefusalReason_REFUSAL_REASON_INVALID, wire.RefusalReason_REFUSAL_REASON_PAST_DEADLINE,
		wire.RefusalReason_REFUSAL_REASON_DEADLINE_TOO_FAR:
		a.refusing.Add(member)
	default:
		return false
	}
	if len(a.blamed) < wire.MaxMemberCount {
		a.blamed = append(a.blamed, int(min(refusal.WriteIndex, uint32(len(a.Writes)-1))))
	}
	return true
}

// NeedsNewFrames reports that a repetition would carry other certificates, with which the writes may not fit one frame.
func (a *Attempt) NeedsNewFrames() bool {
	for index, write := range a.Writes {
		signer := write.holder.GetSigner()
		lacksChain := !signer.isInLog && a.Request.Writes[index].Body.SignerChain == nil
		if signer != a.signers[index] || lacksChain {
			return true
		}
	}
	return len(a.blamed) > 0
}

// canCertificateHelp reports that the write at index lacked its chain, or that the session has a newer one.
func (a *Attempt) canCertificateHelp(index int) bool {
	return a.Request.Writes[index].Body.SignerChain == nil || a.signers[index] != a.Writes[index].holder.GetSigner()
}

// IsolateBlamedWrites has each write that a refusal named travel alone and with its chain, so that it holds up no
// other. It precedes the queueing of the writes of an attempt without an outcome.
func (a *Attempt) IsolateBlamedWrites() {
	for _, index := range a.blamed {
		a.Writes[index].needsOwnFrame, a.signers[index].isInLog = true, false
	}
}

// ApplyRefusals reports whether the attempt is over, so that its unfinished writes belong in other frames. It acts only
// on refusals by more than f members, so Byzantine ones can neither fail nor repeat a write (W5).
func (l *Ledger) ApplyRefusals(a *Attempt, members *membership.MemberList) (isOver bool) {
	faultCount, quorumSize := members.GetFaultCount(), members.GetQuorumSize()
	isNotAdmitted := a.notAdmitted.GetCount() >= quorumSize
	switch write := a.Writes[0]; {
	case len(a.Writes) > 1:
		return (a.UnknownSigner | a.refusing).GetCount() > faultCount
	case (isNotAdmitted || a.UnknownSigner.GetCount() > faultCount) && a.canCertificateHelp(0):
	case isNotAdmitted:
		l.refuseSigner(write, a.signTime)
	case a.refusing.GetCount() >= quorumSize:
		l.completeOpenWrite(write, hostapi.ErrRefused)
	default:
		return false
	}
	return true
}

// ApplyOutcome completes the writes whose results are definite, or that no other certificate can help. The rest belong
// in other frames.
func (l *Ledger) ApplyOutcome(a *Attempt, outcome *quorum.WriteOutcome) {
	for index, write := range a.Writes {
		if write.holder.IsDone() {
			continue
		}
		write.Result.Reset()
		switch err := wire.DecodeBounded(outcome.Results[index], &write.Result); {
		case err != nil:
			l.CompleteWrite(write, fmt.Errorf("decode the result that a quorum signed: %w", err))
		case write.Result.IsRecorded:
			write.Outcome, write.Index, a.signers[index].isInLog, a.signers[index].isRefused = outcome, index, true, false
			l.CompleteWrite(write, nil)
		case write.Result.Code != wire.Code_CODE_NOT_ADMITTED:
			l.CompleteWrite(write, fmt.Errorf("the replicas did not record the request: code=%s", write.Result.Code))
		case a.canCertificateHelp(index):
			write.needsOwnFrame, a.signers[index].isInLog = true, false
		default:
			l.refuseSigner(write, a.signTime)
		}
	}
}

// refuseSigner takes a write that was not admitted with its session's current certificate.
func (l *Ledger) refuseSigner(write *Write, signTime time.Time) {
	l.completeOpenWrite(write, hostapi.ErrNotAdmitted)
	write.holder.GetSigner().isRefused = true
	l.RefuseSession(write, signTime)
}

func (l *Ledger) completeOpenWrite(write *Write, err error) {
	if !write.holder.IsDone() {
		l.CompleteWrite(write, err)
	}
}
