package issuer

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxSessionCount bounds the sessions of all connections. A caller whose session was evicted signs its call again.
const maxSessionCount = 1 << 17

// authenticateUnwrapCaller is authenticateCaller for a fetch of data keys. A caller signs only its first on a
// connection, which opens a session there (D2). A session proves an identity, and says nothing about its access.
func (c *call) authenticateUnwrapCaller() error {
	if len(c.request.Session) == 0 {
		err := c.authenticateCaller(pki.RoleWorkload, pki.RoleOperator)
		if err == nil {
			c.openSession(c.request.CallerChain, c.caller)
		}
		return err
	}
	identity, isOpen := c.sessions.Get(c.channel.BindSessionName(c.request.Session))
	if !isOpen {
		return issuerapi.ErrUnknownSession
	}
	if err := identity.CheckValidity(c.now); err != nil {
		return fmt.Errorf("%w: %w", issuerapi.ErrDenied, err)
	}
	c.caller, c.isAuthenticated = identity, true
	return nil
}

// openSession requires that the key of a workload's or operator's chain has signed the connection's exporter value.
func (c *call) openSession(chain *wire.CertificateChain, identity *membership.Identity) {
	name := membership.ComputeChainDigest(chain)
	c.sessions.Add(c.channel.BindSessionName(name[:]), identity)
	c.openedSession = name[:]
}
