package engine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/redis/go-redis/v9"
)

// refusalExplainer is an Engine whose server gives the answer to a wrong password for other causes too.
type refusalExplainer interface {
	// findOtherRefusalCause returns nil if the administrator sees no such cause for the request's user.
	findOtherRefusalCause(ctx context.Context, request Request) error
}

// CheckPassword is CheckLogin, but returns ErrPasswordRefused only if the administrator can exclude the other causes
// of the server's answer. Any other refusal is an ErrLoginRefused.
func CheckPassword(ctx context.Context, e Engine, request Request) error {
	err := e.CheckLogin(ctx, request)
	if explainer, isAmbiguous := e.(refusalExplainer); isAmbiguous && errors.Is(err, ErrPasswordRefused) {
		if cause := explainer.findOtherRefusalCause(ctx, request); cause != nil {
			// Neither error is wrapped, because each can be an ErrPasswordRefused.
			return fmt.Errorf("%w, but the password may be correct: %s (%s)", ErrLoginRefused, cause.Error(), err.Error())
		}
	}
	return err
}

// IsServerAnswer reports whether err is a server's refusal of a login, and not a failure to reach the server.
func IsServerAnswer(err error) bool {
	_, isMySQLError := errors.AsType[*mysql.MySQLError](err)
	_, isRedisError := errors.AsType[redis.Error](err)
	return errors.Is(err, ErrLoginRefused) || isMySQLError || isRedisError || len(listServerErrors(err)) > 0
}

func (e *postgreSQLEngine) findOtherRefusalCause(ctx context.Context, request Request) error {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	var isExpired *bool
	err = connection.QueryRow(ctx, `SELECT pg_catalog.bool_or(COALESCE(rolvaliduntil < pg_catalog.now(), false))
FROM pg_catalog.pg_roles WHERE rolname = $1`, request.Username).Scan(&isExpired)
	switch {
	case err != nil:
		return err
	case isExpired == nil:
		return ErrUnknownUser
	case *isExpired:
		return fmt.Errorf("VALID UNTIL of the role %q has passed", request.Username)
	}
	return nil
}

func (e *redisEngine) findOtherRefusalCause(ctx context.Context, request Request) error {
	session := newRedisSession(e.options)
	defer session.Close()
	fields, err := session.Do(ctx, "ACL", "GETUSER", request.Username).Slice()
	if errors.Is(err, redis.Nil) {
		return ErrUnknownUser
	}
	for field := range slices.Chunk(fields, 2) {
		if flags, _ := field[len(field)-1].([]any); field[0] == "flags" && slices.Contains(flags, "off") {
			return fmt.Errorf("the user %q is disabled", request.Username)
		}
	}
	return err
}

// findOtherRefusalCause requires that the server selects one of the user's accounts for this host.
func (e *mySQLEngine) findOtherRefusalCause(ctx context.Context, request Request) error {
	session, err := e.openSession(ctx, e.settings)
	if err != nil {
		return err
	}
	defer session.Close()
	var clientHost string
	if err := session.QueryRowContext(ctx, "SELECT SUBSTRING_INDEX(USER(), '@', -1)").Scan(&clientHost); err != nil {
		return err
	}
	// The server reports the host's name if it resolves names, but also matches its address.
	addresses, _ := net.DefaultResolver.LookupHost(ctx, clientHost)
	clientNames := append(addresses, clientHost)
	userHosts, err := session.listMatchingHosts(ctx, request.Username, clientNames)
	if errors.Is(err, &mysql.MySQLError{Number: mySQLTableAccessDenied}) {
		return nil // The rotator then manages only the host %.
	} else if err != nil {
		return err
	}
	if len(userHosts) == 0 {
		return fmt.Errorf("no account of %q covers this rotator's host %q", request.Username, clientHost)
	}
	anonymousHosts, err := session.listMatchingHosts(ctx, "", clientNames)
	hasLiteralHost := slices.ContainsFunc(userHosts, func(host string) bool { return slices.Contains(clientNames, host) })
	for _, host := range anonymousHosts {
		if host != "%" && !hasLiteralHost && !slices.Contains(userHosts, host) {
			return fmt.Errorf("the anonymous account of the host %q can take precedence over %q", host, request.Username)
		}
	}
	return err
}

// listMatchingHosts returns the hosts of the accounts of username that cover one of clientNames.
func (s *mySQLSession) listMatchingHosts(
	ctx context.Context, username string, clientNames []string,
) (hosts []string, err error) {
	var arguments []any
	for _, name := range clientNames {
		arguments = append(arguments, strings.ToLower(name))
	}
	rows, err := s.QueryContext(ctx, "SELECT Host, Host = ''"+strings.Repeat(" OR ? LIKE Host", len(clientNames))+
		" FROM mysql.user WHERE User = ?", append(arguments, username)...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var host string
		var matchesPattern bool
		if err := rows.Scan(&host, &matchesPattern); err != nil {
			return nil, err
		}
		if matchesPattern || slices.ContainsFunc(clientNames, func(name string) bool { return isInSubnet(name, host) }) {
			hosts = append(hosts, host)
		}
	}
	return hosts, rows.Err()
}

// isInSubnet reports whether subnet has the form ADDRESS/BITS or ADDRESS/NETMASK, and contains address.
func isInSubnet(address, subnet string) bool {
	base, maskText, _ := strings.Cut(subnet, "/")
	if mask := net.ParseIP(maskText).To4(); mask != nil {
		return net.ParseIP(base) != nil && net.ParseIP(address).Mask(net.IPMask(mask)).Equal(net.ParseIP(base))
	}
	prefix, err := netip.ParsePrefix(subnet)
	parsed, _ := netip.ParseAddr(address) // No prefix contains the zero value.
	return err == nil && prefix.Contains(parsed)
}
