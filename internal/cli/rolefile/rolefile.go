// Package rolefile encodes and decodes the TOML file of `heptad workload role apply`.
package rolefile

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

type document struct {
	Roles []entry `toml:"role,omitempty"`
}

type entry struct {
	Name             string           `toml:"name"`
	RoleID           string           `toml:"role_id,omitempty"`
	Workload         string           `toml:"workload"`
	Groups           []string         `toml:"groups,omitempty"`
	SecretIDTTL      *config.Duration `toml:"secret_id_ttl,omitempty"`
	SecretIDUseCount int64            `toml:"secret_id_uses,omitempty"`
	TokenTTL         *config.Duration `toml:"token_ttl,omitempty"`
	TokenMaxTTL      *config.Duration `toml:"token_max_ttl,omitempty"`
}

func encodeDuration(duration time.Duration) *config.Duration {
	if duration == 0 {
		return nil
	}
	return &config.Duration{Duration: duration}
}

func decodeDuration(duration *config.Duration) time.Duration {
	if duration == nil {
		return 0
	}
	return duration.Duration
}

// Encode returns a file with roles.
func Encode(roles []client.AppRole) ([]byte, error) {
	var file document
	for _, role := range roles {
		file.Roles = append(file.Roles, entry{
			Name: role.Name, RoleID: role.RoleID, Workload: role.Workload, Groups: role.Groups,
			SecretIDTTL: encodeDuration(role.SecretIDTTL), SecretIDUseCount: role.SecretIDUseCount,
			TokenTTL: encodeDuration(role.TokenTTL), TokenMaxTTL: encodeDuration(role.TokenMaxTTL),
		})
	}
	return config.EncodeTOML(file)
}

// Decode returns the roles of a file if all are valid, and have distinct names.
func Decode(content []byte) (roles []client.AppRole, _ error) {
	var file document
	if err := config.DecodeTOML(content, &file); err != nil {
		return nil, err
	}
	isDefined := map[string]bool{}
	for index, entry := range file.Roles {
		role := approle.Role{
			Name: entry.Name, RoleID: entry.RoleID, Workload: entry.Workload, Groups: entry.Groups,
			SecretIDTTL: decodeDuration(entry.SecretIDTTL), SecretIDUseCount: entry.SecretIDUseCount,
			TokenTTL: decodeDuration(entry.TokenTTL), TokenMaxTTL: decodeDuration(entry.TokenMaxTTL),
		}
		if err := role.Normalize(); err != nil {
			return nil, fmt.Errorf("role[%d]: %w", index, err)
		}
		if isDefined[role.Name] {
			return nil, fmt.Errorf("role[%d]: an earlier role has the name %q", index, role.Name)
		}
		isDefined[role.Name], roles = true, append(roles, client.AppRole(role))
	}
	return roles, nil
}
