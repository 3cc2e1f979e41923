package rotator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// snapshot is a credential's keys at one sequence number.
type snapshot struct {
	credrotation.Observation
	state, published, connection client.GetResult
}

// readSnapshot undeletes the versions of the record that it needs.
func (c *Credential) readSnapshot(ctx context.Context) (snapshot, error) {
	return c.readStoredSnapshot(ctx, true)
}

// readStoredSnapshot writes nothing without mayUndelete, so a deleted record then counts as empty.
func (c *Credential) readStoredSnapshot(ctx context.Context, mayUndelete bool) (s snapshot, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	keys := []string{c.stateKey, c.Key}
	if c.ConnectionKey != "" && !c.IsAdministrator() {
		keys = append(keys, c.ConnectionKey)
	}
	connectionIndex, administrator := len(keys)-1, c.database.administrator
	if administrator != nil && administrator != c {
		keys = append(keys, administrator.stateKey)
	}
	results, err := c.rotator.session.GetMany(ctx, keys...)
	if err != nil {
		return s, err
	}
	s.state, s.published = results[0], results[1]
	if c.ConnectionKey != "" {
		s.connection = results[connectionIndex]
	}
	for _, result := range results[:connectionIndex+1] {
		if result.Err != nil && !errors.Is(result.Err, client.ErrNotFound) {
			return s, fmt.Errorf("read %s: %w", result.Key, result.Err)
		}
	}
	stored, err := c.selectRecord(ctx, &s.state, mayUndelete)
	if err != nil {
		return s, err
	}
	s.Record, s.RecordTime, s.PublishedValue = stored.Record, stored.CreatedAt, s.published.Value
	s.ChangeSequence = max(s.state.ChangeSequence, s.published.ChangeSequence)
	s.IsDestroyed = s.published.IsDestroyed || s.published.CurrentVersion == 0
	s.PublishedTime = c.findPublicationTime(ctx, s.published)
	s.PublishedVersion, s.HasExpiry = s.published.CurrentVersion, !s.published.DeletionTime.IsZero()
	_, s.WasRotated = s.published.CustomMetadata[credrotation.PeriodMetadataName]
	c.parseCredentials(&s)
	if c.IsAdministrator() && s.WasRotated && s.Record.PublishedPassword == "" && !s.IsIntact() {
		// The record is deleted or of v0.4.0, so only the URL's history may have the last published password.
		previous, err := c.findPreviousCredential(ctx, s)
		if err != nil {
			return s, err
		}
		if previous.Password != "" {
			s.Record.PublishedUsername, s.Record.PublishedPassword = previous.Username, previous.Password
		}
	}
	if connectionIndex+1 < len(results) {
		s.AdministratorBusyUntil = administrator.getBusyTime(results[connectionIndex+1], s.AdministratorUsername)
	}
	return s, nil
}

// parseCredentials sets the fields of s that follow from the values of the key and the connection_key.
func (c *Credential) parseCredentials(s *snapshot) {
	connection := string(s.connection.Value)
	s.ConnectionErr = s.connection.Err
	if c.Engine != config.EngineCommand {
		s.AdministratorUsername = engine.GetURLUsername(connection)
	}
	if !c.IsAdministrator() {
		object := parseObject(s.PublishedValue)
		s.PublishedUsername, s.PublishedPassword = object.Username, object.Password
		s.HasPasswordCopy = object.hasPasswordCopy()
	} else if s.ConnectionErr == nil {
		s.PublishedUsername, s.PublishedPassword = s.AdministratorUsername, engine.GetURLPassword(connection)
		_, s.ConnectionErr = engine.ReplaceURLCredential(connection, "", "")
	}
}

// getBusyTime returns until when the lock in state, an administrator's record, keeps others from logging in as
// username. After the lock's expiry, it leaves a successor the time to take over.
func (c *Credential) getBusyTime(state client.GetResult, username string) time.Time {
	o := credrotation.Observation{Record: parseRecord(state.Secret).Record, RecordTime: state.CreatedAt}
	if !o.Record.IsLocked || o.Record.PendingUsername != username {
		return time.Time{}
	}
	return o.GetStartTime(c.policy).Add(2 * lockPollInterval)
}
