package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// SecretIDInfo describes a secret ID.
type SecretIDInfo struct {
	// Accessor names the secret ID, and cannot log in.
	Accessor string            `json:"accessor"`
	Metadata map[string]string `json:"metadata,omitempty"`
	// RemainingUseCount is 0 for a secret ID without a limit.
	RemainingUseCount int64     `json:"remaining_use_count"`
	CreatedAt         time.Time `json:"created_at"`
	// UpdatedAt is the time of the creation, the adoption or the last limited use.
	UpdatedAt time.Time `json:"updated_at"`
	// ExpiresAt is the zero time for a secret ID that does not expire.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// CreatedBy is a SPIFFE ID, or empty for a secret ID that was adopted from Vault.
	CreatedBy string `json:"created_by,omitempty"`
}

// SecretIDOptions are the optional settings of a new secret ID.
type SecretIDOptions struct {
	// TTL and UseCount cannot exceed the role's limits, which nil selects. Zero means no limit.
	TTL      *time.Duration
	UseCount *int64
	// Metadata is returned by lookups and logins.
	Metadata map[string]string
	// CustomValue, if not empty, is registered in place of a random secret ID.
	CustomValue string
	// WrapTTL, if not 0, makes the result a token that Client.UnwrapSecretID exchanges for the secret ID, once and within
	// this time.
	WrapTTL time.Duration
}

// Wrapping describes a wrapping token.
type Wrapping struct {
	// CreationPath is the route in Vault's API that created the secret ID.
	CreationPath string        `json:"creation_path"`
	CreatedAt    time.Time     `json:"created_at"`
	TTL          time.Duration `json:"ttl_ns"`
}

// SecretID is a new or unwrapped secret ID.
type SecretID struct {
	// Value is the secret ID, or its wrapping token if Wrapping is not nil.
	Value    string
	Wrapping *Wrapping
	Info     SecretIDInfo
}

// CreateSecretID needs an operator, or the permission put on COMPANY/heptad-approle/MOUNT/role/ROLE/secret-id, or with
// CustomValue on the route custom-secret-id. A custom value that is already valid yields ErrConflict.
func (s *Session) CreateSecretID(ctx context.Context, roleName string, options SecretIDOptions) (SecretID, error) {
	request := approle.Request{
		Action: approle.ActionAddSecretID, RoleName: roleName, SecretID: options.CustomValue, TTL: options.TTL,
		UseCount: options.UseCount, Metadata: options.Metadata, WrapTTL: options.WrapTTL,
	}
	if options.CustomValue == "" {
		request.Action, request.SecretID = approle.ActionCreateSecretID, approle.SecretIDPrefix+rand.Text()
	}
	value := request.SecretID
	if options.WrapTTL != 0 {
		value = approle.WrappingTokenPrefix + rand.Text()
		id, sealer, err := approle.DeriveWrapping(value)
		if err != nil {
			return SecretID{}, err
		}
		request.WrappingID, request.SealedSecretID = id, sealer.Seal(nil, nil, []byte(request.SecretID), nil)
	}
	response, err := s.callAppRole(ctx, request)
	if err != nil {
		return SecretID{}, err
	}
	info := SecretIDInfo(getOrZero(response.SecretID))
	return SecretID{Value: value, Wrapping: (*Wrapping)(response.Wrapping), Info: info}, nil
}

// LookUpSecretID fails with ErrNotFound unless secretID is valid. It spends no use. Like the next three methods, it
// needs an operator or the permission put on its route in Vault's API, here secret-id/lookup.
func (s *Session) LookUpSecretID(ctx context.Context, roleName, secretID string) (SecretIDInfo, error) {
	return s.callForInfo(
		ctx,
		approle.Request{Action: approle.ActionLookUpSecretID, RoleName: roleName, SecretID: secretID},
	)
}

// LookUpAccessor is LookUpSecretID by accessor.
func (s *Session) LookUpAccessor(ctx context.Context, roleName, accessor string) (SecretIDInfo, error) {
	return s.callForInfo(
		ctx,
		approle.Request{Action: approle.ActionLookUpAccessor, RoleName: roleName, Accessor: accessor},
	)
}

// DestroySecretID denies every later login with secretID, or fails with ErrNotFound. Earlier logins keep their
// certificates.
func (s *Session) DestroySecretID(ctx context.Context, roleName, secretID string) (SecretIDInfo, error) {
	request := approle.Request{Action: approle.ActionDestroySecretID, RoleName: roleName, SecretID: secretID}
	return s.callForInfo(ctx, request)
}

// DestroyAccessor is DestroySecretID by accessor.
func (s *Session) DestroyAccessor(ctx context.Context, roleName, accessor string) (SecretIDInfo, error) {
	request := approle.Request{Action: approle.ActionDestroyAccessor, RoleName: roleName, Accessor: accessor}
	return s.callForInfo(ctx, request)
}

// ListAccessors iterates over the accessors of a role's secret IDs. It needs an operator, or the permission list on the
// route secret-id.
func (s *Session) ListAccessors(ctx context.Context, roleName string) iter.Seq2[string, error] {
	return s.iterateAppRolePages(ctx, approle.Request{Action: approle.ActionListAccessors, RoleName: roleName})
}

func (s *Session) callForInfo(ctx context.Context, request approle.Request) (SecretIDInfo, error) {
	response, err := s.callAppRole(ctx, request)
	return SecretIDInfo(getOrZero(response.SecretID)), err
}

// UnwrapSecretID spends a wrapping token, and needs no identity. It fails with ErrNotFound if the token is unknown, has
// expired or was spent, as by someone who intercepted it. Of issuers, it uses only Company and IssuerAddress.
func (c *Client) UnwrapSecretID(ctx context.Context, issuers LoginConfig, token string) (SecretID, error) {
	response, err := c.callWithWrappingToken(ctx, issuers, approle.ActionUnwrap, token)
	if err != nil {
		return SecretID{}, err
	}
	_, sealer, err := approle.DeriveWrapping(token)
	if err != nil {
		return SecretID{}, err
	}
	value, err := sealer.Open(nil, nil, response.SealedSecretID, nil)
	if err != nil {
		return SecretID{}, fmt.Errorf("the wrapped secret ID does not decrypt: %w", err)
	}
	return SecretID{Value: string(value), Info: SecretIDInfo(getOrZero(response.SecretID))}, nil
}

// LookUpWrapping is like UnwrapSecretID, but only describes the token.
func (c *Client) LookUpWrapping(ctx context.Context, issuers LoginConfig, token string) (Wrapping, error) {
	response, err := c.callWithWrappingToken(ctx, issuers, approle.ActionLookUpWrapping, token)
	return Wrapping(getOrZero(response.Wrapping)), err
}

func (c *Client) callWithWrappingToken(
	ctx context.Context, issuers LoginConfig, action approle.Action, token string,
) (approle.Response, error) {
	issuer, _, err := c.getLoginIssuer(issuers)
	if err != nil {
		return approle.Response{}, err
	}
	id, _, err := approle.DeriveWrapping(token)
	if err != nil {
		return approle.Response{}, err
	}
	call, err := newAppRoleCall(approle.Request{Action: action, WrappingID: id})
	if err != nil {
		return approle.Response{}, err
	}
	return sendAppRoleCall(ctx, issuer, call)
}
