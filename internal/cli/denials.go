package cli

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/delivery"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// jwtGracePeriod is how long after its certificate's expiry a running command waits for an acceptable JWT.
	jwtGracePeriod = 10 * time.Minute
	// expiryClockMargin allows for replicas whose clocks are ahead of this host's.
	expiryClockMargin = 5 * time.Second
)

// isAccessWithdrawn reports whether err is a quorum's verdict that a session, whose certificate lasts until
// expiryTime, can read none of the watched keys. It is false for an expiry, which can result from an outage.
func isAccessWithdrawn(err error, expiryTime time.Time) bool {
	switch delivery.GetVerdict(err) {
	case wire.Code_CODE_DENIED, wire.Code_CODE_NAMESPACE_NOT_FOUND:
		return true
	case wire.Code_CODE_NOT_ADMITTED:
		return time.Until(expiryTime) >= expiryClockMargin
	default:
		return false
	}
}

// awaitsFreshJWT reports whether err is a denial that may end when the platform replaces the jwt_file.
func (i *invocation) awaitsFreshJWT(err error) bool {
	if i.loginSession == nil || !errors.Is(err, client.ErrDenied) {
		return false
	}
	expiryTime := i.loginSession.GetExpiryTime()
	return !isAccessWithdrawn(err, expiryTime) && time.Since(expiryTime) < jwtGracePeriod
}
