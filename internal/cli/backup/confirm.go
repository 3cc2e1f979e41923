package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

const temporaryOperatorLifetime = 24 * time.Hour

// Cluster is a session of the operator that Confirmer.GetCredential returns.
type Cluster interface {
	ReadHoldPage(ctx context.Context, query []byte) ([]byte, error)
	ConfirmTrust(ctx context.Context, statement, rootSignature []byte) (client.WriteResult, error)
	RevokeUnconfirmedKeys(ctx context.Context, statement []byte) error
	ListGrants(ctx context.Context, filter client.GrantFilter) ([]client.ScopedGrant, error)
}

// Confirmer acts for a company in a restored cluster. It needs only the root, because the restore may admit none of the
// company's other credentials.
type Confirmer struct {
	*Company
	root        signature.Signer
	operator    pki.KeyPair
	operatorKey []byte
	keys        *wire.GenesisMember
}

// ConfirmOptions says what a confirmation adds to the withdrawals that `restore apply` has saved.
type ConfirmOptions struct {
	StatementOptions
	// ClearedIDs name holds, and saved withdrawals to leave out.
	ClearedIDs []string
	// ClearedClaimants selects the holds that no other company claims.
	ClearedClaimants []string
	IsDryRun         bool
}

// NewConfirmer signs a new operator, which exists only in memory, with the root at rootPath.
func (c *Company) NewConfirmer(rootPath string, now time.Time) (*Confirmer, error) {
	if c.genesis.Restore == nil || !c.genesis.Restore.Plan.HasStatements() {
		return nil, fmt.Errorf("%w: %s is of no restore that needs a confirmation; `heptad restore apply` comes first",
			provisioning.ErrInvalidOptions, c.replica.GenesisFile)
	}
	root, description, err := provisioning.LoadCompanyRoot(c.directory, rootPath)
	if err != nil {
		return nil, err
	}
	// The name is random, so that the thief of an operator key cannot revoke it in advance. It is backdated only as
	// an issuer's leaf is, so that no earlier cutoff of operators covers it.
	pair, err := root.IssueKeyPair(pki.RoleOperator, "restore-"+rand.Text(), signature.GenerateKey(rand.Reader),
		pki.NewValidity(now, temporaryOperatorLifetime, time.Duration(c.genesis.Message.Parameters.MaxClockSkewNs)))
	if err != nil {
		return nil, err
	}
	rootSigner, rootErr := signature.NewSigner(root.GetKeyPair().PrivateKey)
	signer, err := signature.NewSigner(pair.PrivateKey)
	if err := errors.Join(rootErr, err); err != nil {
		return nil, err
	}
	return &Confirmer{
		Company: c, root: rootSigner, operator: pair, operatorKey: signer.GetPublicKey(), keys: description.Keys,
	}, nil
}

// GetCredential returns the new operator.
func (c *Confirmer) GetCredential() client.Credential {
	return client.Credential{PrivateKey: c.operator.PrivateKey, Chain: c.operator.Chain.Certificates}
}

// GetMembers returns the latest member list that the company knows.
func (c *Company) GetMembers() *membership.MemberList { return c.trust.Members }

// ListHolds returns all holds of the company.
func ListHolds(ctx context.Context, cluster Cluster) (*wire.HoldList, error) {
	list, query := &wire.HoldList{}, &wire.HoldListQuery{}
	for {
		result := &wire.HoldList{}
		encoded, err := cluster.ReadHoldPage(ctx, wire.Encode(query))
		if err := errors.Join(err, result.UnmarshalVT(encoded)); err != nil {
			return nil, err
		}
		page := result.Holds
		list.Holds, list.IsConfirmed = append(list.Holds, page...), result.IsConfirmed
		if len(page) == 0 {
			return list, nil
		}
		query = &wire.HoldListQuery{After: page[len(page)-1].Change}
	}
}

// ConfirmTrust sends the company's CAs, withdrawals and cleared holds, and then its confirmation. It returns those
// changes, after it has revoked the signing keys that they exclude. An interrupted call can be repeated.
func (c *Confirmer) ConfirmTrust(ctx context.Context, cluster Cluster, options ConfirmOptions) ([]*wire.TrustChange, error) {
	list, err := ListHolds(ctx, cluster)
	if err != nil {
		return nil, err
	}
	saved, err := c.loadPendingStatement()
	if err != nil {
		return nil, err
	}
	// A company that has stayed removed since the source is confirmed without its pending withdrawals, which that source
	// holds or has undone. The file stays, because an interrupted confirmation gives the same answer.
	skipsPending := list.IsConfirmed && c.findRemoval(c.genesis.Restore.Plan) != nil && !saved.followsRemoval
	unsent, err := c.ListUnsentWithdrawals(ctx, cluster, list)
	if err != nil {
		return nil, err
	}
	changes, err := c.collectChanges(ctx, cluster, list, unsent, skipsPending, options)
	if err != nil || options.IsDryRun {
		return changes, err
	}
	keys := setBasis([]*wire.TrustChange{
		{Kind: wire.TrustKind_TRUST_KIND_ISSUER_KEY, Company: c.replica.Company, Key: c.keys.IssuerWrappingKey},
		{Kind: wire.TrustKind_TRUST_KIND_RECOVERY_KEY, Company: c.replica.Company, Key: c.keys.RecoveryWrappingKey},
	}, wire.TrustBasis_TRUST_BASIS_ATTESTED)
	for _, statement := range restore.SplitConfirmation(slices.Concat(changes, keys)) {
		encoded := wire.Encode(statement)
		rootSignature := c.root.Sign(membership.BuildConfirmationBytes(c.genesis.ClusterID, c.operatorKey, encoded))
		result, err := cluster.ConfirmTrust(ctx, encoded, rootSignature)
		if err == nil {
			err = c.saveConfirmedWithdrawals(c.genesis.ClusterID, result.Sequence, statement.Changes)
		}
		if errors.Is(err, client.ErrInvalid) && len(unsent) > 0 { // The cluster may have no trust record of the company.
			return nil, fmt.Errorf("%w; %w", err, c.NewUnsentError(unsent))
		}
		if err != nil {
			return nil, err
		}
	}
	if err := cluster.RevokeUnconfirmedKeys(ctx, wire.Encode(&wire.TrustStatement{Changes: changes})); err != nil {
		return nil, fmt.Errorf("the confirmation is saved, but signing keys under a CA that it does not name may still "+
			"vote; repeat it: %w", err)
	}
	if skipsPending {
		return changes, os.RemoveAll(c.getDiskGrantsPath())
	}
	return changes, errors.Join(os.RemoveAll(c.getPendingPath()), os.RemoveAll(c.getDiskGrantsPath()))
}

func (c *Confirmer) collectChanges(
	ctx context.Context, cluster Cluster, list *wire.HoldList, unsent []*wire.TrustChange, skipsPending bool,
	options ConfirmOptions,
) ([]*wire.TrustChange, error) {
	authorities, authorityErr := c.listAuthorities(options.AuthorityPaths)
	pending, pendingErr := c.loadPendingWithdrawals()
	journaled, _, journalErr := c.readJournals(c.genesis.Restore.Plan, nil, options.JournalDirectories)
	isStated, statedErr := c.loadStatedIDs()
	if err := errors.Join(authorityErr, pendingErr, journalErr, statedErr); err != nil {
		return nil, err
	}
	if !list.IsConfirmed { // Afterward, the cluster may have later grants than the disk.
		removals, err := c.listGrantsRemovedFromCluster(ctx, cluster, list.Holds)
		if err != nil {
			return nil, err
		}
		pending = append(pending, removals...)
	}
	pending = append(pending, unsent...)
	isKnownID := map[string]bool{}
	isCleared := func(change *wire.TrustChange) bool {
		isKnownID[restore.ComputeHoldID(change)] = true
		return slices.Contains(options.ClearedIDs, restore.ComputeHoldID(change))
	}
	if skipsPending {
		pending = slices.DeleteFunc(pending, func(change *wire.TrustChange) bool { return !isCleared(change) })
	}
	// A second statement of a withdrawal would undo the grants, unblocks and cleared holds since the first.
	var unstated []*wire.TrustChange
	for _, change := range append(pending, c.removeRestoredChanges(journaled, c.genesis.Restore)...) {
		if isCleared(change) {
			unstated = append(unstated, restore.CopyChange(change, wire.TrustBasis_TRUST_BASIS_CLEARED))
		} else if !isStated[restore.ComputeHoldID(change)] {
			unstated = append(unstated, change)
		}
	}
	// The thief of an earlier root may have revoked the present one.
	changes := slices.Concat(options.Changes, slices.DeleteFunc(unstated, func(change *wire.TrustChange) bool {
		return restore.IsSuspension(change) || !c.trust.Members.IsValidChange(change)
	}), authorities)
	isClaimed := buildIDSet(unstated)
	for _, hold := range list.Holds {
		claimants := hold.Claimants
		if isClaimed[restore.ComputeHoldID(hold.Change)] { // By this confirmation.
			claimants = append(slices.Clone(claimants), c.replica.Company)
		}
		isOtherClaimant := func(company string) bool { return !slices.Contains(options.ClearedClaimants, company) }
		if isCleared(hold.Change) || !slices.ContainsFunc(claimants, isOtherClaimant) {
			changes = append(changes, restore.CopyChange(hold.Change, wire.TrustBasis_TRUST_BASIS_CLEARED))
		}
	}
	for _, id := range options.ClearedIDs {
		if !isKnownID[id] && !isStated[id] { // A repetition names a hold that has ended.
			return nil, fmt.Errorf("%w: %s has no hold %q", provisioning.ErrInvalidOptions, c.replica.Company, id)
		}
	}
	for _, company := range options.ClearedClaimants {
		if c.trust.Members.FindMember(company) < 0 {
			return nil, fmt.Errorf("%w: %q is no member", provisioning.ErrInvalidOptions, company)
		}
	}
	for _, change := range options.Changes {
		if change.Company != c.replica.Company {
			return nil, fmt.Errorf("%w: only %s can revoke %s", provisioning.ErrInvalidOptions, change.Company, FormatRevocation(change))
		}
	}
	return restore.CompactChanges(changes), c.attestReplacedAuthorities(changes)
}

func (c *Company) getPendingPath() string {
	return filepath.Join(c.directory, provisioning.PendingWithdrawalsFile)
}

// pendingStatement is the content of PendingWithdrawalsFile.
type pendingStatement struct {
	changes []*wire.TrustChange
	// followsRemoval is set if changes may be from a return that a restore has missed, so that the cluster lacks them
	// although it has the company as confirmed. The file stores it as IsConfirmation.
	followsRemoval bool
}

func (c *Company) loadPendingWithdrawals() ([]*wire.TrustChange, error) {
	pending, err := c.loadPendingStatement()
	return pending.changes, err
}

func (c *Company) loadPendingStatement() (pendingStatement, error) {
	statement := &wire.TrustStatement{}
	encoded, err := config.ReadBoundedFile(c.getPendingPath(), membership.MaxGenesisBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return pendingStatement{}, nil
	}
	if err := errors.Join(err, wire.DecodeBounded(encoded, statement)); err != nil {
		return pendingStatement{}, fmt.Errorf("%s: %w", c.getPendingPath(), err)
	}
	for _, change := range statement.Changes { // v0.4.0 saved those from a disk without a basis, also from a lock.
		change.Basis = cmp.Or(change.Basis, wire.TrustBasis_TRUST_BASIS_UNVERIFIED)
	}
	return pendingStatement{changes: statement.Changes, followsRemoval: statement.IsConfirmation}, nil
}

// loadEarlierWithdrawals returns the pending withdrawals that a further restore must keep. If its source has the
// company as confirmed, that source already holds each one that is still in force, unless followsRemoval is set.
// But an interrupted switch has rewritten the file for this further restore, and may have archived the data that it
// came from.
func (c *Company) loadEarlierWithdrawals(isConfirmedInSource bool) ([]*wire.TrustChange, error) {
	pending, err := c.loadPendingStatement()
	if len(pending.changes) == 0 || !isConfirmedInSource || pending.followsRemoval {
		return pending.changes, err
	}
	if hasStarted, err := c.hasStartedSwitch(); !hasStarted {
		return nil, err
	}
	return pending.changes, nil
}

// savePendingWithdrawals keeps, for the company's confirmation, diskChanges and those in its issuer's journal, before
// the restore archives both.
func (c *Company) savePendingWithdrawals(
	approved *membership.Restore, source *File, isConfirmedInSource bool, diskChanges []*wire.TrustChange,
	evidence returnEvidence,
) error {
	saved, savedErr := c.loadPendingStatement()
	hasLaterEntry, entryErr := c.hasEntryAfterRemoval(approved.Plan)
	earlier, earlierErr := c.loadEarlierWithdrawals(isConfirmedInSource)
	journaled, _, err := c.readJournals(approved.Plan, source, nil)
	if err := errors.Join(savedErr, entryErr, earlierErr, err); err != nil {
		return err
	}
	changes := slices.Concat(earlier, diskChanges, c.removeRestoredChanges(journaled, approved))
	changes = slices.DeleteFunc(changes, func(change *wire.TrustChange) bool { return !c.awaitsConfirmation(approved, change) })
	if len(changes) == 0 && evidence != returnPossible { // Otherwise DiskGrantsFile can still show a removed grant.
		return os.RemoveAll(c.getPendingPath())
	}
	followsRemoval := saved.followsRemoval ||
		(c.findRemoval(approved.Plan) != nil && (evidence != returnExcluded || hasLaterEntry))
	encoded := wire.Encode(&wire.TrustStatement{Changes: restore.CompactChanges(changes), IsConfirmation: followsRemoval})
	return config.WriteFile(c.getPendingPath(), encoded, config.PrivateFileMode)
}
