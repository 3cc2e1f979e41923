package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

var errAwaitingEngineLogin = newStatusError(http.StatusServiceUnavailable,
	"nothing was changed: the identity of --engine-config has not yet logged in to the cluster")

// engineIdentity is the session of Config.EngineConfigPath. No token can use it.
type engineIdentity struct {
	session atomic.Pointer[client.Session]
	// credentialPath is empty for an identity that logs in. leaf is the last certificate that was read from it.
	credentialPath string
	leaf           []byte
}

// getSession returns a 503 until the first login has succeeded.
func (e *engineIdentity) getSession() (*client.Session, error) {
	if session := e.session.Load(); session != nil {
		return session, nil
	}
	return nil, errAwaitingEngineLogin
}

// checkEngineConfig loads the files of EngineConfigPath, if that is set.
func (c *Config) checkEngineConfig() error {
	if c.EngineConfigPath == "" {
		return nil
	}
	file, err := config.LoadClient(c.EngineConfigPath)
	if err == nil && file.GetLoginFile() == "" {
		_, err = client.LoadCredential(file.CredentialFile)
	}
	if err != nil {
		return fmt.Errorf("%w: --engine-config: %w", config.ErrInvalid, err)
	}
	return nil
}

// startEngineSession opens the engine's session, if there is one. It fails only if the first agent's identity is
// rejected. maintainEngineSession repeats a login that met an outage.
func (a *Agent) startEngineSession(ctx context.Context, isSuccessor bool) error {
	if a.config.EngineConfigPath == "" {
		return nil
	}
	if err := a.refreshEngineSession(ctx); errors.Is(err, client.ErrRejected) && !isSuccessor {
		return fmt.Errorf("--engine-config: %w", err)
	}
	return nil
}

// maintainEngineSession calls refreshEngineSession until ctx ends.
func (a *Agent) maintainEngineSession(ctx context.Context) {
	for lastMessage := ""; a.config.EngineConfigPath != ""; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
		}
		if err := a.refreshEngineSession(ctx); err == nil {
			lastMessage = ""
		} else if err.Error() != lastMessage && ctx.Err() == nil {
			lastMessage = err.Error()
			a.logger.Warn("cannot load the identity of --engine-config", "error", err)
		}
	}
}

// refreshEngineSession opens the engine's session, or gives it the credential of a new enrollment.
func (a *Agent) refreshEngineSession(ctx context.Context) error {
	e := &a.engine
	session := e.session.Load()
	if session == nil {
		file, err := config.LoadClient(a.config.EngineConfigPath)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, a.config.Timeout)
		defer cancel()
		if session, err = a.host.OpenSession(ctx, a.config.EngineConfigPath); err == nil {
			e.credentialPath = file.CredentialFile
			e.session.Store(session)
		}
		return err
	}
	if e.credentialPath == "" {
		return nil
	}
	credential, err := client.LoadCredential(e.credentialPath)
	if err != nil || bytes.Equal(credential.Chain[0], e.leaf) {
		return err
	}
	if err = session.SetCredential(credential); err == nil {
		e.leaf = credential.Chain[0]
	}
	return err
}
