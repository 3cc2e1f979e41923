package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Workload is a workload or an operator that has had an enrollment token, has written, or was registered.
type Workload struct {
	ID           string    `json:"id"`
	RegisteredAt time.Time `json:"registered_at"`
	// IsRevoked reports the revocation of the ID, and not that of a certificate.
	IsRevoked bool `json:"is_revoked"`
}

// RegisterWorkloads adds 1 to MaxTransactionOperations SPIFFE IDs of the session's company to
// ListWorkloads. It grants nothing. It needs an operator, and returns ErrDenied if one is revoked.
func (s *Session) RegisterWorkloads(ctx context.Context, ids ...string) (WriteResult, error) {
	if len(ids) == 0 || len(ids) > MaxTransactionOperations {
		return WriteResult{}, fmt.Errorf("%w: %d workloads, expected 1 to %d", ErrInvalid, len(ids), MaxTransactionOperations)
	}
	operations := make([]*wire.Operation, len(ids))
	for index, id := range ids {
		if _, err := s.client.trust.findPrincipalCompany(id); err != nil {
			return WriteResult{}, err
		}
		operations[index] = &wire.Operation{Kind: &wire.Operation_RegisterWorkload{RegisterWorkload: &wire.RegisterWorkload{Id: id}}}
	}
	subject := ids[0]
	if len(ids) > 1 {
		subject = fmt.Sprintf("%d workloads from %s", len(ids), ids[0])
	}
	return s.writeOperations(ctx, subject, operations...)
}

// ListWorkloads iterates in byte order over the identities of the session's company whose names start
// with namePrefix. A name is the path of a SPIFFE ID. It needs an operator. An error is the last element.
func (s *Session) ListWorkloads(ctx context.Context, namePrefix string) iter.Seq2[Workload, error] {
	return func(yield func(Workload, error) bool) {
		for query := (&wire.WorkloadListQuery{IdPrefix: s.buildWorkloadID(namePrefix)}); ; {
			result, err := retryLaterPage(ctx, query.After, 0, func() (*wire.QueryResult, error) {
				answer, err := s.read(ctx, "workloads of "+s.company, &wire.Query{Kind: &wire.Query_WorkloadList{WorkloadList: query}})
				return answer.Result, err
			})
			if err != nil {
				yield(Workload{}, err)
				return
			}
			for _, entry := range result.Workloads {
				if !yield(Workload{ID: entry.Id, RegisteredAt: convertLogTime(entry.RegisteredAtNs), IsRevoked: entry.IsRevoked}, nil) {
					return
				}
			}
			if query = (&wire.WorkloadListQuery{IdPrefix: query.IdPrefix, After: result.List.GetNextAfter()}); query.After == "" {
				return
			}
		}
	}
}

func (s *Session) buildWorkloadID(name string) string {
	trustDomain, _ := s.client.trust.GetTrustDomain(s.company) // The session's company is a member.
	return "spiffe://" + trustDomain + "/" + name
}
