package approle

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Action is the kind of a Request.
type Action string

// The actions.
const (
	ActionLogIn           Action = "log_in"
	ActionCheckLogins     Action = "check_logins"
	ActionSpendUses       Action = "spend_uses"
	ActionCreateRole      Action = "create_role"
	ActionPutRole         Action = "put_role"
	ActionDeleteRole      Action = "delete_role"
	ActionGetRole         Action = "get_role"
	ActionGetRoleID       Action = "get_role_id"
	ActionListRoles       Action = "list_roles"
	ActionCreateSecretID  Action = "create_secret_id"
	ActionAddSecretID     Action = "add_secret_id"
	ActionListAccessors   Action = "list_accessors"
	ActionLookUpSecretID  Action = "look_up_secret_id"
	ActionDestroySecretID Action = "destroy_secret_id"
	ActionLookUpAccessor  Action = "look_up_accessor"
	ActionDestroyAccessor Action = "destroy_accessor"
	ActionLookUpWrapping  Action = "look_up_wrapping"
	ActionUnwrap          Action = "unwrap"
	ActionStartAdoption   Action = "start_adoption"
	ActionStopAdoption    Action = "stop_adoption"
	ActionAdoptSecretID   Action = "adopt_secret_id"
	ActionListUnadopted   Action = "list_unadopted"
)

// Access is who may request an action.
type Access int

// The kinds of access. The last three need a grant of that permission on the action's route.
const (
	AccessOperator Access = iota
	// AccessAnonymous needs no certificate, because the request holds a credential.
	AccessAnonymous
	AccessRead
	AccessList
	AccessPut
)

// field is a set of the fields of a Request.
type field uint8

const (
	fieldRoleName field = 1 << iota
	fieldRole
	fieldRoleID
	fieldSecretID
	fieldAccessor
	fieldWrappingID
	fieldVault
	fieldLogins
)

// Rule describes an action.
type Rule struct {
	Access Access
	// Route follows the role's path in Vault's API, and in the key of a grant.
	Route string
	// IsWrite reports that the action can change a record.
	IsWrite        bool
	requiredFields field
}

// Rules has an entry for each action.
var Rules = map[Action]Rule{
	ActionLogIn:           {AccessAnonymous, "", true, fieldRoleID | fieldSecretID},
	ActionCheckLogins:     {AccessAnonymous, "", false, fieldLogins},
	ActionSpendUses:       {AccessAnonymous, "", true, fieldLogins},
	ActionCreateRole:      {AccessOperator, "", true, fieldRole},
	ActionPutRole:         {AccessOperator, "", true, fieldRole},
	ActionDeleteRole:      {AccessOperator, "", true, fieldRoleName},
	ActionGetRole:         {AccessRead, "", false, fieldRoleName},
	ActionGetRoleID:       {AccessRead, "/role-id", false, fieldRoleName},
	ActionListRoles:       {AccessList, "", false, 0},
	ActionCreateSecretID:  {AccessPut, "/secret-id", true, fieldRoleName | fieldSecretID},
	ActionAddSecretID:     {AccessPut, "/custom-secret-id", true, fieldRoleName | fieldSecretID},
	ActionListAccessors:   {AccessList, "/secret-id", false, fieldRoleName},
	ActionLookUpSecretID:  {AccessPut, "/secret-id/lookup", false, fieldRoleName | fieldSecretID},
	ActionDestroySecretID: {AccessPut, "/secret-id/destroy", true, fieldRoleName | fieldSecretID},
	ActionLookUpAccessor:  {AccessPut, "/secret-id-accessor/lookup", false, fieldRoleName | fieldAccessor},
	ActionDestroyAccessor: {AccessPut, "/secret-id-accessor/destroy", true, fieldRoleName | fieldAccessor},
	ActionLookUpWrapping:  {AccessAnonymous, "", false, fieldWrappingID},
	ActionUnwrap:          {AccessAnonymous, "", true, fieldWrappingID},
	ActionStartAdoption:   {AccessOperator, "", true, fieldVault},
	ActionStopAdoption:    {AccessOperator, "", true, 0},
	ActionAdoptSecretID:   {AccessOperator, "", true, fieldRoleName | fieldSecretID},
	ActionListUnadopted:   {AccessOperator, "", false, fieldRoleName},
}

// VaultServer has the fields of client.VaultServer, which documents them.
type VaultServer struct {
	Address        string `json:"address"`
	Token          string `json:"token"`
	Namespace      string `json:"namespace,omitempty"`
	CACertificates []byte `json:"ca_certificates,omitempty"`
}

// Request is one call of an issuer. A repeated request takes effect once, at any of the company's issuers.
type Request struct {
	Action Action `json:"action"`
	// Nonce distinguishes requests that are otherwise equal. In a login, the key to certify does that.
	Nonce    string `json:"nonce,omitempty"`
	RoleName string `json:"role_name,omitempty"`
	// Mount is that of a login, or that of a list of roles, for which the empty one selects all.
	Mount    string `json:"mount,omitempty"`
	Role     *Role  `json:"role,omitempty"`
	RoleID   string `json:"role_id,omitempty"`
	SecretID string `json:"secret_id,omitempty"`
	Accessor string `json:"accessor,omitempty"`
	// After continues a list from Response.NextAfter.
	After string `json:"after,omitempty"`
	// ExpectedRole, if not nil, must equal the role that Role replaces.
	ExpectedRole *Role `json:"expected_role,omitempty"`

	// These describe a new secret ID. Nil selects the role's limit.
	TTL      *time.Duration    `json:"ttl_ns,omitempty"`
	UseCount *int64            `json:"use_count,omitempty"`
	Metadata map[string]string `json:"metadata,omitempty"`
	// WrappingID is derived from a wrapping token. A new secret ID that has one is stored as SealedSecretID for WrapTTL.
	WrappingID     []byte        `json:"wrapping_id,omitempty"`
	SealedSecretID []byte        `json:"sealed_secret_id,omitempty"`
	WrapTTL        time.Duration `json:"wrap_ttl_ns,omitempty"`

	Vault  *VaultServer `json:"vault,omitempty"`
	Logins []Login      `json:"logins,omitempty"`
}

// Wrapping has the fields of client.Wrapping, which documents them.
type Wrapping struct {
	CreationPath string        `json:"creation_path"`
	CreatedAt    time.Time     `json:"created_at"`
	TTL          time.Duration `json:"ttl_ns"`
}

// FailureKind is a verdict for which the issuer's protocol has no reason.
type FailureKind string

// The kinds.
const (
	FailureNotFound      FailureKind = "not_found"
	FailureNoRole        FailureKind = "no_role"
	FailureConflict      FailureKind = "conflict"
	FailureQuotaExceeded FailureKind = "quota_exceeded"
)

// Failure is a definite rejection.
type Failure struct {
	Kind    FailureKind `json:"kind"`
	Message string      `json:"message"`
}

func (f *Failure) Error() string { return f.Message }

// Response answers a Request. It never holds a secret ID in plaintext, because issuers store it for repetitions.
type Response struct {
	Failure        *Failure      `json:"failure,omitempty"`
	Role           *Role         `json:"role,omitempty"`
	SecretID       *SecretIDInfo `json:"secret_id,omitempty"`
	Wrapping       *Wrapping     `json:"wrapping,omitempty"`
	SealedSecretID []byte        `json:"sealed_secret_id,omitempty"`
	Names          []string      `json:"names,omitempty"`
	NextAfter      string        `json:"next_after,omitempty"`
	// TotalCount is the number of unadopted secret IDs, of which Names has the first.
	TotalCount int `json:"total_count,omitempty"`
	// Lifetime is that of a login's certificate.
	Lifetime time.Duration `json:"lifetime_ns,omitempty"`
	// Time is that of a login, or the expiry of the token of an adoption.
	Time time.Time `json:"time,omitzero"`
	// Logins answers Request.Logins. An entry without a role needs ActionLogIn.
	Logins []Response `json:"logins,omitempty"`
}

// ParseRequest decodes and checks a request. Its errors quote no credential.
func ParseRequest(encoded []byte) (*Request, error) {
	request := &Request{}
	if json.Unmarshal(encoded, request) != nil {
		return nil, errors.New("the AppRole request is malformed")
	}
	return request, request.Normalize()
}

// Normalize checks the request, and normalizes its role.
func (r *Request) Normalize() error {
	rule, isKnown := Rules[r.Action]
	if !isKnown {
		return fmt.Errorf("unknown AppRole action %.40q", r.Action)
	}
	var errs []error
	requires := func(required field) bool { return rule.requiredFields&required != 0 }
	if requires(fieldRoleName) {
		_, err := ParseName(r.RoleName)
		errs = append(errs, err)
	}
	if r.Mount != "" {
		_, err := ParseName(r.Mount + "/role")
		errs = append(errs, err)
	}
	if (requires(fieldRole) && r.Role == nil) || (requires(fieldVault) && r.Vault == nil) {
		return fmt.Errorf("the request for %s is incomplete", r.Action)
	}
	if r.Role != nil {
		errs = append(errs, r.Role.Normalize())
	}
	if requires(fieldRoleID) {
		errs = append(errs, CheckID("role_id", r.RoleID))
	}
	if requires(fieldSecretID) {
		errs = append(errs, CheckID("secret_id", r.SecretID))
	}
	if requires(fieldLogins) {
		errs = append(errs, r.checkLogins())
	}
	if requires(fieldAccessor) {
		errs = append(errs, CheckAccessor(r.Accessor))
	}
	if (requires(fieldWrappingID) || r.WrapTTL != 0) && len(r.WrappingID) != WrappingIDBytes {
		errs = append(errs, fmt.Errorf("wrapping_id has %d bytes, expected %d", len(r.WrappingID), WrappingIDBytes))
	}
	return cmp.Or(cmp.Or(errs...), r.checkSecretIDOptions())
}

func (r *Request) checkSecretIDOptions() error {
	var errs []error
	if r.TTL != nil {
		errs = append(errs, checkTTL("ttl", *r.TTL))
	}
	if r.UseCount != nil {
		errs = append(errs, checkUseCount(*r.UseCount))
	}
	if len(r.SealedSecretID) > 2*MaxIDBytes {
		errs = append(errs, fmt.Errorf("sealed_secret_id has %d bytes, limit %d", len(r.SealedSecretID), 2*MaxIDBytes))
	}
	if r.Action == ActionCreateSecretID && !IsGenerated(r.SecretID) {
		errs = append(errs, fmt.Errorf("a generated secret_id must start with %s", SecretIDPrefix))
	}
	return cmp.Or(cmp.Or(errs...), checkTTL("wrap_ttl", r.WrapTTL), checkMetadata(r.Metadata))
}

// BuildRoute returns Vault's path of a checked request that needs a grant, without "auth/". It is "" for a list of the
// roles of all mounts.
func (r *Request) BuildRoute() string {
	switch {
	case r.Action != ActionListRoles:
		name, _ := ParseName(r.RoleName) // Normalize has checked it.
		return name.BuildPath() + Rules[r.Action].Route
	case r.Mount == "":
		return ""
	default:
		return r.Mount + "/role"
	}
}

// ListRoutes returns, in order, the routes of a role that a grant can allow.
func ListRoutes() (routes []string) {
	for _, action := range slices.Sorted(maps.Keys(Rules)) {
		if rule := Rules[action]; rule.Access > AccessAnonymous && rule.requiredFields&fieldRoleName != 0 {
			routes = append(routes, rule.Route)
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}
