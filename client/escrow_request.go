package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// defaultEscrowLifetime is added to the policy's delay.
const defaultEscrowLifetime = 24 * time.Hour

// Rejections of escrow requests. Each also matches ErrDenied.
var (
	// ErrEscrowPending reports a request that lacks approvals, or whose delay has not ended.
	ErrEscrowPending = fmt.Errorf("%w: the request is not decided yet", ErrDenied)
	// ErrEscrowClosed reports a request that is expired, refused, canceled or void. It never releases anything more.
	ErrEscrowClosed = fmt.Errorf("%w: the request is closed", ErrDenied)
	// ErrEscrowDecided reports a refusal or cancellation that came after the decision, and has prevented nothing.
	ErrEscrowDecided = fmt.Errorf("%w: the request is already decided, which is final", ErrDenied)
)

// The values of EscrowRequest.Status.
const (
	EscrowPending = "pending"
	// EscrowApproved means that the request has its approvals, and awaits the end of the delay.
	EscrowApproved = "approved"
	// EscrowDecided is final: the shares are released, or the secret is replaced or destroyed.
	EscrowDecided  = "decided"
	EscrowRefused  = "refused"
	EscrowCanceled = "canceled"
	EscrowExpired  = "expired"
	// EscrowVoid means that the requester is revoked, or that the version has been replaced or destroyed.
	EscrowVoid = "void"
)

// EscrowRequest is a logged request to release, replace or destroy an escrowed secret. Its ID is a digest of the
// action, the version with its policy, the requester, the reason, the expiry and the cluster ID.
type EscrowRequest struct {
	ID string `json:"id"`
	// Action is "release", "replace" or "destroy".
	Action    string       `json:"action"`
	Name      string       `json:"name"`
	Version   uint64       `json:"version"`
	Requester string       `json:"requester"`
	Reason    string       `json:"reason"`
	ExpiresAt time.Time    `json:"expires_at"`
	Status    string       `json:"status"`
	Policy    EscrowPolicy `json:"policy"`
	// NewPolicy is that of a replacement's new version.
	NewPolicy *EscrowPolicy `json:"new_policy,omitempty"`
	// RequiredApprovalCount is that of Policy, or q if removals have left it too few approvers.
	RequiredApprovalCount int `json:"required_approval_count"`
	// ApprovedBy and RefusedBy name companies.
	ApprovedBy []string `json:"approved_by"`
	RefusedBy  []string `json:"refused_by"`
	// DueAt is the end of the delay, once the request has its approvals.
	DueAt time.Time `json:"due_at,omitzero"`
	// ReleasedBy names the companies whose issuers have logged a share.
	ReleasedBy []string `json:"released_by,omitempty"`
}

// IsOpen reports whether companies can still approve or refuse the request.
func (r EscrowRequest) IsOpen() bool { return r.Status == EscrowPending || r.Status == EscrowApproved }

// EscrowRequestOptions are the terms of a request.
type EscrowRequestOptions struct {
	// Reason is required: one line of up to 512 bytes, which every company sees and audits.
	Reason string
	// Lifetime must exceed the policy's delay, and is at most 90 days. 0 selects the delay plus 24 hours.
	Lifetime time.Duration
	// SaveKey, if set, gets the key of a release before the request is sent. Its error prevents the request.
	SaveKey func(EscrowRequest, *EscrowKey) error
}

func describeEscrowRequest(request escrow.Request, members *membership.MemberList, now time.Time) EscrowRequest {
	body, policy := request.Body, request.Header.Policy
	described := EscrowRequest{
		ID: body.GetID().String(), Action: body.FormatAction(), Name: body.Name, Version: request.Header.Version,
		Requester: body.Requester, Reason: body.Reason, ExpiresAt: time.Unix(0, body.ExpiresAtNs).UTC(),
		Policy: convertEscrowPolicy(policy), ApprovedBy: []string{}, RefusedBy: []string{},
	}
	if request.Replacement.EscrowHeader != nil {
		described.NewPolicy = new(convertEscrowPolicy(request.Replacement.Policy))
	}
	_, described.RequiredApprovalCount = escrow.ResolveApprovers(policy, members)
	for _, vote := range request.Record.Votes {
		if vote.Approval != nil {
			described.ApprovedBy = append(described.ApprovedBy, vote.Company)
		} else {
			described.RefusedBy = append(described.RefusedBy, vote.Company)
		}
	}
	for index, holder := range request.Header.Holders {
		if request.HasShare(index) {
			described.ReleasedBy = append(described.ReleasedBy, holder.Company)
		}
	}
	dueNs, isApproved := escrow.FindDueTime(policy, members, request.Record.Votes)
	if dueNs != 0 {
		described.DueAt = time.Unix(0, dueNs).UTC()
	}
	described.Status = map[wire.EscrowStatus]string{
		wire.EscrowStatus_ESCROW_STATUS_PENDING: EscrowPending, wire.EscrowStatus_ESCROW_STATUS_DECIDED: EscrowDecided,
		wire.EscrowStatus_ESCROW_STATUS_REFUSED: EscrowRefused, wire.EscrowStatus_ESCROW_STATUS_CANCELED: EscrowCanceled,
		wire.EscrowStatus_ESCROW_STATUS_VOID: EscrowVoid,
	}[request.Record.Status]
	if request.IsLive() && !now.Before(described.ExpiresAt) {
		described.Status = EscrowExpired
	} else if request.IsPending() && isApproved {
		described.Status = EscrowApproved
	}
	return described
}

// RequestEscrowRelease asks for the value of an escrowed secret. The request counts as no approval. Only the returned
// key can use the released shares, with GetEscrowValue.
func (s *Session) RequestEscrowRelease(ctx context.Context, name string, options EscrowRequestOptions,
) (EscrowRequest, *EscrowKey, error) {
	answer, secret, err := s.readEscrowSecret(ctx, name)
	if err != nil {
		return EscrowRequest{}, nil, err
	}
	key, err := generateEscrowKey()
	if err != nil {
		return EscrowRequest{}, nil, err
	}
	draft := escrowDraft{action: wire.EscrowAction_ESCROW_ACTION_RELEASE, secret: secret, key: key}
	request, err := s.submitEscrowRequest(ctx, answer.Epoch.MemberList, draft, options)
	return request, key, err
}

// RequestEscrowReplacement asks to replace an escrowed secret's value and policy, under its present policy. The
// decision erases the earlier version. The new shares go to the present members and their present wrapping keys.
func (s *Session) RequestEscrowReplacement(
	ctx context.Context, name string, value []byte, policy EscrowPolicy, options EscrowRequestOptions,
) (EscrowRequest, error) {
	answer, secret, err := s.readEscrowSecret(ctx, name)
	if err != nil {
		return EscrowRequest{}, err
	}
	draft := escrowDraft{action: wire.EscrowAction_ESCROW_ACTION_REPLACE, secret: secret}
	if draft.replacement, err = s.encryptEscrowValue(answer, name, value, policy); err != nil {
		return EscrowRequest{}, err
	}
	return s.submitEscrowRequest(ctx, answer.Epoch.MemberList, draft, options)
}

// RequestEscrowDestruction asks to destroy an escrowed secret.
func (s *Session) RequestEscrowDestruction(ctx context.Context, name string, options EscrowRequestOptions,
) (EscrowRequest, error) {
	answer, secret, err := s.readEscrowSecret(ctx, name)
	if err != nil {
		return EscrowRequest{}, err
	}
	draft := escrowDraft{action: wire.EscrowAction_ESCROW_ACTION_DESTROY, secret: secret}
	return s.submitEscrowRequest(ctx, answer.Epoch.MemberList, draft, options)
}

// escrowDraft holds the parts of a request that depend on its action.
type escrowDraft struct {
	action      wire.EscrowAction
	secret      escrow.Secret
	key         *EscrowKey
	replacement *wire.EscrowVersion
}

// submitEscrowRequest also returns the request with an error of the write, whose outcome may be unknown.
func (s *Session) submitEscrowRequest(
	ctx context.Context, members *membership.MemberList, draft escrowDraft, options EscrowRequestOptions,
) (EscrowRequest, error) {
	header, now := draft.secret.Header, time.Now()
	if requesters := escrow.ResolveRequesters(header.Policy, members); !slices.Contains(requesters, s.company) {
		return EscrowRequest{}, fmt.Errorf("%s: %w: only %v may request it", header.Name, ErrDenied, requesters)
	}
	delay := time.Duration(header.Policy.DelayNs)
	lifetime := cmp.Or(options.Lifetime, delay+defaultEscrowLifetime)
	if lifetime <= delay || lifetime > escrow.MaxLifetime {
		return EscrowRequest{}, fmt.Errorf("%w: the lifetime is %s, expected more than the delay of %s, and at most %s",
			ErrInvalid, lifetime, delay, escrow.MaxLifetime)
	}
	terms := escrow.Terms{
		ClusterID: s.client.trust.clusterID, Action: draft.action, Requester: s.id, Reason: options.Reason,
		ExpiresAt: now.Add(lifetime), Replacement: draft.replacement,
	}
	if draft.key != nil {
		terms.PublicKey = draft.key.key.GetPublicKey()
	}
	request, step, err := escrow.BuildRequest(rand.Reader, draft.secret, terms, s.replicas.GetCredential())
	if err != nil {
		return EscrowRequest{}, newInvalidError(err)
	}
	described := describeEscrowRequest(request, members, now)
	if draft.key != nil && options.SaveKey != nil {
		if err := options.SaveKey(described, draft.key); err != nil {
			return EscrowRequest{}, fmt.Errorf("save the request's key: %w", err)
		}
	}
	_, err = s.writeEscrow(ctx, "request "+described.ID, step)
	return described, err
}

// verifiedEscrowRequest is the answer for one request.
type verifiedEscrowRequest struct {
	escrow.Request
	described  EscrowRequest
	members    *membership.MemberList
	ciphertext []byte
}

func (s *Session) readEscrowRequest(ctx context.Context, text string) (verifiedEscrowRequest, error) {
	id, err := escrow.ParseRequestID(text)
	if err != nil {
		return verifiedEscrowRequest{}, newInvalidError(err)
	}
	query := &wire.EscrowQuery{Selector: &wire.EscrowQuery_RequestId{RequestId: id[:]}}
	answer, err := s.readEscrow(ctx, "request "+id.String(), query)
	if errors.Is(err, ErrNotFound) {
		err = fmt.Errorf("%w: it has expired, was made in another cluster or before a restore, or was never made", err)
	}
	if err != nil {
		return verifiedEscrowRequest{}, err
	}
	result, members := answer.Result.Escrow, answer.Epoch.MemberList
	if len(result.GetRequests()) != 1 {
		return verifiedEscrowRequest{}, fmt.Errorf("request %s: the answer has no request", id)
	}
	request, err := escrow.DecodeRequest(result.Requests[0])
	if err != nil || request.Body.GetID() != id {
		return verifiedEscrowRequest{}, errors.Join(fmt.Errorf("request %s: the answer does not match the ID", id), err)
	}
	return verifiedEscrowRequest{request, describeEscrowRequest(request, members, time.Now()), members, result.Ciphertext},
		nil
}

// newClosedError says why a request that is not open accepts no vote or cancellation.
func (r verifiedEscrowRequest) newClosedError() error {
	cause := r.described.Status
	switch cause {
	case EscrowDecided:
		return fmt.Errorf("request %s: %w: the decision is to %s %q", r.described.ID, ErrEscrowDecided,
			r.described.Action, r.described.Name)
	case EscrowExpired:
		cause += " since " + r.described.ExpiresAt.Format(time.RFC3339)
	case EscrowRefused:
		cause += fmt.Sprintf(" by %v", r.described.RefusedBy)
	case EscrowVoid:
		cause += ", because its requester is revoked, or its version was replaced or destroyed"
	}
	return fmt.Errorf("request %s: %w: it is %s", r.described.ID, ErrEscrowClosed, cause)
}

// GetEscrowRequest describes one request, or returns ErrNotFound. An approver reads it before it approves.
func (s *Session) GetEscrowRequest(ctx context.Context, id string) (EscrowRequest, error) {
	request, err := s.readEscrowRequest(ctx, id)
	return request.described, err
}

// ApproveEscrowRequest signs and saves the approval of the session's company, and returns the request afterward. It
// changes nothing if the company has approved, or a replacement or destruction is decided.
func (s *Session) ApproveEscrowRequest(ctx context.Context, id string) (EscrowRequest, error) {
	request, err := s.readEscrowRequest(ctx, id)
	isDecided := request.described.Status == EscrowDecided
	if err != nil || (isDecided && !request.IsRelease()) {
		return request.described, err
	}
	if err := s.checkEscrowVote(request, isDecided || request.described.IsOpen()); err != nil {
		return request.described, err
	}
	_, err = request.Body.VerifyRequest(request.members, request.Record.Signature, request.Record.CreatedAtNs)
	if err != nil {
		return request.described, fmt.Errorf("request %s: %w: %w", id, ErrDenied, err)
	}
	approval := request.Body.SignApproval(s.replicas.GetCredential(), time.Now())
	step := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Approve{Approve: approval}}
	return s.changeEscrowRequest(ctx, request, step)
}

// RefuseEscrowRequest saves the refusal of the session's company, which is final and replaces its approval. The request
// closes once too few approvers remain.
func (s *Session) RefuseEscrowRequest(ctx context.Context, id string) (EscrowRequest, error) {
	request, err := s.readEscrowRequest(ctx, id)
	if err == nil {
		err = s.checkEscrowVote(request, request.described.IsOpen())
	}
	if err != nil {
		return request.described, err
	}
	return s.changeEscrowRequest(ctx, request, &wire.EscrowOperation{Kind: &wire.EscrowOperation_Refuse{Refuse: true}})
}

// CancelEscrowRequest closes a request of the session's company that is not decided.
func (s *Session) CancelEscrowRequest(ctx context.Context, id string) (EscrowRequest, error) {
	request, err := s.readEscrowRequest(ctx, id)
	if err == nil && !request.described.IsOpen() {
		err = request.newClosedError()
	}
	if err != nil {
		return request.described, err
	}
	step := &wire.EscrowOperation{Kind: &wire.EscrowOperation_Cancel{Cancel: true}}
	described, err := s.changeEscrowRequest(ctx, request, step)
	if errors.Is(err, ErrDenied) && described.IsOpen() {
		err = fmt.Errorf("%w: only the company of %s can cancel it", err, described.Requester)
	}
	return described, err
}

func (s *Session) checkEscrowVote(request verifiedEscrowRequest, acceptsVote bool) error {
	if !acceptsVote {
		return request.newClosedError()
	}
	approvers, _ := escrow.ResolveApprovers(request.Header.Policy, request.members)
	if !slices.Contains(approvers, s.company) {
		return fmt.Errorf("request %s: %w: only %v may vote on it", request.described.ID, ErrDenied, approvers)
	}
	return nil
}

// changeEscrowRequest writes step, and reads the request again to report its state or the cause of a conflict.
func (s *Session) changeEscrowRequest(ctx context.Context, request verifiedEscrowRequest, step *wire.EscrowOperation,
) (EscrowRequest, error) {
	id := request.Body.GetID()
	step.RequestId = id[:]
	_, err := s.writeEscrow(ctx, "request "+id.String(), step)
	if err != nil && !errors.Is(err, ErrConflict) {
		return request.described, err
	}
	latest, readErr := s.readEscrowRequest(ctx, id.String())
	switch isApproval := step.GetApprove() != nil; {
	case readErr != nil: // The outcome of the write is known, and matters more than the later state.
		return request.described, err
	case err != nil && isApproval && slices.Contains(latest.described.RefusedBy, s.company):
		err = fmt.Errorf("request %s: %w: %s has refused it, which is final", id, ErrDenied, s.company)
	case err == nil, isApproval && latest.described.Status == EscrowDecided:
		return latest.described, nil
	case !latest.described.IsOpen():
		err = latest.newClosedError()
	}
	return latest.described, err
}
