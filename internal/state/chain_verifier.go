package state

import (
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// chainCacheSize covers the open sessions, whose chains their first writes repeat. The cache also moves
// the cost of a chain from execution to admission, which runs in parallel.
const chainCacheSize = 1 << 17

var signerRoles = []pki.Role{pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer, pki.RoleReplicaSigning}

// VerifyChain is MemberList.VerifyChain with the cache that admission and execution use. The
// identity is shared and immutable.
func (m *Machine) VerifyChain(chain *wire.CertificateChain, now time.Time, roles ...pki.Role) (*membership.Identity, error) {
	return m.latest.Load().chains.VerifyChain(chain, now, roles...)
}
