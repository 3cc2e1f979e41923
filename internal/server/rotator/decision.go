package rotator

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/rivenmoor/heptad/internal/config"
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
	if s.AcceptedCredential, err = c.findAcceptedCredential(ctx, s); err != nil {
		return nil, err
	}
	a := &Attempt{credential: c, snapshot: s, lockVersion: s.state.CurrentVersion}
	a.paddedBytes = getPaddedBytes(s.state.Value)
	if a.Attempt, err = credrotation.NewAttempt(c.policy, s.Observation, rand.Text()+passwordSuffix); err != nil {
		return nil, err
	}
	if a.template, err = c.readTemplate(ctx, s); err != nil {
		return nil, err
	}
	record := a.LockedRecord
	a.request = engine.Request{Username: record.PendingUsername, Password: record.PendingPassword, Rotation: c.Rotation}
	return a, nil
}

func (c *Credential) findAcceptedCredential(ctx context.Context, s snapshot) (credrotation.Value, error) {
	for _, credential := range s.ListLoginTests(c.policy) {
		err := c.checkLogin(ctx, s, credential)
		if err == nil {
			return credential, nil
		}
		// A program need not tell a refusal from an outage, which also fails the change that follows.
		if !errors.Is(err, engine.ErrLoginRefused) && c.Engine != config.EngineCommand {
			return credrotation.Value{}, err
		}
	}
	return credrotation.Value{}, nil
}

// checkLogin tests credential outside an attempt.
func (c *Credential) checkLogin(ctx context.Context, s snapshot, credential credrotation.Value) error {
	databaseEngine, err := c.getLoginEngine(s, credential)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.GetTimeout())
	defer cancel()
	return databaseEngine.CheckLogin(ctx, engine.Request{
		Username: credential.Username, Password: credential.Password, Rotation: c.Rotation, FencingToken: s.state.Sequence,
	})
}
