package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/auditlog"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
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

// readLocally evaluates a query for the replica's own use.
func (r *replica) readLocally(reader *membership.Identity, query *wire.Query) (*wire.QueryResult, error) {
	answer, err := r.node.Read(reader, query, mvcc.Latest, true)
	if errors.Is(err, node.ErrReadHeld) {
		return nil, fmt.Errorf("%w: it is between epochs", errOverloaded)
	}
	if err != nil {
		return nil, err
	}
	result := &wire.QueryResult{}
	return result, result.UnmarshalVTUnsafe(answer.Result)
}

// handleAuditFetch reads on another goroutine, so that a stuck disk blocks no other request.
func (c *clientConn) handleAuditFetch(ctx context.Context, requestID uint64, request *wire.AuditFetch) error {
	reader, server := c.sessions[request.GetSession()], c.server
	if request == nil || reader == nil || time.Now().After(reader.NotAfter) {
		return errNoSession
	}
	if err := server.rates.takeTokens(reader, auditFetchCost); err != nil {
		return err
	}
	result, err := server.readLocally(reader, &wire.Query{Kind: &wire.Query_Audit{Audit: &wire.AuditQuery{}}})
	if err != nil {
		return err
	}
	if result.Code != wire.Code_CODE_OK {
		return fmt.Errorf("%w: only an admitted operator may read audit logs", errSessionNotAdmitted)
	}
	fetchCount := &server.auditFetchCounts[reader.Member]
	if fetchCount.Add(1) > maxAuditFetchesPerCompany {
		fetchCount.Add(-1)
		return fmt.Errorf("%w: too many audit fetches", errOverloaded)
	}
	company, request := server.node.GetServingState().Members.Members[reader.Member].Name, request.CloneVT()
	go func() {
		page, err := server.audit.Fetch(ctx, company, request)
		fetchCount.Add(-1)
		if err != nil {
			c.queueRefusal(requestID, err)
		} else {
			c.queueMessage(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_AuditPage{AuditPage: page}})
		}
		c.conn.Flush()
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
