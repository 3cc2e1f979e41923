package cli

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

const (
	// jwtGracePeriod is how long after its certificate's expiry a running command waits for an acceptable JWT.
	jwtGracePeriod = 10 * time.Minute
	// expiryClockMargin allows for replicas whose clocks are ahead of this host's.
	expiryClockMargin = 5 * time.Second
)

// isAccessWithdrawn reports whether err is a quorum's denial of a certificate that lasts until expiryTime. It is false
// for an issuer's denial, which is only one server's, and for an expiry, which can result from an outage.
func isAccessWithdrawn(err error, expiryTime time.Time) bool {
	isFromIssuer := errors.Is(err, issuerapi.ErrDenied) || errors.Is(err, client.ErrDataKey)
	isExpired := errors.Is(err, clientcore.ErrNotAdmitted) && time.Until(expiryTime) < expiryClockMargin
	return errors.Is(err, client.ErrDenied) && !isFromIssuer && !isExpired
}

// awaitsFreshJWT reports whether err is a denial that may end when the platform replaces the jwt_file.
func (i *invocation) awaitsFreshJWT(err error) bool {
	if i.loginSession == nil || !errors.Is(err, client.ErrDenied) {
		return false
	}
	expiryTime := i.loginSession.GetExpiryTime()
	return !isAccessWithdrawn(err, expiryTime) && time.Since(expiryTime) < jwtGracePeriod
}
