// Package approlestore keeps a company's AppRoles and secret IDs for its issuers. The records are ordinary encrypted
// values, so any issuer serves any request, every read is verified by a quorum, and a use is spent by compare-and-swap.
//
// Replicas see the names of keys, so a name holds only the HMAC of a credential, under the key in hashKeyName:
//
//	roles/MOUNT/ROLE                       roleRecord
//	role-ids/HMAC(mount, role ID)          the same roleRecord, so that a login takes one read
//	secret-ids/HMAC(mount, role ID)/HMAC(secret ID)   secretRecord
//	accessors/GENERATION/CLUSTER/ACCESSOR  the name of that secretRecord
//	wrapped/HMAC(wrapping ID)              wrappingRecord
//	requests/HMAC(request)                 the response to a recent write
//	adoption                               adoptionRecord
//	adoption-cutoffs/HMAC(mount, role ID)  the time of the role's last deletion
package approlestore

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

const (
	hashKeyName  = "hash-key"
	hashKeyBytes = 32
	// responseLifetime is how long a repeated write gets the first one's response. It exceeds the two minutes for which a
	// write can be in progress. The key's version outlives it by a day, and so refuses later repetitions.
	responseLifetime = 5 * time.Minute
	// maxVaultCallCount bounds the requests to Vault that callers with a role ID can cause at once.
	maxVaultCallCount = 16
)

// Store serves the AppRole requests of one issuer. It is safe for concurrent use.
type Store struct {
	session *client.Session
	// prefix starts the name of every record.
	prefix       string
	clusterID    string
	hashKey      atomic.Pointer[[]byte]
	spendLocks   spendLocks
	vaultPermits chan struct{}
}

// New returns the store of the company of session, which must be an operator's.
func New(session *client.Session) *Store {
	return &Store{
		session: session, prefix: session.GetCompany() + "/" + approle.RecordNamespace + "/",
		clusterID: session.GetClient().GetTrust().GetClusterID(), vaultPermits: make(chan struct{}, maxVaultCallCount),
		spendLocks: spendLocks{releases: map[string]chan struct{}{}},
	}
}

// Call is a request that has been checked and authorized.
type Call struct {
	*approle.Request
	// Identity is equal for the repetitions of one request, and for no others with the same mount, role ID and secret ID.
	// A login's is its public key.
	Identity []byte
	// CallerID is empty for an anonymous action.
	CallerID   string
	IsOperator bool
	// CheckRole precedes the spend of a login's use, which its error prevents.
	CheckRole func(role *approle.Role, loginTime time.Time) error
}

// execution is a Call in progress.
type execution struct {
	*Store
	Call
	ctx context.Context
	key []byte
}

// plan is the response to a request, which holds once its operations are saved.
type plan struct {
	response   approle.Response
	operations []client.Operation
}

var planners = map[approle.Action]func(*execution) (plan, error){
	approle.ActionCreateRole: (*execution).planRoleWrite, approle.ActionPutRole: (*execution).planRoleWrite,
	approle.ActionDeleteRole: (*execution).planRoleDeletion, approle.ActionListRoles: (*execution).listRoles,
	approle.ActionGetRole: (*execution).getRole, approle.ActionGetRoleID: (*execution).getRole,

	approle.ActionCreateSecretID: (*execution).planSecretID, approle.ActionAddSecretID: (*execution).planSecretID,
	approle.ActionLookUpSecretID: (*execution).lookUpSecretID, approle.ActionLookUpAccessor: (*execution).lookUpSecretID,
	approle.ActionDestroySecretID: (*execution).planDestruction,
	approle.ActionDestroyAccessor: (*execution).planDestruction,
	approle.ActionListAccessors:   (*execution).listAccessors,
	approle.ActionLookUpWrapping:  (*execution).planUnwrap, approle.ActionUnwrap: (*execution).planUnwrap,

	approle.ActionStartAdoption: (*execution).planAdoptionStart, approle.ActionStopAdoption: (*execution).planAdoptionStop,
	approle.ActionAdoptSecretID: (*execution).adoptForOperator, approle.ActionListUnadopted: (*execution).listUnadopted,
}

// Execute returns a verdict as an *approle.Failure, or as an error that matches issuerapi.ErrDenied or ErrInvalid.
// After any other error the request may have taken effect, and can be repeated.
func (s *Store) Execute(ctx context.Context, call Call) (response approle.Response, err error) {
	e := &execution{Store: s, Call: call, ctx: ctx}
	switch call.Action {
	case approle.ActionLogIn:
		response, err = e.logIn()
	case approle.ActionCheckLogins, approle.ActionSpendUses:
		response, err = e.logInBatch()
	default:
		if err = e.loadHashKey(); err == nil {
			response, err = e.commitOnce(func() (plan, error) { return planners[call.Action](e) })
		}
	}
	if errors.Is(err, client.ErrQuotaExceeded) {
		err = newFailure(approle.FailureQuotaExceeded, "the company's quota has no room for the AppRole record")
	}
	return response, err
}

func newFailure(kind approle.FailureKind, format string, arguments ...any) error {
	return &approle.Failure{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", issuerapi.ErrInvalid, fmt.Sprintf(format, arguments...))
}

func isVerdict(err error) bool {
	_, isFailure := errors.AsType[*approle.Failure](err)
	return isFailure || errors.Is(err, issuerapi.ErrDenied) || errors.Is(err, issuerapi.ErrInvalid)
}

// commitOnce saves the result of prepare together with its response, and prepares again after a conflict. A request
// that is repeated, as when its caller turns to another issuer, then finds that response and changes nothing.
func (e *execution) commitOnce(prepare func() (plan, error)) (approle.Response, error) {
	for {
		prepared, err := prepare()
		if !approle.Rules[e.Action].IsWrite || (err == nil && len(prepared.operations) == 0) {
			return prepared.response, err
		}
		if err == nil {
			operations := append(prepared.operations, e.buildResponsePut(prepared.response))
			if _, err = e.session.Commit(e.ctx, operations...); err == nil {
				return prepared.response, nil
			}
			if !errors.Is(err, client.ErrConflict) {
				return approle.Response{}, convertSessionError(err)
			}
		} else if !isVerdict(err) {
			return approle.Response{}, err
		}
		switch earlier, readErr := readRecord[approle.Response](e, e.buildResponseName()); {
		case readErr != nil:
			return approle.Response{}, readErr
		case earlier.value != nil:
			return *earlier.value, nil
		case earlier.version != 0:
			return approle.Response{}, newInvalidError("this request was executed over %s ago", responseLifetime)
		case isVerdict(err):
			return approle.Response{}, err
		}
	}
}

func (e *execution) buildResponseName() string {
	return "requests/" + e.computeHash("request", string(e.Identity), e.Mount, e.RoleID, e.SecretID)
}

// buildResponsePut returns the operation that saves response, and fails if the request has already saved one.
func (e *execution) buildResponsePut(response approle.Response) client.Operation {
	return e.buildPut(e.buildResponseName(), 0, response).WithExpiry(time.Now().Add(responseLifetime))
}

// ErrNotAdmitted reports that the cluster denies the store's own session.
var ErrNotAdmitted = errors.New("the cluster does not admit the issuer's operator certificate")

// convertSessionError keeps a rejection of the store's own request from passing for a verdict on the caller's.
func convertSessionError(err error) error {
	switch {
	case err == nil || errors.Is(err, client.ErrQuotaExceeded):
		return err
	case errors.Is(err, client.ErrDenied):
		return fmt.Errorf("%w: %v", ErrNotAdmitted, err)
	default:
		return fmt.Errorf("access the AppRole records: %v", err)
	}
}

// stored is the current version of a record.
type stored[Record any] struct {
	name string
	// value is nil if the record is absent, deleted or expired. version is 0 only if it is absent.
	value   *Record
	version uint64
}

func decodeRecord[Record any](name string, secret client.Secret, err error) (stored[Record], error) {
	record := stored[Record]{name: name, version: secret.CurrentVersion}
	if errors.Is(err, client.ErrNotFound) {
		return record, nil
	}
	if err != nil {
		return record, convertSessionError(err)
	}
	if json.Unmarshal(secret.Value, &record.value) != nil {
		return record, fmt.Errorf("the AppRole record %s is malformed", name)
	}
	return record, nil
}

func readRecord[Record any](e *execution, name string) (stored[Record], error) {
	secret, err := e.session.Get(e.ctx, e.prefix+name)
	return decodeRecord[Record](name, secret, err)
}

// buildPut returns a compare-and-swap of the record name.
func (s *Store) buildPut(name string, expectedVersion uint64, record any) client.Operation {
	encoded, _ := json.Marshal(record) // The records have no type that can fail, and their times are bounded.
	return client.NewPut(s.prefix+name, encoded).WithExpectedVersion(expectedVersion)
}

// loadHashKey leaves e.key nil if the company has no role yet, unless the request writes one.
func (e *execution) loadHashKey() error {
	for {
		record, err := readRecord[[]byte](e, hashKeyName)
		if err != nil {
			return err
		}
		if record.value != nil {
			e.key = *record.value
			e.hashKey.Store(record.value)
			return nil
		}
		if e.Role == nil && e.Vault == nil {
			return nil
		}
		if record.version != 0 {
			return newInvalidError("%s is deleted; undelete it", e.prefix+hashKeyName)
		}
		if err := e.initializeRecords(); err != nil {
			return err
		}
	}
}

func (e *execution) initializeRecords() error {
	for _, namespace := range []string{approle.GrantNamespace, approle.RecordNamespace} {
		_, err := e.session.CreateNamespace(e.ctx, e.session.GetCompany()+"/"+namespace)
		if err != nil && !errors.Is(err, client.ErrConflict) {
			return convertSessionError(err)
		}
	}
	key := make([]byte, hashKeyBytes)
	rand.Read(key)
	return e.commitIgnoringConflict(e.buildPut(hashKeyName, 0, key))
}

// commitIgnoringConflict is for a caller that reads the records again.
func (e *execution) commitIgnoringConflict(operations ...client.Operation) error {
	if _, err := e.session.Commit(e.ctx, operations...); !errors.Is(err, client.ErrConflict) {
		return convertSessionError(err)
	}
	return nil
}

// computeHash returns the HMAC of parts in hexadecimal. The first part names the purpose.
func (e *execution) computeHash(parts ...string) string {
	key := e.key
	if key == nil { // No record exists, and a name under a known key would let replicas test guesses.
		key = []byte(rand.Text())
	}
	mac := hmac.New(sha256.New, key)
	for _, part := range parts {
		mac.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(part))), part...))
	}
	return hex.EncodeToString(mac.Sum(nil))
}

// listPage returns the names under prefix that follow e.After, without prefix.
func (e *execution) listPage(prefix string, isRecursive bool) (response approle.Response, _ error) {
	prefix = e.prefix + prefix
	page, err := e.session.ListPage(e.ctx, prefix, client.ListOptions{IsRecursive: isRecursive, After: prefix + e.After})
	if errors.Is(err, client.ErrNotFound) {
		return response, nil
	}
	for _, name := range page.Names {
		response.Names = append(response.Names, name[len(prefix):])
	}
	if page.NextAfter != "" {
		response.NextAfter = page.NextAfter[len(prefix):]
	}
	return response, convertSessionError(err)
}
