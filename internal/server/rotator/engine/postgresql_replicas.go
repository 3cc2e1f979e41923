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

const (
	replicaPollInterval = 50 * time.Millisecond
	// nextHostDelay is how long a host that does not answer delays the connection to the next one.
	nextHostDelay = 500 * time.Millisecond
	// refusalTimeout is how long the other hosts may take to accept a password that one host has refused.
	refusalTimeout = 2 * time.Second
)

// WaitForReplicas compares each connected standby's position with the primary's at the call. Without
// pg_read_all_stats the standbys' positions are NULL, so it waits until ctx ends if there is a standby.
// Archivers and backups report no replay_lsn, and logical subscribers receive no roles, so it waits for none of them.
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
WHERE (state IS NULL OR replay_lsn < $1::pg_catalog.pg_lsn OR (state IN ('catchup', 'streaming') AND write_lsn IS NULL))
AND NOT EXISTS (SELECT FROM pg_catalog.pg_replication_slots
WHERE active_pid = pid AND slot_type = 'logical')`, position)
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
// the first host that refuses the password, which a lagging standby does, or that does not answer.
// If it finds no primary, each host's refusal is repeated from that host's element of guards.
func selectPrimary(ctx context.Context, settings *pgconn.Config, guards []loginGuard) error {
	hosts := splitHosts(settings)
	if len(hosts) == 1 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type probeResult struct {
		index int
		err   error
		// isRemembered reports that err is from the guard, which must not count it as a further refusal.
		isRemembered bool
	}
	results, startedCount := make(chan probeResult, len(hosts)), 0
	failures, isRemembered := make([]error, len(hosts)), make([]bool, len(hosts))
	for slices.Contains(failures, nil) {
		var nextHostTimer <-chan time.Time
		if startedCount < len(hosts) {
			index := startedCount
			go func() {
				if _, refusal := guards[index].getRecentResult(); refusal != nil {
					results <- probeResult{index: index, err: refusal, isRemembered: true}
				} else {
					results <- probeResult{index: index, err: probePrimary(ctx, hosts[index])}
				}
			}()
			startedCount, nextHostTimer = startedCount+1, time.After(nextHostDelay)
		}
		select {
		case <-nextHostTimer:
		case result := <-results:
			if result.err == nil {
				*settings = *hosts[result.index]
				guards[result.index].recordResult(nil)
				return nil
			}
			failures[result.index], isRemembered[result.index] = result.err, result.isRemembered
			// The caller needs the refusal before its own deadline, to try another password.
			if errors.Is(classifyPostgreSQLError(result.err), ErrPasswordRefused) {
				defer time.AfterFunc(refusalTimeout+time.Duration(len(hosts)-startedCount)*nextHostDelay, cancel).Stop()
			}
		}
	}
	isHostUnavailable := false
	for index, failure := range failures {
		failure = classifyPostgreSQLError(failure)
		if !isRemembered[index] {
			guards[index].recordResult(failure)
		}
		hasAnswered := errors.Is(failure, ErrLoginRefused) || errors.Is(failure, pgconn.ErrStandbyConnection)
		isHostUnavailable = isHostUnavailable || !hasAnswered
	}
	if isHostUnavailable {
		return fmt.Errorf("find the primary: %w: %w", ErrHostUnavailable, errors.Join(failures...))
	}
	return fmt.Errorf("find the primary: %w", errors.Join(failures...))
}

// probePrimary logs in to host, and makes this and later logins with it fail unless it is the primary.
func probePrimary(ctx context.Context, host *pgconn.Config) error {
	host.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	connection, err := pgconn.ConnectConfig(ctx, host)
	if err != nil {
		return err
	}
	return connection.Close(ctx)
}
