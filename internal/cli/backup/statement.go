package backup

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxAuthorityFileBytes = 1 << 20

// StatementOptions holds what an operator adds to the company's approval or confirmation.
type StatementOptions struct {
	// AuthorityPaths are the CAs from before the restore that stay valid, besides the issuer's.
	AuthorityPaths []string
	// JournalDirectories are copies of the data directories of added issuers, and of the directories of other clients.
	JournalDirectories []string
	// Changes are those that the operator names without any file.
	Changes []*wire.TrustChange
}

func setBasis(changes []*wire.TrustChange, basis wire.TrustBasis) []*wire.TrustChange {
	for _, change := range changes {
		change.Basis = basis
	}
	return changes
}

// collectWithdrawals returns what the disk, which may be nil, and the known files hold beyond sourceState. No history
// refutes another's lock: a client resends an abandoned write, so it may be saved on the lost disks.
func (c *Company) collectWithdrawals(
	ctx context.Context, source *File, sourceState mvcc.Reader, disk *diskState, options ApprovalOptions,
) (changes []*wire.TrustChange, err error) {
	addState := func(name string, known *history, basis wire.TrustBasis) func(mvcc.Reader) error {
		return func(knownState mvcc.Reader) error {
			added, err := state.ListWithdrawals(sourceState, knownState, c.trust.Members)
			changes = append(changes, setBasis(added, basis)...)
			if err != nil || options.DiscardsLaterWrites {
				return err
			}
			return checkLaterWrites(name, knownState, known.findCoveredSequence(&source.history))
		}
	}
	const attested, unverified = wire.TrustBasis_TRUST_BASIS_ATTESTED, wire.TrustBasis_TRUST_BASIS_UNVERIFIED
	if disk != nil {
		name := c.replica.DataDirectory
		if err := disk.useDecidedState(addState(name, &disk.history, attested)); err != nil {
			return nil, err
		}
		if disk.history.findLastLockedWrite() != nil {
			if err := c.useLockedDisk(disk, addState(name, &disk.history, unverified)); err != nil {
				return nil, err
			}
		}
	}
	for _, path := range options.KnownPaths {
		known, err := c.openKnownFile(path)
		if err != nil {
			return nil, err
		}
		defer known.Close()
		basis := unverified // A Byzantine company can forge an export.
		if len(known.Signers) > 0 {
			basis = attested
		}
		if disk != nil && known.history.findLastLockedWrite() == nil && known.Sequence <= disk.history.Sequence {
			continue // The disk also knows which of its blocks were lifted since.
		}
		if err := c.useLockedState(ctx, known, addState(path, &known.history, basis)); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

func (d *diskState) useDecidedState(use func(mvcc.Reader) error) error {
	return useCheckpoint(d.store, func(snapshot *mvcc.Snapshot) error { return use(snapshot) })
}

func (c *Company) loadIssuerSettings() (*config.Issuer, error) {
	return config.LoadIssuer(filepath.Join(c.directory, provisioning.IssuerConfigFile))
}

// listAuthorities names the CAs at paths, and that of the company's issuer.
func (c *Company) listAuthorities(paths []string) (changes []*wire.TrustChange, err error) {
	settings, err := c.loadIssuerSettings()
	if err != nil {
		return nil, err
	}
	description, err := provisioning.LoadDescription(filepath.Join(c.directory, provisioning.DescriptionFile))
	if err != nil {
		return nil, err
	}
	for _, path := range append([]string{settings.AuthorityFile}, paths...) {
		fingerprint, err := readAuthorityFingerprint(path, description.Member.RootCertificate)
		if err != nil {
			return nil, fmt.Errorf("%w: CA %s: %w", membership.ErrInvalidRestore, path, err)
		}
		changes = append(changes, &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_AUTHORITY, Company: c.replica.Company, Fingerprint: fingerprint[:],
		})
	}
	return setBasis(changes, wire.TrustBasis_TRUST_BASIS_ATTESTED), nil
}

// attestReplacedAuthorities attests each revocation in changes of a CA that the company has replaced with its root. As
// a hold, it would not keep that CA from certifying interim keys under protocol version 1 (M7).
func (c *Company) attestReplacedAuthorities(changes []*wire.TrustChange) error {
	members := c.trust.Members
	member := members.FindMember(c.replica.Company)
	if member < 0 {
		return nil
	}
	chains, err := provisioning.LoadReplacedChains(c.directory, members.GetRootFingerprint(member))
	for _, chain := range chains {
		authority, parseErr := pki.ParseCertificate(append(chain.GetCertificates(), nil)[0])
		if parseErr != nil || !authority.IsCA {
			continue
		}
		fingerprint := pki.ComputeFingerprint(authority)
		for _, change := range changes {
			if change.Kind == wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE && change.Company == c.replica.Company &&
				change.Basis == wire.TrustBasis_TRUST_BASIS_UNVERIFIED && bytes.Equal(change.Fingerprint, fingerprint[:]) {
				change.Basis = wire.TrustBasis_TRUST_BASIS_ATTESTED
			}
		}
	}
	return err
}

func readAuthorityFingerprint(path string, encodedRoot []byte) (wire.Digest, error) {
	content, err := config.ReadBoundedFile(path, maxAuthorityFileBytes)
	if err != nil {
		return wire.Digest{}, fmt.Errorf("%w (`heptad company reissue` replaces a lost CA of the issuer)", err)
	}
	chain, err := pki.DecodeChain(content)
	if err != nil {
		return wire.Digest{}, err
	}
	root, rootErr := pki.ParseCertificate(encodedRoot)
	authority, err := pki.ParseCertificate(append(chain.Certificates, nil)[0])
	if err != nil || rootErr != nil || !authority.IsCA || authority.Equal(root) || authority.CheckSignatureFrom(root) != nil {
		return wire.Digest{}, errors.New("its first certificate is no CA that the company's root has signed")
	}
	return pki.ComputeFingerprint(authority), nil
}

// FormatRevocation returns a SPIFFE ID, or COMPANY:FINGERPRINT. It returns "" for any other change.
func FormatRevocation(change *wire.TrustChange) string {
	switch change.Kind {
	case wire.TrustKind_TRUST_KIND_REVOKED_ID:
		return change.Principal
	case wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE:
		return fmt.Sprintf("%s:%x", change.Company, change.Fingerprint)
	default:
		return ""
	}
}

// ParseRevocation is the inverse of FormatRevocation.
func ParseRevocation(text string, members *membership.MemberList) (*wire.TrustChange, error) {
	for _, member := range members.Members {
		change := &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_REVOKED_ID, Principal: text}
		digits, isFingerprint := strings.CutPrefix(text, member.Name+":")
		if fingerprint, err := hex.DecodeString(digits); isFingerprint && err == nil {
			change = &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, Fingerprint: fingerprint}
		}
		change.Basis, change.Company = wire.TrustBasis_TRUST_BASIS_ATTESTED, member.Name
		if members.IsValidChange(change) {
			return change, nil
		}
	}
	return nil, fmt.Errorf("%w: revocation is %q, expected the SPIFFE ID of a workload or an operator, "+
		"or COMPANY:FINGERPRINT of a certificate other than a root", membership.ErrInvalidRestore, text)
}

// listGrantsOfReturnedCompanies returns the removal of each grant in sourceState that has ended with its grantee's
// removal, although latest lists that company again. No journal records those.
func listGrantsOfReturnedCompanies(
	sourceState mvcc.Reader, sourceMembers, latest *membership.MemberList,
) (changes []*wire.TrustChange, err error) {
	returns := restore.FindReturns(sourceMembers, latest)
	for _, member := range slices.Sorted(maps.Keys(returns)) {
		removals, err := state.ListForeignGrants(sourceState, member)
		if err != nil {
			return nil, err
		}
		changes = append(changes, setBasis(removals, returns[member])...)
	}
	return changes, nil
}
