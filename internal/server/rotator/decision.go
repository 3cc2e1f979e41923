package rotator

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// newAttempt collects what credrotation.NewAttempt must know of the database, and returns its decision.
// It writes nothing.
func (c *Credential) newAttempt(ctx context.Context, s snapshot) (_ *Attempt, err error) {
	defer func() { err = c.describeError(err, s) }()
	if err := s.CheckAttempt(c.policy); err != nil {
		return nil, err
	}
	databaseEngine, err := c.getEngine(s.connection)
	if err != nil {
		return nil, err
	}
	s.AdministratorUsername = databaseEngine.GetAdministrator() // A driver also takes it from the environment.
	if s.WasRotated && s.Record.PublishedPassword == "" && !s.Record.IsRevoking {
		deleted, err := c.readDeletedValue(ctx, s)
		if err != nil {
			return nil, err
		}
		object := parseObject(deleted)
		s.DeletedCredential = credrotation.Value{Username: object.Username, Password: object.Password}
	}
	s.RunLoginTests(c.policy, func(credential credrotation.Value) (isRefused bool, err error) {
		err = c.checkLogin(ctx, s, credential)
		return errors.Is(err, engine.ErrPasswordRefused), err
	})
	a := &Attempt{credential: c, snapshot: s, lockVersion: s.state.CurrentVersion}
	a.paddedBytes = getPaddedBytes(s.state.Value)
	if a.Attempt, err = credrotation.NewAttempt(c.policy, s.Observation, engine.GeneratePassword()); err != nil {
		return nil, err
	}
	record := a.LockedRecord
	a.request = engine.Request{Username: record.PendingUsername, Password: record.PendingPassword, Rotation: c.Rotation}
	return a, nil
}

// checkLogin tests credential outside an attempt.
func (c *Credential) checkLogin(ctx context.Context, s snapshot, credential credrotation.Value) error {
	databaseEngine, err := c.getLoginEngine(s, credential)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.GetTimeout())
	defer cancel()
	request := engine.Request{
		Username: credential.Username, Password: credential.Password, Rotation: c.Rotation, FencingToken: s.state.Sequence,
	}
	if c.IsAdministrator() { // No other session could examine its refusal.
		return databaseEngine.CheckLogin(ctx, request)
	}
	return engine.CheckPassword(ctx, databaseEngine, request)
}
