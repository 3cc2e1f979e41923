package rotator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// snapshot is a credential's keys at one sequence number.
type snapshot struct {
	credrotation.Observation
	state, published, connection client.GetResult
	publishedPassword            string
}

func (c *Credential) readSnapshot(ctx context.Context) (s snapshot, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	keys := []string{c.stateKey, c.Key}
	if c.ConnectionKey != "" && !c.IsAdministrator() {
		keys = append(keys, c.ConnectionKey)
	}
	results, err := c.rotator.session.GetMany(ctx, keys...)
	if err != nil {
		return s, err
	}
	s.state, s.published = results[0], results[1]
	if c.ConnectionKey != "" {
		s.connection = results[len(results)-1]
	}
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, client.ErrNotFound) {
			return s, fmt.Errorf("read %s: %w", result.Key, result.Err)
		}
	}
	if s.state.Err == nil && json.Unmarshal(s.state.Value, &s.Record) != nil {
		return s, fmt.Errorf("the value of %s is no rotator's record; delete that key or change state_prefix", c.stateKey)
	}
	s.RecordTime, s.PublishedTime, s.PublishedValue = s.state.CreatedAt, s.published.CreatedAt, s.published.Value
	if c.IsAdministrator() {
		s.PublishedUsername = engine.GetURLUsername(string(s.PublishedValue))
	} else {
		var value credrotation.Value
		_ = json.Unmarshal(s.PublishedValue, &value) // Any other value names no user.
		s.PublishedUsername, s.publishedPassword = value.Username, value.Password
	}
	return s, nil
}

// encodeValue returns the value to publish in place of previous.
func (c *Credential) encodeValue(previous []byte, username, password string) ([]byte, error) {
	if c.IsAdministrator() {
		connection, err := engine.ReplaceURLCredential(string(previous), username, password)
		return []byte(connection), err
	}
	return json.Marshal(credrotation.Value{Username: username, Password: password})
}
