package agent

import (
	"cmp"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

const (
	// DefaultPollInterval is the command's default for Config.PollInterval.
	DefaultPollInterval = 10 * time.Second

	defaultDatabaseMountPath = "database"
	staticCredentialsSection = "static-creds"
)

// findMount is Agent.findMount, with a default for the path database/: the namespace default of the caller's company.
func (c *call) findMount(vaultPath string, status int, message string) (mount, error) {
	m, err := c.agent.findMount(vaultPath, status, message)
	if err != nil && isWithinPath(vaultPath, defaultDatabaseMountPath) {
		return mount{path: defaultDatabaseMountPath, target: c.session.GetCompany() + "/default", engine: engineDatabase}, nil
	}
	return m, err
}

// readStaticCredentials answers like a static role of Vault's database engine.
func readStaticCredentials(c *call) error {
	secret, hasValue, err := c.readSecret(0)
	if err != nil {
		return err
	}
	if !hasValue {
		return errNotFound
	}
	var value credrotation.Value
	if len(secret.Value) > maxUnreservedBytes || json.Unmarshal(secret.Value, &value) != nil || value.Username == "" || value.Password == "" {
		return newBadRequestError("the value of %s is no JSON object with username and password of at most %d bytes", c.key, maxUnreservedBytes)
	}
	period, rotationTime := getRotationPeriod(secret), cmp.Or(secret.ValueCreatedAt, secret.CreatedAt)
	// Clients read again after ttl. The poll interval bounds it, so that they also notice an unscheduled rotation.
	ttl := c.agent.getPollSeconds(secret)
	remainingSeconds := max(int64(time.Until(rotationTime.Add(period))/time.Second), 1)
	if period > 0 && (ttl == 0 || remainingSeconds < ttl) {
		ttl = remainingSeconds
	}
	return c.sendData(map[string]any{
		"username": value.Username, "password": value.Password, "last_vault_rotation": formatTime(rotationTime),
		"rotation_period": int64(period / time.Second), "ttl": ttl,
	})
}

// getRotationPeriod returns 0 for a key that no rotator publishes.
func getRotationPeriod(secret client.Secret) time.Duration {
	text, isRotated := secret.CustomMetadata[credrotation.PeriodMetadataName]
	if !isRotated {
		return 0
	}
	period, _ := time.ParseDuration(text) // An invalid text counts as none.
	return max(period, 0)
}

// getPollSeconds returns after how long a polling client should read secret again, or 0 for the client's default.
// A rotated key is read twice per period, since its previous password is valid for only one.
func (a *Agent) getPollSeconds(secret client.Secret) int64 {
	interval := a.config.PollInterval
	if period := getRotationPeriod(secret); period > 0 {
		interval = min(interval, max(period/2, time.Second))
	}
	return int64(interval / time.Second)
}
