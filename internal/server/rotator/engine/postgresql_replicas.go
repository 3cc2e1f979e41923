package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rivenmoor/heptad/internal/base/retry"
)

const replicaPollInterval = 50 * time.Millisecond

// WaitForReplicas compares each connected standby's position with the primary's at the call. Without
// pg_read_all_stats the standbys' positions are NULL, so it waits until ctx ends if there is a standby.
func (e *postgreSQLEngine) WaitForReplicas(ctx context.Context) error {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	var position string
	if err := connection.QueryRow(ctx, "SELECT pg_catalog.pg_current_wal_flush_lsn()::text").Scan(&position); err != nil {
		return err
	}
	for {
		result, err := connection.Exec(ctx, `SELECT FROM pg_catalog.pg_stat_replication
WHERE replay_lsn IS NULL OR replay_lsn < $1::pg_catalog.pg_lsn`, position)
		if err != nil || result.RowsAffected() == 0 {
			return err
		}
		retry.SleepFor(ctx, replicaPollInterval)
	}
}

// splitHosts returns a copy of settings for each of its hosts, with that host's fallbacks.
func splitHosts(settings *pgconn.Config) (hosts []*pgconn.Config) {
	first := &pgconn.FallbackConfig{Host: settings.Host, Port: settings.Port, TLSConfig: settings.TLSConfig}
	for _, target := range slices.Concat([]*pgconn.FallbackConfig{first}, settings.Fallbacks) {
		if last := len(hosts) - 1; last >= 0 && hosts[last].Host == target.Host && hosts[last].Port == target.Port {
			hosts[last].Fallbacks = append(hosts[last].Fallbacks, target)
			continue
		}
		host := settings.Copy()
		host.Host, host.Port, host.TLSConfig, host.Fallbacks = target.Host, target.Port, target.TLSConfig, nil
		hosts = append(hosts, host)
	}
	return hosts
}

// selectPrimary restricts settings with several hosts to the one that is no standby. The driver alone would stop at
// the first host that refuses the password, which a lagging standby does.
func selectPrimary(ctx context.Context, settings *pgconn.Config) error {
	hosts := splitHosts(settings)
	if len(hosts) == 1 {
		return nil
	}
	var failures []error
	for _, host := range hosts {
		host.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
		connection, err := pgconn.ConnectConfig(ctx, host)
		if err == nil {
			*settings = *host
			return connection.Close(ctx)
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("find the primary: %w", errors.Join(failures...))
}
