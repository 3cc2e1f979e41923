package config

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrCredentialWithdrawn reports a credential file that was removed, or given to another identity, CA or enrollment.
var ErrCredentialWithdrawn = errors.New("the file no longer holds this credential")

// ErrEnrolledAgain is an ErrCredentialWithdrawn for a file with another enrollment of the same identity.
var ErrEnrolledAgain = fmt.Errorf("%w: its certificate is from another enrollment", ErrCredentialWithdrawn)

// CheckRenewalTarget returns nil if the renewed chain may replace the file whose chain readChain returns: both are
// of one series of renewals. The file may hold the only copy of another key, also while it is unreadable.
func CheckRenewalTarget(renewed [][]byte, readChain func() ([][]byte, error)) error {
	stored, err := readChain()
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCredentialWithdrawn, err)
	} else if err != nil {
		return err
	}
	storedID, storedSeries, storedErr := identifySeries(stored)
	id, series, err := identifySeries(renewed)
	if err := errors.Join(storedErr, err); err != nil {
		return err
	}
	switch err := pki.CheckRenewable(&wire.CertificateChain{Certificates: stored}); {
	case storedID != id:
		return fmt.Errorf("%w: its certificate is for %s, expected %s", ErrCredentialWithdrawn, storedID, id)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrCredentialWithdrawn, err)
	case storedSeries != series:
		return ErrEnrolledAgain
	}
	return nil
}

func identifySeries(certificates [][]byte) (id string, firstKey wire.Digest, err error) {
	chain, err := pki.ParseChain(&wire.CertificateChain{Certificates: certificates})
	if err != nil {
		return "", wire.Digest{}, err
	}
	leaf, err := x509.ParseCertificate(certificates[0])
	if err != nil {
		return "", wire.Digest{}, err
	}
	return chain.GetUnverifiedIdentity().ID, pki.GetFirstKeyFingerprint(leaf), nil
}
