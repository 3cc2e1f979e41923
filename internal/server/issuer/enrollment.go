package issuer

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxAttemptedTokenCount bounds service.firstAttempts.
const maxAttemptedTokenCount = 1 << 16

var errSpentToken = fmt.Errorf("%w: the enrollment token has already been used", issuerapi.ErrDenied)

// enrollment is an entry of an EnrollCall whose token is valid, unless it is spent.
type enrollment struct {
	entryIndex   int
	tokenID      tokenID
	workloadName string
	request      *wire.CertificateRequest
	// mayBeRepeated reports that the log had the token from an earlier process, of which the store has no record.
	mayBeRepeated bool
}

// spendAttempt is what a process binds to a token in the log.
type spendAttempt struct {
	keyDigest wire.Digest
	// nonce is bound to the token's marker. The log's verdict on it tells the first attempt from a later process's.
	nonce wire.Digest
}

// buildOperations returns the spend of the token, and that of its marker: another ID with the same expiry.
func (a spendAttempt) buildOperations(id tokenID) (operations []*wire.Operation) {
	markerID, digest := id, sha256.Sum256(id[:])
	copy(markerID[expirySize:], digest[:])
	for _, spend := range []*wire.SpendToken{
		{TokenId: id[:], KeyDigest: a.keyDigest[:]}, {TokenId: markerID[:], KeyDigest: a.nonce[:]},
	} {
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_SpendToken{SpendToken: spend}})
	}
	return operations
}

func (c *call) createTokens(ctx context.Context, message *wire.CreateTokensCall) ([]*wire.IssuerResult, error) {
	if err := c.authenticateCaller(pki.RoleOperator); err != nil {
		return nil, err
	}
	// The thief of an earlier CA could otherwise enroll workloads that outlive its revocation.
	if chain, err := pki.ParseChain(c.request.CallerChain); err != nil || len(c.authority.ListEarlierAuthorities(chain)) > 0 {
		return nil, fmt.Errorf("%w: %s descends from a replaced CA; create tokens with a credential from `heptad company create-operator`", issuerapi.ErrDenied, c.caller.ID)
	}
	if err := checkBatchSize(len(message.GetWorkloadNames())); err != nil {
		return nil, err
	}
	lifetime := time.Duration(message.LifetimeNs)
	if lifetime <= 0 || lifetime > issuerapi.MaxTokenLifetime {
		return nil, fmt.Errorf("%w: token lifetime is %s, expected more than 0 and at most %s", issuerapi.ErrInvalid, lifetime, issuerapi.MaxTokenLifetime)
	}
	for _, name := range message.WorkloadNames {
		if err := pki.CheckName(pki.RoleWorkload, name); err != nil {
			return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
		}
	}
	if err := c.checkAdmission(ctx, c.buildSubject()); err != nil {
		return nil, err
	}
	var results []*wire.IssuerResult
	creator := wire.Encode(c.buildSubject())
	for _, name := range message.WorkloadNames {
		id, token := c.tokens.createToken(name, c.now.Add(lifetime))
		if err := c.store.saveTokenCreator(id, name, creator); err != nil {
			return nil, err
		}
		if err := c.store.saveEarliestIssuance(id, name, c.buildWorkloadValidity().NotBefore.Unix()); err != nil {
			return nil, err
		}
		results = append(results, &wire.IssuerResult{Kind: &wire.IssuerResult_Token{Token: token}})
	}
	if err := c.store.syncWrites(); err != nil {
		return nil, err
	}
	c.logger.Info("created enrollment tokens", "operator", c.caller.ID, "workloads", message.WorkloadNames, "lifetime", lifetime)
	return results, nil
}

func (c *call) enrollWorkloads(ctx context.Context, entries []*wire.EnrollCall_Entry) ([]*wire.IssuerResult, error) {
	if err := checkBatchSize(len(entries)); err != nil {
		return nil, err
	}
	results := make([]*wire.IssuerResult, len(entries))
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	c.creatorVerdicts = map[string]error{}
	var candidates []enrollment
	for index, entry := range entries {
		if id, name, err := c.verifyEnrollment(ctx, entry); err != nil {
			results[index] = newFailureResult(err)
		} else {
			candidates = append(candidates, enrollment{entryIndex: index, tokenID: id, workloadName: name, request: entry.Request})
		}
	}
	spendErrs := c.spendTokensInLog(ctx, candidates)
	var enrolledNames []string
	for index, candidate := range candidates {
		result, err := c.enrollWorkload(candidate, spendErrs[index])
		if err != nil {
			results[candidate.entryIndex] = newFailureResult(err)
			continue
		}
		results[candidate.entryIndex], enrolledNames = result, append(enrolledNames, candidate.workloadName)
	}
	if len(enrolledNames) == 0 {
		return results, nil
	}
	if err := c.store.syncWrites(); err != nil {
		return nil, err
	}
	c.logger.Info("enrolled workloads", "workloads", enrolledNames)
	return results, nil
}

func (c *call) verifyEnrollment(ctx context.Context, entry *wire.EnrollCall_Entry) (id tokenID, workloadName string, err error) {
	if id, workloadName, err = c.tokens.verifyToken(entry.GetToken(), c.channel, c.now); err != nil {
		return tokenID{}, "", err
	}
	if err := c.checkPossession(entry.Request); err != nil {
		return tokenID{}, "", err
	}
	return id, workloadName, c.checkTokenCreator(ctx, id, workloadName)
}

// spendTokensInLog returns one error, or nil, for each candidate, and sets its mayBeRepeated. The store alone would
// not do: a snapshot or clone of its disk does not know of later enrollments.
func (c *call) spendTokensInLog(ctx context.Context, candidates []enrollment) []error {
	errs := make([]error, len(candidates))
	var operations []*wire.Operation
	var candidateIndexes []int
	for index, candidate := range candidates {
		var enrolledKey []byte
		if enrolledKey, errs[index] = c.store.loadEnrolledKey(candidate.tokenID); enrolledKey != nil || errs[index] != nil {
			continue
		}
		// An earlier attempt's write may execute after its timeout, so a retry with another key repeats that write.
		attempt := spendAttempt{keyDigest: sha256.Sum256(candidate.request.PublicKey)}
		rand.Read(attempt.nonce[:])
		if earlier, isRetry, _ := c.firstAttempts.PeekOrAdd(candidate.tokenID, attempt); isRetry {
			attempt = earlier
		}
		operations = append(operations, attempt.buildOperations(candidate.tokenID)...)
		candidateIndexes = append(candidateIndexes, index)
	}
	if len(operations) == 0 {
		return errs
	}
	results, err := c.writeCluster(ctx, operations)
	for attemptIndex, index := range candidateIndexes {
		if err != nil {
			errs[index] = fmt.Errorf("%w: record the enrollment token in the cluster: %w", issuerapi.ErrUnavailable, err)
		} else if results[2*attemptIndex].Version == 0 {
			errs[index] = errSpentToken
			c.firstAttempts.Remove(candidates[index].tokenID)
		} else {
			candidates[index].mayBeRepeated = results[2*attemptIndex+1].Version == 0
		}
	}
	return errs
}

// enrollWorkload spends the token in the store, which decides among the keys of this process's attempts.
func (c *call) enrollWorkload(candidate enrollment, spendErr error) (*wire.IssuerResult, error) {
	if spendErr != nil {
		return nil, spendErr
	}
	publicKey := candidate.request.PublicKey
	validity := c.buildWorkloadValidity()
	firstIssuedUnix := validity.NotBefore.Unix()
	var err error
	if candidate.mayBeRepeated { // A later time could escape a cutoff that covers the first certificate.
		firstIssuedUnix, err = c.store.loadEarliestIssuance(candidate.tokenID, candidate.workloadName)
	}
	if err == nil {
		firstIssuedUnix, err = c.store.spendToken(candidate.tokenID, publicKey, firstIssuedUnix)
	}
	if err != nil {
		return nil, err
	}
	chain, err := c.authority.RepeatEnrollment(
		pki.RoleWorkload, candidate.workloadName, publicKey, validity, firstIssuedUnix)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", issuerapi.ErrInvalid, err)
	}
	return &wire.IssuerResult{Kind: &wire.IssuerResult_Chain{Chain: chain}}, nil
}

func (c *call) buildWorkloadValidity() pki.Validity {
	return pki.NewValidity(c.now, c.settings.WorkloadCertificateLifetime.Duration, c.clockSkew)
}
