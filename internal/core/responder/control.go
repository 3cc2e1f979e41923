package responder

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// controlProgress is the state of a request's control.
type controlProgress struct {
	wire.RequestControl
	// hostKey is the result of Channel.proveHostKey.
	hostKey []byte
	// subscribedCount entries of Subscriptions are applied.
	subscribedCount int
	// mayBeForeign withholds the bindings from a stranger. A host of another cluster would find them invalid, and drop
	// the refusal with them.
	mayBeForeign bool
	// hasIssuerChain reports a valid chain in an issuer check, for which R7 applies without a session.
	hasIssuerChain bool
}

// needsSessions reports work that must follow the channel's earlier proofs.
func (p *controlProgress) needsSessions() bool {
	hasCall := p.Call != nil && p.GetIssuerCheck() == nil
	return hasCall || len(p.Subscriptions) > 0
}

func (r *request) getControlClass() scheduling.Class {
	switch r.content.Class {
	case wire.RequestClass_REQUEST_CLASS_READ:
		return scheduling.NewReads
	case wire.RequestClass_REQUEST_CLASS_REVOCATION, wire.RequestClass_REQUEST_CLASS_WRITE:
		return scheduling.NewWrites
	case wire.RequestClass_REQUEST_CLASS_SESSION:
		return scheduling.OtherRequests
	default:
		return scheduling.NewBulkReads
	}
}

// decodeControl sets r.control, unless the control is malformed or does not fit the request's class.
func (r *request) decodeControl() error {
	control, class := &controlProgress{}, r.content.Class
	// The copy keeps what outlives the request, such as a cached certificate, out of a buffer that is reused.
	if err := wire.DecodeBounded(bytes.Clone(r.content.Control), &control.RequestControl); err != nil {
		return fmt.Errorf("%w: control: %w", service.ErrInvalidMessage, err)
	}
	isSessionWork := len(control.Sessions) > 0 || len(control.HostKey) > 0
	isBulkWork := len(control.Subscriptions) > 0 || control.GetBackupFetch() != nil || control.GetAuditFetch() != nil
	allowsCall := r.isBulk() || class == wire.RequestClass_REQUEST_CLASS_SESSION
	switch {
	case len(control.Sessions) > exchange.MaxSessionProofCount:
		return fmt.Errorf("%w: %d sessions, limit %d",
			service.ErrInvalidMessage, len(control.Sessions), exchange.MaxSessionProofCount)
	case isSessionWork && !r.mayHaveProofs(), isBulkWork && !r.isBulk(), control.Call != nil && !allowsCall:
		return fmt.Errorf("%w: the control does not fit %s", service.ErrInvalidMessage, class)
	}
	r.control = control
	return nil
}

// runControl applies what follows the proofs in a control, up to its call.
func (r *request) runControl(worker *Worker) (isUnfinished bool) {
	if r.control.subscribedCount == 0 && len(r.control.ClosedSessions) > 0 {
		r.channel.closeListedSessions(r.control.ClosedSessions)
	}
	if r.updateSubscriptions(worker.now) {
		return true
	}
	r.stage = r.getStageAfterCheck()
	if r.control.WatchCheck != nil && r.startWatchCheck(worker) {
		return false
	}
	if r.stage == stageCall {
		r.runCall(worker.now)
	} else {
		r.returnToLoop(stageWork)
	}
	return false
}

func (r *request) getStageAfterCheck() stage {
	if r.control.Call != nil {
		return stageCall
	}
	return stageWork
}

func (c *Channel) closeListedSessions(numbers []uint32) {
	slices.Sort(numbers)
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	c.closeSessions(func(entry *sessionEntry) bool {
		_, isListed := slices.BinarySearch(numbers, entry.number)
		return isListed
	})
}

// runCall gives r up.
func (r *request) runCall(now time.Time) {
	if check := r.control.GetIssuerCheck(); check != nil {
		r.endCall(nil, r.checkIssuer(check, now))
	} else if caller := r.findCaller(now); caller == nil {
		r.endCall(nil, service.ErrNoSession)
	} else {
		r.getServer().config.Driver.HandleCall(&r.control.RequestControl, caller, r.endCall)
	}
}

// findCaller returns the caller of Driver.HandleCall, or nil.
func (r *request) findCaller(now time.Time) *membership.Identity {
	switch call := r.control.Call.(type) {
	case *wire.RequestControl_BackupFetch:
		return r.channel.GetIdentity(call.BackupFetch.GetSession(), now)
	case *wire.RequestControl_AuditFetch:
		return r.channel.GetIdentity(call.AuditFetch.GetSession(), now)
	}
	if state, _ := r.channel.getState(); state != channelAuthenticated {
		return nil
	}
	return r.channel.holder
}

// endCall takes a reply, which may be nil, or the cause of a refusal.
func (r *request) endCall(reply *wire.MemberMessage, cause error) {
	if cause != nil {
		r.refuse(cause)
		r.returnToLoop(stageAnswer)
		return
	}
	message := r.getMessage()
	message.StatusReport, message.BackupPart = reply.GetStatusReport(), reply.GetBackupPart()
	message.AuditPage = reply.GetAuditPage()
	r.returnToLoop(stageWork)
}

// checkIssuer serves a host that is about to send its JWT to an issuer, and so may have no session (R10).
func (r *request) checkIssuer(check *wire.IssuerCheck, now time.Time) error {
	// The epoch is loaded first, so that the verdict is not older than it.
	s := r.getServer()
	keys := s.loadKeys(now)
	issuer, err := service.VerifyIssuer(s.config.Genesis, s.node, check, now)
	if err != nil {
		r.control.mayBeForeign = mayBeForeign(err)
		return err
	}
	r.control.hasIssuerChain = true
	if err := service.CheckAdmitted(s.node, issuer); err != nil {
		return err
	}
	if keys.err != nil {
		return keys.err
	}
	r.getMessage().IssuerAdmission = r.nameEpoch(keys.serving)
	return nil
}

// nameEpoch returns the digest of the started epoch, and adds its record to the message unless the host has it.
func (r *request) nameEpoch(serving *node.ServingState) []byte {
	epoch := serving.Epoch
	if !bytes.Equal(r.control.EpochDigest, epoch.Digest[:]) {
		r.getMessage().Epoch = epoch.Encoded
	}
	return epoch.Digest[:]
}
