package engine

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// batchLockTimeout keeps one user's lock from holding up a batch. It is below the default deadlock_timeout, so a
// deadlock with a creation ends the batch.
const batchLockTimeout = "250ms"

// postgreSQLBatch is the existing roles of a call of DropUsers, and an administrator's connection.
type postgreSQLBatch struct {
	connection *pgxpool.Conn
	roles      []postgreSQLRole
	ids        []uint32
}

// DropUsers takes the steps of dropRole for all users at once, so that they share its commits and catalog scans.
func (e *postgreSQLLeaseEngine) DropUsers(ctx context.Context, statementsByUser map[string][]string) []string {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return nil
	}
	defer connection.Release()
	b := postgreSQLBatch{connection: connection}
	if b.findRoles(ctx, slices.Collect(maps.Keys(statementsByUser))) != nil || b.disableRoles(ctx) != nil {
		return nil
	}
	var statements []string
	for _, role := range b.roles {
		for _, statement := range statementsByUser[role.name] {
			statements = append(statements, fillTemplates(statement, role.name, "", time.Time{}))
		}
	}
	if b.executeTransaction(ctx, statements...) != nil {
		return nil
	}
	dropped, err := b.dropRoles(ctx)
	if endSessions(ctx, connection, b.ids...) != nil || err != nil { // The statements may have dropped roles too.
		return nil
	}
	return dropped
}

func (b *postgreSQLBatch) findRoles(ctx context.Context, usernames []string) error {
	rows, _ := b.connection.Query(ctx, `SELECT rolname, oid, pg_catalog.pg_has_role(oid, 'USAGE')
FROM pg_catalog.pg_roles WHERE rolname = ANY($1)`, usernames)
	var role postgreSQLRole
	_, err := pgx.ForEachRow(rows, []any{&role.name, &role.id, &role.isInherited}, func() error {
		b.roles, b.ids = append(b.roles, role), append(b.ids, role.id)
		return nil
	})
	return err
}

// executeTransaction starts each statement on a new line, because the previous one can end with a comment.
func (b *postgreSQLBatch) executeTransaction(ctx context.Context, statements ...string) error {
	if len(statements) == 0 {
		return nil
	}
	return executeStatement(ctx, b.connection,
		"SET LOCAL lock_timeout = '"+batchLockTimeout+"'; "+strings.Join(statements, "\n;"))
}

func (b *postgreSQLBatch) disableRoles(ctx context.Context) error {
	var statements, uninherited []string
	for _, role := range b.roles {
		quotedName := pgx.Identifier{role.name}.Sanitize()
		if statements = append(statements, buildDisablingStatement(role.name)); !role.isInherited {
			uninherited = append(uninherited, quotedName)
		}
	}
	if len(uninherited) > 0 {
		statements = append(statements, "GRANT "+strings.Join(uninherited, ", ")+" TO CURRENT_USER")
	}
	if err := b.executeTransaction(ctx, statements...); err != nil {
		return err
	}
	return endSessions(ctx, b.connection, b.ids...)
}

// dropRoles returns the roles that are gone, which are all but those that own objects.
func (b *postgreSQLBatch) dropRoles(ctx context.Context) (dropped []string, _ error) {
	rows, _ := b.connection.Query(ctx,
		"SELECT r.oid, "+buildOwnershipCondition("r.oid")+" FROM pg_catalog.pg_roles r WHERE r.oid = ANY($1)", b.ids)
	var id uint32
	var isOwner bool
	ownerships := map[uint32]bool{}
	if _, err := pgx.ForEachRow(rows, []any{&id, &isOwner}, func() error {
		ownerships[id] = isOwner
		return nil
	}); err != nil {
		return nil, err
	}
	var quotedNames []string
	for _, role := range b.roles {
		ownsObjects, exists := ownerships[role.id]
		if ownsObjects {
			continue
		}
		if dropped = append(dropped, role.name); exists {
			quotedNames = append(quotedNames, pgx.Identifier{role.name}.Sanitize())
		}
	}
	if len(quotedNames) == 0 {
		return dropped, nil
	}
	list := strings.Join(quotedNames, ", ")
	return dropped, b.executeTransaction(ctx, "DROP OWNED BY "+list, "DROP ROLE "+list)
}
