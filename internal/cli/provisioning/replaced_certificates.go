package provisioning

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RevocationPolicy selects what the next publication of the description revokes.
type RevocationPolicy int

const (
	// RevokeReplaced revokes every CA and first operator that a reissue under this root has replaced.
	RevokeReplaced RevocationPolicy = iota
	// KeepReplaced revokes nothing, and fails while revocations are pending.
	KeepReplaced
	// CancelRevocations revokes nothing, and discards the pending revocations.
	CancelRevocations
)

// reissuedFiles hold the certificates that a reissue schedules for revocation.
var reissuedFiles = []string{IssuerAuthorityFile, OperatorFile}

// ScheduleRevocations adds the issuer's CA and the first operator in directory to ReplacedCertificatesFile, and sets
// the description's pending revocations according to policy. It precedes ReissueCredentials, which overwrites those
// credentials. It returns the files from which it could read no certificate.
func ScheduleRevocations(
	directory, rootPath string, policy RevocationPolicy, now time.Time,
) (unreadablePaths []string, err error) {
	builder, description, err := openCompanyForNewKeys(directory, rootPath, now)
	if err != nil {
		return nil, err
	}
	descriptionPath := filepath.Join(directory, DescriptionFile)
	if policy == KeepReplaced && len(description.PendingRevocations) > 0 {
		return nil, fmt.Errorf("%w: an earlier reissue has left %d pending_revocations in %s; complete it with "+
			"`heptad company publish-keys`, or add --cancel-revocations if nobody else can have those keys",
			ErrInvalidOptions, len(description.PendingRevocations), descriptionPath)
	}
	chains, err := LoadReplacedChains(directory, pki.ComputeFingerprint(builder.root.Certificate))
	if err != nil {
		return nil, err
	}
	addChain := func(chain *wire.CertificateChain) {
		if !slices.ContainsFunc(chains, chain.EqualVT) {
			chains = append(chains, chain)
		}
	}
	for _, chain := range description.PendingRevocations {
		addChain(chain)
	}
	for _, name := range reissuedFiles {
		if chain, err := config.LoadFile(builder.getPath(name), decodeParsableChain); err == nil {
			addChain(builder.selectFirstCertificate(chain))
		} else {
			unreadablePaths = append(unreadablePaths, builder.getPath(name))
		}
	}
	if err := builder.saveReplacedChains(chains); err != nil {
		return nil, err
	}
	description.PendingRevocations, description.IsReissueIncomplete = nil, policy == RevokeReplaced
	if policy == RevokeReplaced {
		description.PendingRevocations = chains
	}
	return unreadablePaths, config.SaveDescription(descriptionPath, description)
}

// selectFirstCertificate returns the content of OperatorCertificateFile if chain is its renewal, and otherwise chain.
// Its revocation covers all renewals, and needs no quota.
func (b *companyBuilder) selectFirstCertificate(chain *wire.CertificateChain) *wire.CertificateChain {
	first, err := config.LoadFile(b.getPath(OperatorCertificateFile), decodeParsableChain)
	if err != nil { // Earlier releases wrote none.
		return chain
	}
	firstLeaf, firstErr := pki.ParseCertificate(first.Certificates[0])
	leaf, err := pki.ParseCertificate(chain.Certificates[0])
	if firstErr != nil || err != nil || pki.GetFirstKeyFingerprint(leaf) != pki.ComputeFingerprint(firstLeaf) {
		return chain
	}
	return first
}

// markReissueComplete lets the pending revocations in directory be published.
func markReissueComplete(directory string) error {
	path := filepath.Join(directory, DescriptionFile)
	description, err := LoadDescription(path)
	if err != nil || !description.IsReissueIncomplete {
		return err
	}
	description.IsReissueIncomplete = false
	return config.SaveDescription(path, description)
}

// CheckReissueComplete fails if the pending revocations of description may name credentials that have no replacement.
func CheckReissueComplete(description *wire.CompanyDescription) error {
	if description.IsReissueIncomplete {
		return fmt.Errorf("%w: a failed reissue has left the credentials in service in pending_revocations; repeat "+
			"`heptad company reissue`, with --keep-previous --cancel-revocations if nobody else can have those keys",
			ErrInvalidOptions)
	}
	return nil
}

// CheckPendingRevocations returns the number of pending revocations in directory, or the error of CheckReissueComplete.
func CheckPendingRevocations(directory string) (pendingCount int, err error) {
	description, err := LoadDescription(filepath.Join(directory, DescriptionFile))
	if err != nil {
		return 0, err
	}
	return len(description.PendingRevocations), CheckReissueComplete(description)
}

func decodeParsableChain(encoded []byte) (*wire.CertificateChain, error) {
	chain, err := pki.DecodeChain(encoded)
	if err == nil {
		_, err = x509.ParseCertificates(slices.Concat(chain.Certificates...))
	}
	return chain, err
}

// replacedCertificates is the content of ReplacedCertificatesFile.
type replacedCertificates struct {
	RootFingerprint string                   `json:"root_fingerprint"`
	Chains          []*wire.CertificateChain `json:"chains"`
}

// LoadReplacedChains returns what reissues in directory have replaced. It omits the chains of an earlier root than
// root, whose replacement has revoked them.
func LoadReplacedChains(directory string, root wire.Digest) ([]*wire.CertificateChain, error) {
	record, err := config.LoadFile(filepath.Join(directory, ReplacedCertificatesFile),
		func(encoded []byte) (record replacedCertificates, err error) {
			if err = json.Unmarshal(encoded, &record); err == nil && record.RootFingerprint == "" {
				err = errors.New("root_fingerprint is required")
			}
			return record, err
		})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; restore that file, or delete it and revoke the earlier CAs and operators yourself", err)
	}
	if record.RootFingerprint != root.String() {
		return nil, nil
	}
	return record.Chains, nil
}

func (b *companyBuilder) saveReplacedChains(chains []*wire.CertificateChain) error {
	record := replacedCertificates{RootFingerprint: pki.ComputeFingerprint(b.root.Certificate).String(), Chains: chains}
	encoded, err := json.MarshalIndent(record, "", "  ")
	if err != nil {
		return err
	}
	return config.ReplaceFile(b.getPath(ReplacedCertificatesFile), append(encoded, '\n'), config.PublicFileMode)
}
