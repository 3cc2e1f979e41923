package issuer

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// registrationInterval bounds the writes, and the quota, that logins can cause.
	registrationInterval       = time.Second
	maxQueuedRegistrationCount = 1 << 13
	maxRegisteredIDCount       = 1 << 16
)

// queueRegistration lets a workload that has logged in or renewed appear in `workload list`. The list decides no
// access, so the login does not wait for it, and an ID that is dropped is queued again at its next login.
func (s *service) queueRegistration(id string) {
	if isKnown, _ := s.registeredIDs.ContainsOrAdd(id, struct{}{}); isKnown {
		return
	}
	select {
	case s.queuedRegistrations <- id:
	default:
		s.registeredIDs.Remove(id)
	}
}

// runRegistrations writes the queued IDs in batches until ctx ends.
func (s *service) runRegistrations(ctx context.Context) {
	for {
		select {
		case <-time.After(registrationInterval):
		case <-ctx.Done():
			return
		}
		var operations []*wire.Operation
		for range min(len(s.queuedRegistrations), wire.MaxOperationCount) {
			operations = append(operations, &wire.Operation{Kind: &wire.Operation_RegisterWorkload{RegisterWorkload: &wire.RegisterWorkload{Id: <-s.queuedRegistrations}}})
		}
		if len(operations) == 0 {
			continue
		}
		if _, err := s.writeCluster(ctx, operations); err != nil {
			s.logger.Warn("cannot add logins to the list of workloads", "count", len(operations), "error", err)
			for _, operation := range operations {
				s.registeredIDs.Remove(operation.GetRegisterWorkload().Id)
			}
		}
	}
}

func writeOperations(ctx context.Context, session *connpool.Session, operations []*wire.Operation) ([]*wire.OperationResult, error) {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	outcome, err := session.Write(ctx, connpool.Payload{Transaction: wire.Encode(&wire.Transaction{Operations: operations})})
	if err == nil && outcome.Result.Code != wire.Code_CODE_OK {
		err = fmt.Errorf("the cluster answered %s", outcome.Result.Code)
	}
	if err != nil {
		return nil, err
	}
	return outcome.Result.Operations, nil
}
