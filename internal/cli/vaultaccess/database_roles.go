package vaultaccess

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

// databaseEngines maps Vault's plugins to engines.
var databaseEngines = map[string]string{
	"postgresql-database-plugin": config.EnginePostgreSQL,
	"mysql-database-plugin":      config.EngineMySQL, "mysql-aurora-database-plugin": config.EngineMySQL,
	"mysql-rds-database-plugin": config.EngineMySQL, "mysql-legacy-database-plugin": config.EngineMySQL,
}

// defaultRenewalPattern matches the statement that each renewal runs anyway.
var defaultRenewalPattern = regexp.MustCompile(
	`(?i)^\s*ALTER\s+(ROLE|USER)\s+"\{\{(user)?name\}\}"\s+(WITH\s+)?VALID\s+UNTIL\s+'\{\{expiration\}\}'[\s;]*$`)

// databaseConnection is a connection in Vault's API, without the URL, which can have a password.
type databaseConnection struct {
	PluginName     string   `json:"plugin_name"`
	AllowedRoles   []string `json:"allowed_roles"`
	PasswordPolicy string   `json:"password_policy"`
	Details        struct {
		UsernameTemplate string `json:"username_template"`
	} `json:"connection_details"`
}

// allowsRole treats * as a wildcard for any text.
func (c *databaseConnection) allowsRole(name string) bool {
	return slices.ContainsFunc(c.AllowedRoles, func(pattern string) bool {
		isMatch, _ := regexp.MatchString("^"+strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*")+"$", name)
		return isMatch
	})
}

// databaseRole is a dynamic role in Vault's API.
type databaseRole struct {
	Connection           string   `json:"db_name"`
	CredentialType       string   `json:"credential_type"`
	CreationStatements   []string `json:"creation_statements"`
	RevocationStatements []string `json:"revocation_statements"`
	RenewalStatements    []string `json:"renew_statements"`
	RollbackStatements   []string `json:"rollback_statements"`
	DefaultSeconds       int64    `json:"default_ttl"`
	MaxSeconds           int64    `json:"max_ttl"`
	CredentialConfig     struct {
		PasswordPolicy string `json:"password_policy"`
	} `json:"credential_config"`
}

// mountLifetimes are a mount's effective settings.
type mountLifetimes struct {
	DefaultSeconds int64 `json:"default_lease_ttl"`
	MaxSeconds     int64 `json:"max_lease_ttl"`
}

// buildRole returns the role with the lifetimes that Vault applies, or the reason why it is unsupported.
func (r *databaseRole) buildRole(
	name string,
	connection *databaseConnection,
	mount mountLifetimes,
) (leases.Role, error) {
	maxSeconds := min(cmp.Or(r.MaxSeconds, mount.MaxSeconds), mount.MaxSeconds)
	defaultSeconds := min(cmp.Or(r.DefaultSeconds, mount.DefaultSeconds), maxSeconds)
	role := leases.Role{
		Connection: r.Connection, CreationStatements: r.CreationStatements, RevocationStatements: r.RevocationStatements,
		DefaultTTL: config.Duration{Duration: time.Duration(defaultSeconds) * time.Second},
		MaxTTL:     config.Duration{Duration: time.Duration(maxSeconds) * time.Second},
	}
	isCustomRenewal := func(statement string) bool { return !defaultRenewalPattern.MatchString(statement) }
	switch {
	case connection == nil:
		return role, fmt.Errorf("its connection %q does not exist", r.Connection)
	case databaseEngines[connection.PluginName] == "":
		return role, fmt.Errorf("the plugin %q", connection.PluginName)
	case !connection.allowsRole(name):
		return role, fmt.Errorf("it is not among the allowed_roles of %q, so Vault refuses its leases", r.Connection)
	case cmp.Or(r.CredentialType, "password") != "password":
		return role, fmt.Errorf("credential_type=%q", r.CredentialType)
	case slices.ContainsFunc(r.RenewalStatements, isCustomRenewal):
		return role, errors.New("renew_statements other than ALTER ROLE with VALID UNTIL")
	}
	return role, cmp.Or(role.Check(databaseEngines[connection.PluginName]), leases.CheckName(name),
		leases.CheckName(r.Connection))
}

// ReadDatabaseRoles returns the supported dynamic roles of the database engine at mountPath, by their names.
func (s Source) ReadDatabaseRoles(ctx context.Context, mountPath string) (map[string]leases.Role, Report, error) {
	lifetimes, err := fetch[mountLifetimes](ctx, s, "sys/mounts/"+mountPath+"/tune")
	if err != nil {
		return nil, Report{}, err
	}
	connections, connectionErr := fetchAll[*databaseConnection](ctx, s, mountPath+"/config")
	settings, roleErr := fetchAll[*databaseRole](ctx, s, mountPath+"/roles")
	staticNames, err := s.Vault.ListPath(ctx, mountPath+"/static-roles/")
	if errors.Is(err, importexport.ErrVaultPathEmpty) {
		err = nil
	}
	if err = cmp.Or(connectionErr, roleErr, err); err != nil {
		return nil, Report{}, err
	}
	if len(connections) == 0 {
		return nil, Report{}, fmt.Errorf("%w: Vault's mount %q has no database connection", client.ErrInvalid, mountPath)
	}
	var messages Installation
	roles := map[string]leases.Role{}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		r, connection := settings[name], connections[settings[name].Connection]
		role, err := r.buildRole(name, connection, lifetimes)
		if err != nil {
			messages.addError("role %q: %v", name, err)
			continue
		}
		roles[name] = role
		if connection.Details.UsernameTemplate+connection.PasswordPolicy+r.CredentialConfig.PasswordPolicy != "" {
			messages.addNotice("role %q: names and passwords have a fixed form, without username_template and "+
				"password_policy", name)
		}
		if len(r.RollbackStatements) > 0 {
			messages.addNotice("role %q: a failed creation is followed by a drop, not by rollback_statements", name)
		}
	}
	for _, name := range staticNames {
		messages.addNotice("the static role %q needs a [[rotation]] table of `heptad rotator`", name)
	}
	return roles, Report{escapeLines(messages.Errors), []string{}, escapeLines(messages.Notices)}, nil
}
