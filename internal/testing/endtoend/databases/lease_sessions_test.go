package databases

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// requireRevocation requires that a revocation drops the user, and ends its session that has run statement.
func (l *leaseFixture) requireRevocation(t *testing.T, created lease, statement string) {
	session := l.openSession(t, created)
	_, err := session.ExecContext(t.Context(), statement)
	require.NoError(t, err)
	l.operator.Require(t, 204, "PUT", "sys/leases/revoke", created.buildBody(""))
	require.NoError(t, l.checkDropped(t.Context(), created.Username))
	_, err = session.ExecContext(t.Context(), "SELECT 1")
	require.Error(t, err)
}

func (l *leaseFixture) testMemberOfAdministrator(t *testing.T) {
	if l.server.engine != config.EnginePostgreSQL || l.server.name == currentPostgreSQLName {
		t.Skip("only PostgreSQL before 16 lets a role be a member of its creator")
	}
	require.NoError(t, l.server.logIn(t.Context(), superuser, `CREATE ROLE "Schema Owners" IN ROLE rotator`))
	l.putRole("member", `CREATE ROLE {{name}} LOGIN PASSWORD '{{password}}' IN ROLE rotator, "Schema Owners"`)
	l.requireRevocation(t, l.createLease(t, l.operator, "member"), "BEGIN")
}

func (l *leaseFixture) testSessionWithGlobalLock(t *testing.T) {
	if l.server.engine != config.EngineMySQL {
		t.Skip("only MySQL and MariaDB have a global read lock")
	}
	created := l.createLease(t, l.operator, "billing")
	require.NoError(t, l.server.logIn(t.Context(), superuser, "GRANT RELOAD ON *.* TO "+created.Username))
	l.requireRevocation(t, created, "FLUSH TABLES WITH READ LOCK")
}

// Known issue 195: PROCESSLIST shows the routine's definer as the session's user.
func (l *leaseFixture) testSessionInStoredRoutine(t *testing.T) {
	if l.server.name != "mariadb" {
		t.Skip("the issue was shown only for MariaDB")
	}
	created := l.createLease(t, l.operator, "billing")
	require.NoError(t, l.server.logIn(t.Context(), superuser, "CREATE PROCEDURE billing.report() DO SLEEP(3600)",
		"GRANT EXECUTE ON billing.* TO "+created.Username))
	session := l.openSession(t, created)
	ctx, cancel := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	defer caller.Wait()
	defer cancel()
	caller.Go(func() { _, _ = session.ExecContext(ctx, "CALL billing.report()") }) // It ends with ctx.
	var sessionID int
	findSession := func() error {
		return l.superuser.QueryRowContext(t.Context(),
			"SELECT ID FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'").Scan(&sessionID)
	}
	endtoend.WaitUntil(t, findSession)
	l.operator.Require(t, 204, "PUT", "sys/leases/revoke", created.buildBody(""))
	knownbugtest.ExpectFailure(t, "the session is open", func(t require.TestingT) {
		require.Error(t, findSession(), "the session is open")
	})
	_, err := l.superuser.ExecContext(t.Context(), fmt.Sprintf("KILL CONNECTION %d", sessionID))
	require.NoError(t, err)
}

func (l *leaseFixture) testDisableUser(t *testing.T) {
	created, e := l.issueWithoutAgent(t), l.openEngine(t)
	session := l.openSession(t, created)
	require.NoError(t, e.DisableUser(endtoend.NewContext(t), created.Username))
	waitForSessionEnd(t, session)
	if l.server.engine == config.EnginePostgreSQL {
		require.Error(t, l.server.logIn(t.Context(), created.Value))
	}
	require.NoError(t, e.DisableUser(endtoend.NewContext(t), "hp_absent"))
}

// testDropUsers checks that a batch ends sessions, runs statements, and omits a user that is absent or owns a table.
func (l *leaseFixture) testDropUsers(t *testing.T) {
	dropper, canDropTogether := l.openEngine(t).(engine.BatchDropper)
	if !canDropTogether {
		t.Skip("the engine drops one user at a time")
	}
	connected, owner, withStatements := l.issueWithoutAgent(t), l.issueWithoutAgent(t), l.issueWithoutAgent(t)
	session := l.openSession(t, connected)
	require.NoError(t, l.server.logIn(t.Context(), superuser, "CREATE TABLE billing.kept AS SELECT 1",
		"ALTER TABLE billing.kept OWNER TO "+owner.Username))
	const marker = "dropped_by_batch"
	dropped := dropper.DropUsers(endtoend.NewContext(t), map[string][]string{
		connected.Username: nil, owner.Username: nil, "hp_absent": nil,
		withStatements.Username: {"CREATE ROLE " + marker + " -- a comment", "DROP OWNED BY {{name}}; DROP ROLE {{name}};"},
	})
	require.ElementsMatch(t, []string{connected.Username, withStatements.Username}, dropped)
	waitForSessionEnd(t, session)
	for name, expectedCount := range map[string]int{
		connected.Username: 0, withStatements.Username: 0, owner.Username: 1, marker: 1,
	} {
		userCount, err := l.countUsers(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, expectedCount, userCount, name)
	}
	require.Error(t, l.server.logIn(t.Context(), owner.Value))
	require.NoError(t, l.server.logIn(t.Context(), superuser, "DROP TABLE billing.kept"))
}
