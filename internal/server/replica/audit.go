package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxAuditFetchesPerCompany = 4
	// auditFetchCost is in requests of the company's rate.
	auditFetchCost = 256
)

func (r *replica) newAuditRecorder(settings *config.Replica, fileSystem vfs.FS, spoolDirectory string) *auditlog.Recorder {
	return auditlog.NewRecorder(auditlog.Options{
		FileSystem:     fileSystem,
		Directory:      settings.GetAuditDirectory(),
		ClusterID:      r.genesis.ClusterID,
		Restore:        r.genesis.Restore,
		SpoolDirectory: spoolDirectory,
		ChangeLogBytes: settings.AuditChangeLogBytes,
		ReadLogBytes:   settings.AuditReadLogBytes,
		GetCompanies: func() (companies []string) {
			for _, member := range r.node.GetServingState().Members.Members {
				companies = append(companies, member.Name)
			}
			return companies
		},
	})
}

// authorizeCaller requires that reader, which may be nil, is admitted, and is an operator or has permission in its
// company.
func (r *replica) authorizeCaller(reader *membership.Identity, permission uint32) error {
	if reader == nil {
		return service.ErrNoSession
	}
	result, err := service.ReadLocally(r.node, reader,
		&wire.Query{Kind: &wire.Query_Permissions{Permissions: &wire.PermissionsQuery{}}})
	if err == nil && result.Permissions&permission == 0 {
		err = fmt.Errorf("%w: only an admitted operator, or a grantee of audit or backup, may read audit logs or backups",
			service.ErrSessionNotAdmitted)
	}
	return err
}

// startAuditFetch reads on another goroutine, so that a stuck disk blocks no other request. It calls reply unless it
// returns the cause of a refusal.
func (r *replica) startAuditFetch(
	reader *membership.Identity, request *wire.AuditFetch, reply func(*wire.AuditPage, error),
) error {
	if err := r.authorizeCaller(reader, restore.PermissionAudit); err != nil {
		return err
	}
	if err := r.path.ChargeRequest(reader, auditFetchCost, time.Now()); err != nil {
		return err
	}
	fetchCount := &r.auditFetchCounts[reader.Member]
	if fetchCount.Add(1) > maxAuditFetchesPerCompany {
		fetchCount.Add(-1)
		return fmt.Errorf("%w: too many audit fetches", service.ErrOverloaded)
	}
	company, request := r.node.GetServingState().Members.Members[reader.Member].Name, request.CloneVT()
	go func() {
		page, err := r.audit.Fetch(r.gatewayLinks.ctx, company, request)
		fetchCount.Add(-1)
		if errors.Is(err, auditlog.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", service.ErrUnavailable, err)
		}
		reply(page, err)
	}()
	return nil
}

// addAuditStatus adds the audit logs' alarms and counters to a report.
func (r *replica) addAuditStatus(report *wire.StatusReport) {
	report.Alarms = append(report.Alarms, r.audit.ListAlarms()...)
	if readCount := r.audit.GetLostReadCount(); readCount > 0 {
		report.Counters = append([]*wire.Counter{{Name: "audit.lost_reads", Value: readCount}}, report.Counters...)
	}
}
