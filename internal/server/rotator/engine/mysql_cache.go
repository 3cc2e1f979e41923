package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

// probeUserPrefix and 16 random characters name a temporary account. A name has at most 32 characters.
const probeUserPrefix = "heptad-rotator:"

var errStaleLoginCache = errors.New("this MySQL server keeps replaced passwords in the cache of " +
	"caching_sha2_password, so they still work from the user's other hosts; restart the server, " +
	"and check that it loads component_reference_cache from its plugin_dir")

// CheckRevocation fails if a user has several accounts, and the server's login cache outlasts a change of password.
// A login with the new password replaces the cache entry of only one account.
func (e *mySQLEngine) CheckRevocation(ctx context.Context, usernames []string) error {
	session, err := e.openSession(ctx, e.settings)
	if err != nil {
		return err
	}
	defer session.Close()
	// Up to version 9.3, the server clears the cache without a loadable component. MariaDB ignores the comment.
	var mayBeAffected bool
	if err := session.QueryRowContext(ctx, "SELECT 0 /*!90400 + 1 */").Scan(&mayBeAffected); !mayBeAffected {
		return err
	}
	for _, username := range usernames {
		accounts, err := session.listAccounts(ctx, username)
		if err != nil {
			return err
		}
		if len(accounts) > 1 {
			return e.probeLoginCache(ctx, session)
		}
	}
	return nil
}

// probeLoginCache changes the password of a temporary account without privileges, and tests the previous one.
func (e *mySQLEngine) probeLoginCache(ctx context.Context, session *mySQLSession) (err error) {
	if e.isCacheVerified.Load() {
		return nil
	}
	var host string
	if err := session.QueryRowContext(ctx, "SELECT SUBSTRING_INDEX(CURRENT_USER(), '@', -1)").Scan(&host); err != nil {
		return err
	}
	settings := e.settings.Clone()
	settings.User, settings.Passwd = probeUserPrefix+rand.Text()[:16], GeneratePassword()
	runStatement := func(statement string, arguments ...any) error {
		_, err := session.ExecContext(ctx, statement, append([]any{settings.User, host}, arguments...)...)
		return err
	}
	logIn := func() error {
		probe, err := connectToMySQL(ctx, settings)
		if err == nil {
			probe.Close()
		}
		return err
	}
	if err := runStatement("CREATE USER ?@? IDENTIFIED WITH caching_sha2_password BY ?", settings.Passwd); err != nil {
		return fmt.Errorf("create the temporary account %s: %w", settings.User, err)
	}
	defer func() { err = errors.Join(err, runStatement("DROP USER ?@?")) }()
	if err := errors.Join(logIn(), runStatement("ALTER USER ?@? IDENTIFIED BY ?", GeneratePassword())); err != nil {
		return fmt.Errorf("test the login cache with the temporary account %s: %w", settings.User, err)
	}
	switch err := logIn(); {
	case err == nil:
		return errStaleLoginCache
	case errors.Is(err, ErrPasswordRefused):
		e.isCacheVerified.Store(true)
		return nil
	default:
		return err
	}
}
