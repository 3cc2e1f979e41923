package state

import (
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
)

// GetFirstSigner returns the identity that is charged for an admitted request (V5).
func (m *Machine) GetFirstSigner(request *operation.Request, now time.Time) (*membership.Identity, error) {
	return readLatest(m, func(state *stateView) (*membership.Identity, error) {
		stored, _ := state.loadSigner(state.latest.signers, request.Body.SignerKey)
		signer, err := state.admitSigner(state.latest.chains, request.Body, stored, now)
		return signer.Identity, err
	})
}
