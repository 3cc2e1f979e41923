package config

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// The values of Rotation.Engine.
const (
	EnginePostgreSQL = "postgresql"
	EngineMySQL      = "mysql"
	EngineRedis      = "redis"
	EngineCommand    = "command"
)

const (
	defaultRotatorConnections = 16
	maxRotatorConnections     = 1024
	minRotationDuration       = time.Second
	minDefaultRotationTimeout = 5 * time.Second
	maxDefaultRotationTimeout = 30 * time.Second
	// maxPostgreSQLNameBytes is where PostgreSQL truncates a name, which could make two users the same.
	maxPostgreSQLNameBytes = 63
)

// Rotator configures `heptad rotator`.
type Rotator struct {
	ClientConfig string `toml:"client_config"`
	// StatePrefix holds the locks and pending passwords. It defaults to rotator-state/ in each connection_key's namespace.
	StatePrefix string `toml:"state_prefix,omitempty"`
	// MaxConnections bounds the concurrent changes and logins for each connection_key.
	MaxConnections int `toml:"max_connections,omitempty"`
	// LeaseNamespaces are the targets of agents' database mounts, whose ended leases the rotator drops too.
	LeaseNamespaces []string `toml:"lease_namespaces,omitempty"`
	Monitoring
	Rotations []Rotation `toml:"rotation"`
}

// Rotation describes one credential.
type Rotation struct {
	// Key receives the credential as JSON, or as a URL if it equals ConnectionKey.
	Key    string `toml:"key"`
	Engine string `toml:"engine"`
	// ConnectionKey holds the administrator's URL, or any text for Command.
	ConnectionKey string   `toml:"connection_key,omitempty"`
	Usernames     []string `toml:"usernames,omitempty"`
	Period        Duration `toml:"period"`
	// Timeout bounds one attempt, and is the lifetime of its lock.
	Timeout *Duration `toml:"timeout,omitempty"`
	// Database is where the login is tested.
	Database string `toml:"database,omitempty"`
	// Command is the program of EngineCommand, and its arguments.
	Command []string `toml:"command,omitempty"`
}

// LoadRotator reads a rotator's configuration file.
func LoadRotator(path string) (*Rotator, error) {
	return loadDocument(path, &Rotator{MaxConnections: defaultRotatorConnections})
}

// IsAdministrator reports whether the rotation replaces the credential with which it connects.
func (r *Rotation) IsAdministrator() bool { return r.Key == r.ConnectionKey }

// GetTimeout returns Timeout or its default.
func (r *Rotation) GetTimeout() time.Duration {
	if r.Timeout != nil {
		return r.Timeout.Duration
	}
	return min(max(r.Period.Duration, minDefaultRotationTimeout), maxDefaultRotationTimeout)
}

// GetStateKey returns the key of rotation's shared record.
func (r *Rotator) GetStateKey(rotation *Rotation) string {
	if r.StatePrefix != "" {
		return r.StatePrefix + rotation.Key
	}
	company, rest, _ := strings.Cut(rotation.ConnectionKey, "/")
	namespace, _, _ := strings.Cut(rest, "/")
	return company + "/" + namespace + "/rotator-state/" + rotation.Key
}

// FormatRotationField returns the name of a field of the rotation at index, for an error.
func FormatRotationField(index int, field string) string {
	return fmt.Sprintf("rotation[%d].%s", index, field)
}

func (r *Rotator) validate(fields *validator) {
	fields.resolvePath("client_config", &r.ClientConfig)
	if r.StatePrefix != "" {
		r.StatePrefix = strings.TrimSuffix(r.StatePrefix, "/") + "/"
		_, err := operation.ParsePrefix(r.StatePrefix)
		fields.requireCondition("state_prefix", err == nil, fmt.Sprint(err))
	}
	fields.requireCondition("max_connections", r.MaxConnections >= 1 && r.MaxConnections <= maxRotatorConnections,
		fmt.Sprintf("got %d, expected 1 to %d", r.MaxConnections, maxRotatorConnections))
	r.validateAddresses(fields)
	for _, namespace := range r.LeaseNamespaces {
		_, err := operation.ParseNamespace(namespace)
		fields.requireCondition("lease_namespaces", err == nil, fmt.Sprint(err))
	}
	fields.requireCondition("rotation", len(r.Rotations)+len(r.LeaseNamespaces) > 0,
		"expected at least one [[rotation]] table, or lease_namespaces")
	for index := range r.Rotations {
		// A generated file repeats one mistake thousands of times, so only its first table is reported.
		if r.Rotations[index].validate(fields, FormatRotationField(index, ""), r.StatePrefix != ""); len(fields.errs) > 0 {
			return
		}
	}
	r.validateIndependence(fields)
}

func (r *Rotation) validate(fields *validator, prefix string, hasStatePrefix bool) {
	fields.requireKey(prefix+"key", r.Key)
	engines := []string{EnginePostgreSQL, EngineMySQL, EngineRedis, EngineCommand}
	fields.requireCondition(prefix+"engine", slices.Contains(engines, r.Engine), fmt.Sprintf("got %q, expected one of %v", r.Engine, engines))
	if r.Engine != EngineCommand || r.ConnectionKey != "" {
		fields.requireKey(prefix+"connection_key", r.ConnectionKey)
	} else {
		fields.requireCondition(prefix+"connection_key", hasStatePrefix, "is required unless state_prefix is set")
	}
	if r.Engine != EngineCommand {
		fields.requireCondition(prefix+"command", len(r.Command) == 0, `requires engine = "command"`)
	} else if fields.requireCondition(prefix+"command", len(r.Command) > 0, `is required, such as ["./rotate-api-key"]`) {
		fields.requireCondition(prefix+"key", !r.IsAdministrator(), `must differ from connection_key with engine = "command"`)
		if strings.Contains(r.Command[0], "/") {
			fields.resolvePath(prefix+"command", &r.Command[0])
		}
	}
	hasDatabases := r.Engine == EnginePostgreSQL || r.Engine == EngineMySQL
	fields.requireCondition(prefix+"database", r.Database == "" || hasDatabases, `requires engine = "postgresql" or "mysql"`)
	fields.requireCondition(prefix+"period", r.Period.Duration >= minRotationDuration, `must be a duration like "24h", and at least "1s"`)
	fields.requireCondition(prefix+"timeout", r.GetTimeout() >= minRotationDuration, `must be a duration like "30s", and at least "1s"`)
	if !r.IsAdministrator() || len(r.Usernames) > 1 {
		isPair := len(r.Usernames) == 2 && r.Usernames[0] != r.Usernames[1]
		fields.requireCondition(prefix+"usernames", isPair, fmt.Sprintf("got %q, expected two different users", r.Usernames))
	}
	for _, username := range r.Usernames {
		isValid := username != "" && !strings.ContainsFunc(username, unicode.IsControl)
		fields.requireCondition(prefix+"usernames", isValid, fmt.Sprintf("%q is empty or has a control character", username))
		fields.requireCondition(prefix+"usernames", r.Engine != EnginePostgreSQL || len(username) <= maxPostgreSQLNameBytes,
			fmt.Sprintf("%q exceeds %d bytes", username, maxPostgreSQLNameBytes))
	}
}

// validateIndependence refuses rotations that would overwrite each other's keys or passwords.
func (r *Rotator) validateIndependence(fields *validator) {
	connectionEngines := map[string]string{}
	for _, rotation := range slices.Backward(r.Rotations) {
		if rotation.Engine != EngineCommand {
			connectionEngines[rotation.ConnectionKey] = rotation.Engine
		}
	}
	type user struct{ connectionKey, command, name string }
	keys, users := map[string]bool{}, map[user]bool{}
	for index := 0; index < len(r.Rotations) && len(fields.errs) == 0; index++ {
		rotation, prefix := &r.Rotations[index], FormatRotationField(index, "")
		fields.requireKey(prefix+"key, after state_prefix", r.GetStateKey(rotation))
		fields.requireCondition(prefix+"key", !keys[rotation.Key], "is also the key of an earlier rotation")
		keys[rotation.Key] = true
		fields.requireCondition(prefix+"key", connectionEngines[rotation.Key] == "" || rotation.IsAdministrator(),
			"is the connection_key of another rotation, so it must be its own connection_key too")
		fields.requireCondition(prefix+"engine", rotation.Engine == EngineCommand || rotation.Engine == connectionEngines[rotation.ConnectionKey],
			"differs from that of an earlier rotation with the same connection_key")
		for _, username := range rotation.Usernames {
			id := user{rotation.ConnectionKey, strings.Join(rotation.Command, "\x00"), username}
			fields.requireCondition(prefix+"usernames", !users[id], fmt.Sprintf("%q is also a user of an earlier rotation", username))
			users[id] = true
		}
	}
}

func (v *validator) requireKey(field, key string) {
	if v.requireText(field, key) {
		// The parser's error would quote the text, which may be a URL with a password.
		_, err := operation.ParseKey(key)
		v.requireCondition(field, err == nil, "expected the name of a key, COMPANY/NAMESPACE/NAME, of at most 1 KiB")
	}
}
