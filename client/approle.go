package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// ErrRoleNotFound reports an unknown AppRole. It also matches ErrNotFound.
var ErrRoleNotFound = fmt.Errorf("AppRole %w", ErrNotFound)

// AppRole lets the holders of its role ID and of one of its secret IDs log in as a workload.
type AppRole struct {
	// Name is ROLE or MOUNT/ROLE, where MOUNT is the path under auth/ in Vault's API, by default approle.
	Name string `json:"name"`
	// RoleID is unique in the mount. If it is empty, a new role gets a random one, and an existing role keeps its own.
	RoleID string `json:"role_id"`
	// Workload and Groups are the names in a login's certificate.
	Workload string   `json:"workload"`
	Groups   []string `json:"groups"`
	// SecretIDTTL and SecretIDUseCount are the default and the limit for a new secret ID. Zero means no limit.
	SecretIDTTL      time.Duration `json:"secret_id_ttl_ns"`
	SecretIDUseCount int64         `json:"secret_id_use_count"`
	// TokenTTL is how long an agent's token lasts without a renewal. Zero selects an hour.
	TokenTTL time.Duration `json:"token_ttl_ns"`
	// TokenMaxTTL is the lifetime of a login's certificate, up to the issuer's workload_certificate_lifetime. Zero selects
	// an hour, or TokenTTL if that is longer.
	TokenMaxTTL time.Duration `json:"token_max_ttl_ns"`
}

// CreateAppRole returns the saved role. It fails with ErrConflict if the role exists with other settings, or if another
// has its role ID. It needs an operator.
func (s *Session) CreateAppRole(ctx context.Context, role AppRole) (AppRole, error) {
	return s.callForRole(ctx, approle.Request{Action: approle.ActionCreateRole, Role: (*approle.Role)(&role)})
}

// PutAppRole is CreateAppRole, but replaces the settings of an existing role, except for its role ID. Its secret IDs
// keep their limits, and earlier logins their certificates.
func (s *Session) PutAppRole(ctx context.Context, role AppRole) (AppRole, error) {
	return s.callForRole(ctx, approle.Request{Action: approle.ActionPutRole, Role: (*approle.Role)(&role)})
}

// UpdateAppRole saves the settings that change gives the role, which must keep its name and role ID. It calls change
// again if the role has been changed meanwhile, so no concurrent update is lost. It needs an operator.
func (s *Session) UpdateAppRole(ctx context.Context, name string, change func(role *AppRole)) (AppRole, error) {
	var expected AppRole
	var conflictErr error
	for {
		role, err := s.GetAppRole(ctx, name)
		if err != nil {
			return AppRole{}, err
		}
		if reflect.DeepEqual(role, expected) { // The conflict has another cause.
			return AppRole{}, conflictErr
		}
		expected, role.Groups = role, slices.Clone(role.Groups)
		change(&role)
		role, err = s.callForRole(ctx, approle.Request{
			Action: approle.ActionPutRole, Role: (*approle.Role)(&role), ExpectedRole: (*approle.Role)(&expected),
		})
		if conflictErr = err; !errors.Is(err, ErrConflict) {
			return role, err
		}
	}
}

// GetAppRole needs an operator, or the permission read on COMPANY/heptad-approle/MOUNT/role/ROLE. Only an operator gets
// RoleID.
func (s *Session) GetAppRole(ctx context.Context, name string) (AppRole, error) {
	return s.callForRole(ctx, approle.Request{Action: approle.ActionGetRole, RoleName: name})
}

// GetRoleID needs an operator, or the permission read on the role's route role-id.
func (s *Session) GetRoleID(ctx context.Context, roleName string) (string, error) {
	role, err := s.callForRole(ctx, approle.Request{Action: approle.ActionGetRoleID, RoleName: roleName})
	return role.RoleID, err
}

// DeleteAppRole also destroys the role's secret IDs. Earlier logins keep their certificates. It needs an operator.
func (s *Session) DeleteAppRole(ctx context.Context, name string) error {
	_, err := s.callAppRole(ctx, approle.Request{Action: approle.ActionDeleteRole, RoleName: name})
	return err
}

// ListAppRoles iterates over the roles of mount, without that prefix, which needs the permission list on MOUNT/role.
// If mount is empty, it iterates over the names of all roles, which needs an operator.
func (s *Session) ListAppRoles(ctx context.Context, mount string) iter.Seq2[string, error] {
	return s.iterateAppRolePages(ctx, approle.Request{Action: approle.ActionListRoles, Mount: mount})
}

func (s *Session) iterateAppRolePages(ctx context.Context, request approle.Request) iter.Seq2[string, error] {
	return iteratePages("", func(after string) (Page, error) {
		pageRequest := request
		pageRequest.After = after
		response, err := s.callAppRole(ctx, pageRequest)
		return Page{Names: response.Names, NextAfter: response.NextAfter}, err
	})
}

func (s *Session) callForRole(ctx context.Context, request approle.Request) (AppRole, error) {
	response, err := s.callAppRole(ctx, request)
	return AppRole(getOrZero(response.Role)), err
}

// isInAppRoleRecords reports whether a key or scope is in a company's namespace of AppRole records.
func isInAppRoleRecords(name string) bool {
	_, rest, _ := strings.Cut(name, "/")
	namespace, _, _ := strings.Cut(rest, "/")
	return namespace == approle.RecordNamespace
}

// isIssuerOperator reports whether the SPIFFE ID id is that of the operator as which issuers write those records.
func isIssuerOperator(id string) bool {
	_, path, _ := strings.Cut(strings.TrimPrefix(id, "spiffe://"), "/")
	return strings.HasPrefix(path, "heptad/operator/"+approle.OperatorPrefix)
}

// findAppRoleRecordWrite returns the index of the first operation that only an issuer should send, or -1. It prevents
// an operator's mistake, such as a rollback of every namespace; the replicas allow an operator all of them.
func (s *Session) findAppRoleRecordWrite(operations []Operation) int {
	return slices.IndexFunc(operations, func(step Operation) bool {
		isWrite := step.kind != kindCondition && step.kind != kindPurge
		return isWrite && isInAppRoleRecords(step.key) && !isIssuerOperator(s.id)
	})
}

func getOrZero[T any](pointer *T) (value T) {
	if pointer != nil {
		return *pointer
	}
	return value
}

// callAppRole sends request under the session's certificate.
func (s *Session) callAppRole(ctx context.Context, request approle.Request) (response approle.Response, _ error) {
	call, err := newAppRoleCall(request)
	if err != nil {
		return response, err
	}
	err = s.renewer.runAdmitted(ctx, func() (err error) {
		call.Credential = new(s.replicas.GetCredential())
		response, err = sendAppRoleCall(ctx, s.issuer, call)
		return err
	})
	return response, err
}

func newAppRoleCall(request approle.Request) (*issuerapi.AppRoleCall, error) {
	if err := request.Normalize(); err != nil {
		return nil, newInvalidError(err)
	}
	request.Nonce = rand.Text()
	return &issuerapi.AppRoleCall{Request: &request}, nil
}

// sendAppRoleCall repeats call until an issuer gives a verdict, or ctx ends.
func sendAppRoleCall(
	ctx context.Context, issuer *issuerapi.Caller, call *issuerapi.AppRoleCall,
) (approle.Response, error) {
	response, err := callIssuer(ctx, issuer, func() (*approle.Response, error) {
		response, _, err := issuer.CallAppRole(ctx, call)
		return response, err
	})
	if failure, isFailure := errors.AsType[*approle.Failure](err); isFailure {
		return approle.Response{}, appRoleError{failure.Message, failureErrors[failure.Kind]}
	}
	if err != nil && !errors.Is(err, ErrRejected) && approle.Rules[call.Request.Action].IsWrite && call.MayBeSent.Load() {
		err = fmt.Errorf("%w: %v", ErrOutcomeUnknown, err)
	}
	return getOrZero(response), err
}

var failureErrors = map[approle.FailureKind]error{
	approle.FailureNotFound: ErrNotFound, approle.FailureNoRole: ErrRoleNotFound,
	approle.FailureConflict: ErrConflict, approle.FailureQuotaExceeded: ErrQuotaExceeded,
}

// appRoleError is an issuer's verdict, with its own message.
type appRoleError struct {
	message string
	kind    error
}

func (e appRoleError) Error() string { return e.message }
func (e appRoleError) Unwrap() error { return e.kind }
