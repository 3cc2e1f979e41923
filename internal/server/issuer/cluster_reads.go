package issuer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/base/admission"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// clusterTimeout bounds all the verified reads of one call.
	clusterTimeout = 20 * time.Second
	// Concurrent reads, for one call, for one subject and for all calls. The first two keep a large batch or a
	// flood from delaying other callers, and the last keeps a burst within the replicas' queues.
	maxCallReadCount    = 16
	maxSubjectReadCount = 64
	maxReadCount        = 1024
)

var errTooManyReads = fmt.Errorf("%w: too many reads wait for the cluster", issuerapi.ErrUnavailable)

// clusterReader returns the result of a verified read (R3).
type clusterReader func(ctx context.Context, query *wire.Query) (*wire.QueryResult, error)

func (c *call) buildSubject() *wire.Subject { return buildSubjectOf(&c.caller.Identity) }

func buildSubjectOf(identity *pki.Identity) *wire.Subject {
	subject := &wire.Subject{Id: identity.ID, FirstIssuedS: identity.FirstIssuedUnix, RootSigned: identity.RootSigned}
	subject.Groups, subject.OmittedGroups = identity.Groups, identity.OmittedGroups
	for _, fingerprint := range identity.Fingerprints {
		subject.Fingerprints = append(subject.Fingerprints, fingerprint[:])
	}
	return subject
}

func (s *service) getSubjectPermits(id string) *admission.Queue[string] {
	created := admission.NewQueue[string](maxSubjectReadCount)
	existing, _, _ := s.subjectPermits.PeekOrAdd(id, created)
	return cmp.Or(existing, created)
}

// readForSubject returns the result of a query about subject if its code is CODE_OK.
func (c *call) readForSubject(ctx context.Context, subject *wire.Subject, query *wire.Query) (*wire.QueryResult, error) {
	subjectPermits := c.getSubjectPermits(subject.Id)
	if subjectPermits.Acquire(ctx, subject.Id) != nil {
		return nil, errTooManyReads
	}
	defer subjectPermits.Release()
	if c.readPermits.Acquire(ctx, subject.Id) != nil {
		return nil, errTooManyReads
	}
	defer c.readPermits.Release()
	// The caller would repeat a failed call, which costs more than the read: a login has another issuer check.
	var result *wire.QueryResult
	err := connpool.NewRetryGate().RunRequest(ctx, 0, hostapi.ErrOverloaded, func() (err error) {
		result, err = c.readCluster(ctx, query)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: read from the cluster: %w", issuerapi.ErrUnavailable, err)
	}
	c.answeredReadCount.Add(1)
	switch result.GetCode() {
	case wire.Code_CODE_OK:
		return result, nil
	case wire.Code_CODE_NOT_ADMITTED:
		if _, err := c.readOwnWrappingKeys(ctx); err != nil { // The code may concern the issuer.
			return nil, err
		}
		return nil, fmt.Errorf("%w: %s is revoked, or its company does not vote", issuerapi.ErrDenied, subject.Id)
	case wire.Code_CODE_DENIED:
		return nil, fmt.Errorf("%w: %s has no access", issuerapi.ErrDenied, subject.Id)
	case wire.Code_CODE_CONFLICT: // Only the admission of a workload has this code.
		return nil, fmt.Errorf("%w: after a restore, no workload logs in until its company has run "+
			"`heptad company publish-keys`", issuerapi.ErrUnavailable)
	case wire.Code_CODE_NOT_FOUND, wire.Code_CODE_NAMESPACE_NOT_FOUND:
		return nil, fmt.Errorf("%w: the cluster has no such record", issuerapi.ErrNotFound)
	default:
		return nil, fmt.Errorf("%w: the cluster answered %s", issuerapi.ErrInvalid, result.GetCode())
	}
}

// checkAdmission fails unless the cluster confirms that subject is not revoked.
func (c *call) checkAdmission(ctx context.Context, subject *wire.Subject) error {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	_, err := c.readForSubject(ctx, subject, &wire.Query{Kind: &wire.Query_Admission{Admission: &wire.AdmissionQuery{Subject: subject}}})
	return err
}

// checkTokenCreator fails if the operator that created a token is revoked. Otherwise the thief of an
// operator's key would keep the ability to enroll as any workload until its tokens expire.
func (c *call) checkTokenCreator(ctx context.Context, id tokenID, workloadName string) error {
	encoded, err := c.store.loadTokenCreator(id, workloadName)
	if err != nil {
		return err
	}
	if verdict, isKnown := c.creatorVerdicts[string(encoded)]; isKnown {
		return verdict
	}
	creator := &wire.Subject{}
	if encoded == nil || creator.UnmarshalVT(encoded) != nil {
		return fmt.Errorf("%w: this issuer has no record of the enrollment token", issuerapi.ErrDenied)
	}
	// An operator's fingerprints are those of its key, of its CA unless the root signed it, and of the root.
	if own := pki.ComputeFingerprint(c.authority.Certificate); len(creator.Fingerprints) > 2 && !bytes.Equal(creator.Fingerprints[1], own[:]) {
		return fmt.Errorf("%w: the creator of the enrollment token was certified by a replaced CA", issuerapi.ErrDenied)
	}
	if err = c.checkAdmission(ctx, creator); err != nil {
		err = fmt.Errorf("check the creator of the enrollment token: %w", err)
	}
	c.creatorVerdicts[string(encoded)] = err
	return err
}

func (c *call) unwrapDataKeys(ctx context.Context, entries []*wire.UnwrapCall_Entry) ([]*wire.IssuerResult, error) {
	if err := c.authenticateUnwrapCaller(); err != nil {
		return nil, err
	}
	if err := checkBatchSize(len(entries)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	subject := c.buildSubject()
	results := make([]*wire.IssuerResult, len(entries))
	unwrapEntry := func(index int) {
		entry := entries[index]
		id := envelope.DataKeyID{ClusterID: c.originID, Namespace: entry.GetNamespace(), Version: entry.GetVersion()}
		if key, err := c.unwrapDataKey(ctx, subject, id); err != nil {
			results[index] = newFailureResult(err)
		} else {
			results[index] = &wire.IssuerResult{Kind: &wire.IssuerResult_DataKey{DataKey: key[:]}}
		}
	}
	if len(entries) == 1 { // Nearly every call is such, and a goroutine would cost it a wake-up and a new stack.
		unwrapEntry(0)
		return results, nil
	}
	var reads errgroup.Group
	reads.SetLimit(maxCallReadCount)
	for index := range entries {
		reads.Go(func() error {
			unwrapEntry(index)
			return nil
		})
	}
	return results, reads.Wait()
}

// unwrapDataKey opens only a wrap that the cluster returned together with its verdict on the subject
// (S3), so a revocation applies to the next call.
func (c *call) unwrapDataKey(ctx context.Context, subject *wire.Subject, id envelope.DataKeyID) (envelope.DataKey, error) {
	if _, err := operation.ParseScope(id.Namespace); err != nil {
		return envelope.DataKey{}, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	if id.Version == 0 {
		return envelope.DataKey{}, fmt.Errorf("%w: data key versions start at 1", issuerapi.ErrInvalid)
	}
	query := &wire.WrapsQuery{Namespace: id.Namespace, DataKeyVersion: id.Version, Subject: subject}
	result, err := c.readForSubject(ctx, subject, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}})
	if err != nil {
		return envelope.DataKey{}, fmt.Errorf("%w: namespace=%s version=%d", err, id.Namespace, id.Version)
	}
	key, err := c.openWraps(id, result.GetWraps())
	if err != nil {
		if err := c.checkWrappingKey(ctx); err != nil {
			return envelope.DataKey{}, err
		}
		c.failureLogLimiter.Do(func() { c.logger.Error("a data key cannot be unwrapped", "error", err) })
	}
	return key, err
}
