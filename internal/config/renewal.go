package config

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrCredentialWithdrawn reports a credential file that was removed, or given to another identity or CA.
var ErrCredentialWithdrawn = errors.New("the file no longer holds this credential")

// CheckRenewalTarget returns nil if a renewed credential of id may replace the file whose chain readChain
// returns. The file may hold the only copy of another identity's key, also while it is unreadable.
func CheckRenewalTarget(id string, readChain func() ([][]byte, error)) error {
	certificates, err := readChain()
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCredentialWithdrawn, err)
	} else if err != nil {
		return err
	}
	encoded := &wire.CertificateChain{Certificates: certificates}
	chain, err := pki.ParseChain(encoded)
	if err != nil {
		return err
	}
	if storedID := chain.GetUnverifiedIdentity().ID; storedID != id {
		return fmt.Errorf("%w: its certificate is for %s, expected %s", ErrCredentialWithdrawn, storedID, id)
	}
	if err := pki.CheckRenewable(encoded); err != nil {
		return fmt.Errorf("%w: %w", ErrCredentialWithdrawn, err)
	}
	return nil
}
