package agent

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

const leaseSection = "creds"

// leaseRoutes are under sys/leases/, or under sys/ as in old releases of Vault. A lease's ID can follow.
var leaseRoutes = map[string]methodTable{
	"lookup": {http.MethodPut: lookUpLease},
	"renew":  {http.MethodPut: renewLease},
	"revoke": {http.MethodPut: revokeLease},
}

var errUnsupportedLeaseRoute = newBadRequestError("unsupported route: expected sys/leases/lookup, renew or revoke " +
	"for one lease; `heptad lease list` and `heptad lease revoke` take a prefix")

// splitLeasePath returns the route of a path under sys/leases/, or nil for an unsupported one, and the lease's ID.
func splitLeasePath(path string) (route methodTable, leaseID string, isLeasePath bool) {
	rest, isSystemPath := strings.CutPrefix(path, "sys/")
	rest, hasLeasePrefix := strings.CutPrefix(rest, "leases/")
	name, leaseID, _ := strings.Cut(rest, "/")
	route = leaseRoutes[name]
	return route, leaseID, isSystemPath && (hasLeasePrefix || route != nil)
}

// leaseCall is a call that concerns one role of a database mount.
type leaseCall struct {
	*call
	manager  *leases.Reaper
	request  leases.Request
	username string
}

// authorizeLeaseCall requires the caller's permission for the role, which it reads if needsRole is set.
func (c *call) authorizeLeaseCall(roleName string, needsRole bool) (*leaseCall, error) {
	if err := cmp.Or(c.parameters.checkAllTaken(), leases.CheckName(roleName)); err != nil {
		return nil, err
	}
	l := &leaseCall{call: c, request: leases.Request{Holder: c.session.GetID(), RoleName: roleName}}
	if c.token.batch != nil { // No agent observes the end of a batch token.
		l.request.MaxExpiryTime = c.token.maxExpiryTime
	}
	var secret client.Secret
	var err error
	if resource := leaseSection + "/" + roleName; needsRole {
		secret, err = c.readEngineMaterial(resource, leases.RolePrefix+roleName)
	} else {
		err = c.authorizeEngineCall(resource)
	}
	if errors.Is(err, errNoMaterial) {
		return nil, newBadRequestError("unknown role: %s", roleName)
	}
	if err == nil && needsRole {
		l.request.Role, err = leases.ParseRole(secret.Value)
	}
	if err == nil {
		l.manager, err = c.agent.getLeaseReaper(c.mount)
	}
	return l, err
}

// authorizeLeaseID is authorizeLeaseCall for the lease in the path or in lease_id, which is MOUNT/creds/ROLE/USERNAME.
func (c *call) authorizeLeaseID(needsRole bool) (*leaseCall, error) {
	var leaseID string
	c.parameters.takeValue("lease_id", &leaseID, "a string")
	if leaseID != "" && c.path != "" && leaseID != c.path {
		return nil, newBadRequestError("the path and lease_id name different leases")
	}
	leaseID = cmp.Or(leaseID, c.path)
	var err error
	c.mount, err = c.findMount(leaseID, http.StatusBadRequest, "")
	section, rest := c.mount.splitPath(leaseID)
	roleName, username, hasUsername := strings.Cut(rest, "/")
	if err != nil || c.mount.engine != engineDatabase || section != leaseSection || !hasUsername {
		return nil, cmp.Or[error](c.parameters.err,
			newBadRequestError("invalid lease ID %.200q: expected MOUNT/creds/ROLE/NAME in a database mount", leaseID))
	}
	if err := c.checkEngineRoute(); err != nil {
		return nil, err
	}
	l, err := c.authorizeLeaseCall(roleName, needsRole)
	if err == nil {
		l.username = username
	}
	return l, err
}

// convertLeaseError keeps the store's refusals of the engine from appearing as the caller's.
func convertLeaseError(err error) error {
	switch {
	case errors.Is(err, leases.ErrNoLease):
		return newBadRequestError("%v", err)
	case errors.Is(err, leases.ErrNotHolder):
		return newStatusError(http.StatusForbidden, "permission denied: %v", err)
	case errors.Is(err, client.ErrDenied):
		return newStatusError(http.StatusServiceUnavailable, "the identity of --engine-config has no access: %v", err)
	default: // Every call on a lease can be repeated.
		return newStatusError(http.StatusServiceUnavailable, "%v", err)
	}
}

func (l *leaseCall) formatLeaseID(lease *leases.Lease) string {
	return l.mount.path + "/" + leaseSection + "/" + lease.Role + "/" + lease.Username
}

func computeRemainingSeconds(lease *leases.Lease) int64 {
	return int64(max(time.Until(lease.ExpiryTime).Round(time.Second), time.Second) / time.Second)
}

func (l *leaseCall) sendLease(lease *leases.Lease, data map[string]string) error {
	body := appendJSON(startLeaseEnvelope(0, l.formatLeaseID(lease), computeRemainingSeconds(lease)), data)
	return l.sendEnvelope(http.StatusOK, body)
}

// createLease answers like a dynamic role of Vault's database engine.
func createLease(c *call) error {
	l, err := c.authorizeLeaseCall(c.path, true)
	if err != nil {
		return err
	}
	credential, err := l.manager.Issue(c.ctx, l.request)
	if err != nil {
		return convertLeaseError(err)
	}
	lease := &credential.Lease
	c.agent.tokenLeases.addLease(c.token, c.mount, lease)
	if !c.token.isValid(time.Now()) { // Its revocation may have preceded addLease.
		_, _ = l.manager.MarkEnded(c.ctx, lease.Username) // Nobody has the password.
		return errInvalidToken
	}
	return l.sendLease(lease, map[string]string{"username": lease.Username, "password": credential.Password})
}

func lookUpLease(c *call) error {
	l, err := c.authorizeLeaseID(false)
	if err != nil {
		return err
	}
	lease, err := l.manager.LookUp(c.ctx, l.request, l.username)
	if errors.Is(err, leases.ErrNoLease) {
		return newBadRequestError("invalid lease")
	} else if err != nil {
		return convertLeaseError(err)
	}
	var renewalTime *time.Time
	if !lease.RenewalTime.IsZero() {
		renewalTime = &lease.RenewalTime
	}
	return c.sendData(map[string]any{
		"id": l.formatLeaseID(lease), "issue_time": lease.IssueTime, "expire_time": lease.ExpiryTime,
		"last_renewal": renewalTime, "renewable": true, "ttl": computeRemainingSeconds(lease),
	})
}

func renewLease(c *call) error {
	increment := getOrZero(c.parameters.takeDuration("increment"))
	l, err := c.authorizeLeaseID(true)
	if err != nil {
		return err
	}
	if increment > 0 {
		increment = max(increment, time.Second)
	}
	lease, err := l.manager.Renew(c.ctx, l.request, l.username, increment)
	if err != nil {
		return convertLeaseError(err)
	}
	requested := cmp.Or(increment, l.request.Role.DefaultTTL.Duration)
	if lease.ExpiryTime.Sub(lease.RenewalTime) < requested {
		c.warnings = append(c.warnings, fmt.Sprintf("TTL of %q exceeded the effective max_ttl; it is capped", requested))
	}
	return l.sendLease(lease, nil)
}

// revokeLease answers 204 once the user is dropped. Without sync, a saved revocation suffices.
func revokeLease(c *call) error {
	isSynchronous := c.parameters.takeBoolean("sync")
	l, err := c.authorizeLeaseID(false)
	if err != nil {
		return err
	}
	switch err := l.manager.Revoke(c.ctx, l.request, l.username); {
	case err == nil:
		return c.sendNoContent()
	case errors.Is(err, leases.ErrDropPending) && isSynchronous != nil && !*isSynchronous:
		c.warnings = append(c.warnings, err.Error())
		return c.sendEnvelope(http.StatusAccepted, append(startEnvelope(0, 0), jsonNull...))
	default:
		return convertLeaseError(err)
	}
}
